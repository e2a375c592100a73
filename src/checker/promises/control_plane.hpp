// Checks and measures from the record files of access nodes and controllers.
#pragma once

#include <cstdint>
#include <map>
#include <tuple>
#include <vector>

#include "checker/checker.hpp"
#include "checker/containers/duration_histogram.hpp"
#include "checker/promises/violations.hpp"
#include "checker/run_context.hpp"
#include "core/records.hpp"

namespace skylease::checker {

/// When each access node first accepted each term, across its restarts.
class AcceptedTerms {
 public:
  explicit AcceptedTerms(std::size_t access_node_count) : first_plans_(access_node_count) {}

  /// Call in each node's order of acceptance. Returns the highest term that it accepted before.
  Term add_accepted_plan(const PlanRecord& plan);
  /// Returns the highest term of `region` that `node` accepted before `time`, or 0.
  Term get_highest_term(AccessNodeId node, RegionId region, Time time) const;
  /// Notes that one incarnation of `node` had a term of `region` throughout `times`.
  void add_fenced_times(AccessNodeId node, RegionId region, TimeSpan times) {
    fenced_times_[{node, region}].add_span(times);
  }
  bool is_fenced(AccessNodeId node, RegionId region, Time time) const;
  /// Returns when each node last accepted each term of each region.
  const std::map<std::tuple<AccessNodeId, RegionId, Term>, Time>& get_last_plan_times() const {
    return last_plan_times_;
  }

 private:
  std::vector<std::vector<PlanRecord>> first_plans_;
  std::map<std::tuple<AccessNodeId, RegionId, Term>, Time> last_plan_times_;
  std::map<std::pair<AccessNodeId, RegionId>, TimeSet> fenced_times_;
};

struct ControlPlaneMeasures {
  std::uint64_t stale_plans_rejected = 0;
  std::uint64_t missed_epochs = 0;
  std::uint64_t deferred_user_epochs = 0;
  std::uint64_t settling_epochs = 0;
  DurationHistogram compute_times;
  EpochVector<Duration> max_compute_time_by_epoch;
  DurationHistogram failover_times;  ///< `infinite_time` for one that never completed.
};

struct ControlPlane {
  AcceptedTerms terms;
  ControlPlaneMeasures measures;
};

/// Also counts the plans that were accepted under a stale term.
ControlPlane check_control_plane(const RunContext& context, Threading threading, ViolationLog& log);

}  // namespace skylease::checker
