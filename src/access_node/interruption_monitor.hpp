#pragma once

#include <optional>
#include <set>
#include <utility>

#include "access_node/gateway_paths.hpp"

namespace skylease::access_node {

/// Detects, after their end, the cuts and pauses that are too short to affect a map. They matter
/// only in a shortage: a user without units is then owed one, and no plan can provide it.
///
/// It probes the gateways at a high rate. A pause or an outbound cut leaves a gap in the send times
/// of the answered probes, and a delay or an inbound cut leaves one in the gateways' times.
class InterruptionMonitor {
 public:
  InterruptionMonitor(const Identity& self, const EpochClock& clock, const GatewayPaths& paths)
      : self_(self), clock_(clock), paths_(paths) {}

  void set_enabled(bool is_enabled);
  Time get_next_timer() const { return next_probe_time_; }
  void handle_timer();
  /// Returns false if `response` answers no probe of this monitor.
  bool handle_response(const wire::TimeResponse& response);
  /// Returns the earliest possible start of an interruption that was detected since the last call.
  std::optional<Time> take_interruption() { return std::exchange(interruption_start_, {}); }
  /// Returns the send time of the last answered probe before the first gap, if there is one.
  Time get_last_contact() const;

 private:
  /// Discards all probes that were sent up to now.
  void restart_measurement();

  Identity self_;
  const EpochClock& clock_;
  const GatewayPaths& paths_;
  Time next_probe_time_ = infinite_time;
  Time measurement_start_ = infinite_time;
  /// Until then, a late timer shows a lack of CPU time and not a pause.
  Time lateness_expiry_ = Time::min();
  std::set<Time> send_times_;     ///< In local time.
  std::set<Time> gateway_times_;  ///< In cluster time.
  std::optional<Time> interruption_start_;
};

}  // namespace skylease::access_node
