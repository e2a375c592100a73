#pragma once

#include <vector>

#include "checker/checker.hpp"
#include "checker/measures/run_bounds.hpp"
#include "checker/measures/service_measures.hpp"
#include "checker/promises/control_plane.hpp"
#include "checker/promises/violations.hpp"

namespace skylease::checker {

struct Findings {
  ViolationLog violations;
  ServiceMeasures service;
  ControlPlaneMeasures control_plane;
  DurationHistogram generator_lags;  ///< After the warm-up.
  DurationHistogram warmup_generator_lags;
  /// Nodes that granted units and have no record file, so that their terms cannot be checked.
  std::vector<AccessNodeId> unrecorded_access_nodes;
  std::size_t audited_region_count = 0;
  std::optional<RunBounds> bounds;
};

/// Reads the whole history and applies every check and measure.
Findings analyze_run(const RunContext& context, Threading threading,
                     BoundsMode bounds_mode = BoundsMode::omitted);

}  // namespace skylease::checker
