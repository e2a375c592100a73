#include "access_node/floor_table.hpp"

#include <algorithm>
#include <array>
#include <boost/container/small_vector.hpp>
#include <ranges>

#include "core/hash_tables.hpp"
#include "radio/large_floor.hpp"

namespace skylease::access_node {
namespace {

/// The list of a beam with one-unit floors then still fits a datagram.
constexpr std::size_t exact_rank_count = 56;

int get_entry_units(const FloorTable::Entry& entry, BeamIndex beam) {
  return std::max(entry.held.get_units_on_beam(beam), entry.requested.get_units_on_beam(beam));
}

}  // namespace

FloorTable::Entry FloorTable::get_entry(UserId user) const {
  const auto found = entries_.find(user);
  return found == entries_.end() ? Entry{} : found->second;
}

void FloorTable::count_entry(const Entry& entry, int sign, bool updates_ranks) {
  const auto count_beam = [&](BeamIndex index) {
    const int unit_count = get_entry_units(entry, index);
    if (unit_count == 0) return;
    Beam& beam = beams_[index];
    beam.unit_count += sign * unit_count;
    beam.held_unit_count += sign * entry.held.get_units_on_beam(index);
    if (sign > 0) {
      if (updates_ranks) beam.units_by_rank.emplace(entry.rank, unit_count);
      if (entry.is_guaranteed) beam.guaranteed_ranks.insert(entry.rank);
    } else {
      if (updates_ranks) beam.units_by_rank.erase(entry.rank);
      beam.guaranteed_ranks.erase(entry.rank);
    }
  };
  if (rates_)
    rates_->count_floors(entry.rank, entry.held, entry.requested, entry.is_guaranteed, sign);
  count_beam(entry.held.beam);
  if (entry.requested.beam != entry.held.beam) count_beam(entry.requested.beam);
}

void FloorTable::write_entry(UserId user, const Entry& entry) {
  const Entry previous = get_entry(user);
  const auto changes_units = [&](BeamIndex beam) {
    return get_entry_units(previous, beam) != get_entry_units(entry, beam);
  };
  const bool updates_ranks =
      previous.rank != entry.rank ||
      std::ranges::any_of(std::array{previous.held.beam, previous.requested.beam, entry.held.beam,
                                     entry.requested.beam},
                          changes_units);
  count_entry(previous, -1, updates_ranks);
  count_entry(entry, 1, updates_ranks);
  if (entry.held.is_empty() && entry.requested.is_empty()) {
    entries_.erase(user);
  } else {
    entries_[user] = entry;
  }
  if (entry.requested.is_empty()) {
    requesting_users_.erase(user);
  } else {
    requesting_users_.insert(user);
  }
  updated_users_.push_back(user);
}

bool FloorTable::hold_floor(const Rank& rank, Floor floor) {
  sent_notices_.erase(rank.user);
  const Entry previous = get_entry(rank.user);
  write_entry(rank.user,
              {.rank = rank,
               .held = floor,
               .is_guaranteed = previous.is_guaranteed &&
                                floor.unit_count <= get_entry_units(previous, floor.beam)});
  // The remainder of the larger floor could carry less than the held one, which may still work.
  const bool lowers_modulation =
      previous.rank.kind >= FloorKind::offered && previous.held.beam == floor.beam &&
      floor.cqi < previous.held.cqi && floor.unit_count > previous.held.unit_count;
  if (!lowers_modulation ||
      std::ranges::count(list_cuts(floor.beam, true), rank.user, &Cut::user) == 0)
    return true;
  write_entry(rank.user, {rank, previous.held});
  return false;
}

bool FloorTable::request_floor(const Rank& rank, Floor floor,
                               std::optional<Epoch> preemption_epoch) {
  sent_notices_.erase(rank.user);
  Entry entry = get_entry(rank.user);
  if (floor.unit_count <= entry.held.get_units_on_beam(floor.beam) &&
      (!rates_ || get_floor_bps(floor) <= get_floor_bps(entry.held))) {
    write_entry(rank.user, {rank, floor});
    return true;
  }
  // A copy stays one if the request fails.
  if (entry.rank.kind != FloorKind::copy && std::exchange(entry.rank, rank) != rank)
    write_entry(rank.user, entry);

  const int missing_units = floor.unit_count - get_entry_units(entry, floor.beam);
  int obtainable_units = get_free_units(floor.beam);
  const Beam& beam = beams_[floor.beam];
  for (const auto& [other_rank, unit_count] :
       std::ranges::subrange(beam.units_by_rank.begin(), beam.find_lowest_guarantee())) {
    if (!preemption_epoch || other_rank >= rank || obtainable_units >= missing_units) break;
    obtainable_units += unit_count;
  }
  if (missing_units > std::max(obtainable_units, 0) ||
      !has_backhaul_for(rank, entry, floor, preemption_epoch.has_value())) {
    if (!entry.requested.is_empty()) write_entry(rank.user, {entry.rank, entry.held});
    return false;
  }
  write_entry(rank.user,
              {rank, entry.held, floor, preemption_epoch, entry.is_guaranteed && missing_units <= 0,
               missing_units <= 0 ? entry.waited_map_count : std::uint8_t{0}});
  return true;
}

void FloorTable::release_floors(UserId user, const std::function<bool(Floor)>& is_selected) {
  Entry entry = get_entry(user);
  if (is_selected(entry.held)) entry.held = {};
  write_entry(user, is_selected(entry.requested) ? Entry{entry.rank, entry.held} : entry);
}

void FloorTable::guarantee_request(UserId user) {
  Entry entry = get_entry(user);
  entry.is_guaranteed = true;
  if (entry.held.beam != entry.requested.beam) entry.held = {};
  write_entry(user, entry);
}

bool FloorTable::guarantee_held_floor(UserId user) {
  Entry entry = get_entry(user);
  int free_units = get_free_units(entry.held.beam);
  for (const auto& [rank, unit_count] : beams_[entry.held.beam].units_by_rank) {
    if (free_units >= 0 || rank >= entry.rank) break;
    free_units += unit_count;
  }
  entry.is_guaranteed = free_units >= 0 && !is_cut_for_backhaul(user);
  write_entry(user, entry);
  return entry.is_guaranteed;
}

void FloorTable::end_guarantees() {
  for (Beam& beam : beams_) {
    for (const Rank& rank : std::exchange(beam.guaranteed_ranks, {}))
      entries_.at(rank.user).is_guaranteed = false;
  }
}

void FloorTable::grant_request(UserId user) {
  const Entry entry = get_entry(user);
  if (!entry.requested.is_empty()) write_entry(user, {entry.rank, entry.requested});
}

void FloorTable::demote_floor(UserId user) {
  Entry entry = get_entry(user);
  if (entry.rank.kind <= FloorKind::offered) return;
  entry.claimed_rank = entry.rank;
  entry.rank.kind = FloorKind::offered;
  write_entry(user, entry);
}

void FloorTable::reinstate_floor(UserId user) {
  Entry entry = get_entry(user);
  if (entry.rank.kind != FloorKind::offered || !entry.claimed_rank) return;
  entry.rank = *entry.claimed_rank;
  write_entry(user, entry);
}

// The result is that of keeping whole floors in descending order of rank while they fit, and giving
// the remainder to the first one that does not.
std::vector<FloorTable::Cut> FloorTable::list_cuts(BeamIndex index, bool includes_requests) const {
  const Beam& beam = beams_[index];
  int free_units = units_per_beam - (includes_requests ? beam.unit_count : beam.held_unit_count);
  std::vector<std::pair<UserId, int>> lowest_floors;
  for (const auto& [rank, unit_count] : beam.units_by_rank) {
    if (free_units >= 0) break;
    lowest_floors.emplace_back(rank.user, includes_requests
                                              ? unit_count
                                              : get_entry(rank.user).held.get_units_on_beam(index));
    free_units += lowest_floors.back().second;
  }
  std::vector<Cut> cuts;
  for (const auto& [user, unit_count] : lowest_floors | std::views::reverse) {
    if (unit_count <= free_units) {
      free_units -= unit_count;
    } else {
      cuts.push_back({user});
    }
  }
  if (!cuts.empty() && get_entry(cuts.front().user).rank.kind != FloorKind::copy) {
    cuts.front().kept_units = free_units;
  }
  return cuts;
}

bool FloorTable::drop_cut_requests(BeamIndex beam, std::span<const Cut> cuts,
                                   std::vector<ClaimResult>& notices) {
  const std::size_t previous_count = notices.size();
  for (const Cut& cut : cuts) {
    const Entry entry = get_entry(cut.user);
    if (entry.requested.get_units_on_beam(beam) == 0) continue;
    write_entry(cut.user, {entry.rank, entry.held});
    notices.push_back({cut.user, ClaimOutcome::full});
  }
  return notices.size() > previous_count;
}

Epoch FloorTable::find_first_preemption_epoch(BeamIndex beam, Epoch epoch) const {
  std::optional<Epoch> first_epoch;
  for (const UserId user : requesting_users_) {
    const Entry& entry = entries_.at(user);
    if (entry.requested.beam != beam || !entry.preemption_epoch) continue;
    first_epoch = std::min(*entry.preemption_epoch, first_epoch.value_or(*entry.preemption_epoch));
  }
  return std::clamp(first_epoch.value_or(epoch), epoch, epoch + UINT8_MAX);
}

std::vector<ClaimResult> FloorTable::take_notices(Epoch epoch, const Placement& placement) {
  std::vector<ClaimResult> notices;
  std::map<UserId, ClaimResult> previous_notices = std::exchange(sent_notices_, {});
  const auto add_notice = [&](const ClaimResult& notice) {
    if (!sent_notices_.emplace(notice.user, notice).second) return;
    const auto previous = previous_notices.extract(notice.user);
    if (!previous || previous.mapped() != notice) notices.push_back(notice);
  };
  if (rates_) drop_requests_beyond_backhaul(notices);
  for (BeamIndex beam = 0; beam < static_cast<BeamIndex>(get_beam_count()); ++beam) {
    if (get_free_units(beam) >= 0) continue;
    std::vector<Cut> cuts = list_cuts(beam, true);
    while (drop_cut_requests(beam, cuts, notices)) cuts = list_cuts(beam, true);
    const Epoch delay_epochs = std::max(find_first_preemption_epoch(beam, epoch) - epoch,
                                        placement.get_preemption_delay(beam));
    for (const auto& [user, kept_units] : cuts) {
      add_notice({user, ClaimOutcome::preempted, static_cast<std::uint16_t>(kept_units),
                  static_cast<std::uint8_t>(delay_epochs)});
    }
  }
  if (rates_) std::ranges::for_each(list_backhaul_notices(epoch, placement), add_notice);
  for (const auto& [user, notice] : previous_notices) {
    if (get_entry(user).held.unit_count > notice.kept_units)
      notices.push_back({user, ClaimOutcome::preempted, units_per_beam});
  }
  return notices;
}

std::vector<UserId> FloorTable::grant_requests(Epoch epoch, const Placement& placement,
                                               const RateLimiter* limiter) {
  shrink_if_sparse(entries_);
  std::vector<Entry> requests;
  requests.reserve(requesting_users_.size());
  for (const UserId user : requesting_users_) {
    Entry& entry = entries_.at(user);
    requests.push_back(entry);
    entry.waited_map_count += entry.waited_map_count < UINT8_MAX;
  }
  // A link whose share already has the units goes first, so that no other request takes them. An
  // older request likewise gets the units whose quarantine it has waited for.
  std::ranges::sort(requests, std::greater{}, [&](const Entry& entry) {
    const int unit_count = placement.get_unit_count(entry.rank.user, entry.requested.beam);
    return std::tuple(entry.is_guaranteed, !entry.preemption_epoch,
                      unit_count >= entry.requested.unit_count, entry.rank.kind,
                      entry.rank.priority, entry.waited_map_count, entry.rank);
  });

  boost::container::small_vector<std::optional<FloorRoom>, default_beam_count> rooms(beams_.size());
  BeamMask awaited_beams = 0;
  std::int64_t available_bps = limiter && !requests.empty() ? limiter->compute_available_bps() : 0;
  for (const Entry& entry : requests) {
    const BeamIndex beam = entry.requested.beam;
    std::optional<FloorRoom>& room = rooms[beam];
    if (!room) room = placement.compute_floor_room(beam);
    const int added_units = placement.count_added_units(entry.rank.user, entry.requested);
    const bool may_preempt = room->is_reassignable && epoch >= entry.preemption_epoch;
    const bool is_claim = entry.rank.kind >= FloorKind::confirmed;
    if (added_units > std::max(room->available_units, 0) && !may_preempt) {
      // A stream of small planned floors would otherwise take the units that leave their
      // quarantine.
      if (is_claim && added_units > large_floor_units) awaited_beams |= to_beam_mask(beam);
      continue;
    }
    if (!is_claim && added_units > 0 && (awaited_beams & to_beam_mask(beam)) != 0) continue;
    const bool has_units =
        placement.get_unit_count(entry.rank.user, beam) >= entry.requested.unit_count;
    if (rates_ && !entry.is_guaranteed &&
        !rates_->can_keep(entry.rank.kind, entry.held, entry.requested, has_units))
      continue;
    if (limiter &&
        !limiter->take_rate(entry.rank.user, get_floor_bps(entry.requested), available_bps))
      continue;
    room->available_units -= added_units;
    grant_request(entry.rank.user);
  }
  end_guarantees();
  return cut_held_floors();
}

std::vector<UserId> FloorTable::cut_held_floors() {
  std::vector<UserId> preempted_users;
  for (BeamIndex beam = 0; beam < static_cast<BeamIndex>(get_beam_count()); ++beam) {
    beams_[beam].has_preemption = false;
    for (const auto& [user, kept_units] : list_cuts(beam, false)) {
      Entry entry = get_entry(user);
      beams_[beam].has_preemption = true;
      entry.held.unit_count = kept_units;
      if (kept_units == 0) entry.held = {};
      write_entry(user, entry);
      preempted_users.push_back(user);
    }
  }
  return preempted_users;
}

std::vector<FloorTable::Entry> FloorTable::list_prevailing_floors() const {
  std::vector<Entry> entries;
  for (BeamIndex beam = 0; beam < static_cast<BeamIndex>(get_beam_count()); ++beam) {
    if (!beams_[beam].has_preemption) continue;
    for (const auto& [rank, unit_count] : beams_[beam].units_by_rank) {
      const Entry& entry = entries_.at(rank.user);
      if (rank.kind >= FloorKind::confirmed && entry.held.get_units_on_beam(beam) > 0)
        entries.push_back(entry);
    }
  }
  return entries;
}

std::vector<RankedUnits> FloorTable::list_lowest_ranks(BeamIndex beam, bool is_for_next_map) const {
  std::vector<RankedUnits> rows;
  std::size_t floor_count = 0;
  std::size_t next_listed_count = 1;
  std::uint32_t unit_sum = 0;
  const auto end =
      is_for_next_map ? beams_[beam].find_lowest_guarantee() : beams_[beam].units_by_rank.end();
  for (auto floor = beams_[beam].units_by_rank.begin(); floor != end;) {
    const auto& [rank, unit_count] = *floor++;
    unit_sum += unit_count;
    if (++floor_count < next_listed_count && floor != end) continue;
    rows.push_back({rank, unit_sum});
    next_listed_count += floor_count < exact_rank_count ? 1 : floor_count / 2;
  }
  return rows;
}

}  // namespace skylease::access_node
