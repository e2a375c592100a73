#pragma once

#include "bounds/allocation_problem.hpp"
#include "scheduler/planner.hpp"
#include "world/world.hpp"

namespace skylease::benchmarks {

/// The outcome of one plan for the users with demand that some beam can serve.
struct PlanSample {
  std::vector<double> rates_bps;
  double offered_bps = 0;
  int used_beam_count = 0;
  int full_beam_count = 0;  ///< Beams whose caps leave no unit idle.
  bounds::AllocationProblem true_problem;
  /// With the modulations that hold throughout the planner's view, at the reported losses.
  bounds::AllocationProblem safe_problem;
  /// The same with `fade_margin_db` on every user that has a minimum.
  bounds::AllocationProblem margin_problem;
};

/// Water-fills the leases planned in `epoch`, on the true channel of the epoch that they are for.
PlanSample sample_plan(const scheduler::Planner& planner, const World& world,
                       const Network& network, Epoch epoch, double fade_margin_db);

/// Prints how many users the plan fails on the true channel. Throws `std::logic_error` if floors
/// exceed a beam, or if the hashes of the planned leases do not sum to `lease_digest`.
void check_plan(const scheduler::Planner& planner, const World& world, const Network& network,
                Epoch epoch, std::uint64_t lease_digest);

/// Computes the bounds and prints them beside what the plan achieves.
void print_plan_quality(const PlanSample& sample);

}  // namespace skylease::benchmarks
