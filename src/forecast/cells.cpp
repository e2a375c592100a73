#include "forecast/cells.hpp"

namespace skylease::forecast {

AdmissionLoad CellLocator::assign_cell(AdmissionLoad load, const LatLon& position) {
  const auto [cells, inserted] = cells_by_tile_.try_emplace(load.tile);
  if (inserted) cells->second = index_.find_cells(load.tile);
  if (cells->second.empty()) return load;
  const Vec3 point = to_position(position);
  double nearest_km = std::numeric_limits<double>::infinity();
  for (const AccessNodeId id : cells->second) {
    const GroundCell& cell = network_.get_cell(id);
    const double distance_km = get_length(cell.position - point);
    if (distance_km < std::min(cell.radius_km, nearest_km)) {
      load.cell = id;
      load.cell_snr_db = static_cast<float>(get_cell_snr_db(distance_km, cell.radius_km));
      nearest_km = distance_km;
    }
  }
  return load;
}

}  // namespace skylease::forecast
