#pragma once

#include <map>

#include "topology/avoidance.hpp"
#include "topology/keyframe.hpp"

namespace skylease::topology {

/// Memoizes `compute_penalties` for a few consecutive intervals, and propagates only the
/// satellites near the requested tiles. The arguments of the constructor must outlive it.
class AvoidanceCache {
 public:
  AvoidanceCache(const Network& network, SatelliteIndex& index)
      : network_(network), index_(index) {}

  /// For the interval that contains `epoch`. The result is valid until the next call that is not
  /// for an adjacent interval.
  const Penalties& get_penalties(TileId tile, Epoch epoch);

 private:
  struct Interval {
    Interval(const Network& network, SatelliteIndex& index, Epoch start_epoch);

    Keyframe start;
    FrameCache end;
    boost::unordered_flat_map<std::uint32_t, std::vector<SatelliteMotion>> motions_by_group;
    boost::unordered_flat_map<TileId, Penalties> penalties_by_tile;
  };

  const Network& network_;
  SatelliteIndex& index_;
  std::map<Epoch, Interval> intervals_;
  std::uint32_t revision_ = 0;
};

}  // namespace skylease::topology
