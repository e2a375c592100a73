#pragma once

#include <boost/container/flat_map.hpp>

#include "core/token_bucket.hpp"
#include "protocol/messages.pb.h"
#include "terminal/link_table.hpp"

namespace skylease::terminal {

/// Detects the failure of a busy access node between two of its maps, which is early enough for a
/// restore to be served from the next epoch. See journal/beacons.md.
class BeaconMonitor {
 public:
  BeaconMonitor(const HostClock& clock, NodeTable& nodes, const CongestionMonitor& congestion,
                LinkTable& links)
      : clock_(clock), nodes_(nodes), congestion_(congestion), links_(links) {}

  void handle_beacon(AccessNodeId node, const wire::Beacon& beacon);
  /// Clears `NodeState::beacon_missed`, because `node` has sent a message.
  void note_message(AccessNodeId node) { set_beacon_missed(node, false); }
  void handle_timer();
  Time get_next_timer() const { return next_deadline_; }
  std::uint64_t get_missed_beacon_count() const { return missed_beacon_count_; }

 private:
  struct Series {
    Time deadline{};  ///< Of the next beacon.
    int beacon_count = 0;
  };

  void set_beacon_missed(AccessNodeId node, bool missed);

  const HostClock& clock_;
  NodeTable& nodes_;
  const CongestionMonitor& congestion_;
  LinkTable& links_;
  std::uint64_t missed_beacon_count_ = 0;
  /// The beacons of each node since it last missed a deadline.
  boost::container::flat_map<AccessNodeId, Series> series_;
  Time next_deadline_ = infinite_time;
  TokenBucket alarms_{congestion_.get_limits().beacon_alarms};
};

}  // namespace skylease::terminal
