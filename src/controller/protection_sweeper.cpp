#include "controller/protection_sweeper.hpp"

namespace skylease::controller {
namespace {

constexpr int max_reviews_per_epoch = 64;

}  // namespace

std::vector<Epoch> ProtectionSweeper::list_satellite_end_epochs() const {
  std::vector<Epoch> epochs;
  epochs.reserve(environment_.network.satellites.size());
  for (const Satellite& satellite : environment_.network.satellites)
    epochs.push_back(satellite.lifetime.end_epoch);
  return epochs;
}

bool ProtectionSweeper::update_access_nodes() {
  const bool has_other_cells =
      std::exchange(cell_revision_, loads_.get_cell_revision()) != loads_.get_cell_revision();
  const std::uint32_t revision = environment_.network.revision;
  if (std::exchange(network_revision_, revision) == revision) return has_other_cells;
  const std::vector<Epoch> previous =
      std::exchange(satellite_end_epochs_, list_satellite_end_epochs());
  return has_other_cells || previous != satellite_end_epochs_;
}

bool ProtectionSweeper::awaits_cell(const scheduler::UserState& user, Epoch epoch) const {
  const Vec3 position = to_position(LatLon{user.lat_deg, user.lon_deg});
  const auto& cells = environment_.network.cells;
  const auto ends_after_start = [&](const GroundCell& cell, const Lifetime& successor) {
    return cell.lifetime.end_epoch != Lifetime::unbounded && cell.lifetime.contains(epoch) &&
           successor.contains(cell.lifetime.end_epoch) && cell.covers_point(position);
  };
  return std::ranges::any_of(cells, [&](const GroundCell& successor) {
    return successor.lifetime.first_epoch > epoch && successor.covers_point(position) &&
           std::ranges::any_of(cells, [&](const GroundCell& cell) {
             return ends_after_start(cell, successor.lifetime);
           });
  });
}

void ProtectionSweeper::continue_sweep(Epoch epoch) {
  if (update_access_nodes()) remaining_users_ = environment_.ledger.list_users();
  // The reviews of moves have a deadline, and must find no backlog.
  if (ranks_.has_due_review() || !environment_.replica.is_ready()) return;
  int review_count = 0;
  for (int count = 0; count < environment_.get_limits().reassigned_users_per_epoch &&
                      review_count < max_reviews_per_epoch && !remaining_users_.empty();
       ++count) {
    const scheduler::UserState* const user = planner_.find_user(remaining_users_.back());
    remaining_users_.pop_back();
    if (!user || !user->has_minimum()) continue;
    // The forecast counts neither a cell that is being replaced nor its successor.
    if (!awaits_cell(*user, epoch)) ranks_.queue_protection_review(*user);
    ++review_count;
  }
}

}  // namespace skylease::controller
