#pragma once

#include <list>
#include <map>

#include "customer/registry_calls.pb.h"
#include "rpc/endpoint.hpp"
#include "topology/network.hpp"

namespace skylease::api_agent {

using AnswerHandler = std::function<void(wire::HostAnswer)>;
using OptionalAnswerHandler = std::function<void(std::optional<wire::HostAnswer>)>;

/// Queries the serving instance of each terminal host, and remembers the hosts that are silent.
class HostClient {
 public:
  HostClient(const Network& network, rpc::Endpoint& endpoint)
      : network_(network), endpoint_(endpoint) {}

  /// True from a failed query until the host answers a probe.
  bool is_silent(TerminalHostId host) const {
    return hosts_.contains(host) && hosts_.at(host).is_silent;
  }
  /// `handler` gets nothing after `silence_timeout` without a datagram of the serving instance. If
  /// another instance takes over meanwhile, that one gets the query.
  void query_host(TerminalHostId id, const wire::HostQuery& query, Duration silence_timeout,
                  OptionalAnswerHandler handler);
  /// Call for each datagram that arrives without a relay.
  void handle_direct_datagram(NodeAddress source) { silence_starts_.erase(source); }
  void handle_timer();
  Time get_next_timer() const;

 private:
  struct Query {
    std::string request;
    Duration silence_timeout{};
    OptionalAnswerHandler handler;
    std::uint64_t call_id = 0;
  };

  struct Host {
    Assignment assignment = 0;  ///< The highest that any instance has stated.
    bool is_silent = false;
    std::size_t detour_count = 0;
    Time probe_time = infinite_time;
    std::list<Query> queries;
  };

  void send_query(TerminalHostId id, std::list<Query>::iterator query);
  /// Returns true if `answer` shows a takeover. All open queries then go to the new instance.
  bool follow_assignment(TerminalHostId id, const wire::HostAnswer& answer);
  /// Tries the replicas of the registry in turn as relays to the instances that stay silent.
  void start_detours(TerminalHostId id);
  void probe_instances(TerminalHostId id);

  const Network& network_;
  rpc::Endpoint& endpoint_;
  std::map<TerminalHostId, Host> hosts_;
  std::map<NodeAddress, Time> silence_starts_;  ///< Of the instances of silent hosts.
};

}  // namespace skylease::api_agent
