#include "topology/avoidance_cache.hpp"

#include "radio/antenna.hpp"

namespace skylease::topology {
namespace {

/// Terminals predict up to 256 epochs ahead.
constexpr Epoch retained_epochs = 6 * avoidance_interval_epochs;
/// A degree of elevation is less than a degree at the Earth's centre.
constexpr double candidate_margin_km =
    max_tile_group_radius_km + earth_radius_km * to_radians(neighbour_angle_deg);

}  // namespace

AvoidanceCache::Interval::Interval(const Network& network, SatelliteIndex& index, Epoch start_epoch)
    : start(network, index, start_epoch, candidate_margin_km),
      end(network, get_epoch_start(start_epoch + avoidance_interval_epochs)) {}

const Penalties& AvoidanceCache::get_penalties(TileId tile, Epoch epoch) {
  if (std::exchange(revision_, network_.revision) != network_.revision) intervals_.clear();
  const Epoch start_epoch = get_interval_start(epoch);
  const auto [entry, is_new] = intervals_.try_emplace(start_epoch, network_, index_, start_epoch);
  if (is_new) {
    std::erase_if(intervals_, [&](const auto& other) {
      return std::abs(other.first - start_epoch) > retained_epochs;
    });
  }
  Interval& interval = entry->second;
  const auto [penalties, is_new_tile] = interval.penalties_by_tile.try_emplace(tile);
  if (!is_new_tile) return penalties->second;

  const auto [motions, is_new_group] = interval.motions_by_group.try_emplace(get_tile_group(tile));
  if (is_new_group) {
    for (const AccessNodeId satellite : interval.start.find_candidates(tile)) {
      const SatelliteFrame* start = interval.start.find_frame(satellite);
      const std::optional<SatelliteFrame>& end = interval.end.get_entry(satellite).frame;
      if (start != nullptr && end && is_in_service(network_, satellite, epoch))
        motions->second.push_back({satellite, start, &*end});
    }
  }
  penalties->second = compute_penalties(network_, motions->second, get_tile_centre(tile));
  return penalties->second;
}

}  // namespace skylease::topology
