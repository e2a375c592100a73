#include "api_agent/host_client.hpp"

namespace skylease::api_agent {

void HostClient::query_host(TerminalHostId host, const wire::HostQuery& query,
                            Duration silence_timeout, OptionalAnswerHandler handler) {
  wire::HostCall call;
  *call.mutable_query() = query;
  const auto handle_reply = [this, host, handler = std::move(handler)](const auto& reply) {
    if (reply) {
      probe_times_.erase(host);
    } else {
      probe_times_.try_emplace(host, endpoint_.get_time());
    }
    if (handler) handler(rpc::parse_reply<wire::HostAnswer>(reply));
  };
  endpoint_.start_call(to_address(host), call.SerializeAsString(), handle_reply, silence_timeout);
}

void HostClient::handle_timer() {
  const Time now = endpoint_.get_time();
  wire::HostQuery probe;
  probe.mutable_get_live_states();
  for (auto& [host, time] : probe_times_) {
    if (now < time) continue;
    time = now + rpc::default_silence_timeout;
    query_host(host, probe, rpc::default_silence_timeout, {});
  }
}

Time HostClient::get_next_timer() const {
  Time next_timer = infinite_time;
  for (const auto& [host, time] : probe_times_) next_timer = std::min(next_timer, time);
  return next_timer;
}

}  // namespace skylease::api_agent
