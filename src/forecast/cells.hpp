#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "forecast/capacity_forecast.hpp"
#include "topology/cell_index.hpp"

namespace skylease::forecast {

/// A cell counts only if it serves for the horizon and for this long, which is at least one low
/// orbit.
inline constexpr Epoch cell_horizon_epochs = 2h / epoch_duration;

/// Returns the epoch from which a cell that retires at `end_epoch` no longer counts.
inline Epoch get_cell_expiry_epoch(Epoch end_epoch, const ForecastHorizon& horizon) {
  const bool is_in_run = end_epoch <= get_epoch(horizon.end);
  return end_epoch - std::max(cell_horizon_epochs, is_in_run ? horizon.length / epoch_duration : 0);
}

/// Finds the ground cell that admission control charges a user to.
class CellLocator {
 public:
  /// `network` must outlive this object.
  explicit CellLocator(const Network& network, const ForecastHorizon& horizon = {})
      : network_(network), horizon_(horizon), index_(network) {
    set_epoch(0);
  }

  /// Selects the cells whose lifetime spans the forecast from `epoch`. A cell that is moved,
  /// resized or replaced continues in its *successor*: the new cell of the same name, or else the
  /// nearest new cell that overlaps it. Returns true if the selection changed.
  bool set_epoch(Epoch epoch);

  /// Returns the selected cells that can cover a point of `tile`, until the next call.
  std::span<const AccessNodeId> find_cells(TileId tile);
  /// Returns `load` with the two nearest cells that cover `position`, as far as there are any.
  /// Their successors cover it too, and the lowest SNR counts.
  AdmissionLoad assign_cell(AdmissionLoad load, const LatLon& position);
  /// Returns the fewest cells that can carry the minimum `load` at `position`, in its tile, at any
  /// instant of the forecast.
  int count_usable_cells(const AdmissionLoad& load, const LatLon& position);

 private:
  /// Returns the lowest SNR of `cell` and its successors, or nothing unless all cover `point`.
  std::optional<double> find_lasting_snr_db(AccessNodeId cell, const Vec3& point) const;

  const Network& network_;
  ForecastHorizon horizon_;
  CellIndex index_;
  Epoch epoch_ = 0;
  std::vector<AccessNodeId> usable_cells_;  ///< Ascending.
  boost::unordered_flat_map<AccessNodeId, AccessNodeId> successors_;
  boost::unordered_flat_map<TileId, std::vector<AccessNodeId>> cells_by_tile_;
};

}  // namespace skylease::forecast
