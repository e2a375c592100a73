#include "forecast/restrictions.hpp"

namespace skylease::forecast {

SnrBin RestrictedQuota::get_highest_min_bin(const TileDemand& demand) const {
  SnrBin min_bin = 0;
  for (const auto& [limit, minimums] : demand.get_signal_classes()) {
    if (is_restricted(limit)) min_bin = std::max<SnrBin>(limit.min_bin, 1);
  }
  return min_bin;
}

int RestrictedQuota::count_minimums(const TileDemand& demand,
                                    const PlacementLimit& placement) const {
  int count = 0;
  for (const auto& [limit, minimums] : demand.get_signal_classes()) {
    if (limit >= placement && is_restricted(limit)) count += minimums.count;
  }
  return count;
}

bool RestrictedQuota::has_all_restrictions(const TileDemand& demand) const {
  return std::ranges::all_of(demand.get_signal_classes(), [&](const auto& entry) {
    return !is_restricted(entry.first) ||
           std::ranges::count(restrictions, entry.first, &Restriction::placement) > 0;
  });
}

TileLinks LinkFilter::select_links(TileLinks links, SnrBin min_bin) {
  links_.clear();
  std::ranges::copy_if(links, std::back_inserter(links_),
                       [&](const TileLink& link) { return link.snr_bin >= min_bin; });
  static_cast<std::span<const TileLink>&>(links) = links_;
  return links;
}

}  // namespace skylease::forecast
