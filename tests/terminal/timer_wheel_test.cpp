#include "terminal/timer_wheel.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <utility>

#include "core/random.hpp"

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
  EXPECT_EQ(wheel.pop_expired(TimerWheel::max_delay - 1us), std::nullopt);
  EXPECT_EQ(wheel.pop_expired(TimerWheel::max_delay), 1);
  EXPECT_EQ(wheel.pop_expired(2h), std::nullopt);
}

TEST(TimerWheel, ExpiresRandomTimersInTheirTicks) {
  constexpr std::uint32_t timer_count = 70'000;
  Random random(1);
  TimerWheel wheel(timer_count, -5s);
  std::vector<Time> deadlines(timer_count, infinite_time);
  for (Time now = -5s; now < 700s; now += TimerWheel::tick_duration) {
    while (const std::optional<std::uint32_t> index = wheel.pop_expired(now))
      ASSERT_EQ(std::exchange(deadlines[*index], infinite_time), now) << *index;
    for (const Duration max_delay : std::array<Duration, 3>{1s, 20s, TimerWheel::max_delay}) {
      const auto index = static_cast<std::uint32_t>(random.draw_uniform(0, timer_count));
      if (random.draw_bernoulli(0.5)) {
        wheel.cancel_timer(index);
        deadlines[index] = infinite_time;
      }
      const Time time = now + from_seconds(random.draw_uniform(0.001, to_seconds(max_delay)));
      wheel.schedule_timer(index, time);
      deadlines[index] =
          std::min(deadlines[index], get_next_multiple(time - 1us, TimerWheel::tick_duration));
    }
  }
  EXPECT_GE(std::ranges::min(deadlines), 700s);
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
