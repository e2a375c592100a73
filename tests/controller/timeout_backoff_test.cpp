#include "controller/timeout_backoff.hpp"

#include <gtest/gtest.h>

namespace skylease::controller {
namespace {

TEST(TimeoutBackoffTest, GrowsOnlyInALastingOverloadAndEndsWithIt) {
  TimeoutBackoff backoff;
  Time now{};
  const auto add_timeouts = [&](Duration duration, Duration interval) {
    std::uint32_t factor = 0;
    for (const Time end = now + duration; now < end; now += interval)
      factor = backoff.add_timeout(now);
    return factor;
  };
  EXPECT_EQ(add_timeouts(60s, 10ms), 1);
  EXPECT_EQ(add_timeouts(7s, 100us), 1);
  EXPECT_EQ(add_timeouts(2s, 100us), 2);
  EXPECT_EQ(add_timeouts(60s, 100us), 8);
  EXPECT_EQ(add_timeouts(9s, 10ms), 1);
}

}  // namespace
}  // namespace skylease::controller
