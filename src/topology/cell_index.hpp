#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "topology/network.hpp"

namespace skylease {

/// Finds ground cells by tile. It is filled on demand, so distant cells cost no memory.
class CellIndex {
 public:
  /// `network` must outlive the index.
  explicit CellIndex(const Network& network) : network_(network) {}

  /// Returns the cells whose radius may reach into `tile`, whatever their lifetimes, ascending.
  std::vector<AccessNodeId> find_cells(TileId tile);

 private:
  const Network& network_;
  std::uint32_t revision_ = network_.revision;
  boost::unordered_flat_map<std::uint32_t, std::vector<AccessNodeId>> cells_by_group_;
};

}  // namespace skylease
