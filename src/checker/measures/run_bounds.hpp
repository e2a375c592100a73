// The best that any scheduler could have done in a run.
#pragma once

#include <vector>

#include "checker/checker.hpp"
#include "checker/measures/service_measures.hpp"

namespace skylease::checker {

struct RunBounds {
  std::vector<Epoch> sampled_epochs;
  double traffic_bound_bps = 0;  ///< The mean over `sampled_epochs`, like the next.
  double sampled_delivered_bps = 0;
  double forced_link_changes_per_user_minute = 0;

  void measure_delivered_traffic(const RunContext& context, const ServiceMeasures& service);
};

/// Sets all members but `sampled_delivered_bps`. It reads the demand from the history itself, so
/// that its few long tasks can overlap the analysis of the users.
RunBounds compute_run_bounds(const RunContext& context, Threading threading);

}  // namespace skylease::checker
