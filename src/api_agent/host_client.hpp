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
    Time probe_time = infinite_time;
    std::list<Query> queries;
  };

  void send_query(TerminalHostId id, std::list<Query>::iterator query);
  /// Returns true if `answer` shows a takeover. All open queries then go to the new instance.
  bool follow_assignment(TerminalHostId id, const wire::HostAnswer& answer);
  void probe_instances(TerminalHostId id);

  const Network& network_;
  rpc::Endpoint& endpoint_;
  std::map<TerminalHostId, Host> hosts_;
};

}  // namespace skylease::api_agent
