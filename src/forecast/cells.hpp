#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "forecast/capacity_forecast.hpp"
#include "topology/cell_index.hpp"

namespace skylease::forecast {

/// Finds the ground cell that admission control charges a user to.
class CellLocator {
 public:
  /// `network` must outlive this object.
  explicit CellLocator(const Network& network) : network_(network), index_(network) {
    set_epoch(0);
  }

  /// Selects the cells whose lifetime spans the forecast from `epoch`. Returns true if they
  /// changed.
  bool set_epoch(Epoch epoch);

  /// Returns the selected cells that can cover a point of `tile`, until the next call.
  std::span<const AccessNodeId> find_cells(TileId tile);
  /// Returns `load` with the two nearest cells that cover `position`, as far as there are any.
  AdmissionLoad assign_cell(AdmissionLoad load, const LatLon& position);

 private:
  const Network& network_;
  CellIndex index_;
  std::vector<AccessNodeId> usable_cells_;  ///< Ascending.
  boost::unordered_flat_map<TileId, std::vector<AccessNodeId>> cells_by_tile_;
};

}  // namespace skylease::forecast
