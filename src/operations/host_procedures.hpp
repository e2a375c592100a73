// Runs a maintenance procedure on the machines of its nodes. See journal/cluster-wide-commands.md.
#pragma once

#include "operations/cluster_client.hpp"
#include "operations/host_requests.hpp"

namespace skylease::operations {

/// `client` addresses the launcher that runs `nodes`, and has that machine's operation lock.
using HostProcedure = std::function<void(const ClusterClient& client, const Nodes& nodes)>;

struct ProcedureOutcome {
  Nodes nodes;             ///< Those for which the procedure has finished.
  HostErrors host_errors;  ///< Of the machines that could not be reached, which were skipped.
};

/// Calls `procedure` for one machine after another, the local one first. `client` must have the
/// local operation lock. An exception ends the sequence.
ProcedureOutcome run_on_hosts(const ClusterClient& client, const Nodes& nodes,
                              const HostProcedure& procedure);

/// As `drain_nodes`, for nodes of any machine. If one machine's drain fails, it also undoes those
/// that it began on the others.
ProcedureOutcome drain_on_hosts(const ClusterClient& client, const Nodes& nodes);
ProcedureOutcome end_drains_on_hosts(const ClusterClient& client, const Nodes& nodes);

}  // namespace skylease::operations
