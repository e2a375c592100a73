#pragma once

#include <memory>

#include "api_agent/host_client.hpp"
#include "topology/network.hpp"

namespace skylease::api_agent {

/// Asks terminal hosts for the links and suspensions of users, which the registry lacks.
class LiveStateQuery {
 public:
  LiveStateQuery() = default;
  LiveStateQuery(const Network& network, HostClient& hosts,
                 const std::vector<std::uint32_t>& users);

  /// Completes `snapshots`, which are from the registry, or marks them `is_host_silent`. They must
  /// stay valid until `handler` is called, which can be at once. Call at most once.
  void complete_snapshots(std::vector<wire::UserSnapshot*> snapshots,
                          std::function<void()> handler) const;

 private:
  struct State {
    std::map<std::uint32_t, wire::UserSnapshot> live_states;  ///< By user.
    std::size_t pending_count = 0;
    std::function<void()> completion;
  };

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

/// Starts a `LiveStateQuery` for `snapshots`, and completes them.
void add_live_states(const Network& network, HostClient& hosts,
                     const std::vector<wire::UserSnapshot*>& snapshots,
                     std::function<void()> handler);

}  // namespace skylease::api_agent
