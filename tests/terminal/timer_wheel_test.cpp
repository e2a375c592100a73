#include "terminal/timer_wheel.hpp"

#include <gtest/gtest.h>

namespace skylease::terminal {
namespace {

TEST(TimerWheel, ExpiresOnceAtTheEarliestDeadline) {
  TimerWheel wheel(1, -1505ms);
  for (const Time deadline : {500ms, -25ms, 900ms}) wheel.schedule_timer(0, deadline);
  EXPECT_EQ(wheel.pop_expired(-21ms), std::nullopt);
  EXPECT_EQ(wheel.pop_expired(-20ms), 0);
  EXPECT_EQ(wheel.pop_expired(60s), std::nullopt);
}

TEST(TimerWheel, ExpiresADistantTimerEarlyAndAnInfiniteOneNever) {
  TimerWheel wheel(2, 0s);
  wheel.schedule_timer(0, infinite_time);
  wheel.schedule_timer(1, 1h);
  EXPECT_EQ(wheel.pop_expired(10s), std::nullopt);
  EXPECT_EQ(wheel.pop_expired(11s), 1);
  EXPECT_EQ(wheel.pop_expired(60s), std::nullopt);
}

TEST(TimerWheel, ReturnsImmediateTimersInOrder) {
  TimerWheel wheel(3, 5ms);
  for (const std::uint32_t index : {2, 0, 2}) wheel.schedule_timer(index, 0ms);
  EXPECT_EQ(wheel.pop_expired(5ms), 2);
  EXPECT_EQ(wheel.pop_expired(5ms), 0);
  EXPECT_FALSE(wheel.has_backlog());
}

}  // namespace
}  // namespace skylease::terminal
