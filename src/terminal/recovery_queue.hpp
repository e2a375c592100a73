// Starts the deferred recoveries of a congested host, so that they cannot prolong the congestion.
#pragma once

#include <vector>

#include "core/token_bucket.hpp"
#include "terminal/group_state.hpp"

namespace skylease::terminal {

/// Starts one window of recoveries per epoch. While anything is late, a recovery keeps its slot
/// until it has had a grant, so the rate is the one that the network achieves.
class RecoveryQueue {
 public:
  explicit RecoveryQueue(GroupState& state) : state_(state) {}

  void start_recoveries();

 private:
  struct Slot {
    UserId user{};
    Time expiry{};
  };

  void release_slots();
  void recover_terminal(Terminal& terminal);

  GroupState& state_;
  std::vector<Slot> slots_;
  Time next_release_ = initial_time;
  /// Each report moves a user, needlessly if its access nodes were only late.
  TokenBucket loss_reports_{512, 2ms};
};

}  // namespace skylease::terminal
