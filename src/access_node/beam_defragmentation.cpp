// What BeamAllocator does when enough units are free, but not in `max_ranges_per_grant` ranges.
#include <algorithm>
#include <limits>

#include "access_node/beam_allocator.hpp"

namespace skylease::access_node {
namespace {

constexpr int gapless_epochs = 2;
/// Enough for a quarantine, and then for that of a cleared window.
constexpr int max_starved_epochs = 7;

bool have_common_unit(const RangeList& first, const RangeList& second) {
  return std::ranges::find_first_of(first, second, [](UnitRange left, UnitRange right) {
           return intersect_ranges(left, right).unit_count > 0;
         }) != first.end();
}

}  // namespace

/// Returns the pool as it would be without the movable grants of up to `max_moved_units`.
UnitPool BeamAllocator::make_pool_without_movable(int max_moved_units) const {
  UnitPool pool = pool_;
  for (ClaimIndex index = 0; index < allocations_.size(); ++index) {
    if (!is_movable(index) || get_unit_count(index) > max_moved_units) continue;
    for (const UnitRange range : get_ranges(index)) pool.release_range(range, epoch_);
  }
  return pool;
}

/// Frees the movable grants that intersect `ranges`. They are placed again in this epoch.
void BeamAllocator::evict_movable(const RangeList& ranges) {
  for (ClaimIndex index = 0; index < allocations_.size(); ++index) {
    if (!is_movable(index) || !have_common_unit(get_ranges(index), ranges)) continue;
    shrink_allocation(index, 0);
    enqueue_growth(index);
  }
}

/// Returns true if `unit_count` units are free in `range_count` ranges, after evictions if needed.
bool BeamAllocator::make_room(int unit_count, std::size_t range_count, int max_moved_units) {
  if (pool_.can_allocate(unit_count, range_count)) return true;
  if (unit_count > pool_.get_free_count() || range_count == 0) return false;
  RangeList ranges;
  UnitPool pool = make_pool_without_movable(max_moved_units);
  if (pool.allocate_units(ranges, unit_count, range_count) < unit_count) return false;
  evict_movable(ranges);
  return true;
}

/// Replaces all units of an allocation by `unit_count` others in one version, so without a gap.
bool BeamAllocator::relocate_allocation(ClaimIndex index, int unit_count, int max_moved_units) {
  if (unit_count == get_claim(index).floor_units) preempt_units(unit_count, 1);
  if (!make_room(unit_count, max_ranges_per_grant, max_moved_units)) return false;
  shrink_allocation(index, 0);
  Allocation& allocation = allocations_[index];
  allocation.unit_count = pool_.allocate_units(allocation.ranges, unit_count, max_ranges_per_grant);
  return true;
}

/// Returns the range of `unit_count` units of which most are free or movable.
UnitRange BeamAllocator::find_emptiest_window(int unit_count) const {
  const UnitPool pool = make_pool_without_movable(units_per_beam);
  int best_end = unit_count;
  int best_free_count = 0;
  int free_count = 0;
  for (int end = 1; end <= units_per_beam; ++end) {
    free_count += int{pool.is_free(end - 1)} - int{pool.is_free(end - 1 - unit_count)};
    if (end >= unit_count && free_count > best_free_count) {
      best_end = end;
      best_free_count = free_count;
    }
  }
  return make_range(best_end - unit_count, best_end);
}

/// When grants with long renewals fragment the beam: moves them out of a window,
/// which becomes free as a whole when their renewals end.
void BeamAllocator::clear_window(ClaimIndex starved_index) {
  const RangeList window{find_emptiest_window(get_claim(starved_index).floor_units)};
  evict_movable(window);
  std::vector<ClaimIndex> occupants;
  Epoch free_epoch = epoch_ + 1;
  for (ClaimIndex index = 0; index < allocations_.size(); ++index) {
    if (index == starved_index || !have_common_unit(get_ranges(index), window)) continue;
    occupants.push_back(index);
    free_epoch = std::max(free_epoch, get_free_epoch(index));
  }
  pool_.quarantine_window(window.front(), free_epoch);
  for (const ClaimIndex index : occupants) {
    const int kept_units = std::clamp<int>(get_claim(index).floor_units, 1, get_unit_count(index));
    allocations_[index].announced_end = free_epoch;
    relocate_allocation(index, kept_units, units_per_beam);
  }
}

std::vector<ClaimIndex> BeamAllocator::list_starved_large_floors() const {
  std::vector<ClaimIndex> indexes;
  std::ranges::copy_if(pending_indexes_, std::back_inserter(indexes), [&](ClaimIndex index) {
    const int floor_units = get_claim(index).floor_units;
    return floor_units >= large_floor_units && get_unit_count(index) < floor_units;
  });
  return indexes;
}

/// Takes from `pool` what completes a floor, beside its units or instead of them. Returns no range
/// if the floor does not fit.
RangeList BeamAllocator::take_floor_ranges(UnitPool& pool, ClaimIndex index) const {
  int unit_count = get_claim(index).floor_units - get_unit_count(index);
  if (!pool.can_allocate(unit_count, max_ranges_per_grant - get_ranges(index).size())) {
    unit_count = get_claim(index).floor_units;
  }
  RangeList ranges;
  if (pool.can_allocate(unit_count, max_ranges_per_grant)) {
    pool.allocate_units(ranges, unit_count, max_ranges_per_grant);
  }
  return ranges;
}

/// Returns the ranges that large floors get once quarantines have ended, without those of floors
/// that fit now. Returns nothing if a floor does not fit even then.
std::optional<std::vector<RangeList>> BeamAllocator::find_awaited_ranges() const {
  UnitPool pool = make_pool_without_movable(units_per_beam);
  std::vector<ClaimIndex> waiting_indexes;
  for (const ClaimIndex index : list_starved_large_floors()) {
    if (take_floor_ranges(pool, index).empty()) waiting_indexes.push_back(index);
  }
  pool.advance_epoch(std::numeric_limits<Epoch>::max());
  std::vector<RangeList> awaited_ranges;
  for (const ClaimIndex index : waiting_indexes) {
    const RangeList ranges = take_floor_ranges(pool, index);
    if (ranges.empty()) return std::nullopt;
    awaited_ranges.push_back(ranges);
  }
  return awaited_ranges;
}

/// Frees now what the large floors need, so that they wait for one quarantine only. Returns true if
/// one is not placed.
bool BeamAllocator::release_for_large_floors() {
  const std::vector<ClaimIndex> starved_indexes = list_starved_large_floors();
  if (starved_indexes.empty()) return false;
  if (is_overfull()) return true;
  const auto is_blocked = [&] { return !find_awaited_ranges(); };
  if (is_blocked()) release_fragments(0);
  for (const ClaimIndex index : starved_indexes) {
    if (is_blocked()) clear_window(index);
  }
  // What follows can cost other minimums a gap, so units in quarantine get time to return first.
  if (allocations_[starved_indexes.front()].starved_epochs > gapless_epochs) {
    for (int range_units = 8; range_units < 2 * units_per_beam && is_blocked(); range_units *= 2) {
      release_fragments(range_units);
    }
  }
  reserve_awaited_ranges();
  return true;
}

/// A small floor that is placed inside the awaited ranges would fragment them again.
void BeamAllocator::reserve_awaited_ranges() {
  const auto is_starved_small_floor = [&](ClaimIndex index) {
    const int floor_units = get_claim(index).floor_units;
    return floor_units < large_floor_units && get_unit_count(index) < floor_units;
  };
  if (std::ranges::none_of(pending_indexes_, is_starved_small_floor)) return;
  for (const RangeList& ranges : find_awaited_ranges().value_or(std::vector<RangeList>{})) {
    evict_movable(ranges);
    for (const UnitRange range : ranges) pool_.quarantine_window(range, epoch_ + 1);
  }
}

/// Frees the units above floors, and the grants whose mean range has up to `max_range_units`.
void BeamAllocator::release_fragments(int max_range_units) {
  for (ClaimIndex index = 0; index < allocations_.size(); ++index) {
    if (is_movable(index)) continue;
    const bool is_fragment =
        get_unit_count(index) <= max_range_units * std::ssize(get_ranges(index));
    shrink_allocation(index, is_fragment ? 0 : get_claim(index).floor_units);
  }
}

/// The last resort, which bounds the wait of a floor. It frees the starved grant and all units
/// above floors. If those are still too fragmented it frees the whole beam, whose floors then have
/// a gap until their renewals end, and are placed in one range each.
void BeamAllocator::compact_for_starved_floors() {
  if (epoch_ <= compaction_end_ || is_overfull()) return;
  int overdue_epochs = 0;
  for (const ClaimIndex index : pending_indexes_) {
    if (get_unit_count(index) >= get_claim(index).floor_units) continue;
    overdue_epochs =
        std::max(overdue_epochs, ++allocations_[index].starved_epochs - max_starved_epochs);
  }
  if (overdue_epochs == 0) return;

  int missing_units = 0;
  for (ClaimIndex index = 0; index < allocations_.size(); ++index) {
    const int floor_units = get_claim(index).floor_units;
    const bool is_below_floor = get_unit_count(index) < floor_units;
    if (is_below_floor) missing_units += floor_units;
    compaction_end_ = std::max(compaction_end_, get_free_epoch(index));
    if (!is_movable(index)) shrink_allocation(index, is_below_floor ? 0 : floor_units);
  }
  UnitPool pool = make_pool_without_movable(units_per_beam);
  pool.advance_epoch(compaction_end_);
  if (overdue_epochs == 1 && pool.can_allocate(missing_units, max_ranges_per_grant)) return;
  for (ClaimIndex index = 0; index < allocations_.size(); ++index) {
    if (!is_movable(index)) shrink_allocation(index, 0);
  }
}

}  // namespace skylease::access_node
