#include "controller/gateway_monitor.hpp"

#include "core/timing.hpp"

namespace skylease::controller {
namespace {

constexpr std::size_t search_probe_count = 6;
/// Under overload, this many probes are sent during the extension of the timeouts.
constexpr int probe_backoff_divisor = 4;
constexpr Duration isolation_timeout = 3s;

}  // namespace

GatewayMonitor::GatewayMonitor(Environment& environment)
    : environment_(environment),
      nonce_base_(environment.context.draw_random()),
      gateway_(to_id<GatewayId>(environment.options.address.index %
                                environment.network.gateways.size())),
      next_probe_time_(environment.get_time()),
      last_reply_time_(environment.get_time()) {
  // A restarted replica searches at once, so that it notices its isolation before its candidacy.
  if (!environment.options.first_start) last_reply_time_ -= gateway_search_threshold;
}

void GatewayMonitor::send_probes() {
  const Time now = environment_.get_time();
  // A replica that did not run sent no probe, so that time does not count as silence.
  last_reply_time_ = std::min(now, last_reply_time_ + (now - next_probe_time_));
  next_probe_time_ = now + gateway_probe_interval + get_timeout_extension() / probe_backoff_divisor;
  send_probe(gateway_);
  if (get_silence() < gateway_search_threshold) return;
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
  if (round_trip_us > static_cast<std::uint64_t>(max_gateway_probe_age.count())) return false;
  contact_start_ = has_contact() ? std::min(contact_start_, now) : now;
  last_reply_time_ = now;
  if (Duration(round_trip_us) > gateway_contact_timeout)
    congestion_end_ = now + gateway_congestion_lifetime;
  gateway_ = gateway;
  environment_.overload.add_announcement(1ms * response.timeout_extension_ms(), now);
  return true;
}

Duration GatewayMonitor::get_timeout_extension() const {
  return std::max(environment_.overload.get_extension(environment_.get_time()),
                  environment_.replica.get_timeout_extension());
}

Duration GatewayMonitor::get_silence() const {
  return environment_.get_input_time() - last_reply_time_ - get_timeout_extension();
}

bool GatewayMonitor::has_contact() const { return get_silence() < gateway_contact_timeout; }

bool GatewayMonitor::is_isolated() const { return get_silence() >= isolation_timeout; }

bool GatewayMonitor::is_reply_overdue() const { return get_silence() >= gateway_overdue_threshold; }

bool GatewayMonitor::has_stable_contact() const {
  return !is_reply_overdue() && contact_start_ <= environment_.get_time() - min_stable_duration;
}

}  // namespace skylease::controller
