// Starts the deferred recoveries of a congested host, so that they cannot prolong the congestion.
#pragma once

#include <vector>

#include "core/token_bucket.hpp"
#include "terminal/group_state.hpp"

namespace skylease::terminal {

/// Spreads the recoveries over the time that their deadline allows. While anything is late, each
/// also holds one of a limited number of slots until it has had a grant.
class RecoveryQueue {
 public:
  explicit RecoveryQueue(GroupState& state) : state_(state) {}

  void start_recoveries(bool has_widespread_silence);

 private:
  struct Slot {
    UserId user{};
    Time expiry{};
  };

  void begin_epoch(bool is_network_late);
  void recover_terminal(Terminal& terminal);

  GroupState& state_;
  std::vector<Slot> slots_;
  Time next_epoch_time_ = initial_time;
  std::size_t peak_length_ = 0;  ///< Since the queue was last empty.
  std::size_t quota_ = 0;
  /// Each report moves a user, needlessly if its access nodes were only late.
  TokenBucket loss_reports_{512, 2ms};
};

}  // namespace skylease::terminal
