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

/// What the gateways must carry.
struct GatewayDemand {
  double minimum_kbps = 0;
  double total_kbps = 0;  ///< With the dedicated copies.
};

/// Returns the peak of each sum. Every user counts from the start to the end, with the terms that
/// it requests at each time.
GatewayDemand find_peak_demand(const Network& network, const World& world,
                               const Tunables& tunables) {
  forecast::UnitCosts costs(network, tunables);
  GatewayDemand sum;
  std::map<Epoch, GatewayDemand> changes;
  for (std::uint32_t index = 0; index < world.get_user_count(); ++index) {
    std::optional<GatewayDemand> previous;
    const auto user = to_id<UserId>(index);
    for (const auto& [time, terms] : list_requested_terms(world, user)) {
      GatewayDemand demand;
      if (terms.min_rate_bps > 0) {
        // The charge at a gateway does not depend on the tile.
        const AdmissionLoad load =
            capacity::make_user_load(network, world.get_user(user), {}, terms);
        demand.minimum_kbps = costs.get_user_cost(load).backhaul_kbps;
        demand.total_kbps = (forecast::has_dedicated_copy(terms) ? 2 : 1) * demand.minimum_kbps;
      }
      GatewayDemand& change = previous ? changes[get_epoch(time)] : sum;
      const GatewayDemand replaced = previous.value_or(GatewayDemand{});
      change.minimum_kbps += demand.minimum_kbps - replaced.minimum_kbps;
      change.total_kbps += demand.total_kbps - replaced.total_kbps;
      previous = demand;
    }
  }
  GatewayDemand peak = sum;
  for (const auto& [epoch, change] : changes) {
    sum = {sum.minimum_kbps + change.minimum_kbps, sum.total_kbps + change.total_kbps};
    peak = {std::max(peak.minimum_kbps, sum.minimum_kbps),
            std::max(peak.total_kbps, sum.total_kbps)};
  }
  return peak;
}

}  // namespace

std::vector<std::string> find_gateway_shortages(const Network& network, const World& world,
                                                const Tunables& tunables) {
  if (!has_gateway_limits(network)) return {};
  const auto sum_capacities_kbps = [&](std::optional<ZoneId> lost_zone) {
    double sum_kbps = 0;
    for (const GatewaySite& gateway : network.gateways) {
      if (gateway.zone == lost_zone) continue;
      if (!gateway.capacity_bps) return std::numeric_limits<double>::infinity();
      sum_kbps += forecast::to_limit_kbps(gateway.capacity_bps);
    }
    return sum_kbps;
  };
  const double total_kbps = sum_capacities_kbps(std::nullopt);
  const GatewayDemand demand = find_peak_demand(network, world, tunables);
  const auto describe_shortage = [&](std::string_view subject, double capacity_kbps,
                                     double required_kbps) {
    return fmt::format(
        "{} {:.6g} Gbit/s for {:.6g} Gbit/s of minimums, which take whole units and at most {:g}% "
        "of a gateway; add gateways or raise capacity_gbps",
        subject, capacity_kbps / 1e6, required_kbps / 1e6,
        100 * forecast::usable_backhaul_fraction);
  };
  // As in `GatewayPool`, the dedicated copies need to fit only without a failure.
  if (total_kbps < demand.total_kbps)
    return {describe_shortage("even without a failure, the gateways have", total_kbps,
                              demand.total_kbps)};
  std::vector<std::string> shortages;
  // `find_unsurvivable_failures` reports a single zone.
  for (std::size_t zone = 0; network.zones.size() > 1 && zone < network.zones.size(); ++zone) {
    const double remaining_kbps = sum_capacities_kbps(to_id<ZoneId>(zone));
    if (remaining_kbps >= demand.minimum_kbps) continue;
    shortages.push_back(describe_shortage(
        fmt::format("without zone:{}, the gateways have", network.zones[zone].name), remaining_kbps,
        demand.minimum_kbps));
  }
  return shortages;
}

}  // namespace skylease
