// Under a dense sky, a view has the passes of only the satellites that the planner uses.
// See journal/dense-sky.md.
#pragma once

#include <vector>

#include "topology/avoidance_estimator.hpp"
#include "topology/coverage.hpp"

namespace skylease::scheduler {

/// Returns the key of `satellite` in the order of preference of `region`. Lower keys come first.
std::uint32_t get_satellite_rank(RegionId region, AccessNodeId satellite);
void sort_by_rank(RegionId region, std::vector<AccessNodeId>& satellites);

/// The satellites whose passes a partial view has.
struct SatelliteSelection {
  /// This many usable satellites, in the region's order of preference.
  std::size_t prefix_size = 0;
  std::vector<AccessNodeId> further_satellites;
};

/// Computes the views of one region. Not thread-safe; `network` must outlive it.
class ViewBuilder {
 public:
  /// A view is partial if more than `max_satellite_count` satellites are near its tile.
  ViewBuilder(const Network& network, RegionId region, std::size_t max_satellite_count)
      : region_(region),
        max_satellite_count_(max_satellite_count),
        coverage_(network),
        estimator_(network) {}

  /// The `nearby_satellites` of a partial view are in the region's order of preference, without
  /// selected ones that have no pass. With `estimates_avoidance`, the `set_epoch` of its passes
  /// includes probable avoidances, which takes up to 0.1 s the first time under 12,000 satellites.
  TileView compute_view(TileId tile, Epoch epoch, const SatelliteSelection& selection,
                        bool estimates_avoidance);
  /// Returns the passes of a satellite that a partial view omits.
  std::vector<BeamPass> compute_omitted_passes(TileId tile, Epoch epoch, AccessNodeId satellite);

 private:
  RegionId region_;
  std::size_t max_satellite_count_;
  CoverageCache coverage_;
  topology::AvoidanceEstimator estimator_;
};

}  // namespace skylease::scheduler
