#include "topology/constellation_snapshot.hpp"

namespace skylease {

ConstellationSnapshot::ConstellationSnapshot(const Network& network, Time time)
    : network_(&network), frames_(network, time) {
  search_caps_.reserve(network.satellites.size());
  for (std::size_t index = 0; index < network.satellites.size(); ++index) {
    search_caps_.emplace_back(compute_footprint(network, network.get_satellite_id(index), time),
                              max_tile_group_radius_km);
  }
}

std::span<const CachedFrame* const> ConstellationSnapshot::find_candidates(TileId tile) {
  const auto [entry, inserted] = candidates_by_group_.try_emplace(get_tile_group(tile));
  if (inserted) {
    const Vec3 centre = get_tile_group_centre(entry->first);
    for (std::size_t index = 0; index < search_caps_.size(); ++index) {
      if (search_caps_[index].get_clearance(centre) < 0) continue;
      if (!network_->satellites[index].lifetime.contains(get_epoch(frames_.get_time()))) continue;
      entry->second.push_back(&frames_.get_entry(network_->get_satellite_id(index)));
    }
  }
  return entry->second;
}

}  // namespace skylease
