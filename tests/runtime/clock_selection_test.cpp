#include "runtime/hosts/clock_selection.hpp"

#include <gtest/gtest.h>

#include "runtime/system/clock_correction.hpp"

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

ClockBounds make_bounds(Duration offset) { return {offset - 20ms, offset + 20ms, 20ms}; }

Duration estimate_error(const std::vector<std::optional<ClockBounds>>& clocks) {
  return estimate_clock_error(clocks, clocks.size());
}

TEST(ClockDriftTest, OnlyTheOutlierCorrectsItsClock) {
  const ClockBounds own{};
  EXPECT_EQ(estimate_error({own, make_bounds(90ms), make_bounds(80ms)}), 80ms);
  EXPECT_EQ(estimate_error({own, make_bounds(-90ms), make_bounds(-80ms)}), -80ms);
  EXPECT_EQ(estimate_error({own, make_bounds(0s), make_bounds(3s)}), 0s);
  EXPECT_EQ(estimate_error({own, make_bounds(0s), make_bounds(-3s)}), 0s);
}

TEST(ClockDriftTest, SlowProbeProvesNoError) {
  const ClockBounds slow{-1ms, 900ms, 1ms};
  EXPECT_EQ(estimate_error({ClockBounds{}, slow, slow}), 0s);
  EXPECT_EQ(estimate_error({}), 0s);
}

TEST(ClockDriftTest, SecondOfTwoMachinesFollowsTheDriftOfTheFirst) {
  for (const Duration offset : {-80ms, 80ms}) {
    EXPECT_EQ(estimate_error({ClockBounds{}, make_bounds(offset)}), 0s);
    EXPECT_EQ(estimate_error({make_bounds(offset), ClockBounds{}}), offset);
  }
}

TEST(ClockDriftTest, LaterOfTwoClocksCountsAfterASuspension) {
  EXPECT_EQ(estimate_error({ClockBounds{}, make_bounds(3s), std::nullopt}), 3s);
  EXPECT_EQ(estimate_error({ClockBounds{}, make_bounds(-3s), std::nullopt}), 0s);
}

TEST(ClockDriftTest, LargeErrorNeedsAMajorityThatIncludesSilentMachines) {
  const ClockBounds ahead = make_bounds(2h);
  EXPECT_EQ(estimate_error({ClockBounds{}, ahead}), 0s);
  EXPECT_EQ(estimate_error({ClockBounds{}, ahead, ahead, std::nullopt, std::nullopt}), 0s);
  EXPECT_EQ(estimate_error({ClockBounds{}, ahead, ahead}), 2h);
  // These machines are starting, and the others have started without the first one.
  EXPECT_EQ(estimate_clock_error({ahead}, 2), 0s);
  EXPECT_EQ(estimate_clock_error({ahead, ahead}, 5), 0s);
}

TEST(ClockDriftTest, CorrectedClockStepsOnlyForward) {
  ClockCorrection correction;
  const ClockCorrection reader(FileDescriptor(::dup(correction.get_descriptor())));
  correction.correct_error(1h);
  MonotonicInstant last = reader.get_corrected_instant();
  EXPECT_GT(last, get_monotonic_instant() + 59min);
  while (correction.get_target() > 1h - 3ms) {
    correction.correct_error(-1ms);
    const MonotonicInstant previous = std::exchange(last, reader.get_corrected_instant());
    ASSERT_GE(last, previous);
  }
}

}  // namespace
}  // namespace skylease::runtime
