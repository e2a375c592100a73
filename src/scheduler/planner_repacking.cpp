// Makes room for minimums whose beams are all full, by moving those that have another beam. See
// journal/bugs/full-beam-is-not-repacked.md.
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

// Most users that lack room have not been planned yet, so every minimum that can leave does.
void Planner::queue_blocking_minimums() {
  if (full_beams_.empty() || epoch_ < next_repacking_epoch_) return;
  next_repacking_epoch_ = epoch_ + min_review_epochs;
  const auto full_beams = std::exchange(full_beams_, {});
  // The users of one tile see the same beams, so one failed search stands for all with that rate.
  std::set<std::tuple<TileId, AccessNodeId, std::uint32_t>> immobile_classes;
  int search_count = 0;
  for (UserIndex index = 0; index < users_.size() && search_count < max_search_count; ++index) {
    UserState& user = users_[index];
    // A vehicle ranks last where it arrives, so any resident can take its new floor.
    if (!user.has_minimum() || user.phase != UserPhase::admitted || user.moving) continue;
    const auto link = std::ranges::find_if(user.links, &PlannedLink::carries_minimum);
    if (link == user.links.end() || !full_beams.contains({link->node, link->lease.beam})) continue;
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
    user.blocks_minimum = true;
    queue_user(index, Priority::handover);
  }
}

}  // namespace skylease::scheduler
