#include "forecast/cell_budgets.hpp"

#include <utility>

namespace skylease::forecast {

CellBudget& CellBudgets::get_budget(AccessNodeId cell) {
  CellBudget& budget = budgets_[cell];
  if (region_ && !budget.is_divided) divide_cell(network_, cell, *region_, budget);
  return budget;
}

bool CellBudgets::update_division() {
  if (std::exchange(region_count_, network_.regions.size()) == network_.regions.size())
    return false;
  bool has_change = false;
  for (auto& [cell, budget] : budgets_) {
    const double capacity = budget.capacity;
    if (region_ && budget.is_divided) divide_cell(network_, cell, *region_, budget);
    has_change |= budget.capacity != capacity;
  }
  return has_change;
}

void CellBudgets::update_demand(const AdmissionLoad& load, int sign, bool is_published,
                                UnitCosts& costs) {
  const auto update_cell = [&](AccessNodeId cell, float snr_db, auto select_units) {
    AdmissionLoad located = load;
    located.cell_snr_db = snr_db;
    const double units = sign * costs.get_user_cost(located).cell_units;
    CellBudget& budget = get_budget(cell);
    *select_units(budget.demand) += units;
    if (is_published) *select_units(budget.published_demand) += units;
  };
  update_cell(*load.cell, load.cell_snr_db,
              [&](CellDemand& demand) { return &demand.units.select_class(load.terms); });
  if (!load.backup_cell || load.terms.min_rate_bps == 0) return;
  update_cell(*load.backup_cell, load.backup_cell_snr_db,
              [&](CellDemand& demand) { return &demand.backup_units[*load.cell]; });
}

bool CellBudgets::fits_cell_alone(const AdmissionLoad& load) {
  return load.cell && get_budget(*load.cell).fits_demand(load.terms);
}

std::optional<AccessNodeId> CellBudgets::find_full_backup(const AdmissionLoad& load) {
  for (const std::optional<AccessNodeId>& cell : {load.cell, load.backup_cell}) {
    if (cell && !get_budget(*cell).fits_backups()) return cell;
  }
  return std::nullopt;
}

void CellBudgets::append_rows(BeamReach& reach, RegionId neighbour,
                              std::vector<TileLoad>& rows) const {
  for (const auto& [cell, budget] : budgets_) {
    if (budget.is_shared &&
        reach.is_near_region(get_tile(network_.get_cell(cell).position), neighbour))
      std::ranges::copy(budget.make_rows(cell), std::back_inserter(rows));
  }
}

}  // namespace skylease::forecast
