// Tiles whose demand rose above their quota without a request: recovered, transferred and foreign
// load. Reserving for them is deferred, so that adding a load takes constant time.
#pragma once

#include <boost/container/flat_map.hpp>
#include <optional>
#include <vector>

#include "forecast/borders.hpp"

namespace skylease::forecast {

class Backlog {
 public:
  struct Entry {
    Vec3 centre;
    float shortfall = 0;  ///< Demand minus quota, in reference units.
    std::uint32_t account_index = 0;
    std::uint32_t group = 0;  ///< Of the tile.
  };

  /// Inserts or replaces the account's entry, or removes it if `entry.shortfall` is not positive.
  /// Returns by how much its shortfall has grown.
  double update_entry(const Entry& entry);

  bool is_empty() const { return entries_.empty(); }
  std::vector<std::uint32_t> get_next_accounts(std::size_t max_count) const;

  /// Considers the other accounts that can share a beam with `centre`. If their shortfalls sum to
  /// more than `tolerance`, returns the largest, in descending order, until half of it remains.
  std::vector<std::uint32_t> find_competitors(const BeamReach& reach, std::uint32_t account_index,
                                              const Vec3& centre, double tolerance) const;

  /// Counts `load` for each tile group that can share a beam with `centre`.
  void record_added_load(const BeamReach& reach, const Vec3& centre, double load);
  /// Returns the sum of those loads for the group of `tile`, since the first call for that group.
  double get_added_load(TileId tile);

 private:
  struct Group {
    Vec3 centre;
    double added_load = 0;
  };

  struct GroupShortfall {
    Vec3 centre;
    double shortfall = 0;
    int entry_count = 0;
  };

  /// Returns an upper bound of the shortfalls that can share a beam with `centre`.
  double bound_nearby_shortfall(const BeamReach& reach, const Vec3& centre) const;

  boost::unordered_flat_map<std::uint32_t, Group> groups_;
  /// The sums of `entries_`, for the tile groups that have any.
  boost::container::flat_map<std::uint32_t, GroupShortfall> group_shortfalls_;
  std::vector<Entry> entries_;
  std::vector<std::optional<std::uint32_t>> entry_indexes_;  ///< By account.
};

}  // namespace skylease::forecast
