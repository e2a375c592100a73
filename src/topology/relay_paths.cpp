#include "topology/relay_paths.hpp"

#include <algorithm>

namespace skylease {
namespace {

/// `min_delay` stands for switching and queueing; propagation adds to it up to `max_delay`.
struct Leg {
  Duration min_delay;
  Duration max_delay;

  Duration get_delay(double vacuum_path_km) const {
    return std::min(min_delay + from_seconds(vacuum_path_km / light_speed_km_per_s), max_delay);
  }
};

constexpr Leg access_leg{15ms, 45ms};
constexpr Leg backhaul_leg{5ms, 30ms};
constexpr Leg inter_zone_leg{20ms, 75ms};
constexpr Leg intra_zone_leg{1ms, 75ms};

/// Returns the vacuum path that has the delay of a great-circle optical fibre.
double get_fibre_path_km(const Vec3& from, const Vec3& to) {
  constexpr double refractive_index = 1.47;
  return refractive_index * get_surface_distance_km(from, to);
}

/// A satellite whose propagation fails serves nobody, so any position is adequate for it.
Vec3 locate_access_node(const Network& network, AccessNodeId access_node, Time time) {
  if (!network.is_satellite(access_node)) {
    return network.get_cell(access_node).position;
  }
  const auto state =
      propagate_orbit(network.get_satellite(access_node).get_orbit(time), network.start, time);
  return state ? state->position_km : to_position({});
}

/// The nearest gateway has the lowest key.
using GatewayKey = std::pair<double, GatewayId>;

std::vector<GatewayKey> list_gateway_keys(const Network& network, const Vec3& position, Time time) {
  std::vector<GatewayKey> keys(network.gateways.size());
  for (std::size_t index = 0; index < keys.size(); ++index) {
    keys[index] = {-dot(network.gateways[index].get_position(time), position),
                   to_id<GatewayId>(index)};
  }
  return keys;
}

std::vector<GatewayId> select_lowest_keys(std::vector<GatewayKey> keys, std::size_t max_count) {
  std::vector<GatewayId> gateways(std::min(keys.size(), max_count));
  const auto end = keys.begin() + std::ssize(gateways);
  if (end == keys.end()) {
    std::ranges::sort(keys);
  } else {
    std::ranges::partial_sort(keys, end);
  }
  std::ranges::transform(keys.begin(), end, gateways.begin(), &GatewayKey::second);
  return gateways;
}

Time round_to_mesh_time(const Network& network, Time time) {
  if (network.get_satellite_count() <= topology::max_transit_satellite_count) return time;
  return std::chrono::floor<std::chrono::duration<std::int64_t, std::deca>>(time);
}

}  // namespace

AccessLegCache::AccessLegCache(const Network& network, Role origin_role, Time time,
                               topology::SatelliteMeshCache* mesh_cache)
    : network_(&network),
      origin_role_(origin_role),
      time_(round_to_mesh_time(network, time)),
      mesh_cache_(mesh_cache) {}

Duration AccessLegCache::get_delay(AccessNodeId access_node, GatewayId gateway) {
  const auto [entry, inserted] = delays_.try_emplace({access_node, gateway});
  if (!inserted) return entry->second;
  const Vec3 position = locate_access_node(*network_, access_node, time_);
  const Vec3& site = network_->get_gateway(gateway).get_position(time_);
  double path_km = get_fibre_path_km(position, site);
  if (network_->is_satellite(access_node)) {
    const double satellite_path_km = find_satellite_path_km(position, gateway);
    if (std::isfinite(satellite_path_km)) path_km = satellite_path_km;
  }
  return entry->second = access_leg.get_delay(path_km);
}

double AccessLegCache::find_satellite_path_km(const Vec3& satellite, GatewayId gateway) {
  const Vec3& site = network_->get_gateway(gateway).get_position(time_);
  const double direct_km = topology::get_feeder_link_km(site, satellite);
  if (std::isfinite(direct_km)) return direct_km;
  if (!mesh_) {
    mesh_ = mesh_cache_ ? mesh_cache_->get_mesh(*network_, time_)
                        : std::make_shared<topology::SatelliteMesh>(*network_, time_);
  }
  if (origin_role_ == Role::gateway) {
    const auto [paths, inserted] = gateway_paths_.try_emplace(gateway);
    if (inserted) paths->second = mesh_->search_from_site(site);
    return mesh_->get_path_to_satellite_km(paths->second, satellite);
  }
  if (!satellite_paths_) {
    satellite_paths_ = mesh_->search_from_satellite(satellite);
    mesh_ = std::make_shared<topology::SatelliteMesh>(mesh_->copy_without_links());
  }
  return mesh_->get_path_to_site_km(*satellite_paths_, site);
}

Duration get_backhaul_delay(const Network& network, GatewayId gateway, ControllerId controller,
                            Time time) {
  const GatewaySite& site = network.get_gateway(network.get_controller(controller).site);
  return backhaul_leg.get_delay(
      get_fibre_path_km(network.get_gateway(gateway).get_position(time), site.get_position(time)));
}

Duration get_site_delay(const Network& network, GatewayId first, GatewayId second, Time time) {
  const GatewaySite& from = network.get_gateway(first);
  const GatewaySite& to = network.get_gateway(second);
  const Leg& leg = from.zone == to.zone ? intra_zone_leg : inter_zone_leg;
  return leg.get_delay(get_fibre_path_km(from.get_position(time), to.get_position(time)));
}

std::vector<GatewayId> sort_gateways_by_distance(const Network& network, const Vec3& position,
                                                 Time time) {
  return select_lowest_keys(list_gateway_keys(network, position, time), SIZE_MAX);
}

std::vector<GatewayId> rank_gateways(const Network& network, AccessNodeId access_node, Time time,
                                     std::size_t max_count) {
  auto keys = list_gateway_keys(network, locate_access_node(network, access_node, time), time);
  std::erase_if(keys, [&](const GatewayKey& key) {
    return !network.get_gateway(key.second).is_in_use(get_epoch(time));
  });
  if (keys.empty()) return {};
  const ZoneId nearest_zone = network.get_gateway(std::ranges::min(keys).second).zone;
  std::optional<GatewayKey> backup;
  for (const GatewayKey& key : keys) {
    if (network.get_gateway(key.second).zone != nearest_zone && (!backup || key < *backup))
      backup = key;
  }
  std::vector<GatewayId> gateways = select_lowest_keys(std::move(keys), max_count);
  if (backup && gateways.size() > 1) {
    if (std::erase(gateways, backup->second) == 0) gateways.pop_back();
    gateways.insert(gateways.begin() + 1, backup->second);
  }
  return gateways;
}

}  // namespace skylease
