#include "access_node/placement.hpp"

#include <algorithm>
#include <utility>

#include "core/hash_tables.hpp"

namespace skylease::access_node {
namespace {

constexpr Epoch transition_timeout_epochs = 8;
constexpr Epoch load_lifetime_epochs = 3;
/// All regions have answered a fade or a failure within this time, even across a failover.
constexpr Epoch rearrangement_epochs = 20;

std::uint16_t limit_to_beam(int unit_count) { return std::min(unit_count, units_per_beam); }

/// A restore replaces a grant that fails, so part of its floor serves better than the old grant.
bool awaits_full_floor(const LinkShare& share) {
  return share.requested_floor_units > 0 &&
         (share.origin != GrantOrigin::restore || share.floor_units == share.requested_floor_units);
}

}  // namespace

std::vector<GrantChange> Placement::place_epoch(const std::vector<LinkUpdate>& updates,
                                                const PlanLevelGetter& get_plan_level) {
  ++epoch_;
  for (std::unique_ptr<Beam>& beam : beams_) {
    if (!beam) continue;
    beam->allocator.begin_epoch(epoch_);
    if (beam->allocator.is_idle()) beam.reset();
  }
  for (const auto& [user, share] : updates) {
    if (share) {
      update_link(user, *share);
    } else {
      remove_link(user);
    }
  }
  for (BeamIndex beam = 0; beam < beams_per_satellite; ++beam) {
    if (!beams_[beam]) continue;
    update_renewals(beam);
    const auto get_level = [&](RegionId region) { return get_plan_level(region, beam); };
    for (const UserId user : beams_[beam]->allocator.place_claims(get_level)) {
      const Link& link = links_.at(user);
      if (link.beam == beam) changes_.push_back({user, link.region, link.region});
    }
  }
  complete_transitions();
  update_probation_gate();
  shrink_if_sparse(links_);
  shrink_if_sparse(transitions_);
  return take_changes();
}

BeamAllocator& Placement::modify_beam(BeamIndex beam) {
  if (!beams_[beam]) {
    beams_[beam] = std::make_unique<Beam>(Beam{BeamAllocator(tunables_)});
    beams_[beam]->allocator.begin_epoch(epoch_);
  }
  beams_[beam]->loads_changed = true;
  return beams_[beam]->allocator;
}

void Placement::remove_claim(const Link& link) {
  if (link.claim_index == no_claim) return;
  note_floor_change(link.beam, get_floor_units(link), 0);
  modify_beam(link.beam).remove_claim(link.claim_index);
}

void Placement::remove_link(UserId user) {
  const auto entry = links_.find(user);
  if (entry == links_.end()) return;
  cancel_transition(user, entry->second);
  remove_claim(entry->second);
  changes_.push_back({user, entry->second.region, std::nullopt});
  links_.erase(entry);
}

void Placement::update_link(UserId user, const LinkShare& share) {
  const auto [entry, is_new] = links_.try_emplace(user);
  Link& link = entry->second;
  const std::optional<Epoch> deadline = cancel_transition(user, link);

  note_floor_change(share.beam, link.beam == share.beam ? get_floor_units(link) : 0,
                    share.floor_units);
  const auto renewal_epochs = get_renewal_epochs(share.beam, share.floor_units, share.probationary);
  Link next{no_claim,     share.region,   share.beam,         share.cqi,
            share.origin, renewal_epochs, share.probationary, share.minimum_units};
  if (std::exchange(link.probationary, share.probationary) != share.probationary && !is_new) {
    changes_.push_back({user, link.region, link.region});
  }
  const Claim claim{share.region, share.floor_units, share.cap_units, renewal_epochs,
                    share.is_copy};
  if (share.cap_units > 0 && link.claim_index != no_claim && link.beam == share.beam) {
    next.claim_index = link.claim_index;
    modify_beam(link.beam).update_claim(link.claim_index, claim);
    // The announced renewal must equal the claim's even while the rest of `next` waits.
    if (std::exchange(link.renewal_epochs, renewal_epochs) != renewal_epochs) {
      changes_.push_back({user, link.region, link.region});
    }
  } else if (share.cap_units > 0) {
    next.claim_index = modify_beam(share.beam).add_claim(user, claim);
  }
  // New demand on a held link is owed no grant, so it must not interrupt a minimum.
  const bool may_replace_lost_link =
      is_new || share.origin == GrantOrigin::restore || !tunables_.restore_leases;
  if (share.cap_units > 0 && may_replace_lost_link) {
    modify_beam(share.beam).allow_loan(next.claim_index);
  }

  if (is_new) {
    link = next;
    changes_.push_back({user, std::nullopt, share.region});
  } else if (awaits_full_floor(share) && link.claim_index != no_claim && link != next) {
    transitions_[user] = {next, share.requested_floor_units,
                          deadline.value_or(epoch_ + transition_timeout_epochs)};
  } else {
    replace_link(user, link, next);
  }
}

/// Units that change users often must not wait in quarantine: those of probationary links, of
/// a beam whose large floors are being rearranged, and the few that floors leave.
std::uint8_t Placement::get_renewal_epochs(BeamIndex beam, int floor_units,
                                           bool probationary) const {
  if (probationary) return 1;
  const RenewalLimits limits = beams_[beam] ? beams_[beam]->limits : RenewalLimits{};
  if (floor_units == 0 && limits.mostly_reserved) return 1;
  return std::min<std::uint8_t>(limits.max_epochs, floor_units > 0
                                                       ? tunables_.min_rate_grant_epochs
                                                       : tunables_.best_effort_grant_epochs);
}

int Placement::get_floor_units(const Link& link) const {
  return link.claim_index == no_claim
             ? 0
             : beams_[link.beam]->allocator.get_claim(link.claim_index).floor_units;
}

void Placement::note_floor_change(BeamIndex beam, int old_floor_units, int new_floor_units) {
  if (shortage_ && old_floor_units != new_floor_units &&
      std::max(old_floor_units, new_floor_units) >= large_floor_units) {
    start_rearrangement(beam);
    update_renewals(beam);  // A new claim must not start with the long renewal.
  }
}

void Placement::note_unused_grant(UserId user) {
  const auto entry = links_.find(user);
  if (entry != links_.end() && get_floor_units(entry->second) >= large_floor_units) {
    start_rearrangement(entry->second.beam);
  }
}

void Placement::start_rearrangement(BeamIndex beam) {
  modify_beam(beam);
  beams_[beam]->rearrangement_end = epoch_ + rearrangement_epochs;
}

/// Returns true if the renewal of `link`, which has a claim, changed.
bool Placement::update_renewal(Link& link) {
  const auto renewal_epochs =
      get_renewal_epochs(link.beam, get_floor_units(link), link.probationary);
  if (std::exchange(link.renewal_epochs, renewal_epochs) == renewal_epochs) return false;
  beams_[link.beam]->allocator.set_renewal(link.claim_index, renewal_epochs);
  return true;
}

void Placement::update_renewals(BeamIndex beam) {
  const BeamAllocator& allocator = beams_[beam]->allocator;
  const RenewalLimits limits{
      .mostly_reserved = tunables_.best_effort_grant_epochs > 1 && allocator.is_mostly_reserved(),
      .max_epochs =
          epoch_ < beams_[beam]->rearrangement_end ? std::uint8_t{1} : max_renewal_epochs_};
  if (std::exchange(beams_[beam]->limits, limits) == limits) return;
  for (auto& [user, link] : links_) {
    if (link.beam == beam && link.claim_index != no_claim && update_renewal(link)) {
      changes_.push_back({user, link.region, link.region});
    }
  }
  // The renewal of a claim determines its quarantine, so the next state must announce the same.
  for (auto& [user, transition] : transitions_) {
    if (transition.link.beam == beam) update_renewal(transition.link);
  }
}

/// Returns the deadline of the transition, if `user` had one.
std::optional<Epoch> Placement::cancel_transition(UserId user, const Link& link) {
  const auto entry = transitions_.find(user);
  if (entry == transitions_.end()) return std::nullopt;
  const Transition transition = entry->second;
  transitions_.erase(entry);
  if (transition.link.beam != link.beam) remove_claim(transition.link);
  return transition.deadline;
}

void Placement::replace_link(UserId user, Link& link, const Link& next) {
  bool loses_units = false;
  if (link.claim_index != no_claim && (link.beam != next.beam || next.claim_index == no_claim)) {
    loses_units = beams_[link.beam]->allocator.get_unit_count(link.claim_index) > 0;
    remove_claim(link);
  }
  link.claim_index = next.claim_index;
  if (loses_units || link != next || link.minimum_units != next.minimum_units) {
    changes_.push_back({user, link.region, next.region});
  }
  link = next;
}

void Placement::complete_transitions() {
  // Two floors that exchange full beams would wait for each other's units.
  std::array<bool, beams_per_satellite> overfull{};
  for (BeamIndex beam = 0; beam < beams_per_satellite; ++beam) {
    overfull[beam] = beams_[beam] && beams_[beam]->allocator.is_overfull();
  }
  for (auto entry = transitions_.begin(); entry != transitions_.end();) {
    const auto current = entry++;
    const auto& [user, transition] = *current;
    const Link& next = transition.link;
    const int unit_count = beams_[next.beam]->allocator.get_unit_count(next.claim_index);
    const bool may_deadlock =
        overfull[next.beam] && overfull[links_.at(user).beam] && next.beam != links_.at(user).beam;
    if (unit_count < transition.required_units && epoch_ < transition.deadline && !may_deadlock) {
      continue;
    }
    replace_link(user, links_.at(user), next);
    transitions_.erase(current);
  }
}

void Placement::allow_loan(UserId user) {
  const auto entry = links_.find(user);
  if (entry == links_.end() || entry->second.claim_index == no_claim) return;
  modify_beam(entry->second.beam).allow_loan(entry->second.claim_index);
}

MinimumUse Placement::get_minimum_use(UserId user) const {
  const auto entry = links_.find(user);
  if (entry == links_.end()) return {};
  const Link& link = entry->second;
  if (link.minimum_units == 0 || link.claim_index == no_claim) return {};
  const BeamAllocator& allocator = beams_[link.beam]->allocator;
  const int unit_count = allocator.get_unit_count(link.claim_index);
  return {.beam = link.beam,
          .cqi = link.cqi,
          .unit_count = std::min(limit_to_beam(unit_count), link.minimum_units),
          .renewal_epochs = link.renewal_epochs,
          .is_complete = unit_count >= link.minimum_units,
          .is_copy = allocator.get_claim(link.claim_index).is_copy,
          .probationary = link.probationary};
}

void Placement::update_probation_gate() {
  for (const GrantChange& change : changes_) {
    gate_.set_use(change.user, get_minimum_use(change.user), epoch_);
  }
  for (const UserId user : gate_.update_blocked_users(epoch_)) {
    const RegionId region = links_.at(user).region;
    changes_.push_back({user, region, region});
  }
}

std::vector<UserId> Placement::list_newly_blocked_users(RegionId region) const {
  std::vector<UserId> users = gate_.get_newly_blocked_users();
  std::erase_if(users, [&](UserId user) { return links_.at(user).region != region; });
  return users;
}

std::vector<GrantChange> Placement::take_changes() {
  std::ranges::stable_sort(changes_, {}, &GrantChange::user);
  std::vector<GrantChange> merged;
  merged.reserve(changes_.size());
  for (const GrantChange& change : std::exchange(changes_, {})) {
    if (merged.empty() || merged.back().user != change.user) merged.push_back(change);
    merged.back().new_region = change.new_region;
  }
  return merged;
}

Grant Placement::get_grant(UserId user) const {
  const Link& link = links_.at(user);
  Grant grant{user, link.region, link.beam, link.cqi, link.origin, link.renewal_epochs};
  if (link.claim_index != no_claim && !(link.minimum_units > 0 && gate_.is_blocked(user))) {
    grant.ranges = beams_[link.beam]->allocator.get_ranges(link.claim_index);
  }
  return grant;
}

std::vector<Grant> Placement::list_grants(BeamIndex beam) const {
  std::vector<Grant> grants;
  for (const auto& [user, link] : links_) {
    if (link.beam != beam || link.claim_index == no_claim) continue;
    if (Grant grant = get_grant(user); !grant.ranges.empty()) grants.push_back(std::move(grant));
  }
  return grants;
}

std::vector<GrantChange> Placement::list_links() const {
  std::vector<GrantChange> additions;
  additions.reserve(links_.size());
  for (const auto& [user, link] : links_) additions.push_back({user, std::nullopt, link.region});
  std::ranges::sort(additions, {}, &GrantChange::user);
  return additions;
}

std::vector<ForeignLoad> Placement::get_foreign_loads(RegionId region) {
  std::vector<ForeignLoad> foreign_loads;
  for (BeamIndex index = 0; index < beams_per_satellite; ++index) {
    if (!beams_[index] || !beams_[index]->allocator.has_served_other_region(region)) continue;
    Beam& beam = *beams_[index];
    if (beam.loads_changed && epoch_ >= beam.loads_expiry) {
      beam.loads = beam.allocator.compute_loads();
      beam.loads_expiry = epoch_ + load_lifetime_epochs;
      beam.loads_changed = false;
    }
    BeamLoad sum;
    for (const auto& [other_region, load] : beam.loads) {
      if (other_region == region) continue;
      sum.floor_units += load.floor_units;
      sum.fixed_units += load.fixed_units;
      sum.elastic_count += load.elastic_count;
    }
    if (sum.fixed_units == 0 && sum.elastic_count == 0) continue;
    foreign_loads.push_back(
        {index, limit_to_beam(sum.floor_units), limit_to_beam(sum.fixed_units), sum.elastic_count});
  }
  return foreign_loads;
}

bool Placement::is_idle() const {
  return links_.empty() && std::ranges::all_of(beams_, std::logical_not{});
}

}  // namespace skylease::access_node
