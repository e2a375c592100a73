#include "controller/foreign_load_table.hpp"

#include <ranges>

#include "controller/tile_coverage.hpp"

namespace skylease::controller {

std::vector<TileLoad> ForeignLoadTable::merge_loads(RegionId source,
                                                    const wire::BorderLoads& message,
                                                    std::span<const TileLoad> loads) {
  const PublicationVersion version{message.term(), message.revision()};
  std::vector<TileLoad> totals;
  const auto store_load = [&](Entry& entry, const TileLoad& load) {
    if (version <= entry.version) return;
    const TileLoad previous = std::exchange(entry, {load, version}).load;
    if (load == previous) return;
    TileLoad& total = totals_.try_emplace(load.tile, TileLoad{load.tile}).first->second;
    total.min_rate_kbps += load.min_rate_kbps - previous.min_rate_kbps;
    total.best_effort_kbps += load.best_effort_kbps - previous.best_effort_kbps;
    totals.push_back(total);
  };
  auto& entries = entries_[source];
  for (const TileLoad& load : loads)
    store_load(entries.try_emplace(load.tile, Entry{{load.tile}}).first->second, load);
  const auto end_tile = to_id<TileId>(decode_end_key(message.end_tile()));
  for (auto next = entries.lower_bound(to_id<TileId>(message.first_tile()));
       next != entries.end() && next->first < end_tile; ++next) {
    store_load(next->second, {next->first});
  }
  return totals;
}

std::vector<TileLoad> ForeignLoadTable::get_loads() const {
  const auto totals = std::views::values(totals_);
  std::vector<TileLoad> loads(totals.begin(), totals.end());
  std::ranges::sort(loads, {}, &TileLoad::tile);
  return loads;
}

}  // namespace skylease::controller
