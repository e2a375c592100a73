#include "checker/containers/interval_set.hpp"

#include <gtest/gtest.h>

#include "core/random.hpp"

namespace skylease::checker {
namespace {

std::uint64_t to_bitmap(EpochSpan span) { return (1ULL << span.end) - (1ULL << span.start); }

/// Also checks that the spans are ascending and not adjacent.
std::uint64_t to_bitmap(const EpochSet& set) {
  std::uint64_t bitmap = 0;
  Epoch previous_end = -1;
  for (const EpochSpan span : set) {
    EXPECT_LT(previous_end, span.start);
    EXPECT_FALSE(span.is_empty());
    previous_end = span.end;
    bitmap |= to_bitmap(span);
  }
  return bitmap;
}

EpochSpan draw_span(Random& random) {
  const auto start = static_cast<Epoch>(random.draw_index(50));
  return {start, start + 1 + static_cast<Epoch>(random.draw_index(10))};
}

std::pair<EpochSet, std::uint64_t> draw_set(Random& random) {
  std::pair<EpochSet, std::uint64_t> result;
  for (std::uint64_t count = random.draw_index(8); count > 0; --count) {
    const EpochSpan span = draw_span(random);
    result.first.add_span(span);
    result.second |= to_bitmap(span);
  }
  return result;
}

TEST(IntervalSetTest, AgreesWithABitmap) {
  Random random(1);
  for (int trial = 0; trial < 5000; ++trial) {
    const auto [first, first_bits] = draw_set(random);
    const auto [second, second_bits] = draw_set(random);
    const EpochSpan probe = draw_span(random);
    ASSERT_EQ(to_bitmap(first), first_bits);
    ASSERT_EQ(to_bitmap(first & second), first_bits & second_bits);
    ASSERT_EQ(to_bitmap(first - second), first_bits & ~second_bits);
    ASSERT_EQ(first.overlaps_span(probe), (first_bits & to_bitmap(probe)) != 0);
    ASSERT_EQ(first.contains_span(probe), (~first_bits & to_bitmap(probe)) == 0);
    ASSERT_EQ(first.find_run(probe.start, probe.get_length()) == probe.start,
              first.contains_span(probe));
  }
}

}  // namespace
}  // namespace skylease::checker
