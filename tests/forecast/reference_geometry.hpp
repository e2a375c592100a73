#pragma once

#include "topology/avoidance.hpp"

namespace skylease {

/// The Earth turns under its planes, so the equator's coverage changes within hours.
inline constexpr WalkerShell polar_shell{.satellite_count = 588,
                                         .plane_count = 12,
                                         .phasing = 6,
                                         .altitude_km = 1200,
                                         .inclination_deg = 87.9,
                                         .raan_span_deg = 180};

/// By brute force.
inline std::vector<AccessNodeId> list_usable_satellites(const Network& network, const Vec3& point,
                                                        Epoch epoch) {
  std::vector<AccessNodeId> satellites;
  for (std::size_t index = 0; index < network.satellites.size(); ++index) {
    const AccessNodeId id = network.get_satellite_id(index);
    if (is_above_mask(*compute_satellite_frame(network, id, get_epoch_start(epoch)), point))
      satellites.push_back(id);
  }
  const Penalties penalties = IntervalFrames(network, epoch, satellites).compute_penalties(point);
  std::erase_if(satellites, [&](AccessNodeId id) { return penalties.is_avoided(id); });
  return satellites;
}

}  // namespace skylease
