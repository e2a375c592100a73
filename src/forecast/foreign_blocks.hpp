// In a large constellation each account is expensive, and regions are so small that most accounts
// are foreign. Light foreign tiles therefore share one account per block, which is a fraction of a
// beam wide. See journal/scaling.md.
#pragma once

#include <boost/container/static_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "forecast/capacity_forecast.hpp"

namespace skylease::forecast {

class ForeignBlocks {
 public:
  /// Replaces the load of `load.tile`. Returns the new totals of the accounts that this affects.
  boost::container::static_vector<TileLoad, 2> merge_load(const TileLoad& load);

 private:
  TileId find_account_tile(const TileLoad& load);

  boost::unordered_flat_map<TileId, TileLoad> loads_by_tile_;
  boost::unordered_flat_map<TileId, TileLoad> totals_by_account_tile_;
  /// The first tile of a block that was reported holds the block's account.
  boost::unordered_flat_map<std::uint32_t, TileId> account_tiles_by_block_;
};

}  // namespace skylease::forecast
