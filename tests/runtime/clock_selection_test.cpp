#include "runtime/hosts/clock_selection.hpp"

#include <gtest/gtest.h>

namespace skylease::runtime {
namespace {

constexpr ClockEstimate own_clock{};

ClockEstimate make_used_clock(Duration offset) { return {offset, 2ms, true}; }

TEST(ClockSelectionTest, FirstHostThatAnswersDecidesIfNoneRuns) {
  EXPECT_EQ(select_clock_source({std::nullopt, ClockEstimate{1h}, own_clock}), 1U);
  EXPECT_EQ(select_clock_source({own_clock, ClockEstimate{1h}, ClockEstimate{1h}}), 0U);
}

TEST(ClockSelectionTest, RunningHostsOverrideTheFirstHost) {
  EXPECT_EQ(select_clock_source({own_clock, make_used_clock(-1h), make_used_clock(-1h)}), 1U);
  EXPECT_EQ(select_clock_source({ClockEstimate{100ms}, own_clock, make_used_clock(0s)}), 2U);
  EXPECT_EQ(select_clock_source(
                {make_used_clock(0s), own_clock, make_used_clock(1h + 5ms), make_used_clock(1h)}),
            2U);
}

TEST(ClockSelectionTest, HostThatStartedAloneDoesNotOverrideTheFirstHost) {
  EXPECT_EQ(select_clock_source({own_clock, make_used_clock(2h)}), 0U);
  EXPECT_EQ(select_clock_source({ClockEstimate{1ms}, make_used_clock(2h), own_clock}), 0U);
}

TEST(ClockSelectionTest, OwnClockBreaksATie) {
  EXPECT_EQ(select_clock_source({make_used_clock(1h), own_clock, make_used_clock(-1s)}), 2U);
}

TEST(ClockSelectionTest, OnlyAMajorityOfAllHostsOutvotesAClock) {
  const ClockEstimate own = make_used_clock(0s);
  EXPECT_TRUE(is_clock_outvoted({own, make_used_clock(-1h), make_used_clock(-1h)}));
  EXPECT_FALSE(is_clock_outvoted({own, make_used_clock(-1h), std::nullopt}));
  EXPECT_FALSE(is_clock_outvoted({own, make_used_clock(50ms), make_used_clock(50ms)}));
}

}  // namespace
}  // namespace skylease::runtime
