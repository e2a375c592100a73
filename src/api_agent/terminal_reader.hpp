#pragma once

#include "api_agent/host_client.hpp"
#include "rpc/leader_client.hpp"
#include "topology/network.hpp"

namespace skylease::api_agent {

/// Answers a read from the first source that can: terminal hosts with a read lease, the registry,
/// or the stale caches of terminal hosts.
class TerminalReader {
 public:
  TerminalReader(const Network& network, rpc::LeaderClient& registry, HostClient& hosts)
      : network_(network), registry_(registry), hosts_(hosts) {}

  void read_terminals(const wire::HostQuery& query, AnswerHandler handler);

 private:
  void read_history(const wire::HostQuery& query, AnswerHandler handler);
  void handle_host_answers(const wire::HostQuery& query, wire::HostAnswer merged,
                           AnswerHandler handler);
  void handle_registry_answer(wire::HostAnswer answer, AnswerHandler handler);

  const Network& network_;
  rpc::LeaderClient& registry_;
  HostClient& hosts_;
};

}  // namespace skylease::api_agent
