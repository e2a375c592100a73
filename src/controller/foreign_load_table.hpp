// The last published loads of other regions' tiles. Every replica keeps them, so that a new leader
// starts with them.
#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "controller/border_exchange.hpp"

namespace skylease::controller {

class ForeignLoadTable {
 public:
  /// Stores the `loads` of `message` that are newer than the stored ones, and clears older loads in
  /// the tile range of `message`. Returns the totals of the changed tiles.
  std::vector<TileLoad> merge_loads(RegionId source, const wire::BorderLoads& message,
                                    std::span<const TileLoad> loads);
  /// Returns the total of each tile, by ascending tile.
  std::vector<TileLoad> get_loads() const;

 private:
  struct Entry {
    TileLoad load;
    PublicationVersion version;
  };

  std::map<RegionId, boost::container::flat_map<TileId, Entry>> entries_;
  /// A tile has several sources after a split.
  boost::unordered_flat_map<TileId, TileLoad> totals_;
};

}  // namespace skylease::controller
