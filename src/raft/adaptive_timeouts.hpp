// How much longer than usual a member waits before it campaigns or steps down.
#pragma once

#include <optional>

#include "core/overload_monitor.hpp"
#include "raft/limits.hpp"

namespace skylease::raft {

/// A member extends its timeouts by its own recurring delays and by its leader's. The load of a
/// region follows its leader, so an election would only add to it. A late follower delays no other.
class AdaptiveTimeouts {
 public:
  /// Call at each step of the replica, and by `get_next_timer()` at the latest. A replica without a
  /// slot has no timeouts, and sleeps.
  void begin_step(bool has_slot, Time now) {
    const Duration stall = now - last_step_time_.value_or(now) - heartbeat_interval;
    last_step_time_ = has_slot ? std::optional(now) : std::nullopt;
    overload_.add_delay(stall, now);
    if (stall >= OverloadMonitor::min_delay) stall_recovery_end_ = now + leader_contact_timeout;
  }
  Time get_next_timer() const {
    return last_step_time_ ? *last_step_time_ + max_step_interval : infinite_time;
  }

  /// Call for each message. A silence of all members that follows it shows a congested path if it
  /// lasts `min_silence`, which is absent while no regular messages are due.
  void handle_message(std::optional<Duration> min_silence, Time now) {
    if (now >= min_silence_end_)
      overload_.add_delay(now - last_message_time_ - heartbeat_interval, now);
    last_message_time_ = now;
    min_silence_end_ = min_silence ? now + *min_silence : infinite_time;
  }
  void handle_leader_extension(Duration extension, Time now) {
    overload_.add_announcement(extension, now);
  }

  Duration get_own_extension(Time now) const { return overload_.get_own_extension(now); }
  Duration get_extension(Time now) const { return overload_.get_extension(now); }
  /// True while the acknowledgements that a stall of this member has delayed can still arrive.
  bool has_just_stalled(Time now) const { return now < stall_recovery_end_; }

 private:
  OverloadMonitor overload_;
  std::optional<Time> last_step_time_;
  Time last_message_time_{};
  Time min_silence_end_ = infinite_time;
  Time stall_recovery_end_ = Time::min();
};

}  // namespace skylease::raft
