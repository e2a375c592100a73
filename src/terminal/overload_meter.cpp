#include "terminal/overload_meter.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace skylease::terminal {
namespace {

/// The delays at which the overload is 0 and 1. See journal/newcomer-throttle.md.
struct DelayRange {
  double get_overload(Duration delay) const {
    return std::max(to_seconds(delay - idle) / to_seconds(limit - idle), 0.0);
  }

  Duration idle;
  Duration limit;
};

/// From when a map is due until it reaches this host's socket, as a mean over all links.
constexpr DelayRange map_delays{0ms, 15ms};
constexpr double max_late_link_share = 0.01;
/// For how much of an epoch this host is behind its timer or input.
constexpr DelayRange stall_durations{0ms, 45ms};
constexpr DelayRange review_delays{20ms, 220ms};
/// Beyond the round trip. A receipt can wait for an epoch at its access node.
constexpr DelayRange receipt_delays{0ms, 130ms};
/// A leader does the same work in fewer steps while it waits for a CPU, so it tolerates more. This
/// is its stall per epoch of running time.
constexpr DelayRange leader_stall_durations{0ms, 200ms};
constexpr DelayRange leader_backlogs{0ms, 800ms};
/// Per epoch. A delay that no longer changes is that of a slower path, which no refusal relieves.
constexpr Duration round_trip_increase = 2ms;
/// Per epoch, of a measurement that is not renewed.
constexpr double overload_decay = 0.95;

}  // namespace

double HostOverloadMeter::take_sample(Duration review_delay) {
  const Duration interval = std::max<Duration>(
      clock_.get_time() - std::exchange(sample_time_, clock_.get_time()), epoch_duration);
  const Duration stall_duration = clock_.get_stall_duration() -
                                  std::exchange(total_stall_duration_, clock_.get_stall_duration());
  const CongestionMonitor::MapTotals& totals = congestion_.get_map_totals();
  const CongestionMonitor::MapTotals previous = std::exchange(map_totals_, totals);
  const auto link_count = std::max<std::int64_t>(totals.link_count - previous.link_count, 1);
  map_delay_ = (totals.node_delay - previous.node_delay) / link_count;
  late_link_share_ = static_cast<double>(totals.late_link_count - previous.late_link_count) /
                     static_cast<double>(link_count);
  stall_duration_ = stall_duration * epoch_duration.count() / interval.count();
  review_delay_ = review_delay;
  return std::max({map_delays.get_overload(map_delay_), late_link_share_ / max_late_link_share,
                   review_delays.get_overload(review_delay_),
                   stall_durations.get_overload(stall_duration_)});
}

std::string HostOverloadMeter::describe_sample() const {
  return fmt::format(
      "access nodes delayed maps by {} ms, {:.1f}% of the links had a late map, reviews waited for "
      "{} ms, and the host stalled for {} ms",
      map_delay_ / 1ms, 100 * late_link_share_, review_delay_ / 1ms, stall_duration_ / 1ms);
}

double RegionOverloadMeter::take_sample(Duration leader_backlog) {
  const Duration delay = std::exchange(epoch_delay_, Duration::max());
  round_trip_ = std::max(std::min(round_trip_ + round_trip_increase, delay), max_round_trip);
  // Missing receipts can be those of a failure. They stop the decisions, and so the window.
  if (delay == Duration::max()) return overload_ *= overload_decay;
  const std::int64_t stall_percent = std::min(leader_stall_percent_, 95U);
  const Duration leader_stall = epoch_duration * stall_percent / (100 - stall_percent);
  return overload_ = std::max({receipt_delays.get_overload(delay - round_trip_),
                               leader_stall_durations.get_overload(leader_stall),
                               leader_backlogs.get_overload(leader_backlog)});
}

}  // namespace skylease::terminal
