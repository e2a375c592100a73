// How much earlier than usual an access node sends its maps, so that delays do not make them late.
#pragma once

#include <array>

#include "core/time.hpp"
#include "core/timing.hpp"

namespace skylease::access_node {

/// Follows the delays that recur. A single one, such as a pause, changes nothing.
class MapAdvance {
 public:
  /// Without an advance, maps leave `usual_lead` before their epoch.
  explicit MapAdvance(Duration usual_lead) : usual_lead_(usual_lead) {}

  /// Records the time from `begin_epoch` until a host handled one of that epoch's maps.
  void add_delivery_delay(Duration delay);
  /// Call before sending maps that have been due for `timer_delay`.
  void begin_epoch(Duration timer_delay);
  Duration get_advance() const { return advance_; }

 private:
  /// The highest delay of each recent epoch.
  using DelayWindow = std::array<Duration, 32>;

  static Duration get_second_highest(const DelayWindow& delays);

  Duration usual_lead_;
  Duration advance_{};
  DelayWindow timer_delays_{};
  DelayWindow delivery_delays_{};
  std::size_t index_ = 0;
};

/// Returns how long before an epoch a node with a contended beam starts the placement of
/// `update_count` changed links. All grants of that beam end if the map is late.
Duration get_contended_map_lead(std::size_t update_count);

}  // namespace skylease::access_node
