#include "forecast/links.hpp"

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>

#include "topology/backhaul.hpp"

namespace skylease::forecast {

bool has_routes(const Network& network) {
  return has_bent_pipes(network) || has_feeder_limits(network) ||
         std::ranges::any_of(network.payloads, [](const Payload& payload) {
           return payload.bandwidth != Bandwidth{};
         });
}

std::optional<Route> find_route(const Network& network, const SatelliteMotion& motion) {
  const auto& [satellite, start, end] = motion;
  Route route{to_limit_kbps(get_feeder_bps(network, satellite)),
              network.get_bandwidth(satellite).get_scale()};
  if (!is_bent_pipe(network, satellite)) return route;
  for (std::size_t index = 0; index < network.gateways.size(); ++index) {
    if (sees_gateway(network.gateways[index], get_epoch(start->time), start->position,
                     end->position))
      route.gateways.push_back(to_id<GatewayId>(index));
  }
  return route.gateways.empty() ? std::nullopt : std::optional(route);
}

Efficiency make_efficiency(const UnitProfile& profile, double reference_units,
                           const BackhaulRates& rates, double derating) {
  const auto get_kbps_per_unit = [&](double rate_kbps) {
    return static_cast<float>(
        (reference_units > 0 ? rate_kbps / reference_units : reference_unit_rate_kbps) / derating);
  };
  Efficiency efficiency{};
  efficiency.kbps_per_unit = get_kbps_per_unit(rates.gateway_kbps);
  efficiency.feeder_kbps_per_unit = get_kbps_per_unit(rates.feeder_kbps);
  std::ranges::transform(profile, efficiency.begin(), [&](double units) {
    return static_cast<float>(units > 0 && reference_units > 0 ? derating * reference_units / units
                                                               : derating);
  });
  return efficiency;
}

std::optional<GatewayId> TileLinks::find_sole_gateway(const TileLink& link) const {
  if (routes == nullptr || get_route(link).gateways.size() != 1) return std::nullopt;
  return get_route(link).gateways.front();
}

std::size_t TileLinks::count_paths() const {
  if (routes == nullptr || empty()) return size();
  boost::container::small_flat_map<GatewayId, std::size_t, 8> dependent_counts;
  std::size_t max_lost_count = 1;
  for (const TileLink& link : *this) {
    if (const std::optional<GatewayId> gateway = find_sole_gateway(link))
      max_lost_count = std::max(max_lost_count, ++dependent_counts[*gateway]);
  }
  return size() + 1 - max_lost_count;
}

}  // namespace skylease::forecast
