#include "topology/constellation_snapshot.hpp"

namespace skylease {
namespace {

/// Bounds the speed of a footprint's edge, eccentric orbits included.
constexpr double max_footprint_speed_km_per_s = 16;

}  // namespace

ConstellationSnapshot::ConstellationSnapshot(const Network& network, Time time, Duration validity)
    : network_(&network),
      time_(time),
      frames_(network.satellites.size()),
      search_caps_(frames_.size()) {
  const double margin_km =
      max_tile_group_radius_km + max_footprint_speed_km_per_s * to_seconds(validity);
  for (std::size_t index = 0; index < search_caps_.size(); ++index) {
    const Frame frame = compute_satellite_frame(network, to_id<AccessNodeId>(index), time);
    // Propagation can succeed at a nearby instant. A zero cap matches every tile group.
    if (!frame) continue;
    const double footprint_km = earth_radius_km * std::acos(frame->cos_footprint_angle);
    const Vec3 nadir = frame->position * (earth_radius_km / frame->radius_km);
    search_caps_[index] = {static_cast<float>(nadir.x), static_cast<float>(nadir.y),
                           static_cast<float>(nadir.z),
                           static_cast<float>(get_min_dot_product(footprint_km + margin_km))};
  }
}

std::span<const AccessNodeId> ConstellationSnapshot::find_candidates(TileId tile) {
  const auto [entry, inserted] = candidates_by_group_.try_emplace(get_tile_group(tile));
  if (inserted) {
    const Vec3 centre = get_tile_group_centre(entry->first);
    for (std::size_t index = 0; index < search_caps_.size(); ++index) {
      const auto satellite = to_id<AccessNodeId>(index);
      if (get_cap_clearance(satellite, centre) >= 0) entry->second.push_back(satellite);
    }
  }
  return entry->second;
}

}  // namespace skylease
