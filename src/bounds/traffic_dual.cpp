#include "bounds/traffic_dual.hpp"

#include "radio/link_budget.hpp"

namespace skylease::bounds {
namespace {

/// Limits the work to a few seconds.
int choose_iteration_count(std::span<const UserGroup* const> groups) {
  constexpr std::size_t max_update_count = 400'000'000;
  return static_cast<int>(
      std::clamp<std::size_t>(max_update_count / (count_options(groups) + 1), 40, 200));
}

}  // namespace

TrafficDual::TrafficDual(std::span<const UserGroup* const> groups, std::uint32_t beam_key_limit)
    : unit_prices_bps_(compute_beam_prices(groups, beam_key_limit, Objective::total_rate,
                                           choose_iteration_count(groups))) {
  for (const double price_bps : unit_prices_bps_) dual_bps_ += price_bps * units_per_beam;
}

void TrafficDual::add_demand(std::span<const BeamOption> options, double rate_bps) {
  if (options.empty()) return;
  double lowest_cost = 1;
  for (const BeamOption& option : options) {
    lowest_cost = std::min(lowest_cost, unit_prices_bps_[option.get_beam_key()] /
                                            get_unit_rate_bps(option.cqi, option.bandwidth));
  }
  dual_bps_ += rate_bps * (1 - lowest_cost);
  covered_demand_bps_ += rate_bps;
}

}  // namespace skylease::bounds
