#include "bounds/channel_snapshot.hpp"

#include <bit>

namespace skylease::bounds {

ChannelSnapshot::ChannelSnapshot(const Network& network, Epoch epoch,
                                 const std::function<bool(AccessNodeId)>& is_operating)
    : network_(network), interval_(network, epoch) {
  for (std::uint32_t index = 0; index < network.get_access_node_count(); ++index) {
    const auto node = to_id<AccessNodeId>(index);
    if (!is_operating(node)) continue;
    if (!network.is_satellite(node)) {
      if (network.get_cell(node).lifetime.contains(epoch)) cells_.push_back(node);
    } else if (const auto frame = compute_satellite_frame(network, node, get_epoch_start(epoch))) {
      frames_.emplace_back(node, *frame);
    }
  }
}

const std::vector<BeamOption>& ChannelSnapshot::find_options(const Vec3& position, double loss_db,
                                                             const Fade& fade) {
  const TileCoverage& coverage = get_coverage(get_tile(position));
  options_.resize(coverage.beams.size());
  std::size_t option_count = 0;
  for (const auto& [node, signal] : coverage.beams) {
    const Cqi cqi = get_true_satellite_cqi(signal.clear_sky_snr_db, loss_db, fade);
    if (cqi > 0)
      options_[option_count++] = {node, signal.beam, cqi, network_.get_bandwidth(node),
                                  beams_per_node_};
  }
  options_.resize(option_count);
  for (const AccessNodeId node : coverage.cells) {
    const Cqi cqi = get_true_cell_cqi(network_.get_cell(node), position,
                                      loss_db - network_.get_max_receive_gain_db(), fade);
    if (cqi > 0) options_.push_back({node, 0, cqi, {}, beams_per_node_});
  }
  return options_;
}

const ChannelSnapshot::TileCoverage& ChannelSnapshot::get_coverage(TileId tile) {
  const auto [entry, inserted] = tiles_.try_emplace(tile);
  TileCoverage& coverage = entry->second;
  if (!inserted) return coverage;
  const Vec3 centre = get_tile_centre(tile);
  const Penalties penalties = interval_.compute_penalties(centre);
  for (const auto& [node, frame] : frames_) {
    if (!is_above_mask(frame, centre) || penalties.is_avoided(node)) continue;
    for (BeamMask beams = get_covering_beams(frame, centre); beams != 0; beams &= beams - 1) {
      const auto beam = static_cast<BeamIndex>(std::countr_zero(beams));
      coverage.beams.push_back(
          {node,
           {beam, get_clear_sky_snr_db(frame, centre, beam) - penalties.get_penalty_db(node)}});
    }
  }
  for (const AccessNodeId node : cells_) {
    const GroundCell& cell = network_.get_cell(node);
    const Vec3 chord = cell.position - centre;
    const double reach_km = cell.radius_km + max_tile_radius_km;
    if (dot(chord, chord) <= reach_km * reach_km) coverage.cells.push_back(node);
  }
  return coverage;
}

}  // namespace skylease::bounds
