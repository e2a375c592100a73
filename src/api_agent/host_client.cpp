#include "api_agent/host_client.hpp"

#include "customer/registry_members.hpp"

namespace skylease::api_agent {
namespace {

/// Applies to a silent host, to one behind a detour, and to one with standbys while a query is
/// open.
constexpr Duration probe_interval = rpc::default_silence_timeout;
/// An overloaded host is silent for seconds, and a detour would double its datagrams.
constexpr Duration min_detour_silence = 5s;

}  // namespace

void HostClient::query_host(TerminalHostId id, const wire::HostQuery& query,
                            Duration silence_timeout, OptionalAnswerHandler handler) {
  wire::HostCall call;
  *call.mutable_query() = query;
  Host& host = hosts_[id];
  if (network_.has_standbys(id))
    host.probe_time = std::min(host.probe_time, endpoint_.get_time() + probe_interval);
  send_query(id, host.queries.insert(host.queries.end(), {call.SerializeAsString(), silence_timeout,
                                                          std::move(handler)}));
}

void HostClient::send_query(TerminalHostId id, std::list<Query>::iterator query) {
  Host& host = hosts_.at(id);
  const auto handle_reply = [this, id, &host, query](const auto& reply) {
    std::optional<wire::HostAnswer> answer = rpc::parse_reply<wire::HostAnswer>(reply);
    if (answer && follow_assignment(id, *answer)) return;
    if (answer && answer->is_standby()) answer.reset();
    const OptionalAnswerHandler handler = std::move(query->handler);
    host.queries.erase(query);
    host.is_silent = !answer;
    if (host.is_silent) host.probe_time = std::min(host.probe_time, endpoint_.get_time());
    if (handler) handler(std::move(answer));
  };
  query->call_id = endpoint_.start_call(get_assigned_address(id, host.assignment), query->request,
                                        handle_reply, query->silence_timeout);
}

bool HostClient::follow_assignment(TerminalHostId id, const wire::HostAnswer& answer) {
  Host& host = hosts_.at(id);
  if (answer.assignment() <= host.assignment) return false;
  host.assignment = answer.assignment();
  for (auto query = host.queries.begin(); query != host.queries.end(); ++query) {
    endpoint_.cancel_call(query->call_id);
    send_query(id, query);
  }
  return true;
}

void HostClient::start_detours(TerminalHostId id) {
  const std::vector<NodeAddress> relays = customer::list_registry_members(network_);
  const NodeAddress relay = relays.at(++hosts_.at(id).detour_count % relays.size());
  const Time now = endpoint_.get_time();
  for (std::uint32_t index = 0; index < network_.get_instance_count(id); ++index) {
    const NodeAddress instance = get_instance_address(id, index);
    if (now >= silence_starts_.try_emplace(instance, now).first->second + min_detour_silence)
      endpoint_.start_detour(instance, relay);
  }
}

void HostClient::probe_instances(TerminalHostId id) {
  wire::HostCall call;
  call.mutable_query()->mutable_get_live_states();
  const auto handle_reply = [this, id](const auto& reply) {
    const std::optional<wire::HostAnswer> answer = rpc::parse_reply<wire::HostAnswer>(reply);
    if (!answer) return;
    follow_assignment(id, *answer);
    Host& host = hosts_.at(id);
    if (!answer->is_standby() && answer->assignment() == host.assignment) host.is_silent = false;
  };
  for (std::uint32_t index = 0; index < network_.get_instance_count(id); ++index)
    endpoint_.start_call(get_instance_address(id, index), call.SerializeAsString(), handle_reply);
}

void HostClient::handle_timer() {
  const Time now = endpoint_.get_time();
  for (auto& [id, host] : hosts_) {
    if (now < host.probe_time) continue;
    if (host.is_silent) start_detours(id);
    // A detour ends without traffic.
    const bool needs_probe = host.is_silent ||
                             endpoint_.has_detour(get_assigned_address(id, host.assignment)) ||
                             (network_.has_standbys(id) && !host.queries.empty());
    host.probe_time = needs_probe ? now + probe_interval : infinite_time;
    if (needs_probe) probe_instances(id);
  }
}

Time HostClient::get_next_timer() const {
  Time next_timer = infinite_time;
  for (const auto& [id, host] : hosts_) next_timer = std::min(next_timer, host.probe_time);
  return next_timer;
}

}  // namespace skylease::api_agent
