// Tests a change of the network against the minimums that a running cluster has admitted.
#pragma once

#include "forecast/change_impact.hpp"
#include "operations/cluster_client.hpp"

namespace skylease::operations {

struct ClusterMinimums {
  std::vector<forecast::AdmittedMinimum> minimums;
  std::vector<RegionId> unread_regions;  ///< They had no leader for some seconds.
};

/// Reads the ledgers of all regions from their leaders.
ClusterMinimums read_minimums(const ClusterClient& client, const Network& network);

}  // namespace skylease::operations
