#include "controller/timeout_backoff.hpp"

#include <gtest/gtest.h>

#include "controller/answers.hpp"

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
  EXPECT_EQ(add_timeouts(60s, 100us), 6);
  EXPECT_EQ(add_timeouts(9s, 10ms), 1);
}

TEST(TimeoutBackoffTest, RetryPrecedesTheLeakDeadlineAtEveryFactor) {
  Random random(1);
  for (std::uint32_t factor = 1; factor <= 6; ++factor) {
    for (int draw = 0; draw < 100; ++draw) {
      const Answer answer = make_timeout_refusal(UserId{0}, 1, random, factor);
      EXPECT_GE(answer.retry_after_ms, 500 * factor);
      EXPECT_LE(answer.retry_after_ms, factor == 1 ? 2000 : 3600);
    }
  }
}

}  // namespace
}  // namespace skylease::controller
