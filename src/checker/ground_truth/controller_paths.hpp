#pragma once

#include <vector>

#include "checker/ground_truth/quorum.hpp"

namespace skylease::checker {

/// When one access node has no path to the quorum of one region, although that has a quorum.
struct Isolation {
  EpochSet epochs;
  /// Those of `epochs` in which the node's incarnation has accepted no term of the region.
  EpochSet epochs_without_term;
  /// Those of `epochs` in which it has no path to any replica of the region.
  EpochSet epochs_without_replica;
};

/// The paths between access nodes and the controllers of one region.
struct ControllerPaths {
  EpochSet quorum_epochs;  ///< Throughout which some replica has a quorum.
  /// By access node. Empty in a run without a `cut` that has a `peer`.
  std::vector<Isolation> isolations;
};

ControllerPaths find_controller_paths(const Network& network, const RunHistory& history,
                                      const Connectivity& connectivity, RegionId region,
                                      const QuorumHistory& quorum);

}  // namespace skylease::checker
