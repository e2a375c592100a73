// The part of `FloorTable` that keeps the floors of all beams within the node's backhaul.
#include <algorithm>

#include "access_node/floor_table.hpp"
#include "access_node/rate_budget.hpp"

namespace skylease::access_node {

void FloorTable::set_backhaul(const FloorCapacity& capacity, const RateBudget& budget) {
  if (!rates_) rates_.emplace(bandwidth_);
  rates_->capacity = capacity;
  rates_->expected_bps = budget.expected_bps;
  rates_->secured_bps = budget.secured_bps;
  rates_->has_silent_gateway = budget.has_silent_gateway;
}

bool FloorTable::has_backhaul_for(const Rank& rank, const Entry& entry, Floor floor,
                                  bool may_preempt) const {
  const std::int64_t own_bps = std::max(get_floor_bps(entry.held), get_floor_bps(entry.requested));
  return !rates_ || rates_->can_obtain(rank, get_floor_bps(floor) - own_bps, may_preempt);
}

std::optional<Epoch> FloorTable::find_backhaul_preemption_epoch() const {
  std::optional<Epoch> first_epoch;
  for (const UserId user : requesting_users_) {
    const std::optional<Epoch> epoch = entries_.at(user).preemption_epoch;
    if (epoch) first_epoch = std::min(*epoch, first_epoch.value_or(*epoch));
  }
  return first_epoch;
}

void FloorTable::drop_requests_beyond_backhaul(std::vector<ClaimResult>& notices) {
  const auto drop_request = [&](UserId user) {
    const Entry entry = get_entry(user);
    if (get_floor_bps(entry.requested) <= get_floor_bps(entry.held) || entry.is_guaranteed ||
        (entry.rank.kind == FloorKind::first_unit && entry.preemption_epoch)) {
      return false;
    }
    write_entry(user, {entry.rank, entry.held});
    notices.push_back({user, ClaimOutcome::full});
    return true;
  };
  while (std::ranges::count_if(rates_->list_cuts(rates_->get_capacity_bps(), true), drop_request) >
         0) {
  }
  if (rates_->get_free_bps() >= 0 || find_backhaul_preemption_epoch()) return;
  for (const UserId user : std::set(requesting_users_)) drop_request(user);
}

bool FloorTable::awaits_leases(std::span<const UserId> cut_users) const {
  std::int64_t first_unit_bps = 0;
  for (const UserId user : requesting_users_) {
    const Entry& entry = entries_.at(user);
    if (entry.rank.kind == FloorKind::first_unit) first_unit_bps += get_floor_bps(entry.requested);
  }
  // A first unit has a deadline, but needs no preemption if it fits beside the held floors.
  if (first_unit_bps > 0 && rates_->get_held_bps() + first_unit_bps > rates_->expected_bps)
    return false;
  std::int64_t remaining_bps = rates_->get_total_bps();
  for (const UserId user : cut_users) remaining_bps -= get_floor_bps(get_entry(user).held);
  return remaining_bps > rates_->secured_bps;
}

bool FloorTable::is_cut_for_backhaul(UserId user) const {
  return rates_ &&
         (std::ranges::count(rates_->list_cuts(rates_->get_capacity_bps(), true), user) > 0 ||
          std::ranges::count(rates_->list_cuts(rates_->expected_bps, false), user) > 0);
}

std::vector<ClaimResult> FloorTable::list_backhaul_preemptions(Epoch epoch,
                                                               const Placement& placement) const {
  std::vector<ClaimResult> preemptions;
  if (rates_->get_free_bps() >= 0) return preemptions;
  const std::optional<Epoch> first_epoch = find_backhaul_preemption_epoch();
  if (!first_epoch) return preemptions;
  const std::vector<UserId> users = rates_->list_cuts(rates_->get_capacity_bps(), true);
  // Requests that still wait for their leases could not use the preempted rate.
  const Epoch min_delay_epochs = awaits_leases(users) ? 1 : 0;
  for (const UserId user : users) {
    const Entry entry = get_entry(user);
    if (entry.held.is_empty() || entry.rank.kind == FloorKind::first_unit) continue;
    const Epoch delay_epochs =
        std::clamp<Epoch>(std::max(*first_epoch - epoch, min_delay_epochs),
                          placement.get_preemption_delay(entry.held.beam), UINT8_MAX);
    preemptions.push_back(
        {user, ClaimOutcome::preempted, 0, static_cast<std::uint8_t>(delay_epochs)});
  }
  return preemptions;
}

std::vector<ClaimResult> FloorTable::list_backhaul_notices(Epoch epoch,
                                                           const Placement& placement) const {
  std::vector<ClaimResult> notices = list_backhaul_preemptions(epoch, placement);
  for (const UserId user : rates_->list_cuts(rates_->expected_bps, false))
    notices.push_back({user, ClaimOutcome::preempted, 0, budget_notice_epochs});
  return notices;
}

void FloorTable::end_held_floor(UserId user) {
  Entry entry = get_entry(user);
  entry.held = {};
  write_entry(user, entry);
}

std::vector<UserId> FloorTable::preempt_for_backhaul(Epoch epoch, const Placement& placement) {
  std::vector<UserId> users;
  for (const ClaimResult& preemption : list_backhaul_preemptions(epoch, placement)) {
    if (preemption.delay_epochs == 0) users.push_back(preemption.user);
  }
  for (const UserId user : users) end_held_floor(user);
  for (const UserId user : list_copies_needed_by_claims()) {
    end_held_floor(user);
    users.push_back(user);
  }
  return users;
}

std::vector<UserId> FloorTable::list_copies_needed_by_claims() const {
  std::int64_t claimed_bps = 0;
  for (const UserId user : requesting_users_) {
    const Entry& entry = entries_.at(user);
    if (entry.rank.kind == FloorKind::confirmed && entry.held.is_empty())
      claimed_bps += get_floor_bps(entry.requested);
  }
  if (claimed_bps == 0 || claimed_bps > rates_->secured_bps) return {};
  std::vector<UserId> users = rates_->list_cuts(rates_->secured_bps - claimed_bps, false);
  std::erase_if(users, [&](UserId user) { return entries_.at(user).held.is_empty(); });
  const auto is_copy = [&](UserId user) { return entries_.at(user).rank.kind == FloorKind::copy; };
  if (!std::ranges::all_of(users, is_copy)) users.clear();
  return users;
}

std::vector<UserId> FloorTable::cut_floors_to_rate(std::int64_t rate_bps) {
  std::vector<UserId> users = rates_->list_cuts(rate_bps, false);
  for (const UserId user : users) end_held_floor(user);
  return users;
}

}  // namespace skylease::access_node
