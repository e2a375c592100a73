#pragma once

#include <algorithm>

#include "orbit/geometry.hpp"

namespace skylease::topology {

/// Returns the least length of a vector that changes linearly from `start` to `end`.
inline double get_min_length(const Vec3& start, const Vec3& end) {
  const Vec3 change = end - start;
  const double approach = -dot(start, change);
  const double fraction = approach > 0 ? std::min(1.0, approach / dot(change, change)) : 0;
  return get_length(start + change * fraction);
}

}  // namespace skylease::topology
