#include "forecast/restrictions.hpp"

namespace skylease::forecast {

SnrBin RestrictedQuota::get_highest_min_bin(const TileDemand& demand) const {
  const auto& classes = demand.get_signal_classes();
  if (!lowest_link_bin || classes.empty()) return 0;
  const SnrBin min_bin = classes.rbegin()->first;
  return min_bin > *lowest_link_bin ? min_bin : 0;
}

bool RestrictedQuota::has_all_restrictions(const TileDemand& demand) const {
  return get_highest_min_bin(demand) == 0 ||
         std::ranges::all_of(demand.get_signal_classes(), [&](const auto& entry) {
           return entry.first <= *lowest_link_bin ||
                  std::ranges::count(restrictions, entry.first, &Restriction::min_bin) > 0;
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
