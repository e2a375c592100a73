#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <vector>

#include "bounds/allocation_problem.hpp"
#include "topology/avoidance.hpp"
#include "world/channel.hpp"

namespace skylease::bounds {

/// The true channel of any position in one epoch. Not thread-safe; `network` must outlive it.
class ChannelSnapshot {
 public:
  /// Only the access nodes for which `is_operating` returns true cover anything.
  ChannelSnapshot(
      const Network& network, Epoch epoch,
      const std::function<bool(AccessNodeId)>& is_operating = [](AccessNodeId) { return true; });

  /// Returns the options in ascending order. The result is valid until the next call.
  /// `loss_db` is like `UserProfile::get_lasting_loss_db`.
  const std::vector<BeamOption>& find_options(const Vec3& position, double loss_db,
                                              const Fade& fade);
  std::uint32_t get_beam_key_limit() const {
    return network_.get_access_node_count() * beams_per_node_;
  }

 private:
  struct TileCoverage {
    std::vector<std::pair<AccessNodeId, BeamSignal>> beams;
    std::vector<AccessNodeId> cells;
  };

  const TileCoverage& get_coverage(TileId tile);

  const Network& network_;
  std::uint8_t beams_per_node_ = network_.get_max_beam_count();
  IntervalFrames interval_;
  std::vector<std::pair<AccessNodeId, SatelliteFrame>> frames_;
  std::vector<AccessNodeId> cells_;
  boost::unordered_flat_map<TileId, TileCoverage> tiles_;
  std::vector<BeamOption> options_;
};

}  // namespace skylease::bounds
