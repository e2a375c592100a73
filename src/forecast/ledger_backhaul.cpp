// The part of `BeamLedger` for links that have routes.
#include "forecast/ledger.hpp"

namespace skylease::forecast {
namespace {

/// Less is the residue of rounding, in reference units.
constexpr double negligible_load = 1e-3;

double get_entry(const std::vector<double>& entries, std::size_t index) {
  return index < entries.size() ? entries[index] : 0;
}

void add_to_entry(std::vector<double>& entries, std::size_t index, double value) {
  entries.resize(std::max(entries.size(), index + 1));
  entries[index] += value;
}

}  // namespace

double BeamLedger::get_feeder_balance_kbps(TileLinks links, const TileLink& link,
                                           double usable_fraction) const {
  return usable_fraction * links.get_route(link).feeder_kbps -
         get_entry(used_feeder_kbps_, links.get_slot(link));
}

double BeamLedger::get_gateway_balance_kbps(TileLinks links, GatewayId gateway,
                                            double usable_fraction) const {
  return usable_fraction * links.get_gateway_kbps(gateway) -
         get_entry(used_gateway_kbps_, to_index(gateway));
}

RouteRoom BeamLedger::find_room(TileLinks links, const Efficiency& efficiency,
                                float slack_units) const {
  const double fraction = (empty_beam_units_ + slack_units) / units_per_beam;
  return {links,
          efficiency,
          constraint_,
          [&](const TileLink& link) { return std::max(get_balance(link) + slack_units, 0.0F); },
          [&](const TileLink& link) {
            return std::max(get_feeder_balance_kbps(links, link, fraction), 0.0);
          },
          [&](GatewayId gateway) {
            return std::max(get_gateway_balance_kbps(links, gateway, fraction), 0.0);
          }};
}

double BeamLedger::get_backhaul_overdraft(TileLinks links, const Efficiency& efficiency) const {
  const double fraction = empty_beam_units_ / units_per_beam;
  double feeder_kbps = 0;
  for (const TileLink& link : links)
    feeder_kbps -= std::min(get_feeder_balance_kbps(links, link, fraction), 0.0);
  double gateway_kbps = 0;
  for (const GatewayId gateway : list_gateways(links))
    gateway_kbps = std::max(gateway_kbps, -get_gateway_balance_kbps(links, gateway, fraction));
  return std::max(feeder_kbps / std::max(efficiency.feeder_kbps_per_unit, 1e-3F),
                  gateway_kbps / std::max(efficiency.kbps_per_unit, 1e-3F));
}

void BeamLedger::reserve_routed_load(TileLinks links, const Efficiency& efficiency, double load,
                                     std::span<float> reservation, float slack_units) {
  std::vector<float> amounts(get_reservation_size(links));
  const auto add_loads = [&](const RouteRoom::Loads& loads, double scale) {
    for (std::size_t index = 0; index < links.size(); ++index) {
      const double link_load = scale * loads.by_link[index];
      amounts[index] +=
          static_cast<float>(link_load / efficiency.get_link_efficiency(links, links[index]));
      amounts[links.size() + index] +=
          static_cast<float>(link_load * efficiency.feeder_kbps_per_unit);
    }
    for (std::size_t index = 0; index < loads.by_gateway.size(); ++index) {
      amounts[2 * links.size() + index] +=
          static_cast<float>(scale * loads.by_gateway[index] * efficiency.kbps_per_unit);
    }
  };
  const RouteRoom room = find_room(links, efficiency, slack_units);
  const double fitting_load = std::min(load, room.get_capacity());
  if (fitting_load > negligible_load) add_loads(room.divide_load(fitting_load), 1);
  if (fitting_load < load) {
    // The excess is divided as on empty beams.
    const RouteRoom empty_room = BeamLedger(constraint_).find_room(links, efficiency, 0);
    if (const double capacity = empty_room.get_capacity(); capacity > negligible_load)
      add_loads(empty_room.divide_load(capacity), (load - fitting_load) / capacity);
  }
  for (std::size_t index = 0; index < links.size(); ++index)
    add_free_units(links[index], -amounts[index]);
  add_backhaul_use(links, amounts, 1);
  if (!reservation.empty()) std::ranges::copy(amounts, reservation.begin());
}

void BeamLedger::add_backhaul_use(TileLinks links, std::span<const float> reservation, int sign) {
  std::size_t index = links.size();
  for (const TileLink& link : links)
    add_to_entry(used_feeder_kbps_, links.get_slot(link), sign * reservation[index++]);
  for (const GatewayId gateway : list_gateways(links))
    add_to_entry(used_gateway_kbps_, to_index(gateway), sign * reservation[index++]);
}

float BeamLedger::get_backhaul_overdraft_units(TileLinks links) const {
  double used_fraction = 0;
  for (const TileLink& link : links) {
    const Route& route = links.get_route(link);
    used_fraction = std::max(used_fraction, get_entry(used_feeder_kbps_, links.get_slot(link)) /
                                                std::max(route.feeder_kbps, 1.0));
    for (const GatewayId gateway : route.gateways) {
      used_fraction = std::max(used_fraction, get_entry(used_gateway_kbps_, to_index(gateway)) /
                                                  std::max(links.get_gateway_kbps(gateway), 1.0));
    }
  }
  return std::max(0.0F, static_cast<float>(used_fraction * units_per_beam) - empty_beam_units_);
}

bool BeamLedger::has_backhaul_reserved_above(TileLinks links, float fraction) const {
  return std::ranges::any_of(links, [&](const TileLink& link) {
    return get_feeder_balance_kbps(links, link, fraction) < 0 ||
           std::ranges::any_of(links.get_route(link).gateways, [&](GatewayId gateway) {
             return get_gateway_balance_kbps(links, gateway, fraction) < 0;
           });
  });
}

Bottleneck BeamLedger::find_bottleneck(TileLinks links, const Efficiency& efficiency,
                                       double load) const {
  if (links.routes == nullptr) return {BottleneckKind::downlink};
  const double fraction = empty_beam_units_ / units_per_beam;
  const auto get_units = [&](const TileLink& link) { return get_free_units(link); };
  const auto get_feeder_units = [&](const TileLink& link) {
    const double kbps = std::max(get_feeder_balance_kbps(links, link, fraction), 0.0);
    return std::min(get_units(link), kbps / efficiency.feeder_kbps_per_unit /
                                         efficiency.get_link_efficiency(links, link));
  };
  if (sum_capacity(links, efficiency, constraint_, get_units) < load)
    return {BottleneckKind::downlink};
  const auto gateways = list_gateways(links);
  if (gateways.empty() || sum_capacity(links, efficiency, constraint_, get_feeder_units) < load)
    return {BottleneckKind::feeder};
  // Without a gateway that lacks room, too few links remain after the loss of the most used one.
  const GatewayId gateway = std::ranges::min(gateways, {}, [&](GatewayId id) {
    const auto depends_on_gateway = [&](const TileLink& link) {
      return links.find_sole_gateway(link) == id;
    };
    return std::pair(std::min(get_gateway_balance_kbps(links, id, fraction),
                              links.size() * load * efficiency.kbps_per_unit),
                     -std::ranges::count_if(links, depends_on_gateway));
  });
  return {.kind = BottleneckKind::gateway, .node_index = to_index(gateway)};
}

}  // namespace skylease::forecast
