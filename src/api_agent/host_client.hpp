#pragma once

#include <map>

#include "customer/registry_calls.pb.h"
#include "rpc/endpoint.hpp"

namespace skylease::api_agent {

using AnswerHandler = std::function<void(wire::HostAnswer)>;
using OptionalAnswerHandler = std::function<void(std::optional<wire::HostAnswer>)>;

/// Queries terminal hosts, and remembers those that are silent.
class HostClient {
 public:
  explicit HostClient(rpc::Endpoint& endpoint) : endpoint_(endpoint) {}

  /// True from a failed query until the host answers a probe.
  bool is_silent(TerminalHostId host) const { return probe_times_.contains(host); }
  /// `handler` gets nothing after `silence_timeout` without a datagram of the host.
  void query_host(TerminalHostId host, const wire::HostQuery& query, Duration silence_timeout,
                  OptionalAnswerHandler handler);
  void handle_timer();
  Time get_next_timer() const;

 private:
  rpc::Endpoint& endpoint_;
  std::map<TerminalHostId, Time> probe_times_;  ///< Of the silent hosts.
};

}  // namespace skylease::api_agent
