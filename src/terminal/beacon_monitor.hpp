#pragma once

#include <boost/container/flat_map.hpp>

#include "core/token_bucket.hpp"
#include "terminal/group_state.hpp"

namespace skylease::terminal {

/// Detects the failure of a busy access node between two of its maps, which is early enough for a
/// restore to be served from the next epoch. See journal/beacons.md.
class BeaconMonitor {
 public:
  explicit BeaconMonitor(GroupState& state) : state_(state) {}

  void handle_beacon(AccessNodeId node, const wire::Beacon& beacon);
  /// Clears `NodeState::beacon_missed`, because `node` has sent a message.
  void note_message(AccessNodeId node) { set_beacon_missed(node, false); }
  void handle_timer();
  Time get_next_timer() const { return next_deadline_; }

 private:
  struct Series {
    Time deadline{};  ///< Of the next beacon.
    int beacon_count = 0;
  };

  void set_beacon_missed(AccessNodeId node, bool missed);

  GroupState& state_;
  /// The beacons of each node since it last missed a deadline.
  boost::container::flat_map<AccessNodeId, Series> series_;
  Time next_deadline_ = infinite_time;  ///< A lower bound of all deadlines.
  /// More missing beacons than this are late or lost, and restores would only add load.
  TokenBucket alarms_{3, 2s};
};

}  // namespace skylease::terminal
