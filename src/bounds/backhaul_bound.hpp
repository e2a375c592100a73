// Upper bounds on the total rate of one epoch that include feeder links and gateways.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "bounds/allocation_problem.hpp"

namespace skylease::bounds {

struct BackhaulLimits {
  struct Node {
    double feeder_bps = 0;
    std::vector<GatewayId> gateways;  ///< Those that can carry its traffic.
  };

  std::function<Node(AccessNodeId)> describe_node;
  std::vector<double> capacities_bps;  ///< By gateway.
};

/// Returns the optimum of the program of `compute_traffic_bound_bps` with `limits`, or nothing if
/// it is too large to solve.
std::optional<double> solve_backhaul_program(const AllocationProblem& problem,
                                             const BackhaulLimits& limits);

/// Returns what `limits` carry if each node can send `demands_bps`. This ignores beams.
double compute_backhaul_flow_bps(const std::map<AccessNodeId, double>& demands_bps,
                                 const BackhaulLimits& limits);

}  // namespace skylease::bounds
