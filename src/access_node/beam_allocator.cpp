#include "access_node/beam_allocator.hpp"

#include <algorithm>
#include <utility>

#include "core/errors.hpp"
#include "core/timing.hpp"
#include "core/work.hpp"

namespace skylease::access_node {
namespace {

/// Only a floor takes more ranges than this.
constexpr std::size_t max_share_range_count = max_ranges_per_row;

bool have_common_unit(const RangeList& first, const RangeList& second) {
  return std::ranges::find_first_of(first, second, [](UnitRange left, UnitRange right) {
           return intersect_ranges(left, right).unit_count > 0;
         }) != first.end();
}

}  // namespace

void BeamAllocator::begin_epoch(Epoch epoch) {
  epoch_ = epoch;
  pool_.advance_epoch(epoch);
}

ShareIndex BeamAllocator::add_request(UserId user, const ShareRequest& request) {
  const ShareIndex index = balancer_.add_request(request);
  if (index == allocations_.size()) allocations_.emplace_back();
  Allocation& allocation = allocations_[index];
  allocation.user = user;
  allocation.announced_end = allocation.retry_epoch = epoch_;
  allocation.announced_renewal_epochs = 1;
  return index;
}

void BeamAllocator::update_request(ShareIndex index, const ShareRequest& request) {
  if (request == get_request(index)) return;
  allocations_[index].retry_epoch = epoch_;
  balancer_.update_request(index, request);
}

void BeamAllocator::set_renewal(ShareIndex index, std::uint8_t renewal_epochs) {
  ShareRequest request = get_request(index);
  request.renewal_epochs = renewal_epochs;
  update_request(index, request);
}

void BeamAllocator::remove_request(ShareIndex index) {
  release_units(index, 0);
  balancer_.remove_request(index);
}

Epoch BeamAllocator::get_free_epoch(ShareIndex index) const {
  const Allocation& allocation = allocations_[index];
  return std::max(allocation.announced_end, epoch_ - 1 + allocation.announced_renewal_epochs);
}

bool BeamAllocator::is_movable(ShareIndex index) const { return get_free_epoch(index) <= epoch_; }

int BeamAllocator::get_pinned_units(ShareIndex index) const {
  return is_movable(index) ? std::min<int>(get_request(index).floor_units, get_unit_count(index))
                           : get_unit_count(index);
}

FloorRoom BeamAllocator::compute_floor_room() const {
  FloorRoom room{.available_units = pool_.get_free_count()};
  int reassignable_units = pool_.get_free_count();
  for (ShareIndex index = 0; index < allocations_.size(); ++index) {
    room.available_units += get_unit_count(index) - get_pinned_units(index);
    if (is_movable(index)) reassignable_units += get_unit_count(index);
  }
  room.is_reassignable = reassignable_units == units_per_beam;
  return room;
}

void BeamAllocator::mark_pending(ShareIndex index) {
  Allocation& allocation = allocations_[index];
  if (std::exchange(allocation.pending, true)) return;
  allocation.quota_units = allocation.unit_count;
  pending_indexes_.push_back(index);
}

BeamAllocator::Allocation& BeamAllocator::modify_allocation(ShareIndex index) {
  mark_pending(index);
  Allocation& allocation = allocations_[index];
  if (!std::exchange(allocation.modified, true)) snapshots_.emplace_back(index, allocation.ranges);
  return allocation;
}

void BeamAllocator::release_units(ShareIndex index, int kept_count) {
  Allocation& allocation = allocations_[index];
  while (allocation.unit_count > kept_count) {
    const auto range = std::ranges::min_element(allocation.ranges, {}, &UnitRange::unit_count);
    const int count = std::min<int>(range->unit_count, allocation.unit_count - kept_count);
    const int end_unit = get_end_unit(*range);
    pool_.release_range(make_range(end_unit - count, end_unit), get_free_epoch(index));
    allocation.unit_count -= count;
    range->unit_count -= count;
    if (range->unit_count == 0) allocation.ranges.erase(range);
  }
}

void BeamAllocator::shrink_allocation(ShareIndex index, int kept_count) {
  if (get_unit_count(index) <= kept_count) return;
  modify_allocation(index);
  release_units(index, kept_count);
}

std::vector<UserId> BeamAllocator::place_shares(
    const ShareBalancer::PlanLevelGetter& get_plan_level) {
  for (const ShareIndex index : balancer_.update_targets(get_plan_level)) {
    mark_pending(index);
    shrink_allocation(index, balancer_.get_target(index));
  }
  if (pending_indexes_.empty()) return {};
  charge_work(Work::placed_share, pending_indexes_.size());
  preempt_for_minimums();
  assign_quotas();
  for (const ShareIndex index : pending_indexes_) {
    const Allocation& allocation = allocations_[index];
    // The grant gets a new version anyway, so placing it afresh defragments the beam at no cost.
    if (is_movable(index) &&
        (allocation.modified || allocation.quota_units > allocation.unit_count)) {
      shrink_allocation(index, 0);
    }
    enqueue_growth(index);
  }
  while (!growth_queue_.empty()) {
    const ShareIndex index = std::get<ShareIndex>(growth_queue_.top());
    growth_queue_.pop();
    grow_allocation(index);
  }
  return finish_epoch();
}

// Targets fit the beam, but units in quarantine are not available yet. Floors and first units do
// not wait for those.
void BeamAllocator::preempt_for_minimums() {
  int missing_floor_units = 0;
  int first_unit_count = 0;
  for (const ShareIndex index : pending_indexes_) {
    const ShareRequest& request = get_request(index);
    if (request.floor_units > 0) {
      missing_floor_units += std::max(request.floor_units - get_unit_count(index), 0);
    } else if (!request.is_copy && balancer_.get_target(index) > 0 && get_unit_count(index) == 0) {
      ++first_unit_count;
    }
  }
  preempt_units(missing_floor_units + first_unit_count, 1);
  preempt_units(missing_floor_units, 0);
}

void BeamAllocator::preempt_units(int required_free_count, int kept_count) {
  if (pool_.get_free_count() >= required_free_count) return;
  std::priority_queue<std::tuple<bool, int, ShareIndex>> candidates;
  const auto get_kept_count = [&](ShareIndex index) {
    const ShareRequest& request = get_request(index);
    return request.is_copy ? 0 : std::max<int>(kept_count, request.floor_units);
  };
  const auto add_candidate = [&](ShareIndex index) {
    const bool is_copy = get_request(index).is_copy;
    if (is_movable(index) && get_unit_count(index) > get_kept_count(index)) {
      candidates.emplace(is_copy, get_unit_count(index), index);
    }
  };
  for (ShareIndex index = 0; index < allocations_.size(); ++index) add_candidate(index);
  while (pool_.get_free_count() < required_free_count && !candidates.empty()) {
    const auto [is_copy, unit_count, index] = candidates.top();
    candidates.pop();
    const int missing_count = required_free_count - pool_.get_free_count();
    shrink_allocation(index, is_copy ? 0
                                     : std::max({unit_count / 2, unit_count - missing_count,
                                                 get_kept_count(index)}));
    add_candidate(index);
  }
}

void BeamAllocator::assign_quotas() {
  int available_units = pool_.get_free_count();
  const auto raise_quota = [&](ShareIndex index, int quota_units) {
    const int added_units = quota_units - allocations_[index].quota_units;
    if (added_units <= 0 || added_units > available_units) return;
    allocations_[index].quota_units = quota_units;
    available_units -= added_units;
  };
  for (const ShareIndex index : pending_indexes_) {
    allocations_[index].quota_units = get_unit_count(index);
    raise_quota(index, get_request(index).floor_units);
  }
  for (const ShareIndex index : pending_indexes_) {
    if (get_request(index).floor_units > 0 || get_request(index).is_copy) continue;
    raise_quota(index, std::min(balancer_.get_target(index), 1));
  }
  for (const ShareIndex index : pending_indexes_) {
    const Allocation& allocation = allocations_[index];
    if (allocation.quota_units < get_request(index).floor_units) continue;
    const int missing_units = balancer_.get_target(index) - allocation.quota_units;
    const int added_units =
        get_request(index).is_copy ? missing_units : std::min(missing_units, available_units);
    const bool changes = allocation.modified || allocation.quota_units > allocation.unit_count;
    if (changes || (2 * added_units >= missing_units && epoch_ >= allocation.retry_epoch)) {
      raise_quota(index, allocation.quota_units + added_units);
    }
  }
}

void BeamAllocator::enqueue_growth(ShareIndex index) {
  const Allocation& allocation = allocations_[index];
  if (allocation.quota_units <= allocation.unit_count) return;
  growth_queue_.emplace(allocation.unit_count < get_request(index).floor_units,
                        allocation.quota_units, index);
}

void BeamAllocator::grow_allocation(ShareIndex index) {
  Allocation& allocation = modify_allocation(index);
  const ShareRequest& request = get_request(index);
  const int quota_units = allocation.quota_units;
  const bool below_floor = allocation.unit_count < request.floor_units;
  const bool indivisible = below_floor || request.is_copy;
  // Other grants move only for a floor or for a large part of a share. A share moves only much
  // smaller grants, so evictions cannot cycle.
  int required_units = quota_units - quota_units / 8;
  if (indivisible) required_units = below_floor ? request.floor_units : quota_units;
  const int max_moved_units = below_floor ? units_per_beam : quota_units / 2;

  const std::size_t range_count = std::min(allocation.ranges.size(), max_share_range_count);
  const bool has_room = make_room(required_units - allocation.unit_count,
                                  max_share_range_count - range_count, max_moved_units);
  if (has_room || !request.is_copy) {
    allocation.unit_count += pool_.allocate_units(
        allocation.ranges, quota_units - allocation.unit_count, max_share_range_count);
  }
  if (allocation.unit_count < request.floor_units) {
    allocation.unit_count += pool_.allocate_units(
        allocation.ranges, request.floor_units - allocation.unit_count, units_per_beam);
  }
  if (allocation.unit_count < quota_units) allocation.retry_epoch = epoch_ + growth_retry_epochs;
}

bool BeamAllocator::is_evictable(ShareIndex index) const {
  return get_request(index).floor_units == 0 && is_movable(index);
}

/// Returns the pool as it would be without the evictable grants of up to `max_moved_units`.
UnitPool BeamAllocator::make_pool_without_movable(int max_moved_units) const {
  UnitPool pool = pool_;
  for (ShareIndex index = 0; index < allocations_.size(); ++index) {
    if (!is_evictable(index) || get_unit_count(index) > max_moved_units) continue;
    for (const UnitRange range : get_ranges(index)) pool.release_range(range, epoch_);
  }
  return pool;
}

/// Frees the evictable grants that intersect `ranges`. They are placed again in this epoch.
void BeamAllocator::evict_movable(const RangeList& ranges) {
  for (ShareIndex index = 0; index < allocations_.size(); ++index) {
    if (!is_evictable(index) || !have_common_unit(get_ranges(index), ranges)) continue;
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

std::vector<UserId> BeamAllocator::finish_epoch() {
  std::vector<UserId> changed_users;
  changed_users.reserve(snapshots_.size());
  for (const Snapshot& snapshot : std::exchange(snapshots_, {})) {
    Allocation& allocation = allocations_[snapshot.index];
    allocation.modified = false;
    std::ranges::sort(allocation.ranges, {}, &UnitRange::first_unit);
    if (allocation.ranges != snapshot.ranges) changed_users.push_back(allocation.user);
  }
  for (const ShareIndex index : pending_indexes_) {
    // Every changed request is pending, so this sees each new renewal.
    Allocation& allocation = allocations_[index];
    SKYLEASE_ASSERT(allocation.unit_count >= get_request(index).floor_units);
    allocation.announced_end = get_free_epoch(index);
    allocation.announced_renewal_epochs = get_request(index).renewal_epochs;
    allocation.pending = allocation.unit_count < balancer_.get_target(index);
  }
  std::erase_if(pending_indexes_, [&](ShareIndex index) { return !allocations_[index].pending; });
  return changed_users;
}

}  // namespace skylease::access_node
