// Positions in single precision, for tables that must fit in the processor's cache.
#pragma once

#include <array>

#include "topology/beams.hpp"

namespace skylease::forecast {

using FloatPoint = std::array<float, 3>;

inline FloatPoint to_floats(const Vec3& point) {
  return {static_cast<float>(point.x), static_cast<float>(point.y), static_cast<float>(point.z)};
}

inline float dot_floats(const FloatPoint& first, const FloatPoint& second) {
  return first[0] * second[0] + first[1] * second[1] + first[2] * second[2];
}

/// `get_mask_clearance` in 16 bytes. The default is for a satellite whose propagation fails.
struct FloatFootprint {
  FloatFootprint() = default;
  explicit FloatFootprint(const SatelliteFrame& frame)
      : position(to_floats(frame.position)),
        min_dot_product(static_cast<float>(-get_mask_clearance(frame, Vec3{}))) {}

  float get_clearance(const FloatPoint& point) const {
    return dot_floats(position, point) - min_dot_product;
  }
  bool is_valid() const { return min_dot_product != FloatFootprint().min_dot_product; }

  FloatPoint position{};
  float min_dot_product = 1e30F;
};

}  // namespace skylease::forecast
