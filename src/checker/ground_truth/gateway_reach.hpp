#pragma once

#include <vector>

#include "checker/ground_truth/connectivity.hpp"

namespace skylease::checker {

/// Which gateways can carry the traffic of each access node, from orbits and fault rows alone.
class GatewayReach {
 public:
  /// The arguments must outlive this object.
  GatewayReach(const Network& network, const Connectivity& connectivity, EpochSpan epochs);

  /// Returns the epochs in which geometry lets `gateway` carry the traffic of `node`. Like the next
  /// results, they extend beyond the run.
  EpochSet get_visible_epochs(AccessNodeId node, GatewayId gateway) const;
  /// Returns the epochs in which `node` is a bent pipe that sees no gateway.
  EpochSet get_blind_epochs(AccessNodeId node) const;
  /// Returns the visible epochs throughout which both run, and no cut separates them.
  EpochSet get_working_epochs(AccessNodeId node, GatewayId gateway) const;
  /// Returns when `node` runs and reaches a gateway. A bent pipe that sees any must reach one of
  /// those.
  TimeSet get_operating_times(AccessNodeId node) const;
  bool is_bent_pipe(AccessNodeId node) const { return bent_pipes_.contains(node); }

 private:
  const Network& network_;
  const Connectivity& connectivity_;
  EpochSpan epochs_;
  /// The visible epochs of each gateway that a bent pipe ever sees.
  std::map<AccessNodeId, std::map<GatewayId, EpochSet>> bent_pipes_;
};

}  // namespace skylease::checker
