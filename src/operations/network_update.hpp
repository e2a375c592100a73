// The steps of `apply` that involve the launcher.
#pragma once

#include "operations/cluster_client.hpp"

namespace skylease::operations {

/// The machines whose launchers do not answer the registry.
struct SilentHosts {
  std::vector<std::string> names;
  std::string possibly_serving_name;  ///< One whose nodes can serve without it, if there is any.
};

/// Returns once the local nodes have the registry's current network.
SilentHosts wait_for_current_network(const ClusterClient& client);

/// Commits the network of `scenario`, and returns once all running machines have loaded it.
/// `element_files` is a result of `runtime::encode_element_files`. `first_epoch` is absent if only
/// those are new. Returns false, without effect, if the network or the layout has changed since
/// `scenario` was read.
bool try_update_network(const ClusterClient& client, const Scenario& scenario,
                        std::optional<Epoch> first_epoch, const std::string& element_files);

/// Commits the lifetimes that the satellites and cells had in `previous`, for those that `updated`
/// retires and that no later change has altered.
void cancel_retirements(const ClusterClient& client, const Scenario& previous,
                        const Scenario& updated);

}  // namespace skylease::operations
