// A *restricted* minimum cannot use the weakest links of its tile: it has no signal or no uplink
// there, or it has one link and exceeds their beams. One that cannot fill a feeder link is
// restricted too. Besides fitting with all others, restricted minimums must fit by themselves in
// what they can use. See journal/restricted-minimums.md.
#pragma once

#include <memory>
#include <vector>

#include "forecast/demand.hpp"
#include "forecast/links.hpp"

namespace skylease::forecast {

/// The restricted minimums of a tile from `placement` on. Loads are in reference units.
struct Restriction {
  PlacementLimit placement;
  Efficiency efficiency{};
  double capacity = 0;  ///< On empty beams, at the tightest instant.
  double limit = 0;     ///< The same beside the restricted minimums of other tiles.
  Bottleneck bottleneck;
};

/// The restricted minimums of one tile. All of them together have a reservation in
/// `Sample::restricted_ledger`.
struct RestrictedQuota {
  bool is_restricted(const PlacementLimit& limit) const {
    return lowest_link_bin && limit.restricts(*lowest_link_bin);
  }
  /// Returns the highest `min_bin` of the restricted minimums of `demand`. It is at least 1, or 0
  /// without any.
  SnrBin get_highest_min_bin(const TileDemand& demand) const;
  /// Returns the number of restricted minimums from `placement` on.
  int count_minimums(const TileDemand& demand, const PlacementLimit& placement) const;
  /// True if `restrictions` has an entry for each restricted minimum of `demand`.
  bool has_all_restrictions(const TileDemand& demand) const;

  /// Of the tile's links at the regular samples. Absent before the first survey.
  std::optional<SnrBin> lowest_link_bin;
  /// Of the last survey, in ascending order of `placement`. Each includes the later ones.
  std::vector<Restriction> restrictions;
  double reserved = 0;
  /// The first of `restrictions` at the last growth of `reserved`.
  std::shared_ptr<const Restriction> reserved_restriction;
};

/// Selects the links at or above an SNR bin.
class LinkFilter {
 public:
  /// The result is valid until the next call.
  TileLinks select_links(TileLinks links, SnrBin min_bin);

 private:
  std::vector<TileLink> links_;
};

/// True if `usable_links`, a part of `links`, can carry load after any failure that `links`
/// survive.
inline bool survives_failures(TileLinks usable_links, TileLinks links) {
  return usable_links.size() >= std::min<std::size_t>(links.size(), 2);
}

}  // namespace skylease::forecast
