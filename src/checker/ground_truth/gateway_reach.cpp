#include "checker/ground_truth/gateway_reach.hpp"

#include <cmath>
#include <utility>

namespace skylease::checker {
namespace {

/// docs/network-model.md defines visibility by these two.
constexpr Epoch interval_epochs = 64;
constexpr double min_elevation_deg = 10;

/// Returns for each gateway whether it has `satellite` above its mask at the start of `epoch`.
std::vector<bool> find_tracking_gateways(const Network& network, const Satellite& satellite,
                                         Epoch epoch) {
  const Time time = get_epoch_start(epoch);
  const auto state = propagate_orbit(satellite.get_orbit(time), network.start, time);
  std::vector<bool> is_tracking(network.gateways.size());
  for (std::size_t index = 0; state && index < is_tracking.size(); ++index) {
    const Vec3& site = network.gateways[index].get_position(time);
    is_tracking[index] = dot(normalize(state->position_km - site), normalize(site)) >=
                         std::sin(to_radians(min_elevation_deg));
  }
  return is_tracking;
}

EpochSpan get_epochs_in_use(const GatewaySite& gateway, EpochSpan epochs) {
  return {gateway.first_epoch > 0 ? gateway.first_epoch : epochs.start, epochs.end};
}

}  // namespace

GatewayReach::GatewayReach(const Network& network, const Connectivity& connectivity,
                           EpochSpan epochs)
    : network_(network),
      connectivity_(connectivity),
      epochs_{(epochs.start / interval_epochs - 1) * interval_epochs,
              (epochs.end / interval_epochs + 2) * interval_epochs} {
  for (std::size_t index = 0; index < network.satellites.size(); ++index) {
    const AccessNodeId node = network.get_satellite_id(index);
    if (network.get_payload(node).has_inter_satellite_links) continue;
    std::map<GatewayId, EpochSet>& visible = bent_pipes_[node];
    std::vector<bool> at_end =
        find_tracking_gateways(network, network.satellites[index], epochs_.start);
    for (Epoch start = epochs_.start; start < epochs_.end; start += interval_epochs) {
      const std::vector<bool> at_start = std::exchange(
          at_end,
          find_tracking_gateways(network, network.satellites[index], start + interval_epochs));
      for (std::size_t gateway = 0; gateway < at_end.size(); ++gateway) {
        if (at_start[gateway] && at_end[gateway] &&
            get_epochs_in_use(network.gateways[gateway], epochs_).contains(start)) {
          visible[to_id<GatewayId>(gateway)].add_span({start, start + interval_epochs});
        }
      }
    }
  }
}

EpochSet GatewayReach::get_visible_epochs(AccessNodeId node, GatewayId gateway) const {
  const auto pipe = bent_pipes_.find(node);
  if (pipe == bent_pipes_.end()) return get_epochs_in_use(network_.get_gateway(gateway), epochs_);
  const auto visible = pipe->second.find(gateway);
  return visible == pipe->second.end() ? EpochSet() : visible->second;
}

EpochSet GatewayReach::get_blind_epochs(AccessNodeId node) const {
  if (!is_bent_pipe(node)) return {};
  EpochSet blind = epochs_;
  for (const auto& [gateway, visible] : bent_pipes_.at(node)) blind = blind - visible;
  return blind;
}

EpochSet GatewayReach::get_working_epochs(AccessNodeId node, GatewayId gateway) const {
  const EpochSet visible = get_visible_epochs(node, gateway);
  if (visible.is_empty()) return {};
  return visible & get_contained_epochs(
                       connectivity_.get_connected_times(to_address(node), to_address(gateway)));
}

TimeSet GatewayReach::get_operating_times(AccessNodeId node) const {
  TimeSet times = connectivity_.get_gateway_reach_times(to_address(node));
  if (!is_bent_pipe(node)) return times;
  times = times & to_times(get_blind_epochs(node));
  for (const auto& [gateway, visible] : bent_pipes_.at(node)) {
    times |= to_times(visible) &
             connectivity_.get_connected_times(to_address(node), to_address(gateway));
  }
  return times;
}

}  // namespace skylease::checker
