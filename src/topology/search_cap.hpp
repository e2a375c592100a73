#pragma once

#include "topology/beams.hpp"

namespace skylease {

/// Bounds the speed of a footprint's edge, eccentric orbits included.
inline constexpr double max_footprint_speed_km_per_s = 16;

struct Footprint {
  Vec3 nadir;
  double radius_km = 0;
};

/// Ignores the lifetime. Returns nothing if propagation fails.
inline std::optional<Footprint> compute_footprint(const Network& network, AccessNodeId satellite,
                                                  Time time) {
  const auto frame = compute_orbit_frame(network, satellite, time);
  if (!frame) return std::nullopt;
  return Footprint{frame->position * (earth_radius_km / frame->radius_km),
                   earth_radius_km * std::acos(frame->cos_footprint_angle)};
}

/// A satellite's footprint and a margin around it, in 16 bytes.
class SearchCap {
 public:
  /// Without `footprint` it contains every point: propagation can succeed at a nearby instant.
  SearchCap(const std::optional<Footprint>& footprint, double margin_km) {
    if (!footprint) return;
    nadir_x_ = static_cast<float>(footprint->nadir.x);
    nadir_y_ = static_cast<float>(footprint->nadir.y);
    nadir_z_ = static_cast<float>(footprint->nadir.z);
    min_dot_product_ = static_cast<float>(get_min_dot_product(footprint->radius_km + margin_km));
  }

  /// Returns a value that grows toward the nadir, and is not negative inside the cap.
  double get_clearance(const Vec3& point) const {
    return dot({nadir_x_, nadir_y_, nadir_z_}, point) - min_dot_product_;
  }

 private:
  float nadir_x_ = 0;
  float nadir_y_ = 0;
  float nadir_z_ = 0;
  float min_dot_product_ = 0;
};

}  // namespace skylease
