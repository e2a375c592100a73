#include "scheduler/tile_table.hpp"

#include "core/errors.hpp"

namespace skylease::scheduler {
namespace {

TilePass make_tile_pass(const BeamPass& pass, Epoch first_epoch) {
  const Epoch set_offset = std::min<Epoch>(pass.set_epoch - first_epoch, UINT16_MAX);
  return {.min_snr_db = pass.min_snr_db,
          .node = pass.access_node,
          .set_offset = static_cast<std::uint16_t>(set_offset),
          .beam = pass.beam,
          .start_offset = static_cast<std::uint8_t>(pass.start_epoch - first_epoch),
          .end_offset = static_cast<std::uint8_t>(pass.end_epoch - first_epoch)};
}

}  // namespace

bool TileTable::request_view(ViewCache& views, Epoch epoch) {
  // The reserve covers the growth of the prefix, and links on satellites that have just left it.
  constexpr std::size_t reserve_count = 4;
  selection_.prefix_size = std::max<std::size_t>(sampling_.prefix_size, satellite_sample_size) +
                           (is_partial_ ? reserve_count : 0);
  const TileView* const view = views.request_view(tile_, epoch, selection_);
  if (view && !has_view(epoch)) copy_view(*view);
  return view != nullptr;
}

std::span<const AccessNodeId> TileTable::rank_satellites(RegionId region) {
  if (!ranked_satellites_.empty()) return ranked_satellites_;
  for (const TilePass& pass : passes_) {
    if (ranked_satellites_.empty() || ranked_satellites_.back() != pass.node)
      ranked_satellites_.push_back(pass.node);
  }
  sort_by_rank(region, ranked_satellites_);
  return ranked_satellites_;
}

void TileTable::copy_view(const TileView& view) {
  SKYLEASE_ASSERT(view.horizon_epoch - view.first_epoch <= UINT8_MAX);
  first_epoch_ = view.first_epoch;
  last_epoch_ = view.horizon_epoch - min_view_lookahead_epochs;
  passes_.resize(view.passes.size());
  for (std::size_t index = 0; index < passes_.size(); ++index)
    passes_[index] = make_tile_pass(view.passes[index], first_epoch_);
  index_passes();
  cells_ = view.cells;
  ranked_satellites_ = view.nearby_satellites;
  is_partial_ = !ranked_satellites_.empty();
  unusable_satellites_.clear();
  std::erase_if(selection_.further_satellites, [this](AccessNodeId satellite) {
    return std::ranges::count(ranked_satellites_, satellite) == 0;
  });
  sampling_.prefix.clear();
  sampling_.examined_count = 0;
}

void TileTable::insert_passes(ViewCache& views, AccessNodeId satellite) {
  const std::vector<BeamPass> passes = views.compute_omitted_passes(tile_, first_epoch_, satellite);
  if (passes.empty()) return unusable_satellites_.push_back(satellite);
  if (std::ranges::count(selection_.further_satellites, satellite) == 0)
    selection_.further_satellites.push_back(satellite);
  auto position = passes_.begin() + pass_nodes_.find_lower_bound(to_index(satellite));
  for (const BeamPass& pass : passes)
    position = passes_.insert(position, make_tile_pass(pass, first_epoch_)) + 1;
  index_passes();
}

void TileTable::index_passes() {
  pass_nodes_.clear();
  for (const TilePass& pass : passes_) pass_nodes_.push_back(to_index(pass.node));
  sampling_.cumulative_weights.clear();
}

}  // namespace skylease::scheduler
