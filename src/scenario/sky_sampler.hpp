// Which satellites cover the tiles at one instant.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "topology/avoidance.hpp"
#include "topology/network.hpp"
#include "topology/tiles.hpp"

namespace skylease {

/// The single points of failure of one tile at one instant.
struct SkySample {
  std::uint8_t satellite_count = 0;  ///< 2 stands for two or more.
  /// Only with bent pipes: the gateway that the satellites reach, if they reach no other.
  std::optional<GatewayId> only_gateway;
  std::optional<ZoneId> only_zone;  ///< The same for zones.
};

/// Calls are fastest in ascending order of tiles.
class SkySampler {
 public:
  SkySampler(const Network& network, Epoch epoch);

  /// Computes the penalty of every satellite in view.
  std::ptrdiff_t count_satellites(TileId tile);
  /// Computes the penalties of only those satellites that can change the result.
  SkySample sample_tile(TileId tile);

 private:
  /// Sets `group_motions_` to the satellites that can cover or disturb a tile of `group`.
  void select_group(std::uint32_t group);
  const std::vector<GatewayId>& find_reachable_gateways(AccessNodeId satellite);

  const Network& network_;
  Epoch epoch_;
  IntervalFrames frames_;
  double max_direction_change_;
  bool has_bent_pipes_;
  std::optional<std::uint32_t> group_;
  std::vector<SatelliteMotion> sector_motions_;  ///< Ascending, like `group_motions_`.
  std::vector<SatelliteMotion> group_motions_;
  /// `group_motions_`, with those first that were not avoided by the latest tiles.
  std::vector<SatelliteMotion> candidates_;
  std::map<AccessNodeId, std::vector<GatewayId>> gateways_by_satellite_;
};

}  // namespace skylease
