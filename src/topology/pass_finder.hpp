// Finds the exact beam passes of one satellite over one point from three keyframes.
#pragma once

#include <array>

#include "topology/beams.hpp"
#include "topology/coverage.hpp"

namespace skylease::topology {

inline constexpr Epoch keyframe_interval_epochs = 64;

/// One satellite's frames at three consecutive keyframes; null where propagation fails.
struct SatelliteArc {
  AccessNodeId satellite{};
  Epoch middle_epoch = 0;
  std::array<const SatelliteFrame*, 3> frames{};
};

/// Returns false only if the satellite has no pass over `point` between the arc's outer keyframes.
bool is_near_point(const SatelliteArc& arc, const Vec3& point);

/// Appends the passes over `point` to `view`, whose range lies between the arc's outer keyframes.
void append_passes(const Network& network, const SatelliteArc& arc, const Vec3& point,
                   TileView& view);

}  // namespace skylease::topology
