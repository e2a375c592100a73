#pragma once

#include "api_agent/host_client.hpp"
#include "topology/network.hpp"

namespace skylease::api_agent {

/// Completes `snapshots`, which are from the registry, with the links and suspensions that their
/// terminal hosts have, or marks them `is_host_silent`. They must stay valid until `handler` is
/// called, which can be at once.
void add_live_states(const Network& network, HostClient& hosts,
                     const std::vector<wire::UserSnapshot*>& snapshots,
                     std::function<void()> handler);

}  // namespace skylease::api_agent
