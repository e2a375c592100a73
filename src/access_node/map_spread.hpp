// Spreads the maps of a machine's access nodes over the epoch when they compete for its CPUs. See
// journal/map-spread.md.
#pragma once

#include <cstddef>

#include "core/identifiers.hpp"
#include "core/time.hpp"

namespace skylease::access_node {

/// Late maps contain the most plans and claims, so all nodes prefer the same part of an epoch. A
/// node whose timer is delayed in most epochs moves to an earlier time that depends on its
/// identifier. Nodes with fewer links move first, because that delays fewer users.
class MapSpread {
 public:
  explicit MapSpread(AccessNodeId id);

  /// Call before sending maps that have been due for `timer_delay`. The advance tends to at
  /// most `max_advance`.
  void begin_epoch(Duration timer_delay, std::size_t link_count, Duration max_advance);
  /// Returns how much earlier than usual the node sends its maps.
  Duration get_advance() const { return advance_; }

 private:
  double fraction_;  ///< The node's part of `max_advance`.
  Duration mean_delay_{};
  Duration advance_{};
  int hold_epochs_ = 0;  ///< The epochs with a short delay that must pass before the node returns.
};

}  // namespace skylease::access_node
