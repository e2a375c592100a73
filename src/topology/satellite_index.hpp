#pragma once

#include <vector>

#include "topology/search_cap.hpp"

namespace skylease::topology {

using SatelliteFootprint = std::pair<AccessNodeId, std::optional<Footprint>>;

/// Finds the satellites near a point. It stores where each footprint last was, and propagates an
/// orbit again only once its footprint can have reached the point, or after an orbit update.
class SatelliteIndex {
 public:
  /// `network` must outlive the index. It may be updated between calls.
  explicit SatelliteIndex(const Network& network) : network_(network) {}

  /// Returns the footprints at `time` that are within a chord of `distance_km` from `point`, and
  /// the satellites whose propagation fails, by ascending satellite. Omits those whose lifetime is
  /// more than a keyframe interval away. `time` may decrease.
  std::vector<SatelliteFootprint> find_satellites(const Vec3& point, double distance_km, Time time);
  std::size_t get_propagation_count() const { return propagation_count_; }

 private:
  struct Entry {
    bool may_reach_point(const Vec3& point, double distance_km, Time query_time) const;

    Time time{};
    std::optional<Footprint> footprint;  ///< Empty if unknown, or if propagation failed.
  };

  const Network& network_;
  std::vector<Entry> entries_;  ///< By satellite.
  std::size_t propagation_count_ = 0;
};

}  // namespace skylease::topology
