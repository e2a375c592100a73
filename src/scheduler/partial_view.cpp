#include "scheduler/partial_view.hpp"

#include "core/random.hpp"
#include "core/work.hpp"

namespace skylease::scheduler {
namespace {

/// 2^32 over the golden ratio. Neighbouring regions have close indexes, and any run of consecutive
/// multiples is evenly spaced, so their prefixes overlap as little as possible.
constexpr std::uint32_t region_rank_stride = 0x9e37'79b9;
/// Under a dense sky, about this fraction of a pass precedes its next avoidance.
constexpr Epoch remaining_view_divisor = 4;

/// Returns the end of the last interval whose penalties a view from `first_epoch` includes.
Epoch get_exact_end_epoch(Epoch first_epoch) {
  return get_interval_start(first_epoch) + 2 * avoidance_interval_epochs;
}

}  // namespace

std::uint32_t get_satellite_rank(RegionId region, AccessNodeId satellite) {
  return static_cast<std::uint32_t>(mix_bits(to_index(satellite))) +
         to_index(region) * region_rank_stride;
}

void sort_by_rank(RegionId region, std::vector<AccessNodeId>& satellites) {
  std::vector<std::uint64_t> keys(satellites.size());
  std::ranges::transform(satellites, keys.begin(), [&](AccessNodeId satellite) {
    return std::uint64_t{get_satellite_rank(region, satellite)} << 32 | to_index(satellite);
  });
  std::ranges::sort(keys);
  std::ranges::transform(keys, satellites.begin(), [](std::uint64_t key) {
    return to_id<AccessNodeId>(static_cast<std::uint32_t>(key));
  });
}

TileView ViewBuilder::compute_view(TileId tile, Epoch epoch, const SatelliteSelection& selection,
                                   bool estimates_avoidance) {
  TileView view = coverage_.compute_view(tile, epoch, max_satellite_count_);
  if (view.nearby_satellites.empty()) return view;
  charge_work(Work::satellite_test, 2 * view.nearby_satellites.size());
  sort_by_rank(region_, view.nearby_satellites);
  const Epoch exact_end_epoch = get_exact_end_epoch(view.first_epoch);
  std::size_t usable_count = 0;
  std::vector<AccessNodeId> kept_satellites;
  kept_satellites.reserve(view.nearby_satellites.size());
  for (const AccessNodeId satellite : view.nearby_satellites) {
    if (usable_count < selection.prefix_size ||
        std::ranges::count(selection.further_satellites, satellite) > 0) {
      std::vector<BeamPass> passes = coverage_.compute_passes(tile, epoch, satellite);
      if (passes.empty()) continue;
      ++usable_count;
      Epoch set_epoch = passes.front().set_epoch;
      if (estimates_avoidance && set_epoch > exact_end_epoch)
        set_epoch = estimator_.estimate_end_epoch(tile, satellite, exact_end_epoch, set_epoch);
      for (BeamPass& pass : passes) pass.set_epoch = set_epoch;
      view.passes.insert(view.passes.end(), passes.begin(), passes.end());
    }
    kept_satellites.push_back(satellite);
  }
  view.nearby_satellites = std::move(kept_satellites);
  std::ranges::stable_sort(view.passes, {}, &BeamPass::access_node);
  return view;
}

// With its whole pass, the satellite would outrank those whose avoidances are estimated.
std::vector<BeamPass> ViewBuilder::compute_omitted_passes(TileId tile, Epoch epoch,
                                                          AccessNodeId satellite) {
  std::vector<BeamPass> passes = coverage_.compute_passes(tile, epoch, satellite);
  const Epoch exact_end_epoch = get_exact_end_epoch(get_view_start(tile, epoch));
  for (BeamPass& pass : passes) {
    if (pass.set_epoch > exact_end_epoch)
      pass.set_epoch =
          exact_end_epoch + (pass.set_epoch - exact_end_epoch) / remaining_view_divisor;
  }
  return passes;
}

}  // namespace skylease::scheduler
