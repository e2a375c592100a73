#include "topology/cell_index.hpp"

namespace skylease {
namespace {

bool is_within_distance(const GroundCell& cell, const Vec3& point, double distance_km) {
  const Vec3 chord = cell.position - point;
  const double reach_km = cell.radius_km + distance_km;
  return dot(chord, chord) <= reach_km * reach_km;
}

}  // namespace

std::vector<AccessNodeId> CellIndex::find_cells(TileId tile) {
  if (std::exchange(revision_, network_.revision) != network_.revision) cells_by_group_.clear();
  const auto [group, inserted] = cells_by_group_.try_emplace(get_tile_group(tile));
  if (inserted) {
    const Vec3 group_centre = get_tile_group_centre(group->first);
    for (std::size_t index = 0; index < network_.cells.size(); ++index) {
      if (is_within_distance(network_.cells[index], group_centre, max_tile_group_radius_km))
        group->second.push_back(network_.get_cell_id(index));
    }
  }
  if (group->second.empty()) return {};
  const Vec3 centre = get_tile_centre(tile);
  std::vector<AccessNodeId> cells;
  for (const AccessNodeId cell : group->second) {
    if (is_within_distance(network_.get_cell(cell), centre, max_tile_radius_km))
      cells.push_back(cell);
  }
  return cells;
}

}  // namespace skylease
