#pragma once

#include <string>

#include "terminal/congestion_monitor.hpp"

namespace skylease::terminal {

// Both meters return an overload as `RequestWindow` defines it.

/// Measures the delays that the admitted users of this host see, whatever their region.
class HostOverloadMeter {
 public:
  HostOverloadMeter(const HostClock& clock, const CongestionMonitor& congestion)
      : clock_(clock), congestion_(congestion) {}

  /// Returns the overload since the last call, which is at least an epoch ago on average.
  /// `review_delay` is that of the reviews with a deadline.
  double take_sample(Duration review_delay);
  std::string describe_sample() const;

 private:
  const HostClock& clock_;
  const CongestionMonitor& congestion_;
  Time sample_time_ = clock_.get_time();
  Duration total_stall_duration_{};
  CongestionMonitor::MapTotals map_totals_;
  // Of the last sample.
  Duration map_delay_{};
  double late_link_share_ = 0;
  Duration stall_duration_{};  ///< Per epoch.
  Duration review_delay_{};
};

/// Measures the queues of the access nodes, gateways and leader on the way to one region.
class RegionOverloadMeter {
 public:
  void add_receipt_delay(Duration delay) { epoch_delay_ = std::min(epoch_delay_, delay); }
  void set_leader_stall(std::uint32_t stall_percent) { leader_stall_percent_ = stall_percent; }
  /// True if a receipt has arrived since the last sample.
  bool has_receipt() const { return epoch_delay_ != Duration::max(); }
  /// Call it once per epoch. `leader_backlog` is what the leader's last receipt stated.
  double take_sample(Duration leader_backlog);

 private:
  /// The shortest since the last sample, because a loss or a slow path delays only some receipts.
  Duration epoch_delay_ = Duration::max();
  Duration round_trip_ = 1h;  ///< Without queues.
  std::uint32_t leader_stall_percent_ = 0;
  double overload_ = 0;
};

}  // namespace skylease::terminal
