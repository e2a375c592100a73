// Upper bounds on the total rate of one epoch that include feeder links and gateways.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <optional>

#include "bounds/allocation_problem.hpp"
#include "bounds/linear_program.hpp"
#include "radio/link_budget.hpp"

namespace skylease::bounds {

struct BackhaulLimits {
  struct Node {
    double feeder_bps = 0;
    std::vector<GatewayId> gateways;  ///< Those that can carry its traffic.
  };

  std::function<Node(AccessNodeId)> describe_node;
  std::vector<double> capacities_bps;  ///< By gateway.
};

/// A linear program whose traffic passes through feeder links and gateways.
class BackhaulProgram {
 public:
  /// Rates are in multiples of this one, so that all coefficients are near 1.
  static constexpr double scale_bps = get_unit_rate_bps(reference_cqi);

  /// `limits` must outlive this object.
  explicit BackhaulProgram(const BackhaulLimits& limits);

  /// Returns a column whose value is a rate through `node`, and counts in the objective.
  int add_traffic(AccessNodeId node, double max_bps);
  /// Sends `rate_bps` times the value of `column` through `node`.
  void add_load(AccessNodeId node, int column, double rate_bps);
  double find_maximum_bps() const;

  LinearProgram program;

 private:
  /// Nodes with the same gateways share the flows to them.
  int get_pool_row(const std::vector<GatewayId>& gateways);

  const BackhaulLimits& limits_;
  std::map<AccessNodeId, std::array<int, 2>> node_rows_;  ///< Of its feeder link and its pool.
  std::map<std::vector<GatewayId>, int> pool_rows_;
};

/// Returns the optimum of the program of `compute_traffic_bound_bps` with `limits`, or nothing if
/// it is too large to solve.
std::optional<double> solve_backhaul_program(const AllocationProblem& problem,
                                             const BackhaulLimits& limits);

/// Returns what `limits` carry if each node can send `demands_bps`. This ignores beams.
double compute_backhaul_flow_bps(const std::map<AccessNodeId, double>& demands_bps,
                                 const BackhaulLimits& limits);

}  // namespace skylease::bounds
