// The best that any scheduler could have done in a run.
#pragma once

#include <vector>

#include "checker/checker.hpp"
#include "checker/measures/service_measures.hpp"

namespace skylease::checker {

struct RunBounds {
  /// Means over all or some epochs of `ServiceMeasures::demand_samples`.
  double traffic_bound_bps = 0;
  double sampled_delivered_bps = 0;
  double forced_link_changes_per_user_minute = 0;
};

RunBounds compute_run_bounds(const RunContext& context, const ServiceMeasures& service,
                             Threading threading);

}  // namespace skylease::checker
