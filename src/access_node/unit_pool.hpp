#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "protocol/rows.hpp"

namespace skylease::access_node {

using RangeList = decltype(Grant::ranges);

/// A subset of the units of one beam.
class UnitSet {
 public:
  void add_range(UnitRange range);
  void remove_range(UnitRange range);
  /// Returns false for a `unit` outside the beam.
  bool contains_unit(int unit) const;
  /// Returns the maximal ranges in ascending order.
  std::vector<UnitRange> list_ranges() const;
  void append_ranges(std::vector<UnitRange>& ranges) const;

 private:
  /// Returns the first unit from `start` whose membership is `member`, or `units_per_beam`.
  int find_unit(int start, bool member) const;

  std::array<std::uint64_t, units_per_beam / 64 + 1> words_{};
};

/// The units of one beam that no grant holds. A unit is free, or in quarantine until the last
/// epoch announced for it has passed.
class UnitPool {
 public:
  UnitPool() { release_range({0, units_per_beam}, epoch_); }

  /// Frees the units whose quarantine ends by `epoch`.
  void advance_epoch(Epoch epoch);
  /// Returns `range` to the pool. It can be granted for `free_epoch` and later epochs.
  void release_range(UnitRange range, Epoch free_epoch);

  /// True if `range_count` free ranges hold `unit_count` units.
  bool can_allocate(int unit_count, std::size_t range_count);
  /// Adds up to `unit_count` units to `ranges`, which grows to at most `max_range_count` elements.
  /// Returns the number of units added.
  int allocate_units(RangeList& ranges, int unit_count, std::size_t max_range_count);

  int get_free_count() const { return free_count_; }
  std::vector<UnitRange> list_free_ranges() const { return free_units_.list_ranges(); }
  bool is_free(int unit) const { return free_units_.contains_unit(unit); }

 private:
  using FreeRange = std::vector<UnitRange>::iterator;

  void index_free_ranges();
  int extend_range(UnitRange& range, int unit_count);
  UnitRange take_prefix(FreeRange free_range, int unit_count);

  struct QuarantinedRange {
    UnitRange range;
    Epoch free_epoch = 0;
  };

  Epoch epoch_ = 0;
  UnitSet free_units_;
  int free_count_ = 0;
  /// The ranges of `free_units_`, shortest first. A release clears it, and the next use rebuilds
  /// it.
  std::vector<UnitRange> free_ranges_;
  std::vector<QuarantinedRange> quarantine_;
};

constexpr int get_end_unit(UnitRange range) { return range.first_unit + range.unit_count; }

/// Returns the units from `first_unit` up to `end_unit`, or an empty range.
constexpr UnitRange make_range(int first_unit, int end_unit) {
  return {static_cast<std::uint16_t>(first_unit),
          static_cast<std::uint16_t>(std::max(end_unit - first_unit, 0))};
}

constexpr UnitRange intersect_ranges(UnitRange first, UnitRange second) {
  return make_range(std::max(first.first_unit, second.first_unit),
                    std::min(get_end_unit(first), get_end_unit(second)));
}

}  // namespace skylease::access_node
