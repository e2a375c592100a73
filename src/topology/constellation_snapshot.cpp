#include "topology/constellation_snapshot.hpp"

namespace skylease {

ConstellationSnapshot::ConstellationSnapshot(const Network& network, Time time)
    : frames_(network, time) {
  search_caps_.reserve(network.satellites.size());
  for (std::size_t index = 0; index < network.satellites.size(); ++index) {
    search_caps_.emplace_back(compute_footprint(network, to_id<AccessNodeId>(index), time),
                              max_tile_group_radius_km);
  }
}

std::span<const CachedFrame* const> ConstellationSnapshot::find_candidates(TileId tile) {
  const auto [entry, inserted] = candidates_by_group_.try_emplace(get_tile_group(tile));
  if (inserted) {
    const Vec3 centre = get_tile_group_centre(entry->first);
    for (std::size_t index = 0; index < search_caps_.size(); ++index) {
      if (search_caps_[index].get_clearance(centre) < 0) continue;
      entry->second.push_back(&frames_.get_entry(to_id<AccessNodeId>(index)));
    }
  }
  return entry->second;
}

}  // namespace skylease
