// The budgets of all ground cells that one region's forecast knows.
#pragma once

#include "forecast/borders.hpp"
#include "forecast/cell_budget.hpp"

namespace skylease::forecast {

class CellBudgets {
 public:
  /// Without `region`, no cell is divided.
  CellBudgets(const Network& network, std::optional<RegionId> region)
      : network_(network), region_(region) {}

  /// The reference is valid for the lifetime of this object.
  CellBudget& get_budget(AccessNodeId cell);
  /// Divides the cells again if regions were added. Returns true if a capacity has changed.
  bool update_division();
  /// Adds `load`, which has a cell, for `sign` 1 and removes it for -1.
  void update_demand(const AdmissionLoad& load, int sign, bool is_published, UnitCosts& costs);

  /// True if the cell of `load` carries its users of all regions without satellites.
  bool fits_cell_alone(const AdmissionLoad& load);
  /// Returns a cell of `load` that cannot take over the minimums of some failed cell, if any.
  std::optional<AccessNodeId> find_full_backup(const AdmissionLoad& load);

  /// Appends the rows of the shared cells near `neighbour`.
  void append_rows(BeamReach& reach, RegionId neighbour, std::vector<TileLoad>& rows) const;
  /// This region need not know the cell yet.
  void set_foreign_row(const TileLoad& row) { budgets_[get_row_cell(row)].set_foreign_row(row); }

 private:
  const Network& network_;
  std::optional<RegionId> region_;
  std::map<AccessNodeId, CellBudget> budgets_;
  std::size_t region_count_ = 0;  ///< For which `budgets_` were divided.
};

}  // namespace skylease::forecast
