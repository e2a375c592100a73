#include "forecast/backlog.hpp"

#include <algorithm>
#include <functional>

namespace skylease::forecast {

double Backlog::update_entry(const Entry& entry) {
  if (entry.account_index >= entry_indexes_.size()) {
    entry_indexes_.resize(entry.account_index + 1);
  }
  std::optional<std::uint32_t>& index = entry_indexes_[entry.account_index];
  const float previous_shortfall = index ? entries_[*index].shortfall : 0;
  if (!index && entry.shortfall <= 0) return entry.shortfall;
  const auto [group, is_new_group] = group_shortfalls_.try_emplace(entry.group);
  if (is_new_group) group->second.centre = get_tile_group_centre(entry.group);
  group->second.shortfall += double{std::max(entry.shortfall, 0.0F)} - previous_shortfall;
  group->second.entry_count += int{entry.shortfall > 0} - int{index.has_value()};
  if (group->second.entry_count == 0) group_shortfalls_.erase(group);
  if (entry.shortfall > 0) {
    if (!index) {
      index = entries_.size();
      entries_.emplace_back();
    }
    entries_[*index] = entry;
  } else {
    entries_[*index] = entries_.back();
    entry_indexes_[entries_.back().account_index] = index;
    entries_.pop_back();
    index.reset();
  }
  return entry.shortfall - previous_shortfall;
}

void Backlog::record_added_load(const BeamReach& reach, const Vec3& centre, double load) {
  const double min_dot_product =
      get_min_dot_product(reach.get_reach_km() + max_tile_group_radius_km);
  for (auto& [index, group] : groups_) {
    if (dot(group.centre, centre) >= min_dot_product) group.added_load += load;
  }
}

double Backlog::get_added_load(TileId tile) {
  const auto [entry, inserted] = groups_.try_emplace(get_tile_group(tile));
  if (inserted) entry->second.centre = get_tile_group_centre(entry->first);
  return entry->second.added_load;
}

std::vector<std::uint32_t> Backlog::get_next_accounts(std::size_t max_count) const {
  std::vector<std::uint32_t> indexes(std::min(max_count, entries_.size()));
  std::transform(entries_.rbegin(), entries_.rbegin() + std::ssize(indexes), indexes.begin(),
                 std::mem_fn(&Entry::account_index));
  return indexes;
}

double Backlog::bound_nearby_shortfall(const BeamReach& reach, const Vec3& centre) const {
  const double min_dot_product =
      get_min_dot_product(reach.get_reach_km() + max_tile_group_radius_km);
  double total = 0;
  for (const auto& [index, group] : group_shortfalls_)
    total += dot(group.centre, centre) >= min_dot_product ? group.shortfall : 0;
  return total;
}

std::vector<std::uint32_t> Backlog::find_competitors(const BeamReach& reach,
                                                     std::uint32_t account_index,
                                                     const Vec3& centre, double tolerance) const {
  if (bound_nearby_shortfall(reach, centre) < tolerance) return {};
  std::vector<std::pair<float, std::uint32_t>> neighbours;
  double total = 0;
  for (const Entry& entry : entries_) {
    if (reach.can_share_beam(entry.centre, centre) && entry.account_index != account_index) {
      neighbours.emplace_back(entry.shortfall, entry.account_index);
      total += entry.shortfall;
    }
  }
  std::vector<std::uint32_t> competitors;
  if (total > tolerance) {
    std::ranges::sort(neighbours, std::greater{});
    for (auto neighbour = neighbours.begin();
         neighbour != neighbours.end() && total > tolerance / 2; ++neighbour) {
      total -= neighbour->first;
      competitors.push_back(neighbour->second);
    }
  }
  return competitors;
}

}  // namespace skylease::forecast
