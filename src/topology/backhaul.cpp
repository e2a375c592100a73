#include "topology/backhaul.hpp"

#include "topology/avoidance.hpp"

namespace skylease {
namespace {

const double sin_feeder_mask = std::sin(to_radians(feeder_mask_deg));

std::pair<Time, Time> get_interval_ends(Epoch epoch) {
  const Epoch start_epoch = get_interval_start(epoch);
  return {get_epoch_start(start_epoch), get_epoch_start(start_epoch + avoidance_interval_epochs)};
}

}  // namespace

bool is_above_feeder_mask(const Vec3& site, const Vec3& satellite) {
  const Vec3 path = satellite - site;
  return dot(path, site) > 0 &&
         dot(path, site) >= sin_feeder_mask * get_length(path) * earth_radius_km;
}

bool sees_gateway(const GatewaySite& gateway, Epoch epoch, const Vec3& start, const Vec3& end) {
  const auto [start_time, end_time] = get_interval_ends(epoch);
  return gateway.is_in_use(get_interval_start(epoch)) &&
         is_above_feeder_mask(gateway.get_position(start_time), start) &&
         is_above_feeder_mask(gateway.get_position(end_time), end);
}

bool sees_any_gateway(const Network& network, Epoch epoch, const Vec3& start, const Vec3& end) {
  return std::ranges::any_of(network.gateways, [&](const GatewaySite& gateway) {
    return sees_gateway(gateway, epoch, start, end);
  });
}

bool is_bent_pipe(const Network& network, AccessNodeId node) {
  return !network.get_payload(node).has_inter_satellite_links;
}

std::optional<std::uint64_t> get_feeder_bps(const Network& network, AccessNodeId node) {
  return network.get_payload(node).feeder_bps;
}

std::vector<GatewayId> list_reachable_gateways(const Network& network, AccessNodeId node,
                                               Epoch epoch) {
  std::vector<GatewayId> gateways;
  const auto add_gateways = [&](const auto& is_reachable) {
    for (std::size_t index = 0; index < network.gateways.size(); ++index) {
      if (is_reachable(network.gateways[index])) gateways.push_back(to_id<GatewayId>(index));
    }
  };
  if (!is_bent_pipe(network, node)) {
    add_gateways([&](const GatewaySite& gateway) { return gateway.is_in_use(epoch); });
    return gateways;
  }
  const auto [start_time, end_time] = get_interval_ends(epoch);
  const auto start = compute_orbit_frame(network, node, start_time);
  const auto end = compute_orbit_frame(network, node, end_time);
  add_gateways([&](const GatewaySite& gateway) {
    return start && end && sees_gateway(gateway, epoch, start->position, end->position);
  });
  return gateways;
}

bool has_bent_pipes(const Network& network) {
  return !std::ranges::all_of(network.payloads, &Payload::has_inter_satellite_links);
}

bool has_feeder_limits(const Network& network) {
  return std::ranges::any_of(network.payloads,
                             [](const Payload& payload) { return payload.feeder_bps.has_value(); });
}

bool has_gateway_limits(const Network& network) {
  return std::ranges::any_of(network.gateways, [](const GatewaySite& gateway) {
    return gateway.capacity_bps.has_value();
  });
}

bool has_backhaul_limits(const Network& network) {
  return has_bent_pipes(network) || has_feeder_limits(network) || has_gateway_limits(network);
}

}  // namespace skylease
