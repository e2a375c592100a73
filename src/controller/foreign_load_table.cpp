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
  for (const TileLoad& load : loads)
    store_load(entries_.try_emplace({source, load.tile}, Entry{{load.tile}}).first->second, load);
  const Key end_key{source, to_id<TileId>(decode_end_key(message.end_tile()))};
  for (auto next = entries_.lower_bound({source, to_id<TileId>(message.first_tile())});
       next != entries_.end() && next->first < end_key; ++next) {
    store_load(next->second, {next->first.second});
  }
  return totals;
}

std::vector<TileLoad> ForeignLoadTable::get_loads() const {
  const auto totals = std::views::values(totals_);
  return {totals.begin(), totals.end()};
}

}  // namespace skylease::controller
