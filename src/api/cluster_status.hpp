#pragma once

#include "api/cluster_view.hpp"
#include "operations/cluster_client.hpp"

namespace skylease::api {

/// Returns `samples` as the input of `skylease status`, so that both draw the same conclusions.
operations::ClusterState make_cluster_state(const Network& network, const StatusSamples& samples);

}  // namespace skylease::api
