#include "forecast/foreign_blocks.hpp"

#include <utility>

namespace skylease::forecast {
namespace {

/// A block is about 200 km wide.
constexpr std::uint32_t tiles_per_block = 16;
/// A tile whose load fills about a beam keeps its own position.
constexpr std::uint64_t max_light_load_kbps = 400'000;

}  // namespace

TileId ForeignBlocks::find_account_tile(const TileLoad& load) {
  if (std::uint64_t{load.min_rate_kbps} + load.best_effort_kbps > max_light_load_kbps) {
    return load.tile;
  }
  return account_tiles_by_block_.try_emplace(to_index(load.tile) / tiles_per_block, load.tile)
      .first->second;
}

boost::container::static_vector<TileLoad, 2> ForeignBlocks::merge_load(const TileLoad& load) {
  const TileLoad previous =
      std::exchange(loads_by_tile_.try_emplace(load.tile, TileLoad{load.tile}).first->second, load);
  const auto get_total = [&](const TileLoad& part) -> TileLoad& {
    const TileId tile = find_account_tile(part);
    return totals_by_account_tile_.try_emplace(tile, TileLoad{tile}).first->second;
  };
  TileLoad& previous_total = get_total(previous);
  previous_total.min_rate_kbps -= previous.min_rate_kbps;
  previous_total.best_effort_kbps -= previous.best_effort_kbps;
  boost::container::static_vector<TileLoad, 2> totals{previous_total};

  TileLoad& total = get_total(load);
  total.min_rate_kbps += load.min_rate_kbps;
  total.best_effort_kbps += load.best_effort_kbps;
  if (total.tile == totals.front().tile) totals.clear();
  totals.push_back(total);
  return totals;
}

}  // namespace skylease::forecast
