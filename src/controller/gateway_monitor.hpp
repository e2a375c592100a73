// Tells whether a replica reaches any gateway. One that does not can serve no access node.
#pragma once

#include "controller/environment.hpp"

namespace skylease::controller {

/// Only round trips count, because a cut can affect one direction.
class GatewayMonitor {
 public:
  explicit GatewayMonitor(Environment& environment);

  void send_probes();
  Time get_next_probe_time() const { return next_probe_time_; }
  /// Returns false if `response` does not answer a probe.
  bool handle_response(GatewayId gateway, const wire::TimeResponse& response);

  /// False after a silence that the failure of a single gateway cannot cause.
  bool has_contact() const;
  /// True after a silence that is too long for a scheduling delay. Only monitoring uses it.
  bool is_isolated() const;
  /// True from shortly before `has_contact()` turns false.
  bool is_reply_overdue() const;
  /// True if replies arrive now, and did not just resume after a failure of all gateways.
  bool has_stable_contact() const;
  /// True if a reply has just been late. Unlike sessions, this evidence survives a change of
  /// leader.
  bool is_congested() const { return environment_.get_time() < congestion_end_; }

 private:
  /// By an overload of this replica, of its leader or of the gateways.
  Duration get_timeout_extension() const;
  /// Omits that extension.
  Duration get_silence() const;
  void send_probe(GatewayId gateway) const;

  Environment& environment_;
  /// A probe's nonce is this value plus its send time in microseconds.
  std::uint64_t nonce_base_;
  GatewayId gateway_;  ///< The last one that replied.
  std::size_t search_index_ = 0;
  Time next_probe_time_;
  Time congestion_end_ = Time::min();
  Time last_reply_time_;
  Time contact_start_ = infinite_time;
};

}  // namespace skylease::controller
