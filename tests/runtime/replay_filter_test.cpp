#include "runtime/network/replay_filter.hpp"

#include <gtest/gtest.h>

#include <limits>
#include <set>

#include "core/random.hpp"

namespace skylease::runtime {
namespace {

TEST(ReplayFilter, AgreesWithASetUnderArbitraryReordering) {
  ReplayFilter filter;
  std::set<std::uint64_t> seen;
  Random random(1);
  for (int index = 0; index < 50'000; ++index) {
    const std::uint64_t sequence = random.draw_index(2000);
    ASSERT_EQ(filter.insert_sequence(sequence), seen.insert(sequence).second) << sequence;
  }
  EXPECT_EQ(filter.get_range_count(), 1);
}

TEST(ReplayFilter, HandlesBothEndsOfTheSequenceSpace) {
  ReplayFilter filter;
  for (const std::uint64_t sequence :
       {std::numeric_limits<std::uint64_t>::max(), std::uint64_t{0}}) {
    EXPECT_TRUE(filter.insert_sequence(sequence));
    EXPECT_FALSE(filter.insert_sequence(sequence));
  }
}

TEST(ReplayFilter, StaysBoundedUnderLossAndKeepsHeldAndRecentGapsOpen) {
  ReplayFilter filter;
  filter.insert_sequence(0);
  for (std::uint64_t sequence = 100; sequence <= 20'000; sequence += 2) {
    ASSERT_TRUE(filter.insert_sequence(sequence));
  }
  EXPECT_EQ(filter.get_range_count(), ReplayFilter::max_range_count);
  for (std::uint64_t sequence = 1; sequence < 100; ++sequence) {
    ASSERT_TRUE(filter.insert_sequence(sequence));
  }
  EXPECT_TRUE(filter.insert_sequence(19'501));
  for (std::uint64_t sequence = 0; sequence <= 20'000; sequence += 2) {
    ASSERT_FALSE(filter.insert_sequence(sequence));
  }
}

}  // namespace
}  // namespace skylease::runtime
