#include "access_node/unit_pool.hpp"

#include <algorithm>
#include <bit>

#include "core/errors.hpp"

namespace skylease::access_node {
namespace {

constexpr int word_bits = 64;
constexpr std::uint64_t all_bits = ~std::uint64_t{0};

/// Calls `visit(word_index, mask)` for each word that `range` intersects.
template <typename Visitor>
void visit_words(UnitRange range, Visitor visit) {
  for (int unit = range.first_unit; unit < get_end_unit(range);) {
    const int bit_count = std::min(word_bits - unit % word_bits, get_end_unit(range) - unit);
    visit(unit / word_bits, all_bits >> (word_bits - bit_count) << unit % word_bits);
    unit += bit_count;
  }
}

constexpr auto get_size_key = [](UnitRange range) {
  return range.unit_count * units_per_beam + range.first_unit;
};

}  // namespace

void UnitSet::add_range(UnitRange range) {
  visit_words(range, [&](int index, std::uint64_t mask) {
    SKYLEASE_ASSERT((words_[index] & mask) == 0);
    words_[index] |= mask;
  });
}

void UnitSet::remove_range(UnitRange range) {
  visit_words(range, [&](int index, std::uint64_t mask) {
    SKYLEASE_ASSERT((words_[index] & mask) == mask);
    words_[index] &= ~mask;
  });
}

bool UnitSet::contains_unit(int unit) const {
  return unit >= 0 && unit < units_per_beam &&
         (words_[unit / word_bits] >> unit % word_bits & 1) != 0;
}

int UnitSet::find_unit(int start, bool member) const {
  for (int unit = start; unit < units_per_beam; unit += word_bits - unit % word_bits) {
    const std::uint64_t word = words_[unit / word_bits];
    const std::uint64_t matches = (member ? word : ~word) >> unit % word_bits;
    if (matches != 0) return unit + std::countr_zero(matches);
  }
  return units_per_beam;
}

void UnitSet::append_ranges(std::vector<UnitRange>& ranges) const {
  for (int first = find_unit(0, true); first < units_per_beam;) {
    const int end = find_unit(first, false);
    ranges.push_back(make_range(first, end));
    first = find_unit(end, true);
  }
}

std::vector<UnitRange> UnitSet::list_ranges() const {
  std::vector<UnitRange> ranges;
  append_ranges(ranges);
  return ranges;
}

void UnitPool::advance_epoch(Epoch epoch) {
  epoch_ = epoch;
  const auto has_ended = [&](const QuarantinedRange& entry) { return entry.free_epoch <= epoch; };
  for (const QuarantinedRange& entry : quarantine_) {
    if (has_ended(entry)) release_range(entry.range, epoch);
  }
  std::erase_if(quarantine_, has_ended);
}

void UnitPool::release_range(UnitRange range, Epoch free_epoch) {
  if (free_epoch > epoch_) {
    quarantine_.push_back({range, free_epoch});
    return;
  }
  free_units_.add_range(range);
  free_count_ += range.unit_count;
  free_ranges_.clear();
}

void UnitPool::index_free_ranges() {
  if (!free_ranges_.empty() || free_count_ == 0) return;
  free_units_.append_ranges(free_ranges_);
  std::ranges::sort(free_ranges_, {}, get_size_key);
}

bool UnitPool::can_allocate(int unit_count, std::size_t range_count) {
  index_free_ranges();
  for (auto range = free_ranges_.rbegin();
       range != free_ranges_.rend() && range_count > 0 && unit_count > 0; ++range, --range_count) {
    unit_count -= range->unit_count;
  }
  return unit_count <= 0;
}

UnitRange UnitPool::take_prefix(FreeRange free_range, int unit_count) {
  const int split_unit = std::min(free_range->first_unit + unit_count, get_end_unit(*free_range));
  const UnitRange prefix = make_range(free_range->first_unit, split_unit);
  *free_range = make_range(split_unit, get_end_unit(*free_range));
  if (free_range->unit_count == 0) {
    free_ranges_.erase(free_range);
  } else {
    const auto position = std::ranges::lower_bound(free_ranges_.begin(), free_range,
                                                   get_size_key(*free_range), {}, get_size_key);
    std::rotate(position, free_range, free_range + 1);
  }
  free_units_.remove_range(prefix);
  free_count_ -= prefix.unit_count;
  return prefix;
}

int UnitPool::extend_range(UnitRange& range, int unit_count) {
  if (unit_count == 0 || !is_free(get_end_unit(range))) return 0;
  const auto next = std::ranges::find(free_ranges_, get_end_unit(range), &UnitRange::first_unit);
  const int added_count = take_prefix(next, unit_count).unit_count;
  range.unit_count += added_count;
  return added_count;
}

int UnitPool::allocate_units(RangeList& ranges, int unit_count, std::size_t max_range_count) {
  index_free_ranges();
  int missing_count = unit_count;
  for (UnitRange& range : ranges) missing_count -= extend_range(range, missing_count);
  while (missing_count > 0 && free_count_ > 0 && ranges.size() < max_range_count) {
    // The best fit, or else the longest range.
    const auto free_range = std::ranges::lower_bound(free_ranges_.begin(), free_ranges_.end() - 1,
                                                     missing_count, {}, &UnitRange::unit_count);
    ranges.push_back(take_prefix(free_range, missing_count));
    missing_count -= ranges.back().unit_count;
  }
  return unit_count - missing_count;
}

}  // namespace skylease::access_node
