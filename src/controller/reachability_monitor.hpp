// Finds a follower that hears access nodes which the leader cannot reach.
#pragma once

#include <map>
#include <optional>

#include "core/identifiers.hpp"
#include "core/time.hpp"

namespace skylease::controller {

/// What the leader knows when a follower has received a Hello from `node`.
struct UnservedNodeEvidence {
  AccessNodeId node{};
  Time last_reply_time{};            ///< Of `node` to the leader.
  std::size_t responsive_count = 0;  ///< The access nodes that do reply to the leader.
  bool has_late_replies = false;     ///< From any access node.
  bool follower_reaches_node = false;
  bool follower_just_led = false;
  bool is_urgent = false;  ///< A terminal without service reports through `node`.
};

class ReachabilityMonitor {
 public:
  /// Access nodes slow their Hellos by `backoff_factor`. The term's first fences leave at
  /// `start_time`.
  ReachabilityMonitor(int backoff_factor, Time start_time)
      : backoff_factor_(backoff_factor), start_time_(start_time) {}

  /// Returns true if the follower should lead.
  bool add_unserved_node(const UnservedNodeEvidence& evidence, Time now);

  void forget_observations() { observations_.clear(); }

 private:
  struct Observation {
    Time first{};
    Time last{};
  };

  int backoff_factor_;
  Time start_time_;
  std::map<AccessNodeId, Observation> observations_;
};

}  // namespace skylease::controller
