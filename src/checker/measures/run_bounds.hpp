// The best that any scheduler could have done in a run.
#pragma once

#include <vector>

#include "checker/checker.hpp"
#include "checker/measures/service_measures.hpp"

namespace skylease::checker {

/// The means over the sampled epochs, in one direction.
struct TrafficBound {
  double bound_bps = 0;
  double delivered_bps = 0;
};

struct RunBounds {
  std::vector<Epoch> sampled_epochs;
  /// Each is the optimum if the other direction had no demand, so grants need not be paired.
  TrafficBound downlink;
  TrafficBound uplink;
  double forced_link_changes_per_user_minute = 0;

  void measure_delivered_traffic(const RunContext& context, const ServiceMeasures& service);
};

/// Sets all members but `delivered_bps`. It reads the demand from the history itself, so
/// that its few long tasks can overlap the analysis of the users.
RunBounds compute_run_bounds(const RunContext& context, Threading threading);

}  // namespace skylease::checker
