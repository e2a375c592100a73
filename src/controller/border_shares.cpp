#include "controller/border_shares.hpp"

#include <utility>

namespace skylease::controller {
namespace {

/// Stands for every tile, because all take the same room on the gateways.
constexpr TileId any_tile{};

}  // namespace

const std::vector<RegionId>& BorderShares::get_nearby_regions(TileId tile) {
  if (std::exchange(network_revision_, network_.revision) != network_.revision) {
    reach_.handle_network_change();
    regions_by_tile_group_.clear();
    has_gateway_limits_ = has_gateway_limits(network_);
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

// During a cut, each side takes at most its regions' part of the room.
double BorderShares::count_reserved_gateway_users(Epoch epoch) {
  double count = gateway_claim_.count_claimed_users();
  for (std::size_t index = 0; index < gateway_sharers_.size(); ++index) {
    if (network_.regions[index].can_have_users(epoch)) count += gateway_sharers_[index].total_count;
  }
  return count;
}

void BorderShares::add_admission(TileId tile, std::uint64_t revision, bool is_claimed) {
  for (const RegionId region : get_nearby_regions(tile))
    neighbours_[region].add_admission(tile, revision);
  if (is_claimed) return gateway_claim_.add_admission();
  if (!has_gateway_limits_) return;
  gateway_sharers_.resize(network_.regions.size());
  for (std::size_t index = 0; index < gateway_sharers_.size(); ++index) {
    if (index != to_index(region_)) gateway_sharers_[index].add_admission(any_tile, revision);
  }
}

void BorderShares::add_release(TileId tile) {
  for (const RegionId region : get_nearby_regions(tile)) neighbours_[region].add_release(tile);
  for (Neighbour& sharer : gateway_sharers_) sharer.add_release(any_tile);
}

void BorderShares::update_gateway_claim(Epoch epoch, std::uint64_t revision, double spare_count) {
  std::uint64_t confirmed_revision = revision;
  for (std::size_t index = 0; index < network_.regions.size(); ++index) {
    const auto region = to_id<RegionId>(index);
    if (region != region_ && network_.get_region(region).can_have_users(epoch))
      confirmed_revision = std::min(confirmed_revision, neighbours_[region].confirmed_revision);
  }
  gateway_claim_.update_claim(revision, confirmed_revision, spare_count);
}

void BorderShares::handle_receipt(RegionId neighbour, std::uint64_t revision) {
  neighbours_[neighbour].handle_receipt(revision);
  if (to_index(neighbour) < gateway_sharers_.size())
    gateway_sharers_[to_index(neighbour)].handle_receipt(revision);
}

bool BorderShares::awaits_receipt(RegionId neighbour) const {
  const auto found = neighbours_.find(neighbour);
  return (found != neighbours_.end() &&
          (found->second.total_count > 0 ||
           found->second.confirmed_revision < gateway_claim_.get_revision())) ||
         (to_index(neighbour) < gateway_sharers_.size() &&
          gateway_sharers_[to_index(neighbour)].total_count > 0);
}

void BorderShares::Neighbour::add_admission(TileId tile, std::uint64_t revision) {
  ++counts_by_revision[revision];
  ++total_count;
  TileGrowth& growth = growth_by_tile[tile];
  if (growth.count == 0 || growth.first_revision < confirmed_revision) growth = {revision, 0};
  ++growth.count;
}

// The tile's load stays at least that of `first_revision`, so the region can have seen no less.
void BorderShares::Neighbour::add_release(TileId tile) {
  const auto found = growth_by_tile.find(tile);
  if (found == growth_by_tile.end()) return;
  TileGrowth& growth = found->second;
  const auto oldest = counts_by_revision.lower_bound(growth.first_revision);
  if (growth.count == 0 || growth.first_revision < confirmed_revision ||
      oldest == counts_by_revision.end())
    return;
  --growth.count;
  --total_count;
  if (--oldest->second == 0) counts_by_revision.erase(oldest);
}

void BorderShares::Neighbour::handle_receipt(std::uint64_t revision) {
  confirmed_revision = std::max(confirmed_revision, revision);
  auto& counts = counts_by_revision;
  for (; !counts.empty() && counts.begin()->first < revision; counts.erase(counts.begin()))
    total_count -= counts.begin()->second;
  if (total_count == 0) growth_by_tile.clear();
}

}  // namespace skylease::controller
