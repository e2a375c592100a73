#include "checker/ground_truth/tile_owners.hpp"

#include "core/timing.hpp"

namespace skylease::checker {

Epoch find_split_end(const RunContext& context, RegionId child) {
  constexpr Epoch split_epochs = (restore_timeout + split_pass_duration) / epoch_duration;
  const Region& region = context.network.get_region(child);
  if (!region.parent || region.first_epoch >= context.epochs.end) return context.epochs.end;
  const std::optional<Epoch> start =
      (context.controller_paths[to_index(child)].quorum_epochs &
       context.controller_paths[to_index(*region.parent)].quorum_epochs)
          .find_run(region.first_epoch, split_epochs);
  return start ? *start + split_epochs : context.epochs.end;
}

boost::container::small_vector<RegionSpan, 2> list_tile_owners(const RunContext& context,
                                                               TileId tile, EpochSpan epochs) {
  boost::container::small_vector<RegionSpan, 2> owners;
  Epoch end = epochs.end;
  for (std::optional id = context.network.get_tile_region(tile); id;) {
    const Region& region = context.network.get_region(*id);
    const Epoch start =
        region.parent ? std::max<Epoch>(epochs.start, region.first_epoch) : epochs.start;
    if (start < end) owners.push_back({*id, {start, end + answer_timeout / epoch_duration}});
    end = std::min<Epoch>(epochs.end, context.split_end_epochs[to_index(*id)]);
    id = region.parent;
  }
  return owners;
}

}  // namespace skylease::checker
