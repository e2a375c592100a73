// Draining and rolling restarts. See docs/operations.md.
#pragma once

#include "operations/cluster_client.hpp"

namespace skylease::operations {

Nodes list_undrained_nodes(const Nodes& nodes);

/// Returns once no user, access node or region depends on `nodes`. If that does not happen within
/// the timeout, it undoes the drains that it began and throws.
void drain_nodes(const ClusterClient& client, const Nodes& nodes);

/// Drains `nodes`, calls `action`, and ends the drains that it began, after an exception too.
void run_while_drained(const ClusterClient& client, const Nodes& nodes,
                       const std::function<void()>& action);

/// Restarts the controllers, gateways and access nodes among `nodes`, in that order. See
/// `take_restart_batch` for `max_busy_count`.
void run_rolling_restart(const ClusterClient& client, const Nodes& nodes,
                         std::size_t max_busy_count);

}  // namespace skylease::operations
