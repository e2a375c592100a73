#pragma once

#include "operations/cluster_client.hpp"

namespace skylease::operations {

/// Removes from `access_nodes` some that can be drained together at `time`: a bounded number
/// without links, and at most `max_busy_count` with links. None of the latter covers a point
/// that another node of the batch covers.
Nodes take_restart_batch(const Network& network, Time time, Nodes& access_nodes,
                         std::size_t max_busy_count);

}  // namespace skylease::operations
