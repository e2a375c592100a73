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
  /// Sums over the links of all complete maps.
  struct MapTotals {
    std::int64_t link_count = 0;
    std::int64_t late_link_count = 0;  ///< Of maps that were applied after their epoch's start.
    Duration node_delay{};
  };

  CongestionMonitor(const HostClock& clock, const LoadLimits& limits)
      : clock_(clock), limits_(limits) {}

  const LoadLimits& get_limits() const { return limits_; }

  void note_congestion() { congestion_end_ = clock_.get_time() + congestion_duration; }
  /// A map or the host's timer was late.
  void note_lateness() { lateness_end_ = clock_.get_time() + lateness_duration; }

  /// `node` began the map of `epoch` at `sent`, `timer_delay` after it was due. Of its transit,
  /// only the excess over the shortest recent one counts, which has the flight and the clocks'
  /// error.
  void add_map_delay(NodeState& node, Epoch epoch, Time sent, Duration timer_delay) {
    const Duration transit = clock_.get_input_time() - sent;
    node.min_map_transit = std::min(node.min_map_transit + min_transit_increase_per_map, transit);
    const std::int64_t link_count = std::ssize(node.users);
    map_totals_.link_count += link_count;
    if (clock_.get_time() > get_epoch_start(epoch)) map_totals_.late_link_count += link_count;
    map_totals_.node_delay +=
        std::min(timer_delay + transit - node.min_map_transit, max_counted_map_delay) * link_count;
  }
  const MapTotals& get_map_totals() const { return map_totals_; }
  /// Counts a complete map. It is not punctual if it came late, or followed a skipped epoch.
  void count_map(bool is_punctual) {
    late_map_share_ += ((is_punctual ? 0 : 1) - late_map_share_) / map_smoothing_divisor;
    if (late_map_share_ > max_late_map_share) overload_end_ = clock_.get_time() + overload_duration;
  }

  /// Many maps are late, so access nodes lack CPU time. Failed nodes send none, and do not count.
  bool has_overloaded_nodes() const { return clock_.get_time() < overload_end_; }
  bool is_congested() const { return clock_.get_time() < congestion_end_; }
  /// The node keeps returning from short silences.
  bool is_late(const NodeState& node) const { return clock_.get_time() < node.lateness_end; }
  /// Leaving a late node would only make others late, unless it is the only one that pauses.
  bool is_worth_awaiting(const NodeState& node) const {
    return is_late(node) && !node.keeps_pausing;
  }
  /// The node's maps keep being late, and so was the last. A grant of one epoch would probably be
  /// void, and its request would delay the maps of minimums.
  bool is_saturated(const NodeState& node) const {
    return node.lapses.size() >= saturated_lapse_count &&
           node.lapses.back().start_epoch > node.renewed_epoch &&
           node.lapses[node.lapses.size() - saturated_lapse_count].start_epoch >
               clock_.get_current_epoch() - saturation_epochs;
  }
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
  static constexpr double map_smoothing_divisor = 64;
  static constexpr double max_late_map_share = 0.25;
  static constexpr Duration overload_duration = 500ms;
  static constexpr std::size_t saturated_lapse_count = 4;
  static constexpr Epoch saturation_epochs = 30;

  static constexpr Duration min_transit_increase_per_map = 500us;
  /// Keeps the pause of one node from dominating a mean.
  static constexpr Duration max_counted_map_delay = 150ms;

  const HostClock& clock_;
  LoadLimits limits_;
  Time congestion_end_ = initial_time;
  Time lateness_end_ = initial_time;
  Time overload_end_ = initial_time;
  double late_map_share_ = 0;  ///< A moving average.
  MapTotals map_totals_;
};

}  // namespace skylease::terminal
