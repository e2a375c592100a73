#include "controller/gateway_monitor.hpp"

namespace skylease::controller {
namespace {

constexpr Duration probe_interval = 50ms;
/// Late replies show congestion, not isolation, and a handover would add to it.
constexpr Duration max_round_trip = 10s;
constexpr Duration congestion_lifetime = 200ms;
constexpr std::size_t search_probe_count = 6;

// Thresholds of the time since the last reply.
constexpr Duration search_threshold = 90ms;
constexpr Duration overdue_threshold = 150ms;
/// The search starts within one `probe_interval`, and its round trip takes up to 160 ms.
constexpr Duration contact_timeout = 300ms;

/// When gateways resume, their replies reach all replicas within this time of each other.
constexpr Duration min_stable_duration = 200ms;

}  // namespace

GatewayMonitor::GatewayMonitor(const Environment& environment)
    : environment_(environment),
      nonce_base_(environment.context.draw_random()),
      gateway_(to_id<GatewayId>(environment.options.address.index %
                                environment.network.gateways.size())),
      next_probe_time_(environment.get_time()),
      last_reply_time_(environment.get_time()) {
  // A restarted replica searches at once, so that it notices its isolation before its candidacy.
  if (!environment.options.first_start) last_reply_time_ -= search_threshold;
}

void GatewayMonitor::send_probes() {
  const Time now = environment_.get_time();
  // A replica that did not run sent no probe, so that time does not count as silence.
  last_reply_time_ = std::min(now, last_reply_time_ + (now - next_probe_time_));
  next_probe_time_ = now + probe_interval;
  send_probe(gateway_);
  if (get_silence() < search_threshold) return;
  const std::size_t gateway_count = environment_.network.gateways.size();
  const std::size_t probe_count = std::min(search_probe_count, gateway_count);
  ++search_index_;
  // Gateways with adjacent indexes share a zone, so the probes are spread over the list.
  for (std::size_t index = 0; index < probe_count; ++index) {
    const auto gateway =
        to_id<GatewayId>((search_index_ + index * gateway_count / probe_count) % gateway_count);
    if (gateway != gateway_) send_probe(gateway);
  }
}

void GatewayMonitor::send_probe(GatewayId gateway) const {
  wire::Message message;
  message.mutable_time_request()->set_nonce(nonce_base_ + environment_.get_time().count());
  environment_.context.send_message({environment_.options.address, to_address(gateway)},
                                    message.SerializeAsString());
}

bool GatewayMonitor::handle_response(GatewayId gateway, const wire::TimeResponse& response) {
  const Time now = environment_.get_time();
  const std::uint64_t round_trip_us = nonce_base_ + now.count() - response.nonce();
  if (round_trip_us > static_cast<std::uint64_t>(max_round_trip.count())) return false;
  contact_start_ = has_contact() ? std::min(contact_start_, now) : now;
  last_reply_time_ = now;
  if (Duration(round_trip_us) > contact_timeout) congestion_end_ = now + congestion_lifetime;
  gateway_ = gateway;
  return true;
}

bool GatewayMonitor::has_contact() const { return get_silence() < contact_timeout; }

bool GatewayMonitor::is_reply_overdue() const { return get_silence() >= overdue_threshold; }

bool GatewayMonitor::has_stable_contact() const {
  return !is_reply_overdue() && contact_start_ <= environment_.get_time() - min_stable_duration;
}

}  // namespace skylease::controller
