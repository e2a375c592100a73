#include "access_node/beam_allocator.hpp"

#include <algorithm>
#include <utility>

namespace skylease::access_node {
namespace {

constexpr Epoch growth_retry_epochs = 10;

}  // namespace

void BeamAllocator::begin_epoch(Epoch epoch) {
  epoch_ = epoch;
  pool_.advance_epoch(epoch);
}

ClaimIndex BeamAllocator::add_claim(UserId user, const Claim& claim) {
  const ClaimIndex index = balancer_.add_claim(claim);
  if (index == allocations_.size()) allocations_.emplace_back();
  Allocation& allocation = allocations_[index];
  allocation.user = user;
  allocation.first_unit_wait_epochs.reset();
  allocation.announced_end = allocation.retry_epoch = epoch_;
  allocation.epochs_below_floor = allocation.starved_epochs = 0;
  return index;
}

void BeamAllocator::update_claim(ClaimIndex index, const Claim& claim) {
  if (is_lender(index)) loan_.reset();
  if (claim == get_claim(index)) return;
  allocations_[index].announced_end = get_free_epoch(index);
  allocations_[index].retry_epoch = epoch_;
  balancer_.update_claim(index, claim);
}

void BeamAllocator::set_renewal(ClaimIndex index, std::uint8_t renewal_epochs) {
  Claim claim = is_lender(index) ? loan_->original_claim : get_claim(index);
  claim.renewal_epochs = renewal_epochs;
  update_claim(index, claim);
}

void BeamAllocator::remove_claim(ClaimIndex index) {
  if (is_lender(index)) loan_.reset();
  release_units(index, 0);
  balancer_.remove_claim(index);
}

Epoch BeamAllocator::get_free_epoch(ClaimIndex index) const {
  return std::max(allocations_[index].announced_end, epoch_ - 1 + get_claim(index).renewal_epochs);
}

bool BeamAllocator::is_movable(ClaimIndex index) const {
  return get_claim(index).floor_units == 0 && get_free_epoch(index) <= epoch_;
}

void BeamAllocator::mark_pending(ClaimIndex index) {
  Allocation& allocation = allocations_[index];
  if (std::exchange(allocation.pending, true)) return;
  allocation.quota_units = allocation.unit_count;
  pending_indexes_.push_back(index);
}

BeamAllocator::Allocation& BeamAllocator::modify_allocation(ClaimIndex index) {
  mark_pending(index);
  Allocation& allocation = allocations_[index];
  if (!std::exchange(allocation.modified, true)) snapshots_.emplace_back(index, allocation.ranges);
  return allocation;
}

void BeamAllocator::release_units(ClaimIndex index, int kept_count) {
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

void BeamAllocator::shrink_allocation(ClaimIndex index, int kept_count) {
  if (get_unit_count(index) <= kept_count) return;
  modify_allocation(index);
  release_units(index, kept_count);
}

std::vector<UserId> BeamAllocator::place_claims(
    const ShareBalancer::PlanLevelGetter& get_plan_level) {
  update_loan();
  for (const ClaimIndex index : balancer_.update_targets(get_plan_level)) {
    mark_pending(index);
    shrink_allocation(index, balancer_.get_target(index));
  }
  if (pending_indexes_.empty()) return {};
  compact_for_starved_floors();
  if (epoch_ < compaction_end_) return finish_epoch();
  const bool large_floor_waits = release_for_large_floors();
  preempt_for_minimums();
  assign_quotas(large_floor_waits);
  for (const ClaimIndex index : pending_indexes_) {
    const Allocation& allocation = allocations_[index];
    // The grant gets a new version anyway, so placing it afresh defragments the beam at no cost.
    if (is_movable(index) &&
        (allocation.modified || allocation.quota_units > allocation.unit_count)) {
      shrink_allocation(index, 0);
    }
    enqueue_growth(index);
  }
  while (!growth_queue_.empty()) {
    const ClaimIndex index = std::get<ClaimIndex>(growth_queue_.top());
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
  for (const ClaimIndex index : pending_indexes_) {
    const Claim& claim = get_claim(index);
    if (claim.floor_units > 0) {
      missing_floor_units += std::max(claim.floor_units - get_unit_count(index), 0);
    } else if (!claim.is_copy && balancer_.get_target(index) > 0 && get_unit_count(index) == 0) {
      ++first_unit_count;
    }
  }
  preempt_units(missing_floor_units + first_unit_count, 1);
  preempt_units(missing_floor_units, 0);
}

void BeamAllocator::preempt_units(int required_free_count, int kept_count) {
  if (pool_.get_free_count() >= required_free_count) return;
  std::priority_queue<std::tuple<bool, int, ClaimIndex>> candidates;
  const auto add_candidate = [&](ClaimIndex index) {
    const bool is_copy = get_claim(index).is_copy;
    if (is_movable(index) && get_unit_count(index) > (is_copy ? 0 : kept_count)) {
      candidates.emplace(is_copy, get_unit_count(index), index);
    }
  };
  for (ClaimIndex index = 0; index < allocations_.size(); ++index) add_candidate(index);
  while (pool_.get_free_count() < required_free_count && !candidates.empty()) {
    const auto [is_copy, unit_count, index] = candidates.top();
    candidates.pop();
    const int missing_count = required_free_count - pool_.get_free_count();
    shrink_allocation(index, is_copy ? 0 : std::max(unit_count / 2, unit_count - missing_count));
    add_candidate(index);
  }
}

void BeamAllocator::assign_quotas(bool large_floor_waits) {
  int available_units = pool_.get_free_count();
  const auto raise_quota = [&](ClaimIndex index, int quota_units) {
    const int added_units = quota_units - allocations_[index].quota_units;
    if (added_units <= 0 || added_units > available_units) return;
    allocations_[index].quota_units = quota_units;
    available_units -= added_units;
  };
  for (const ClaimIndex index : pending_indexes_) {
    allocations_[index].quota_units = get_unit_count(index);
    raise_quota(index, get_claim(index).floor_units);
  }
  for (const ClaimIndex index : pending_indexes_) {
    if (get_claim(index).floor_units > 0 || get_claim(index).is_copy) continue;
    raise_quota(index, std::min(balancer_.get_target(index), 1));
  }
  for (const ClaimIndex index : pending_indexes_) {
    const Allocation& allocation = allocations_[index];
    if (allocation.quota_units < get_claim(index).floor_units) continue;
    // The units of a grant with a longer renewal could not be taken back in time.
    if (large_floor_waits && get_claim(index).renewal_epochs > 1) continue;
    const int missing_units = balancer_.get_target(index) - allocation.quota_units;
    const int added_units =
        get_claim(index).is_copy ? missing_units : std::min(missing_units, available_units);
    const bool changes = allocation.modified || allocation.quota_units > allocation.unit_count;
    if (changes || (2 * added_units >= missing_units && epoch_ >= allocation.retry_epoch)) {
      raise_quota(index, allocation.quota_units + added_units);
    }
  }
}

void BeamAllocator::enqueue_growth(ClaimIndex index) {
  const Allocation& allocation = allocations_[index];
  if (allocation.quota_units <= allocation.unit_count) return;
  growth_queue_.emplace(allocation.unit_count < get_claim(index).floor_units,
                        allocation.quota_units, index);
}

void BeamAllocator::grow_allocation(ClaimIndex index) {
  Allocation& allocation = modify_allocation(index);
  const Claim& claim = get_claim(index);
  const int quota_units = allocation.quota_units;
  const bool below_floor = allocation.unit_count < claim.floor_units;
  const bool indivisible = below_floor || claim.is_copy;
  // Other grants move only for a floor or for a large part of a share. A share moves only much
  // smaller grants, so evictions cannot cycle.
  int required_units = quota_units - quota_units / 8;
  if (indivisible) required_units = below_floor ? claim.floor_units : quota_units;
  const int max_moved_units = below_floor ? units_per_beam : quota_units / 2;

  const bool has_room =
      make_room(required_units - allocation.unit_count,
                max_ranges_per_grant - allocation.ranges.size(), max_moved_units) ||
      (allocation.unit_count > 0 && relocate_allocation(index, required_units, max_moved_units));
  if (has_room || !indivisible) {
    allocation.unit_count += pool_.allocate_units(
        allocation.ranges, quota_units - allocation.unit_count, max_ranges_per_grant);
    allocation.epochs_below_floor = allocation.starved_epochs = 0;
  } else if (below_floor && ++allocation.epochs_below_floor >= claim.renewal_epochs) {
    // Every quarantine that ran at the first failure has ended, so waiting does not help.
    allocation.epochs_below_floor = 0;
    clear_window(index);
  }
  if (allocation.unit_count < quota_units) allocation.retry_epoch = epoch_ + growth_retry_epochs;
}

std::vector<UserId> BeamAllocator::finish_epoch() {
  std::vector<UserId> changed_users;
  for (const Snapshot& snapshot : std::exchange(snapshots_, {})) {
    Allocation& allocation = allocations_[snapshot.index];
    allocation.modified = false;
    if (allocation.unit_count > 0) allocation.first_unit_wait_epochs.reset();
    std::ranges::sort(allocation.ranges, {}, &UnitRange::first_unit);
    if (allocation.ranges != snapshot.ranges) changed_users.push_back(allocation.user);
  }
  for (const ClaimIndex index : pending_indexes_) {
    allocations_[index].pending = get_unit_count(index) < balancer_.get_target(index);
  }
  std::erase_if(pending_indexes_, [&](ClaimIndex index) { return !allocations_[index].pending; });
  return changed_users;
}

}  // namespace skylease::access_node
