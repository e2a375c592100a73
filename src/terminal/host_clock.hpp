#pragma once

#include <algorithm>
#include <utility>

#include "core/node.hpp"
#include "core/timing.hpp"
#include "terminal/timer_wheel.hpp"

namespace skylease::terminal {

/// Before every event, and far enough from the limits of its type for arithmetic.
inline constexpr Epoch initial_epoch = -(Epoch{1} << 40);
inline constexpr Time initial_time = get_epoch_start(initial_epoch);

constexpr Time get_next_uplink_instant(Time time) {
  return get_next_multiple(time - uplink_offset, epoch_duration) + uplink_offset;
}

/// The time of the current call into the host, and how far the host is behind its timer and input.
/// All values are constant between two calls of `update_time`.
class HostClock {
 public:
  explicit HostClock(NodeContext& context) : context_(context), now_(context.get_time()) {}

  /// Reads the clock. Returns by how much the host is behind its input or `timer_deadline`, or zero
  /// if it is not stalled.
  Duration update_time(Time timer_deadline) {
    const Time previous_time = std::exchange(now_, context_.get_time());
    input_delay_ = context_.get_input_delay();
    const Duration lateness =
        std::max(now_ - timer_deadline, input_delay_ - max_normal_input_delay);
    if (lateness <= host_stall_threshold) return Duration::zero();
    stall_duration_ += std::min(lateness - host_stall_threshold, now_ - previous_time);
    return lateness;
  }

  Time get_time() const { return now_; }
  Epoch get_current_epoch() const { return get_epoch(now_); }
  /// Unlike `get_time`, it includes the work done since `update_time`.
  Time read_precise_time() const { return context_.get_time(); }
  /// Returns the time before which all arrived datagrams have been handled.
  Time get_input_time() const { return now_ - input_delay_; }
  /// Returns the time without the host's stalls. Timeouts use it, so that a host does not attribute
  /// its own lateness to its peers.
  Time get_running_time() const { return now_ - stall_duration_; }
  Duration get_stall_duration() const { return stall_duration_; }
  Duration get_input_delay() const { return input_delay_; }
  bool has_input_backlog() const { return input_delay_ > max_normal_input_delay; }
  /// Returns when the next slice of work may start, which is normally after `pause`.
  Time get_next_slice(Duration pause) const {
    return read_precise_time() + (has_input_backlog() ? backlog_slice_pause : pause);
  }

 private:
  NodeContext& context_;
  Time now_;
  Duration input_delay_{};
  Duration stall_duration_{};
};

}  // namespace skylease::terminal
