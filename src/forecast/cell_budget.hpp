// The use of one ground cell by all regions, in the cell's units.
#pragma once

#include <array>
#include <map>

#include "forecast/units.hpp"

namespace skylease::forecast {

template <typename Value>
struct PerClass {
  Value minimum{};
  Value best_effort{};

  Value& select_class(const ServiceTerms& terms) {
    return terms.min_rate_bps > 0 ? minimum : best_effort;
  }
};

/// What the users of a cell would need from it without satellites.
struct CellDemand {
  double get_max_backup_units() const;

  PerClass<double> units;
  /// The minimums that move here when another cell fails, by that cell.
  std::map<AccessNodeId, double> backup_units;
};

struct CellBudget {
  /// True if the cell can carry all its minimums and, for best-effort `terms`, all other users.
  bool fits_demand(const ServiceTerms& terms) const;
  /// Returns the units that its users of all regions leave free; negative if it is overloaded.
  double get_spare_units() const {
    return units_per_beam - demand.units.minimum - demand.units.best_effort -
           foreign_units.minimum - foreign_units.best_effort;
  }
  /// Returns the share of its minimums that the cell cannot carry.
  double get_excess_share() const;
  /// True if the cell can carry its own minimums and those of any one failed cell.
  bool fits_backups() const;
  /// Returns `published_demand` as rows for other regions.
  std::array<TileLoad, rows_per_cell> make_rows(AccessNodeId cell) const;
  /// `row` is a sum of other regions' results of `make_rows`.
  void set_foreign_row(const TileLoad& row);

  /// The part of the cell that takes this region's stationary users off satellites.
  double capacity = units_per_beam;
  PerClass<double> used;  ///< Of `capacity`.
  CellDemand demand;      ///< Of this region's users.
  /// The same, without users that await a transfer, which their new region publishes.
  CellDemand published_demand;
  PerClass<double> foreign_units;
  double foreign_backup_units = 0;
  bool is_divided = false;  ///< `capacity` has been computed.
  bool is_shared = false;   ///< The cell reaches a tile of another region.
};

/// Sets `capacity` by the region's share of the subscribers near the cell, or else of the tiles.
void divide_cell(const Network& network, AccessNodeId cell, RegionId region, CellBudget& budget);

/// Returns the cell of a row from `CellBudget::make_rows`.
inline AccessNodeId get_row_cell(const TileLoad& row) {
  return to_id<AccessNodeId>((to_index(row.tile) - first_cell_row_key) / rows_per_cell);
}

}  // namespace skylease::forecast
