#pragma once

#include <algorithm>
#include <chrono>

#include "deployment/node_set.hpp"

namespace skylease::runtime {

/// Follows the fault actions of a replica that has a `RestartIntent`.
inline constexpr char restart_intent_action[] = "restart";

/// The replicas that the command with this machine's operation lock is about to restart, or is
/// restarting. No command counts them toward a quorum. Each publishes its intent before it reads
/// the group, so at least one of two concurrent commands sees the other.
class RestartIntent {
 public:
  /// Replaces the previous intent.
  void set_replicas(NodeSet replicas) {
    replicas_ = std::move(replicas);
    expiry_ = std::chrono::steady_clock::now() + lifetime;
  }

  bool contains(NodeAddress replica) const {
    return replicas_.contains(replica) && std::chrono::steady_clock::now() < expiry_;
  }

  bool contains_all(const NodeSet& replicas) const {
    return std::ranges::all_of(replicas, std::bind_front(&RestartIntent::contains, this));
  }

 private:
  /// Ends the intent of a command that was interrupted.
  static constexpr std::chrono::seconds lifetime{15};

  NodeSet replicas_;
  std::chrono::steady_clock::time_point expiry_;
};

}  // namespace skylease::runtime
