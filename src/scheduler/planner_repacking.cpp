// Makes room for minimums whose beams are all full, and for large ones, by moving those that have
// another beam. See journal/bugs/full-beam-is-not-repacked.md and room_reservations.hpp.
#include "core/timing.hpp"
#include "scheduler/planner.hpp"

namespace skylease::scheduler {
namespace {

/// Bounds the time of one round. The next shortage continues the work.
constexpr int max_search_count = 2048;

}  // namespace

void Planner::record_full_beams(const UserState& user, std::span<const Candidate> candidates) {
  for (const Candidate& candidate : candidates) {
    if (candidate.cell_role == CellRole::none && candidate.is_available() &&
        candidate.is_durable() && get_placement_units(user, candidate) <= units_per_beam)
      full_beams_.emplace(candidate.node, candidate.beam);
  }
}

void Planner::update_room_reservations() {
  for (const auto& [beam, reservation] : room_reservations_)
    get_node(beam.first).set_reservation(beam.second, {});
  std::vector<UserIndex> indexes(large_minimums_.begin(), large_minimums_.end());
  std::ranges::stable_sort(indexes, std::greater{},
                           [&](UserIndex index) { return users_[index].get_part_rate_bps(); });
  RoomReserver reserver;
  for (const UserIndex index : indexes) {
    const UserState& user = users_[index];
    if (!user.has_minimum()) continue;
    user.tile_table->update_view(views_, epoch_);
    reserver.add_user(user, finder_.find_candidates(user, SearchScope::all_nodes, epoch_));
  }
  room_reservations_ = reserver.compute_reservations();
  for (const auto& [beam, reservation] : room_reservations_)
    get_node(beam.first).set_reservation(beam.second, reservation);
}

std::map<BeamKey, int> Planner::compute_missing_units() {
  std::map<BeamKey, int> missing_units;
  for (const auto& [beam, reservation] : room_reservations_) {
    const int free_units = get_node(beam.first).get_beam(beam.second).get_free_floor_units();
    if (free_units < reservation.unit_count)
      missing_units[beam] = reservation.unit_count - free_units;
  }
  return missing_units;
}

// Most users that lack room have not been planned yet, so every minimum that can leave a full beam
// does. A reservation moves only as many as it needs.
void Planner::queue_blocking_minimums() {
  if (epoch_ < next_repacking_epoch_ ||
      (full_beams_.empty() && large_minimums_.empty() && room_reservations_.empty()))
    return;
  next_repacking_epoch_ = epoch_ + min_review_epochs;
  const auto full_beams = std::exchange(full_beams_, {});
  update_room_reservations();
  std::map<BeamKey, int> missing_units = compute_missing_units();
  if (full_beams.empty() && missing_units.empty()) return;
  // The users of one tile see the same beams, so one failed search stands for all with that rate.
  std::set<std::tuple<TileId, AccessNodeId, std::uint32_t>> immobile_classes;
  int search_count = 0;
  for (UserIndex index = 0; index < users_.size() && search_count < max_search_count; ++index) {
    UserState& user = users_[index];
    // A vehicle ranks last where it arrives, so any resident can take its new floor.
    if (!user.has_minimum() || user.phase != UserPhase::admitted || user.moving) continue;
    const auto link = std::ranges::find_if(user.links, &PlannedLink::carries_minimum);
    if (link == user.links.end()) continue;
    const BeamKey beam(link->node, link->lease.beam);
    const auto missing = missing_units.find(beam);
    const bool is_in_reserved_room = missing != missing_units.end() && missing->second > 0 &&
                                     room_reservations_.at(beam).get_units(user) > 0;
    if (!is_in_reserved_room && !full_beams.contains(beam)) continue;
    const std::tuple user_class(user.tile, link->node, user.terms.min_rate_bps);
    if (user.blocks_minimum || immobile_classes.contains(user_class) ||
        !user.tile_table->has_view(epoch_))
      continue;
    const auto has_room = [&](const Candidate& candidate) {
      return candidate.node != link->node &&
             !full_beams.contains({candidate.node, candidate.beam}) && candidate.is_available() &&
             candidate.is_durable() &&
             get_placement_units(user, candidate) <= candidate.free_floor_units;
    };
    ++search_count;
    if (std::ranges::none_of(finder_.find_candidates(user, SearchScope::all_nodes, epoch_),
                             has_room)) {
      immobile_classes.insert(user_class);
      continue;
    }
    if (is_in_reserved_room) missing->second -= link->lease.floor_units;
    user.blocks_minimum = true;
    queue_user(index, Priority::handover);
  }
}

}  // namespace skylease::scheduler
