#include "capacity/gateway_capacity.hpp"

#include <fmt/format.h>

#include <limits>
#include <map>

#include "capacity/admission_replay.hpp"
#include "forecast/links.hpp"
#include "scenario/terms_schedule.hpp"
#include "topology/backhaul.hpp"

namespace skylease {
namespace {

/// Every user counts from the start to the end, with the terms that it requests at each time.
double find_peak_minimums_gbps(const Network& network, const World& world,
                               const Tunables& tunables) {
  forecast::UnitCosts costs(network, tunables);
  double sum_bps = 0;
  std::map<Epoch, double> changes_bps;
  for (std::uint32_t index = 0; index < world.get_user_count(); ++index) {
    std::optional<double> previous_bps;
    const auto user = to_id<UserId>(index);
    for (const auto& [time, terms] : list_requested_terms(world, user)) {
      double rate_bps = 0;
      if (terms.min_rate_bps > 0) {
        // The charge at a gateway does not depend on the tile.
        const AdmissionLoad load =
            capacity::make_user_load(network, world.get_user(user), {}, terms);
        rate_bps = (forecast::has_dedicated_copy(terms) ? 2e3 : 1e3) *
                   costs.get_user_cost(load).backhaul_kbps;
      }
      (previous_bps ? changes_bps[get_epoch(time)] : sum_bps) +=
          rate_bps - previous_bps.value_or(0);
      previous_bps = rate_bps;
    }
  }
  double peak_bps = sum_bps;
  for (const auto& [epoch, change_bps] : changes_bps) {
    sum_bps += change_bps;
    peak_bps = std::max(peak_bps, sum_bps);
  }
  return peak_bps / 1e9;
}

}  // namespace

std::vector<std::string> find_gateway_shortages(const Network& network, const World& world,
                                                const Tunables& tunables) {
  if (!has_gateway_limits(network)) return {};
  const auto sum_capacities_gbps = [&](std::optional<ZoneId> lost_zone) {
    double sum_kbps = 0;
    for (const GatewaySite& gateway : network.gateways) {
      if (gateway.zone == lost_zone) continue;
      if (!gateway.capacity_bps) return std::numeric_limits<double>::infinity();
      sum_kbps += forecast::to_limit_kbps(gateway.capacity_bps);
    }
    return sum_kbps / 1e6;
  };
  const double total_gbps = sum_capacities_gbps(std::nullopt);
  const double required_gbps = find_peak_minimums_gbps(network, world, tunables);
  const auto describe_shortage = [&](std::string_view subject, double capacity_gbps) {
    return fmt::format(
        "{} {:.6g} Gbit/s for {:.6g} Gbit/s of minimums, which take whole units and at most {:g}% "
        "of a gateway; add gateways or raise capacity_gbps",
        subject, capacity_gbps, required_gbps, 100 * forecast::usable_backhaul_fraction);
  };
  if (total_gbps < required_gbps)
    return {describe_shortage("even without a failure, the gateways have", total_gbps)};
  std::vector<std::string> shortages;
  // `find_unsurvivable_failures` reports a single zone.
  for (std::size_t zone = 0; network.zones.size() > 1 && zone < network.zones.size(); ++zone) {
    const double remaining_gbps = sum_capacities_gbps(to_id<ZoneId>(zone));
    if (remaining_gbps >= required_gbps) continue;
    shortages.push_back(describe_shortage(
        fmt::format("without zone:{}, the gateways have", network.zones[zone].name),
        remaining_gbps));
  }
  return shortages;
}

}  // namespace skylease
