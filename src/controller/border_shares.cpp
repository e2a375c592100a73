#include "controller/border_shares.hpp"

#include <utility>

namespace skylease::controller {

const std::vector<RegionId>& BorderShares::get_nearby_regions(TileId tile) {
  if (std::exchange(network_revision_, network_.revision) != network_.revision) {
    reach_.handle_network_change();
    regions_by_tile_group_.clear();
  }
  const auto [entry, inserted] = regions_by_tile_group_.try_emplace(get_tile_group(tile));
  for (std::size_t index = 0; inserted && index < network_.regions.size(); ++index) {
    const auto region = to_id<RegionId>(index);
    if (region != region_ && reach_.is_near_region(tile, region)) entry->second.push_back(region);
  }
  return entry->second;
}

double BorderShares::count_reserved_users(TileId tile, Epoch epoch) {
  double neighbour_count = 0;
  std::size_t unconfirmed_count = 0;
  for (const RegionId region : get_nearby_regions(tile)) {
    if (!network_.get_region(region).can_have_users(epoch)) continue;
    ++neighbour_count;
    unconfirmed_count = std::max(unconfirmed_count, neighbours_[region].total_count);
  }
  return neighbour_count * unconfirmed_count;
}

void BorderShares::add_admission(TileId tile, std::uint64_t revision) {
  for (const RegionId region : get_nearby_regions(tile)) {
    Neighbour& neighbour = neighbours_[region];
    ++neighbour.counts_by_revision[revision];
    ++neighbour.total_count;
  }
}

void BorderShares::handle_receipt(RegionId neighbour, std::uint64_t revision) {
  auto& [counts, total_count] = neighbours_[neighbour];
  for (; !counts.empty() && counts.begin()->first < revision; counts.erase(counts.begin()))
    total_count -= counts.begin()->second;
}

}  // namespace skylease::controller
