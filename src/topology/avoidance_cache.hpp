#pragma once

#include <array>
#include <map>
#include <vector>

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
  /// Computes only the entry of `satellite`, until the tile has been asked for so many that
  /// computing all is cheaper.
  float get_penalty_db(TileId tile, AccessNodeId satellite, Epoch epoch);

 private:
  struct Group {
    /// Returns a superset of `satellite` and its neighbours in the sky of `point`.
    std::vector<SatelliteMotion> find_nearby_motions(const Vec3& point,
                                                     AccessNodeId satellite) const;

    std::vector<SatelliteMotion> motions;
    /// The start positions of `motions`. Their frames are scattered in memory.
    std::vector<std::array<float, 3>> positions;
    double max_direction_change = 0;
  };

  struct TilePenalties {
    /// Unless `is_complete`, it has exactly the requested satellites, also those without a penalty.
    Penalties penalties;
    bool is_complete = false;
  };

  struct Interval {
    Interval(const Network& network, SatelliteIndex& index, Epoch start_epoch);

    Keyframe start;
    FrameCache end;
    boost::unordered_flat_map<std::uint32_t, Group> groups;
    boost::unordered_flat_map<TileId, TilePenalties> penalties_by_tile;
  };

  Interval& get_interval(Epoch epoch);
  const Group& get_group(Interval& interval, TileId tile, Epoch epoch);

  const Network& network_;
  SatelliteIndex& index_;
  std::map<Epoch, Interval> intervals_;
  std::uint32_t revision_ = 0;
};

}  // namespace skylease::topology
