// Where a terminal can be at which time. See docs/bookings.md.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "core/time.hpp"
#include "topology/tiles.hpp"

namespace skylease {

/// A booking ends at most this long after it is made.
inline constexpr Duration max_booking_lead = 30 * 24h;

/// The epochs [start, end).
struct EpochRange {
  bool contains(Epoch epoch) const { return start <= epoch && epoch < end; }
  bool operator==(const EpochRange&) const = default;

  Epoch start = 0;
  Epoch end = 0;
};

struct Waypoint {
  Epoch epoch = 0;
  Vec3 position;
};

/// The *nominal position* moves between consecutive waypoints on a great circle, at constant speed.
/// The terminal is within `radius_km` of the nominal position of an epoch at most `delay_epochs`
/// earlier or later.
class Itinerary {
 public:
  /// Requires two or more waypoints in strictly ascending epochs, of which no consecutive ones are
  /// antipodal.
  Itinerary(std::span<const Waypoint> waypoints, double radius_km, Epoch delay_epochs);

  /// Includes the delay at both ends.
  EpochRange get_epochs() const {
    return {waypoints_.front().epoch - delay_epochs_, waypoints_.back().epoch + delay_epochs_};
  }
  double get_radius_km() const { return radius_km_; }
  /// Consecutive ones are at most `max_leg_km` apart.
  std::span<const Waypoint> get_waypoints() const { return waypoints_; }
  /// Returns the nominal position, which is constant before the first waypoint and after the last.
  Vec3 get_position(Epoch epoch) const;
  /// Returns the position nearest to `target` at which the terminal can be in `epoch`.
  Vec3 find_nearest_position(const Vec3& target, Epoch epoch) const;
  /// Whether the terminal can be within `margin_km` of `position` in `epoch`.
  bool contains(const Vec3& position, Epoch epoch, double margin_km = 0) const;
  /// Appends the disjoint ranges in which the terminal can be within `distance_km` of `target`.
  void append_ranges_near(const Vec3& target, double distance_km,
                          std::vector<EpochRange>& ranges) const;
  /// Returns the tiles in which the terminal can be from `first_epoch` on, with disjoint ranges.
  std::map<TileId, std::vector<EpochRange>> list_visits(Epoch first_epoch) const;

  /// A chord of this length stays within 3.2 km of the surface.
  static constexpr double max_leg_km = 400;

 private:
  std::vector<Waypoint> waypoints_;
  double radius_km_;
  Epoch delay_epochs_;
};

/// The published routes of generated users. Its methods are thread-safe.
class RouteTable {
 public:
  virtual ~RouteTable() = default;

  /// Returns when the booked route of `user` ends, or the lowest epoch if it books none.
  virtual Epoch get_end_epoch(UserId user) const = 0;
  /// `epochs` is not empty.
  virtual Itinerary make_itinerary(UserId user, EpochRange epochs) const = 0;
};

}  // namespace skylease
