// Starts deferred recoveries, as slowly as their deadline allows.
#pragma once

#include "core/token_bucket.hpp"
#include "terminal/group_state.hpp"

namespace skylease::terminal {

/// A cursor passes all terminals within a fixed time, however many recoveries are deferred. That
/// bounds both the wait of each recovery and their rate. Consecutive terminals share tiles and
/// access nodes, so this order also saves signal computations and datagrams.
class RecoveryQueue {
 public:
  explicit RecoveryQueue(GroupState& state) : state_(state) {}

  /// Recovers the users that keep their links to the silent `node`. Those with units on it do not
  /// wait for the cursor.
  void add_users(NodeState& node);
  void start_recoveries();

 private:
  bool should_ask_leader(const Terminal& terminal);
  void try_recovery(Terminal& terminal);

  GroupState& state_;
  std::size_t cursor_ = 0;
  Time last_sweep_time_ = infinite_time;  ///< Infinite while no recovery is deferred.
  /// Lets the cursor run ahead of its schedule, so that a few recoveries start at once.
  TokenBucket early_recoveries_{512, 200us};
  /// Each report moves a user, needlessly if its access nodes were only late.
  TokenBucket loss_reports_{512, 2ms};
};

}  // namespace skylease::terminal
