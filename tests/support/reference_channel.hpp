// The satellite channel straight from its definition. Link skylease_topology.
#pragma once

#include <map>

#include "topology/avoidance.hpp"

namespace skylease {

class ReferenceChannel {
 public:
  explicit ReferenceChannel(const Network& network) : network_(network) {}

  float get_penalty_db(TileId tile, AccessNodeId satellite, Epoch epoch) {
    const Epoch start_epoch = get_interval_start(epoch);
    const auto [entry, inserted] = penalties_.try_emplace({tile, start_epoch});
    if (inserted) {
      const IntervalFrames& frames =
          intervals_.try_emplace(start_epoch, network_, epoch).first->second;
      entry->second = frames.compute_penalties(get_tile_centre(tile));
    }
    return entry->second.get_penalty_db(satellite);
  }

  /// Returns minus infinity unless `beam` covers `tile`.
  double get_sinr_db(TileId tile, AccessNodeId satellite, BeamIndex beam, Epoch epoch) {
    const auto frame = compute_satellite_frame(network_, satellite, get_epoch_start(epoch));
    const Vec3 centre = get_tile_centre(tile);
    if (!frame || (get_covering_beams(*frame, centre) >> beam & 1) == 0)
      return -avoidance_penalty_db;
    return get_clear_sky_snr_db(*frame, centre, beam) - get_penalty_db(tile, satellite, epoch);
  }

 private:
  const Network& network_;
  std::map<Epoch, IntervalFrames> intervals_;
  std::map<std::pair<TileId, Epoch>, Penalties> penalties_;
};

}  // namespace skylease
