#include "forecast/cells.hpp"

#include "forecast/units.hpp"

namespace skylease::forecast {
namespace {

std::optional<double> find_snr_db(const GroundCell& cell, const Vec3& point) {
  const double distance_km = get_length(cell.position - point);
  if (distance_km >= cell.radius_km) return std::nullopt;
  return get_cell_snr_db(distance_km, cell.radius_km);
}

/// Maps each cell that ends within the forecast from `epoch` to the cell that continues it.
auto find_successors(const Network& network, Epoch epoch, const ForecastHorizon& horizon) {
  std::vector<std::size_t> pending_indexes;
  std::vector<std::size_t> ending_indexes;
  for (std::size_t index = 0; index < network.cells.size(); ++index) {
    const auto [first_epoch, end_epoch] = network.cells[index].lifetime;
    if (first_epoch > epoch) pending_indexes.push_back(index);
    if (end_epoch > std::max(epoch, first_epoch) &&
        get_cell_expiry_epoch(end_epoch, horizon) <= epoch)
      ending_indexes.push_back(index);
  }
  boost::unordered_flat_map<AccessNodeId, AccessNodeId> successors;
  for (const bool needs_same_name : {true, false}) {
    for (const std::size_t index : ending_indexes) {
      if (successors.contains(network.get_cell_id(index))) continue;
      const GroundCell& cell = network.cells[index];
      auto successor = pending_indexes.end();
      double nearest_km = std::numeric_limits<double>::infinity();
      for (auto pending = pending_indexes.begin(); pending != pending_indexes.end(); ++pending) {
        const GroundCell& other = network.cells[*pending];
        const double distance_km = get_length(other.position - cell.position);
        if (distance_km >= nearest_km || !other.lifetime.contains(cell.lifetime.end_epoch) ||
            (needs_same_name ? other.name != cell.name
                             : distance_km >= cell.radius_km + other.radius_km))
          continue;
        successor = pending;
        nearest_km = distance_km;
      }
      if (successor == pending_indexes.end()) continue;
      successors[network.get_cell_id(index)] = network.get_cell_id(*successor);
      pending_indexes.erase(successor);
    }
  }
  return successors;
}

}  // namespace

bool CellLocator::set_epoch(Epoch epoch) {
  epoch_ = epoch;
  auto successors = find_successors(network_, epoch, horizon_);
  std::vector<AccessNodeId> cells;
  for (std::size_t index = 0; index < network_.cells.size(); ++index) {
    if (!network_.cells[index].lifetime.contains(epoch)) continue;
    const AccessNodeId cell = network_.get_cell_id(index);
    AccessNodeId last = cell;
    while (successors.contains(last)) last = successors.at(last);
    if (epoch < get_cell_expiry_epoch(network_.get_cell(last).lifetime.end_epoch, horizon_))
      cells.push_back(cell);
  }
  if (cells == usable_cells_ && successors == successors_) return false;
  usable_cells_ = std::move(cells);
  successors_ = std::move(successors);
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
    const double distance_km = get_length(network_.get_cell(id).position - point);
    if (distance_km >= backup_km) continue;
    const std::optional<double> snr_db = find_lasting_snr_db(id, point);
    if (!snr_db) continue;
    load.backup_cell = id;
    load.backup_cell_snr_db = static_cast<float>(*snr_db + network_.get_max_receive_gain_db());
    backup_km = distance_km;
    if (backup_km >= nearest_km) continue;
    std::swap(load.cell, load.backup_cell);
    std::swap(load.cell_snr_db, load.backup_cell_snr_db);
    std::swap(nearest_km, backup_km);
  }
  return load;
}

std::optional<double> CellLocator::find_lasting_snr_db(AccessNodeId cell, const Vec3& point) const {
  const std::optional<double> snr_db = find_snr_db(network_.get_cell(cell), point);
  if (!snr_db || !successors_.contains(cell)) return snr_db;
  const std::optional<double> later_snr_db = find_lasting_snr_db(successors_.at(cell), point);
  return later_snr_db ? std::min(snr_db, later_snr_db) : std::nullopt;
}

int CellLocator::count_usable_cells(const AdmissionLoad& load, const LatLon& position) {
  const Vec3 point = to_position(position);
  std::vector<Lifetime> lifetimes;
  for (const AccessNodeId id : index_.find_cells(load.tile)) {
    const GroundCell& cell = network_.get_cell(id);
    const std::optional<double> snr_db = find_snr_db(cell, point);
    if (snr_db && can_use_cell(load, *snr_db + network_.get_max_receive_gain_db()))
      lifetimes.push_back(cell.lifetime);
  }
  const auto count_cells = [&](Epoch epoch) {
    return static_cast<int>(std::ranges::count_if(
        lifetimes, [&](const Lifetime& lifetime) { return lifetime.contains(epoch); }));
  };
  int count = count_cells(epoch_);
  for (const auto& [first_epoch, end_epoch] : lifetimes) {
    if (end_epoch > epoch_ && get_cell_expiry_epoch(end_epoch, horizon_) <= epoch_)
      count = std::min(count, count_cells(end_epoch));
  }
  return count;
}

}  // namespace skylease::forecast
