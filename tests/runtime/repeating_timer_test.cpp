#include <gtest/gtest.h>

#include "runtime/system/event_sources.hpp"

namespace skylease::runtime {
namespace {

TEST(RepeatingTimerTest, CallIsRepeatedAfterAnException) {
  asio::io_context io;
  const RunClock clock = RunClock::from_current_time(Time::zero());
  int call_count = 0;
  RepeatingTimer timer(io, clock, [&] {
    if (++call_count == 1) throw std::runtime_error("first call");
    return infinite_time;
  });
  timer.schedule_call(Time::zero());
  EXPECT_THROW(io.run(), std::runtime_error);
  io.run();
  EXPECT_EQ(call_count, 2);
}

}  // namespace
}  // namespace skylease::runtime
