#include "scheduler/tile_table.hpp"

#include "core/errors.hpp"

namespace skylease::scheduler {

void TileTable::copy_view(const TileView& view) {
  SKYLEASE_ASSERT(view.horizon_epoch - view.first_epoch <= UINT8_MAX);
  first_epoch_ = view.first_epoch;
  last_epoch_ = view.horizon_epoch - min_view_lookahead_epochs;
  passes_.resize(view.passes.size());
  pass_nodes_.clear();
  for (std::size_t index = 0; index < passes_.size(); ++index) {
    const BeamPass& pass = view.passes[index];
    const Epoch set_offset = std::min<Epoch>(pass.set_epoch - first_epoch_, UINT16_MAX);
    passes_[index] = {.min_snr_db = pass.min_snr_db,
                      .node = pass.access_node,
                      .set_offset = static_cast<std::uint16_t>(set_offset),
                      .beam = pass.beam,
                      .start_offset = static_cast<std::uint8_t>(pass.start_epoch - first_epoch_),
                      .end_offset = static_cast<std::uint8_t>(pass.end_epoch - first_epoch_)};
    pass_nodes_.push_back(to_index(pass.access_node));
  }
  cells_ = view.cells;
  sampling_.ranked_satellites.clear();
  sampling_.cumulative_weights.clear();
}

}  // namespace skylease::scheduler
