#include "bounds/allocation_bounds.hpp"

#include <cmath>
#include <limits>

#include "bounds/beam_prices.hpp"
#include "bounds/linear_program.hpp"
#include "bounds/traffic_dual.hpp"
#include "radio/link_budget.hpp"

namespace skylease::bounds {
namespace {

constexpr int price_iteration_count = 1500;
/// Beyond this size the simplex method takes more than seconds.
constexpr std::size_t max_column_count = 100'000;

/// Returns the sum over the group's users of max(ln(rate) - cost of the rate).
double compute_surplus(const UserGroup& group, std::span<const double> prices) {
  double price_per_bps = std::numeric_limits<double>::infinity();
  for (const BeamOption& option : group.options) {
    price_per_bps = std::min(price_per_bps, prices[option.get_beam_key()] /
                                                get_unit_rate_bps(option.cqi, option.bandwidth));
  }
  double surplus = 0;
  for (const RateRange& user : group.users) {
    const double rate_bps = price_per_bps * user.cap_bps <= 1
                                ? user.cap_bps
                                : std::max<double>(1 / price_per_bps, user.floor_bps);
    surplus += std::log(rate_bps) - price_per_bps * rate_bps;
  }
  return surplus;
}

}  // namespace

// By weak duality the result is a bound at any prices; their accuracy only makes it tight.
double compute_log_rate_bound(const AllocationProblem& problem) {
  const GroupPartition partition = partition_groups(problem);
  const std::vector<double> prices =
      compute_beam_prices(partition.congested, problem.get_beam_key_limit(),
                          Objective::sum_of_log_rates, price_iteration_count);
  double bound = 0;
  for (const double price : prices) bound += price * units_per_beam;
  for (const UserGroup& group : problem.get_groups()) bound += compute_surplus(group, prices);
  return bound;
}

double compute_traffic_bound_bps(const AllocationProblem& problem) {
  // Rates are in multiples of this one, so that all coefficients are near 1.
  constexpr double scale_bps = get_unit_rate_bps(reference_cqi);
  const GroupPartition partition = partition_groups(problem);
  if (count_options(partition.congested) > max_column_count) {
    TrafficDual dual(partition.congested, problem.get_beam_key_limit());
    for (const UserGroup& group : problem.get_groups())
      dual.add_demand(group.options, group.total_cap_bps);
    return dual.get_bound_bps();
  }

  LinearProgram program;
  for (std::uint32_t key = 0; key < problem.get_beam_key_limit(); ++key) {
    program.add_row(units_per_beam);
  }
  for (const UserGroup* group : partition.congested) {
    const int demand_row = program.add_row(group->total_cap_bps / scale_bps);
    for (const BeamOption& option : group->options) {
      const double unit_rate = get_unit_rate_bps(option.cqi, option.bandwidth) / scale_bps;
      const int column = program.add_column(unit_rate);
      program.add_coefficient(static_cast<int>(option.get_beam_key()), column, 1);
      program.add_coefficient(demand_row, column, unit_rate);
    }
  }
  double bound_bps = program.find_maximum().objective * scale_bps;
  for (const UserGroup* group : partition.uncongested) bound_bps += group->total_cap_bps;
  return bound_bps;
}

}  // namespace skylease::bounds
