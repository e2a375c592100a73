// The loads of bookings, by position and time. They are in no ledger. See docs/bookings.md.
#pragma once

#include <boost/container/small_vector.hpp>

#include "forecast/borders.hpp"
#include "forecast/links.hpp"

namespace skylease::forecast {

/// Loads are in reference units.
class BookedLoads {
 public:
  struct Peak {
    /// An upper estimate of the capacity that the bookings take from the position at any one time.
    double max_load = 0;
    /// The epochs in which they take the most, by several measures of their distance.
    boost::container::small_vector<Epoch, 3> epochs;
  };

  struct LocatedLoad {
    const BookedLoad* booking = nullptr;
    Vec3 position;
  };

  /// Only a forecast of `minimums` can have bookings.
  BookedLoads(const BeamReach& reach, Constraint constraint)
      : reach_(reach),
        groups_(constraint == Constraint::minimums ? tile_count / tiles_per_group : 0) {}

  bool is_empty() const { return bookings_.size() == free_indexes_.size(); }
  /// `booking` must stay valid until its removal.
  BookingHandle add_booking(const BookedLoad& booking, const UserCost& cost);
  void remove_booking(BookingHandle handle);
  /// A booking keeps its slot until its removal.
  std::size_t get_slot_count() const { return bookings_.size(); }
  /// Returns null for a free slot.
  const BookedLoad* find_booking(std::size_t slot) const { return bookings_[slot].booking; }

  /// Considers the epochs in `ranges`, which are ascending and disjoint.
  Peak find_peak(const Vec3& position, std::span<const EpochRange> ranges) const {
    return find_peak(position, 0, ranges);
  }
  /// Returns at least the `max_load` of `tile` from `epoch` on, mostly in constant time.
  double get_max_load(TileId tile, Epoch epoch);
  /// Returns the bookings that can share a beam with `target` in `epoch`, each at its nearest
  /// position, the nearest first.
  std::vector<LocatedLoad> list_loads(const Vec3& target, Epoch epoch) const;
  /// Returns the highest backhaul rate that all bookings together take in `range`.
  double find_peak_kbps(EpochRange range);
  /// Returns the sum of the loads that stay at, or end in, each tile at any time.
  const std::map<TileId, double>& get_stop_loads() const { return stop_loads_; }

  /// Counts the bookings that queries have examined, which determines their duration.
  std::uint64_t get_examined_count() const { return examined_count_; }

  /// Call when the open-ended load of `tile` has grown.
  void record_growth(TileId tile, double load) {
    if (!groups_.empty()) groups_[get_tile_group(tile)].growth += load;
  }
  /// Returns the sum of all loads, booked or not, that were ever added in reach of `tile`.
  double sum_growth(TileId tile);
  /// Call after the reach has changed.
  void clear_caches();

 private:
  struct Entry {
    const BookedLoad* booking = nullptr;
    double load = 0;
    double backhaul_kbps = 0;
    /// Copies from `booking`, so that a query can skip and prefetch it without a cache miss.
    EpochRange epochs;
    std::span<const Waypoint> waypoints;
  };

  struct Group {
    std::vector<std::uint32_t> booking_indexes;  ///< Of those whose nominal position enters it.
    std::vector<std::uint16_t> nearby_groups;    ///< A cache of `find_nearby_groups`.
    double growth = 0;
    double nearby_booked_growth = 0;
    std::optional<double> max_load;  ///< A cache of `get_max_load`.
    double max_load_growth = 0;      ///< The `nearby_booked_growth` of `max_load`.
  };

  /// Considers all positions within `radius_km` of `position`.
  Peak find_peak(const Vec3& position, double radius_km, std::span<const EpochRange> ranges) const;
  /// Visits the entries of a superset of the bookings in reach of the group of `position`, without
  /// those outside `range`.
  void visit_nearby_bookings(const Vec3& position, EpochRange range, const auto& visit) const;
  std::span<const std::uint16_t> find_nearby_groups(std::uint32_t group) const;
  void update_indexes(std::uint32_t index, int sign);

  const BeamReach& reach_;
  std::vector<Entry> bookings_;
  std::vector<std::uint32_t> free_indexes_;
  mutable std::vector<Group> groups_;
  mutable std::uint64_t examined_count_ = 0;
  double max_radius_km_ = 0;
  std::map<Epoch, double> backhaul_steps_kbps_;
  std::optional<std::pair<EpochRange, double>> last_peak_kbps_;
  std::map<TileId, double> stop_loads_;
};

}  // namespace skylease::forecast
