// The steps of `apply` that involve the launcher.
#pragma once

#include "operations/cluster_client.hpp"

namespace skylease::operations {

/// Returns once the local nodes have the registry's current network.
void wait_for_current_network(const ClusterClient& client);

/// Commits the network of `scenario`, and returns once all running machines have loaded it.
/// `element_files` is a result of `runtime::encode_element_files`. `first_epoch` is absent if only
/// those are new. Returns false, without effect, if the network or the layout has changed since
/// `scenario` was read.
bool try_update_network(const ClusterClient& client, const Scenario& scenario,
                        std::optional<Epoch> first_epoch, const std::string& element_files);

}  // namespace skylease::operations
