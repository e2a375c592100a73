#pragma once

#include "api/terminal_stream.hpp"
#include "customers/customer_cluster.hpp"

namespace skylease {

/// Returns the `reason` that the API shows for `user`.
inline AdmissionReason read_current_reason(CustomerCluster& cluster, std::uint32_t user) {
  forecast::ProtectionCache protection(cluster.deployment.network,
                                       {cluster.deployment.scenario.run.duration});
  return api::get_current_reason(cluster.deployment, protection, cluster.get_terminal(user));
}

}  // namespace skylease
