#pragma once

#include <algorithm>

#include "access_node/gateway_paths.hpp"

namespace skylease::access_node {

/// Detects the cut of a busy node in time to withhold its next beacon. It probes two gateways, so
/// that their replies arrive just before the beacon.
class ContactProbe {
 public:
  ContactProbe(const Identity& self, const GatewayPaths& paths) : self_(self), paths_(paths) {}

  void schedule_probe(Time beacon_time) {
    if (next_probe_time_ != infinite_time) return;
    next_probe_time_ = beacon_time - round_trip_ - margin;
    while (next_probe_time_ < self_.context.get_time()) next_probe_time_ += epoch_duration;
  }
  Time get_next_timer() const { return next_probe_time_; }
  void handle_timer() {
    const Time now = self_.context.get_time();
    if (now < next_probe_time_) return;
    next_probe_time_ = infinite_time;
    unanswered_time_ = std::min(unanswered_time_, now);
    last_probe_time_ = now;
    wire::Message message;
    message.mutable_time_request()->set_nonce(~self_.incarnation + now.count());
    for (const std::size_t attempt : {0, 1}) {
      self_.context.send_message(
          {to_address(self_.id), to_address(paths_.get_gateway_for_attempt(attempt))},
          message.SerializeAsString());
    }
  }
  /// Returns false if `response` answers no probe of this object.
  bool handle_response(const wire::TimeResponse& response) {
    const Time now = self_.context.get_time();
    const Time sent{static_cast<std::int64_t>(response.nonce() - ~self_.incarnation)};
    if (sent < now - clock_request_timeout || sent > now) return false;
    round_trip_ = std::min(std::max(now - sent, round_trip_ - 500us), max_round_trip);
    if (sent >= unanswered_time_)
      unanswered_time_ = sent < last_probe_time_ ? last_probe_time_ : infinite_time;
    return true;
  }
  bool is_reply_overdue() const {
    return self_.context.get_time() - self_.context.get_input_delay() - round_trip_ - margin / 2 >
           unanswered_time_;
  }

 private:
  static constexpr Duration margin = 10ms;

  Identity self_;
  const GatewayPaths& paths_;
  Duration round_trip_ = epoch_duration;  ///< A decaying maximum.
  Time next_probe_time_ = infinite_time;
  Time last_probe_time_{};
  Time unanswered_time_ = infinite_time;  ///< Of the oldest probe since the last answered one.
};

}  // namespace skylease::access_node
