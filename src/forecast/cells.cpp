#include "forecast/cells.hpp"

namespace skylease::forecast {

bool CellLocator::set_epoch(Epoch epoch) {
  constexpr Epoch horizon_epochs = 2h / epoch_duration;  // At least one low orbit.
  std::vector<AccessNodeId> cells;
  for (std::size_t index = 0; index < network_.cells.size(); ++index) {
    const Lifetime& lifetime = network_.cells[index].lifetime;
    if (lifetime.contains(epoch) && lifetime.contains(epoch + horizon_epochs))
      cells.push_back(network_.get_cell_id(index));
  }
  if (cells == usable_cells_) return false;
  usable_cells_ = std::move(cells);
  cells_by_tile_.clear();
  return true;
}

std::span<const AccessNodeId> CellLocator::find_cells(TileId tile) {
  const auto [cells, inserted] = cells_by_tile_.try_emplace(tile);
  if (inserted) {
    std::ranges::set_intersection(index_.find_cells(tile), usable_cells_,
                                  std::back_inserter(cells->second));
  }
  return cells->second;
}

AdmissionLoad CellLocator::assign_cell(AdmissionLoad load, const LatLon& position) {
  const std::span<const AccessNodeId> cells = find_cells(load.tile);
  if (cells.empty()) return load;
  const Vec3 point = to_position(position);
  double nearest_km = std::numeric_limits<double>::infinity();
  double backup_km = nearest_km;
  for (const AccessNodeId id : cells) {
    const GroundCell& cell = network_.get_cell(id);
    const double distance_km = get_length(cell.position - point);
    if (distance_km >= std::min(cell.radius_km, backup_km)) continue;
    load.backup_cell = id;
    load.backup_cell_snr_db = static_cast<float>(get_cell_snr_db(distance_km, cell.radius_km));
    backup_km = distance_km;
    if (backup_km >= nearest_km) continue;
    std::swap(load.cell, load.backup_cell);
    std::swap(load.cell_snr_db, load.backup_cell_snr_db);
    std::swap(nearest_km, backup_km);
  }
  return load;
}

}  // namespace skylease::forecast
