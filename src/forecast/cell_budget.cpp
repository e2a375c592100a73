#include "forecast/cell_budget.hpp"

#include <cmath>

namespace skylease::forecast {
namespace {

constexpr double steps_per_unit = 1000;
/// Allows for the rounding of sums and of rows.
constexpr double max_units = units_per_beam + 1e-2;

std::uint32_t encode_units(double units) {
  // The limit keeps the sum of all regions' rows from overflowing.
  return static_cast<std::uint32_t>(
      std::lround(steps_per_unit * std::clamp(units, 0.0, 2.0 * units_per_beam)));
}

}  // namespace

double CellDemand::get_max_backup_units() const {
  double max_backup_units = 0;
  for (const auto& [cell, backup] : backup_units)
    max_backup_units = std::max(max_backup_units, backup);
  return max_backup_units;
}

bool CellBudget::fits_demand(const ServiceTerms& terms) const {
  const double best_effort =
      terms.min_rate_bps > 0 ? 0 : demand.units.best_effort + foreign_units.best_effort;
  return demand.units.minimum + foreign_units.minimum + best_effort <= max_units;
}

double CellBudget::get_excess_share() const {
  const double units = demand.units.minimum + foreign_units.minimum;
  return units <= max_units ? 0 : 1 - units_per_beam / units;
}

bool CellBudget::fits_backups() const {
  return demand.units.minimum + demand.get_max_backup_units() + foreign_units.minimum +
             foreign_backup_units <=
         max_units;
}

std::array<TileLoad, rows_per_cell> CellBudget::make_rows(AccessNodeId cell) const {
  const std::uint32_t key = first_cell_row_key + rows_per_cell * to_index(cell);
  const auto& [minimum, best_effort] = published_demand.units;
  return {{{to_id<TileId>(key), encode_units(minimum), encode_units(best_effort)},
           {to_id<TileId>(key + 1), encode_units(published_demand.get_max_backup_units())}}};
}

void CellBudget::set_foreign_row(const TileLoad& row) {
  if ((to_index(row.tile) - first_cell_row_key) % rows_per_cell == 0) {
    foreign_units = {row.min_rate_kbps / steps_per_unit, row.best_effort_kbps / steps_per_unit};
  } else {
    foreign_backup_units = row.min_rate_kbps / steps_per_unit;
  }
}

void divide_cell(const Network& network, AccessNodeId cell, RegionId region, CellBudget& budget) {
  const GroundCell& site = network.get_cell(cell);
  const auto tiles = find_tiles_within(site.position, site.radius_km + max_tile_radius_km);
  double own_weight = 0;
  double foreign_weight = 0;
  for (const TileId tile : tiles) {
    (network.get_tile_region(tile) == region ? own_weight : foreign_weight) +=
        network.get_subscriber_count(tile) + 1.0 / tiles.size();
  }
  budget.capacity = units_per_beam * own_weight / (own_weight + foreign_weight);
  budget.is_divided = true;
  budget.is_shared = foreign_weight > 0;
}

}  // namespace skylease::forecast
