#include "access_node/link_table.hpp"

#include <algorithm>

#include "core/hash_tables.hpp"
#include "core/timing.hpp"
#include "radio/shared_copy.hpp"

namespace skylease::access_node {
namespace {

LinkShare make_planned_share(const RegionLease& planned, Bandwidth bandwidth) {
  const auto& [region, lease] = planned;
  LinkShare share{.region = region,
                  .beam = lease.beam,
                  .cqi = lease.cqi,
                  .cap_units = lease.cap_units,
                  .weight = lease.weight};
  if (is_shared_copy(lease)) {
    const Floor copy = get_copy_terms(lease, bandwidth);
    share.origin = GrantOrigin::protection;
    share.cqi = copy.cqi;
    share.cap_units = copy.unit_count;
    share.is_copy = true;
    share.weight = CopyOptions::from_lease(lease).has_priority ? 2 : 1;
  } else if (lease.protection && lease.floor_units > 0) {
    share.origin = GrantOrigin::protection;
  } else if (lease.cap_units > 0) {
    share.floor.planned = {lease.beam, lease.cqi, lease.floor_units};
  }
  return share;
}

/// A copy that its terminal relies on is no longer what the leader planned.
bool is_floor_planned(const FloorTable::Entry& entry, const Lease& lease) {
  if (entry.held != lease.get_floor()) return false;
  return entry.held.is_empty() || lease.protection == (entry.rank.kind == FloorKind::copy);
}

/// True if `entry` holds a floor for a minimum that works wherever the floor of `claim` does. The
/// claim can have crossed the first map with that floor.
bool has_working_minimum(const FloorTable::Entry& entry, const Claim& claim) {
  return (entry.rank.kind == FloorKind::offered || entry.rank.kind == FloorKind::confirmed) &&
         entry.held.get_units_on_beam(claim.floor.beam) > 0 && entry.held.cqi <= claim.floor.cqi;
}

}  // namespace

std::optional<std::vector<UserId>> LinkTable::apply_plan(RegionId region, const DecodedPlan& plan,
                                                         bool starts_session) {
  if (!leases_.apply_plan(region, plan, starts_session)) return std::nullopt;
  for (const UserId user : plan.removed_users) follow_plan(user);
  visit_prefetched(*this, plan.leases, &UserLease::user,
                   [&](const UserLease& row) { follow_plan(row.user); });
  std::vector<UserId> unmet_users;
  for (const auto& [user, lease] : plan.leases) {
    if (lease.tentative && !leases_.reserve_admission(region, user, floors_)) {
      unmet_users.push_back(user);
    }
  }
  return unmet_users;
}

void LinkTable::prefetch_users(std::span<const UserId> users) const {
  leases_.prefetch_users(users);
  floors_.prefetch_users(users);
  placement_.prefetch_users(users);
  prefetch_entries(states_, users);
}

bool LinkTable::is_revoked(UserId user, Floor terms) const {
  const auto revoked = revoked_modulations_.find(user);
  return revoked != revoked_modulations_.end() && revoked->second.terms.beam == terms.beam &&
         revoked->second.terms.cqi <= terms.cqi;
}

void LinkTable::revoke_modulation(UserId user, Floor terms) {
  revoked_modulations_[user] = {terms, revocation_epochs};
  floors_.release_floors(user, std::bind_front(&LinkTable::is_revoked, this, user));
  const auto state = states_.find(user);
  if (state != states_.end() && is_revoked(user, state->second.claimed_share.value_or(Floor{})))
    state->second.claimed_share.reset();
}

void LinkTable::expire_revoked_modulations() {
  for (auto& [user, revoked] : revoked_modulations_) {
    if (revoked.remaining_epochs-- == 0) updated_users_.push_back(user);
  }
  boost::unordered::erase_if(revoked_modulations_,
                             [](const auto& entry) { return entry.second.remaining_epochs < 0; });
  shrink_if_sparse(revoked_modulations_);
}

void LinkTable::follow_plan(UserId user) {
  updated_users_.push_back(user);
  const FloorTable::Entry entry = floors_.get_entry(user);
  const std::optional<RegionLease> planned = leases_.find_lease_in_force(user, entry.held);
  const Lease lease = planned ? planned->lease : Lease{};
  if (lease.floor_units == 0 && !states_.contains(user)) return;

  LinkState& state = states_[user];
  state.is_revoked = false;
  if (planned && (lease.cap_units > 0 || state.cap_units == 0)) state.claimed_share.reset();
  const bool is_copy = lease.protection && lease.floor_units > 0;
  if (state.planned_floor == lease.get_floor() && state.is_planned_copy == is_copy) return;
  state.planned_floor = lease.get_floor();
  state.is_planned_copy = is_copy;
  if (lease.floor_units == 0) mismatch_epochs_.try_emplace(user, -floor_release_epochs);
  if (entry.rank.kind >= FloorKind::confirmed) return;
  if (lease.floor_units > 0) {
    state.region = planned->region;
    offer_planned_floor(user, state);
  } else if (entry.rank.kind == FloorKind::copy || entry.held.is_empty()) {
    floors_.release_floor(user);
  }
}

void LinkTable::offer_planned_floor(UserId user, LinkState& state) {
  // A handover holds a minimum twice, so it must not take units that a waiter is about to claim.
  const Floor floor = state.planned_floor;
  if (is_revoked(user, floor)) return;
  if (placement_.has_waiters(floor.beam) &&
      floor.unit_count > floors_.get_entry(user).held.get_units_on_beam(floor.beam)) {
    return;
  }
  const Rank rank{.kind = state.is_planned_copy ? FloorKind::copy : FloorKind::offered,
                  .user = user};
  state.is_preempted &= !floors_.request_floor(rank, floor, std::nullopt);
}

void LinkTable::expire_region(RegionId region) {
  const std::vector<UserLease> rows = leases_.list_leases(region);
  leases_.remove_region(region);
  for (const auto& [user, lease] : rows) {
    follow_plan(user);
    if (lease.tentative || states_.contains(user) || leases_.find_lease_in_force(user, {}))
      continue;
    const Floor terms{lease.beam, lease.cqi};
    states_[user] = {region, lease.cap_units, lease.weight,
                     is_revoked(user, terms) ? Floor{} : terms};
  }
}

bool LinkTable::has_units_for_requests(BeamIndex beam) const {
  return placement_.is_reassignable(beam) ||
         (floors_.get_free_units(beam) >= 0 &&
          floors_.get_awaited_units(beam) <= placement_.compute_floor_room(beam).available_units);
}

ClaimOutcome LinkTable::apply_claim(const Claim& claim, const Rank& rank, Epoch epoch) {
  const UserId user = claim.user;
  if (claim.kind == ClaimKind::revocation && claim.floor.cqi > 0) {
    revoke_modulation(user, claim.floor);
    return ClaimOutcome::granted;
  }
  if (is_revoked(user, claim.floor)) revoked_modulations_.erase(user);
  if (claim.kind == ClaimKind::first_unit && has_working_minimum(floors_.get_entry(user), claim))
    return ClaimOutcome::granted;
  const bool has_units =
      placement_.get_unit_count(user, claim.floor.beam) >= claim.floor.unit_count &&
      has_rate_for_floor(user, claim.floor);
  if (claim.floor.is_empty()) {
    floors_.release_floor(user);
  } else if (has_units) {
    if (!floors_.hold_floor(rank, claim.floor)) return ClaimOutcome::full;
  } else {
    std::optional<Epoch> preemption_epoch;
    if (claim.preemption_delay_epochs) preemption_epoch = epoch + *claim.preemption_delay_epochs;
    if (!floors_.request_floor(rank, claim.floor, preemption_epoch)) return ClaimOutcome::full;
  }
  updated_users_.push_back(user);
  LinkState& state = states_[user];
  state.is_preempted = false;
  state.is_revoked = claim.kind == ClaimKind::revocation;
  if (state.is_revoked) {
    state.region = claim.region;
    state.claimed_share.reset();
    mismatch_epochs_[user] = 0;
    return ClaimOutcome::granted;
  }
  // A lease is all that a standby needs.
  if (claim.kind == ClaimKind::release ||
      (claim.cap_units == 0 && leases_.find_lease_in_force(user, {}))) {
    state.claimed_share.reset();
    if (state.is_planned_copy) offer_planned_floor(user, state);
    return ClaimOutcome::granted;
  }
  state.region = claim.region;
  state.cap_units = claim.cap_units;
  state.weight = claim.weight;
  state.claimed_share = claim.is_share() ? std::optional(claim.floor) : std::nullopt;
  state.is_recovery = claim.kind == ClaimKind::recovery;
  if (state.is_recovery) mismatch_epochs_[user] = 0;
  if (claim.is_minimum() && has_units) {
    return claim.kind == ClaimKind::replacement && floors_.guarantee_held_floor(user)
               ? ClaimOutcome::guaranteed
               : ClaimOutcome::held;
  }
  if (claim.kind != ClaimKind::replacement || claim.preemption_delay_epochs > 1 ||
      !has_units_for_requests(claim.floor.beam) || !has_rate_for_requests()) {
    return ClaimOutcome::granted;
  }
  if (!floors_.get_entry(user).requested.is_empty()) floors_.guarantee_request(user);
  return ClaimOutcome::guaranteed;
}

void LinkTable::handle_silence(const std::function<bool(UserId)>& is_silent, bool ends_claims) {
  for (auto& [user, state] : states_) {
    if (!is_silent(user)) continue;
    floors_.demote_floor(user);
    if (!ends_claims || !mismatch_epochs_.contains(user)) continue;
    floors_.release_floor(user);
    state.claimed_share.reset();
    state.is_preempted = false;
  }
}

void LinkTable::end_silence(const std::function<bool(UserId)>& was_silent) {
  for (const auto& [user, state] : states_) {
    if (was_silent(user)) floors_.reinstate_floor(user);
  }
}

std::optional<LinkShare> LinkTable::resolve_link(UserId user) {
  const FloorTable::Entry entry = floors_.get_entry(user);
  const std::optional<RegionLease> planned = leases_.find_lease_in_force(user, entry.held);
  std::optional<LinkShare> share;
  if (planned) share = make_planned_share(*planned, floors_.get_bandwidth());
  if (share && is_revoked(user, {share->beam, share->cqi})) share->cap_units = 0;
  const auto stored = states_.find(user);
  if (stored == states_.end()) return share;

  LinkState& state = stored->second;
  if (planned && state.is_revoked)
    return LinkShare{.region = planned->region, .origin = GrantOrigin::restore};
  if (entry.rank.kind == FloorKind::none && !state.claimed_share && !state.is_preempted &&
      state.planned_floor.is_empty()) {
    states_.erase(stored);
    mismatch_epochs_.erase(user);
    return share;
  }
  if (planned && !state.claimed_share && is_floor_planned(entry, planned->lease)) {
    mismatch_epochs_.erase(user);
    state.adopted_floor = entry.held;
    if (entry.requested.is_empty()) {
      state.region = planned->region;
      state.cap_units = planned->lease.cap_units;
      state.weight = planned->lease.weight;
    }
  } else {
    mismatch_epochs_.try_emplace(user, 0);
    if (!planned || state.claimed_share || !entry.held.is_empty()) {
      const Floor terms =
          entry.held.is_empty() ? state.claimed_share.value_or(Floor{}) : entry.held;
      const Floor proposal = share ? share->floor.planned : Floor{};
      // A planned floor is no claim while the terminal considers the plan's next one.
      const bool is_planned =
          !terms.is_empty() && terms == state.adopted_floor && !proposal.is_empty();
      share = {.region = state.region,
               .beam = terms.beam,
               .cqi = terms.cqi,
               .cap_units =
                   terms.cqi > 0 ? std::max(state.cap_units, terms.unit_count) : std::uint16_t{0},
               .origin = is_planned ? GrantOrigin::plan : GrantOrigin::restore,
               .floor = {.planned = proposal},
               .weight = state.weight};
    }
  }
  // Best-effort units would carry a refused minimum by chance, and then end without a notice.
  // Under a rate limit, so would they carry one that waits for a lease, unless they already do.
  const bool awaits_lease =
      limiter_ && entry.held.is_empty() &&
      placement_.get_unit_count(user, entry.requested.beam) < entry.requested.unit_count;
  if ((entry.rank.kind == FloorKind::none || awaits_lease) && !state.claimed_share &&
      !state.planned_floor.is_empty()) {
    share->cap_units = 0;
  }
  share->floor.unit_count = entry.held.unit_count;
  share->floor.kind = entry.held.is_empty() ? FloorKind::none : entry.rank.kind;
  share->floor.preempted = state.is_preempted;
  return share;
}

void LinkTable::update_links() {
  std::vector<UserId> users = std::exchange(updated_users_, {});
  std::ranges::copy(floors_.take_updated_users(), std::back_inserter(users));
  std::ranges::sort(users);
  users.erase(std::unique(users.begin(), users.end()), users.end());
  visit_prefetched(*this, users, std::identity{}, [&](UserId user) {
    const std::optional<LinkShare> share = resolve_link(user);
    placement_.set_link(user, limiter_ ? limiter_->set_link(user, share) : share);
  });
}

void LinkTable::mark_preempted(std::span<const UserId> users) {
  for (const UserId user : users) states_.at(user).is_preempted = true;
  preemption_count_ += users.size();
}

std::vector<GrantChange> LinkTable::place_epoch(Epoch epoch, std::uint8_t max_renewal_epochs) {
  if (limiter_) {
    limiter_->begin_epoch(epoch, budget_);
    mark_preempted(floors_.preempt_for_backhaul(epoch, placement_));
  }
  placement_.begin_epoch(std::min(max_renewal_epochs, budget_.max_renewal_epochs));
  expire_revoked_modulations();
  update_links();
  mark_preempted(floors_.grant_requests(epoch, placement_, limiter_ ? &*limiter_ : nullptr));
  if (limiter_) mark_preempted(floors_.cut_floors_to_rate(budget_.get_min_bps()));
  update_links();
  for (BeamIndex beam = 0; beam < static_cast<BeamIndex>(floors_.get_beam_count()); ++beam) {
    placement_.set_awaited_units(beam, floors_.get_awaited_units(beam));
    if (floors_.get_free_units(beam) < contention_threshold_units || placement_.has_waiters(beam))
      placement_.note_contention(beam);
  }
  if (limiter_) limit_rates();

  claimed_regions_.clear();
  for (auto& [user, epoch_count] : mismatch_epochs_) {
    LinkState& state = states_.at(user);
    if (state.claimed_share && state.is_recovery && epoch_count + 1 >= recovery_claim_epochs) {
      const Claim standby{user, state.region, ClaimKind::share};
      apply_claim(standby, {}, epoch);
    }
    // The leader's adoption of a share that equals its lease would change nothing, and send no
    // plan.
    if (state.claimed_share && !state.is_recovery && epoch_count >= share_report_delay_epochs) {
      const Lease* lease = leases_.find_lease(state.region, user);
      if (lease && !lease->tentative &&
          Floor{lease->beam, lease->cqi, lease->floor_units} == *state.claimed_share &&
          lease->cap_units == state.cap_units) {
        follow_plan(user);
      }
    }
    if (state.is_revoked && epoch_count >= revocation_epochs) apply_claim({user}, {}, epoch);
    // A planned floor that only waits for a quarantine is about to match.
    epoch_count +=
        state.planned_floor.is_empty() || floors_.get_entry(user).requested != state.planned_floor;
    claimed_regions_.insert(state.region);
  }
  shrink_if_sparse(states_);
  shrink_if_sparse(mismatch_epochs_);
  std::vector<GrantChange> changes =
      placement_.place_links(std::bind_front(&LeaseTable::get_level, &leases_));
  if (limiter_) limiter_->end_epoch(placement_);
  return changes;
}

std::vector<UserLease> LinkTable::list_due_reports(RegionId region, int interval_epochs) const {
  std::vector<UserLease> reports;
  for (const auto& [user, epoch_count] : mismatch_epochs_) {
    if (epoch_count < floor_report_delay_epochs) continue;
    const LinkState& state = states_.at(user);
    if (state.is_revoked || (state.claimed_share && state.is_recovery)) continue;
    const int overdue_epochs =
        epoch_count - (state.claimed_share ? share_report_delay_epochs : floor_report_delay_epochs);
    if (overdue_epochs < 0 || overdue_epochs % interval_epochs != 0) continue;
    const FloorTable::Entry entry = floors_.get_entry(user);
    const Lease* lease = leases_.find_lease(region, user);
    const Floor planned_floor = lease ? lease->get_floor() : Floor{};
    if (!planned_floor.is_empty() && entry.requested == planned_floor) continue;
    const Floor terms = state.claimed_share.value_or(entry.held);
    const std::uint16_t cap_units = terms.cqi > 0 ? std::max(state.cap_units, terms.unit_count) : 0;
    const bool is_relevant = (state.region == region && cap_units > 0) ||
                             (lease && lease->floor_units > 0 && !lease->tentative);
    if (!is_relevant || entry.rank.kind == FloorKind::first_unit) continue;
    reports.push_back({user, {terms.beam, terms.cqi, terms.unit_count, cap_units}});
    reports.back().lease.weight = state.weight;
  }
  return reports;
}

bool LinkTable::has_shortage() const {
  for (BeamIndex beam = 0; beam < static_cast<BeamIndex>(floors_.get_beam_count()); ++beam) {
    if (placement_.is_contended(beam) && floors_.get_free_units(beam) < units_per_beam / 2)
      return true;
  }
  return false;
}

void LinkTable::add_metrics(Metrics& metrics) const {
  metrics["links"] = placement_.get_link_count();
  metrics["leases"] = leases_.count_leases();
  metrics["restores"] = mismatch_epochs_.size();
  metrics["unmet_floors"] = floors_.get_request_count();
  metrics["preempted_floors_total"] = preemption_count_;
}

}  // namespace skylease::access_node
