// Estimates when a tile will next avoid a satellite, minutes before any view shows it.
// See journal/dense-sky.md.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <vector>

#include "topology/avoidance.hpp"
#include "topology/tiles.hpp"

namespace skylease::topology {

/// Looks only for avoidances in which another satellite is nearly in line. The few satellites that
/// can be in line with one satellite do not depend on the tile, so all tiles share that list.
/// Not thread-safe; `network` must outlive it.
class AvoidanceEstimator {
 public:
  static constexpr Epoch lookahead_epochs = 40 * avoidance_interval_epochs;

  explicit AvoidanceEstimator(const Network& network) : network_(network) {}

  /// Returns the start of the first interval from `first_epoch` in which `tile` probably avoids
  /// `satellite`, and at most `set_epoch`. Without one in `lookahead_epochs`, it assumes that half
  /// of the remaining pass is clear. `first_epoch` starts an interval. The first call propagates
  /// every satellite for each interval that it examines.
  Epoch estimate_end_epoch(TileId tile, AccessNodeId satellite, Epoch first_epoch, Epoch set_epoch);

 private:
  /// Half the size of a `Vec3`. It is 0 for a satellite that is not in service.
  using Position = std::array<float, 3>;

  struct Interval {
    std::vector<Position> start_positions;  ///< By satellite.
    /// For each requested satellite, the indexes of those that some tile can see in line with it.
    boost::unordered_flat_map<AccessNodeId, std::vector<std::uint16_t>> encounters;
  };

  /// The intervals in [first_epoch, next_epoch) are clear.
  struct Search {
    Epoch first_epoch = std::numeric_limits<Epoch>::max();
    Epoch next_epoch = 0;
    bool has_event = false;  ///< In the interval of `next_epoch`.
  };

  void evict_before(Epoch epoch);
  Interval& get_interval(Epoch start_epoch);
  std::vector<std::uint16_t> find_encounters(std::size_t satellite_index, const Interval& interval,
                                             const Interval& next_interval) const;
  bool is_avoided(AccessNodeId satellite, const Vec3& point, Epoch start_epoch);

  const Network& network_;
  std::map<Epoch, Interval> intervals_;
  boost::unordered_flat_map<std::pair<TileId, AccessNodeId>, Search> searches_;
};

}  // namespace skylease::topology
