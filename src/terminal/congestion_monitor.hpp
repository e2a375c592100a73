#pragma once

#include "core/timing.hpp"
#include "terminal/host_clock.hpp"
#include "terminal/node_table.hpp"

namespace skylease::terminal {

/// Tells whether missing messages are more probably late than lost.
///
/// The host is *congested* after it was far behind, or many access nodes were silent together. The
/// cause is probably a shared lack of CPU time, which a reaction of every terminal would prolong.
class CongestionMonitor {
 public:
  CongestionMonitor(const HostClock& clock, const LoadLimits& limits)
      : clock_(clock), limits_(limits) {}

  const LoadLimits& get_limits() const { return limits_; }

  void note_congestion() { congestion_end_ = clock_.get_time() + congestion_duration; }
  /// A map or the host's timer was late.
  void note_lateness() { lateness_end_ = clock_.get_time() + lateness_duration; }

  bool is_congested() const { return clock_.get_time() < congestion_end_; }
  /// The node keeps returning from short silences.
  bool is_late(const NodeState& node) const { return clock_.get_time() < node.lateness_end; }
  /// A missing map of the node is more probably late than the sign of a failure.
  bool expects_lateness(const NodeState& node) const { return is_congested() || is_late(node); }
  /// After any lateness, the host leaves the CPUs to the access nodes while they send their maps.
  /// Nothing that it sends then could change those maps.
  bool yields_to_maps() const {
    const Duration offset = clock_.get_time() - get_epoch_start(clock_.get_current_epoch());
    return clock_.get_time() < lateness_end_ + congestion_duration && offset >= map_window_start &&
           offset < map_window_end;
  }
  /// Datagrams wait while maps arrive. They precede all other work, because a map that is applied
  /// after the start of its epoch interrupts every grant of one epoch.
  bool has_waiting_maps() const {
    return clock_.get_input_delay() > max_map_wait &&
           clock_.get_time() - get_epoch_start(clock_.get_current_epoch()) >= map_window_start;
  }

  static constexpr Duration max_map_wait = 1ms;

 private:
  const HostClock& clock_;
  LoadLimits limits_;
  Time congestion_end_ = initial_time;
  Time lateness_end_ = initial_time;
};

}  // namespace skylease::terminal
