#pragma once

#include <optional>

#include "core/time.hpp"

namespace skylease::controller {

/// Detects commits that take far longer than a round trip, as when the quorum needs a slow disk.
class CommitMonitor {
 public:
  /// Call it in every tick. `is_waiting` is true while any entry awaits its commit.
  void update_state(bool is_waiting, Time now) {
    if (!is_waiting) return waiting_since_.reset();
    if (!waiting_since_) waiting_since_ = now;
    if (now - *waiting_since_ >= stall_threshold) stall_expiry_ = now + stall_lifetime;
  }
  void handle_commit() { waiting_since_.reset(); }
  bool has_recent_stall(Time now) const { return now < stall_expiry_; }

 private:
  static constexpr Duration stall_threshold = 800ms;
  static constexpr Duration stall_lifetime = 2s;

  std::optional<Time> waiting_since_;
  Time stall_expiry_ = Time::min();
};

}  // namespace skylease::controller
