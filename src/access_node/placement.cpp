#include "access_node/placement.hpp"

#include <algorithm>
#include <utility>

#include "core/hash_tables.hpp"
#include "core/prefetch.hpp"
#include "core/timing.hpp"

namespace skylease::access_node {
namespace {

/// The end of a contention changes every grant of a beam, often on all beams of an area at once.
/// A map with all of those changes would be late, and the grants that it renews last one epoch.
constexpr int max_extended_links_per_map = 256;

std::uint16_t limit_to_beam(int unit_count) { return std::min(unit_count, units_per_beam); }

}  // namespace

void Placement::begin_epoch(std::uint8_t max_renewal_epochs) {
  ++epoch_;
  max_renewal_epochs_ = max_renewal_epochs;
  for (const std::unique_ptr<Beam>& beam : beams_) {
    if (beam) prefetch_object(*beam);
  }
  for (std::unique_ptr<Beam>& beam : beams_) {
    if (!beam) continue;
    beam->allocator.begin_epoch(epoch_);
    if (beam->allocator.is_idle() && epoch_ >= beam->waiting_end) beam.reset();
  }
}

void Placement::set_link(UserId user, const std::optional<LinkShare>& share) {
  if (share) {
    update_link(user, *share);
  } else {
    remove_link(user);
  }
}

void Placement::set_awaited_units(BeamIndex beam, int unit_count) {
  unit_count += turn_units_[beam];
  if (unit_count > 0) modify_beam(beam);
  if (beams_[beam]) beams_[beam]->allocator.set_awaited_units(unit_count);
}

void Placement::note_waiter(BeamIndex beam) {
  modify_beam(beam);
  beams_[beam]->waiting_end = waiting_end_ = epoch_ + waiter_memory_epochs;
}

void Placement::note_contention(BeamIndex beam) {
  Beam& state = *beams_[beam];
  if (epoch_ > std::exchange(state.contention_end, epoch_ + contention_epochs))
    state.contention_start = epoch_;
}

Epoch Placement::get_preemption_delay(BeamIndex beam) const {
  const Epoch quarantine_epochs =
      std::max(tunables_.min_rate_grant_epochs, tunables_.best_effort_grant_epochs) - 1;
  if (!beams_[beam] || epoch_ >= beams_[beam]->contention_end) return quarantine_epochs;
  return std::max<Epoch>(beams_[beam]->contention_start + quarantine_epochs - (epoch_ + 1), 0);
}

bool Placement::is_reassignable(BeamIndex beam) const {
  // A terminal that waits for the last epoch must learn in time that the contention ends.
  return beams_[beam] && epoch_ + claim_lead_epochs < beams_[beam]->contention_end &&
         get_preemption_delay(beam) == 0;
}

std::vector<GrantChange> Placement::place_links(const PlanLevelGetter& get_plan_level) {
  for (BeamIndex beam = 0; beam < static_cast<BeamIndex>(std::ssize(beams_)); ++beam) {
    if (!beams_[beam]) continue;
    update_renewals(beam);
    const auto get_level = [&](RegionId region) { return get_plan_level(region, beam); };
    for (const UserId user : beams_[beam]->allocator.place_shares(get_level)) {
      const RegionId region = links_.at(user).region;
      changes_.push_back({user, region, region});
    }
  }
  has_contended_beam_ = std::ranges::any_of(beams_, [](const auto& beam) {
    return beam && (beam->limits.is_contended || beam->has_contended_links);
  });
  shrink_if_sparse(links_);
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

ShareIndex Placement::find_share(UserId user, BeamIndex beam) const {
  const auto entry = links_.find(user);
  return entry != links_.end() && entry->second.beam == beam ? entry->second.share_index : no_share;
}

FloorRoom Placement::compute_floor_room(BeamIndex beam) const {
  return beams_[beam] ? beams_[beam]->allocator.compute_floor_room() : FloorRoom{};
}

int Placement::count_added_units(UserId user, Floor floor) const {
  const ShareIndex index = find_share(user, floor.beam);
  if (index == no_share) return floor.unit_count;
  return std::max(floor.unit_count - beams_[floor.beam]->allocator.get_pinned_units(index), 0);
}

int Placement::get_unit_count(UserId user, BeamIndex beam) const {
  const ShareIndex index = find_share(user, beam);
  return index == no_share ? 0 : beams_[beam]->allocator.get_unit_count(index);
}

void Placement::remove_link(UserId user) {
  const auto entry = links_.find(user);
  if (entry == links_.end()) return;
  const Link& link = entry->second;
  if (link.share_index != no_share) modify_beam(link.beam).remove_request(link.share_index);
  changes_.push_back({user, link.region, std::nullopt});
  links_.erase(entry);
}

void Placement::update_link(UserId user, const LinkShare& share) {
  const auto [entry, is_new] = links_.try_emplace(user);
  Link& link = entry->second;
  Link next{.region = share.region,
            .beam = share.beam,
            .cqi = share.cqi,
            .origin = share.origin,
            .floor = share.floor};
  const bool keeps_share =
      link.share_index != no_share && share.cap_units > 0 && link.beam == share.beam;
  if (link.share_index != no_share && !keeps_share) {
    modify_beam(link.beam).remove_request(link.share_index);
  }
  if (share.cap_units > 0) {
    BeamAllocator& allocator = modify_beam(share.beam);
    apply_limits(next);
    const ShareRequest request{share.region,        share.floor.unit_count, share.cap_units,
                               next.renewal_epochs, share.is_copy,          share.weight};
    if (keeps_share) allocator.update_request(link.share_index, request);
    next.share_index = keeps_share ? link.share_index : allocator.add_request(user, request);
  }
  if (is_new) {
    changes_.push_back({user, std::nullopt, share.region});
  } else if (link != next) {
    changes_.push_back({user, link.region, share.region});
  }
  link = next;
}

void Placement::apply_limits(Link& link) const {
  const RenewalLimits limits = beams_[link.beam]->limits;
  const bool has_floor = link.floor.unit_count > 0;
  const bool is_lasting = has_floor && link.floor.kind != FloorKind::first_unit;
  link.floor.contended = limits.is_contended;
  link.renewal_epochs = std::min<std::uint8_t>(
      limits.is_contended ? 1 : limits.max_epochs,
      is_lasting ? tunables_.min_rate_grant_epochs : tunables_.best_effort_grant_epochs);
}

void Placement::update_renewals(BeamIndex beam) {
  const RenewalLimits limits{epoch_ < beams_[beam]->contention_end, max_renewal_epochs_};
  const RenewalLimits previous_limits = std::exchange(beams_[beam]->limits, limits);
  if (!std::exchange(beams_[beam]->has_contended_links, false) && previous_limits == limits) return;
  int remaining_count = max_extended_links_per_map;
  for (auto& [user, link] : links_) {
    if (link.beam != beam || link.share_index == no_share) continue;
    if (link.floor.contended && !limits.is_contended && remaining_count-- <= 0) {
      beams_[beam]->has_contended_links = true;
      continue;
    }
    const Link previous = link;
    apply_limits(link);
    if (link == previous) continue;
    beams_[beam]->allocator.set_renewal(link.share_index, link.renewal_epochs);
    changes_.push_back({user, link.region, link.region});
  }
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

std::vector<UnitRange> Placement::list_free_ranges(BeamIndex beam) const {
  return beams_[beam] ? beams_[beam]->allocator.list_free_ranges()
                      : std::vector<UnitRange>{{0, units_per_beam}};
}

std::optional<RegionId> Placement::find_standby_region(UserId user) const {
  const auto entry = links_.find(user);
  if (entry == links_.end() || entry->second.share_index != no_share) return std::nullopt;
  return entry->second.region;
}

Grant Placement::get_grant(UserId user) const {
  const Link& link = links_.at(user);
  Grant grant{user, link.region, link.beam, link.cqi, link.origin, link.renewal_epochs};
  grant.floor = link.floor;
  if (link.share_index != no_share) {
    grant.ranges = beams_[link.beam]->allocator.get_ranges(link.share_index);
  }
  return grant;
}

std::vector<Grant> Placement::list_grants(std::optional<BeamIndex> beam) const {
  std::vector<Grant> grants;
  for (const auto& [user, link] : links_) {
    if ((beam && link.beam != beam) || link.share_index == no_share) continue;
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
  for (BeamIndex index = 0; index < static_cast<BeamIndex>(std::ssize(beams_)); ++index) {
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
