// An entropic proximal-point method with one matrix scaling per step: each group shifts its flows
// towards its cheaper beams, then each beam scales its price by its load.
#include "bounds/beam_prices.hpp"

#include <algorithm>
#include <cmath>

#include "radio/link_budget.hpp"

namespace skylease::bounds {
namespace {

/// At price p, a user without a cap takes 1 / p units.
constexpr double initial_price = 0.1;
/// For the total rate, a group takes all of its demand above this level and none below.
constexpr double initial_level_bps = get_unit_rate_bps(reference_cqi) / initial_price;
constexpr double negligible_price = 0.1 / units_per_beam;
constexpr double min_price = negligible_price / 1000;
/// Keeps an unused flow large enough to grow again.
constexpr double min_flow_bps = 1e-3;
constexpr int partition_iteration_count = 150;

/// Returns the group's total rate at the level where level * total rate is `weight`.
double compute_group_rate_bps(const UserGroup& group, double weight, double& level_bps) {
  constexpr int max_step_count = 4;
  for (int step = 0; step < max_step_count; ++step) {
    double fixed_bps = 0;
    double elastic_count = 0;
    for (const RateRange& user : group.users) {
      const double rate_bps = std::clamp<double>(level_bps, user.floor_bps, user.cap_bps);
      elastic_count += rate_bps == level_bps ? 1 : 0;
      fixed_bps += rate_bps == level_bps ? 0 : rate_bps;
    }
    const double previous_bps = level_bps;
    level_bps =
        2 * weight / (fixed_bps + std::sqrt(fixed_bps * fixed_bps + 4 * elastic_count * weight));
    if (std::abs(level_bps - previous_bps) < 0.001 * level_bps) break;
  }
  return weight / level_bps;
}

/// Moves each group that has a beam for which `is_free(beam_key)` is true.
template <typename Predicate>
void move_uncongested_groups(GroupPartition& partition, Predicate is_free) {
  std::erase_if(partition.congested, [&](const UserGroup* group) {
    if (std::ranges::none_of(group->options, is_free, &BeamOption::get_beam_key)) return false;
    partition.uncongested.push_back(group);
    return true;
  });
}

}  // namespace

std::size_t count_options(std::span<const UserGroup* const> groups) {
  std::size_t option_count = 0;
  for (const UserGroup* group : groups) option_count += group->options.size();
  return option_count;
}

GroupPartition remove_trivial_groups(const AllocationProblem& problem) {
  GroupPartition partition;
  for (const UserGroup& group : problem.get_groups()) partition.congested.push_back(&group);
  for (std::size_t previous_count = 0; previous_count != partition.congested.size();) {
    previous_count = partition.congested.size();
    std::vector<double> loads_units(problem.get_beam_key_limit());
    for (const UserGroup* group : partition.congested) {
      for (const BeamOption& option : group->options) {
        loads_units[option.get_beam_key()] +=
            group->total_cap_bps / get_unit_rate_bps(option.cqi, option.bandwidth);
      }
    }
    move_uncongested_groups(partition,
                            [&](std::uint32_t key) { return loads_units[key] <= units_per_beam; });
  }
  return partition;
}

std::vector<double> compute_beam_prices(std::span<const UserGroup* const> groups,
                                        std::uint32_t beam_key_limit, Objective objective,
                                        int iteration_count) {
  std::vector<double> flows_bps;
  std::vector<double> levels_bps(groups.size(), initial_level_bps);
  for (const UserGroup* group : groups) {
    flows_bps.insert(flows_bps.end(), group->options.size(),
                     group->total_cap_bps / group->options.size());
  }
  std::vector<double> prices(beam_key_limit, initial_price);
  std::vector<double> flow_factors(beam_key_limit, 1 / initial_price);
  std::vector<double> loads_units(beam_key_limit);
  for (int iteration = 0; iteration < iteration_count; ++iteration) {
    std::ranges::fill(loads_units, 0);
    double* flows = flows_bps.data();
    for (std::size_t group_index = 0; group_index < groups.size(); ++group_index) {
      const std::vector<BeamOption>& options = groups[group_index]->options;
      double weight = 0;
      for (std::size_t index = 0; index < options.size(); ++index) {
        flows[index] *= flow_factors[options[index].get_beam_key()];
        weight += flows[index] * get_unit_rate_bps(options[index].cqi, options[index].bandwidth);
      }
      const double scale =
          objective == Objective::total_rate
              ? std::min(groups[group_index]->total_cap_bps / weight, 1 / initial_level_bps)
              : compute_group_rate_bps(*groups[group_index], weight, levels_bps[group_index]) /
                    weight;
      for (const BeamOption& option : options) {
        const double units = *flows * scale;
        loads_units[option.get_beam_key()] += units;
        *flows++ = std::max(units * get_unit_rate_bps(option.cqi, option.bandwidth), min_flow_bps);
      }
    }
    for (std::uint32_t key = 0; key < beam_key_limit; ++key) {
      const double price = std::max(prices[key] * loads_units[key] / units_per_beam, min_price);
      flow_factors[key] = prices[key] / (price * price);
      prices[key] = price;
    }
  }
  std::ranges::replace(prices, min_price, 0);
  if (objective == Objective::total_rate) {
    for (double& price : prices) price *= initial_level_bps;
  }
  return prices;
}

GroupPartition partition_groups(const AllocationProblem& problem) {
  GroupPartition partition = remove_trivial_groups(problem);
  const std::vector<double> prices =
      compute_beam_prices(partition.congested, problem.get_beam_key_limit(),
                          Objective::sum_of_log_rates, partition_iteration_count);
  move_uncongested_groups(partition,
                          [&](std::uint32_t key) { return prices[key] < negligible_price; });
  return partition;
}

}  // namespace skylease::bounds
