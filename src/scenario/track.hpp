// Removes position errors from the points of a route.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "scenario/record.hpp"

namespace skylease::input {

struct TrackPoint {
  const Record* record = nullptr;  ///< Names the point if it is skipped.
  LatLon position;
  std::optional<double> time_s;  ///< From any origin.
};

/// Removes each outlier from `track`, and splits the rest at each leg that is impossible in its
/// time. Appends both to `skipped`. Returns at least one route, which can have fewer than 2 points.
std::vector<Route> split_track(std::span<const TrackPoint> track,
                               std::vector<SkippedRecord>& skipped);

}  // namespace skylease::input
