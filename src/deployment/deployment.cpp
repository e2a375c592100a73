#include "deployment/deployment.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "core/errors.hpp"
#include "deployment/nodes.hpp"
#include "deployment/selectors.hpp"
#include "scenario/host_placement.hpp"
#include "topology/area_coverage.hpp"

namespace skylease {
namespace {

/// Controllers contact a satellite some seconds before it rises.
constexpr Duration coverage_margin = 10s;

std::vector<UserArea> find_user_areas(const Scenario& scenario, const Network& network) {
  double travel_km = 0;
  for (const PopulationSpec& population : scenario.populations) {
    travel_km =
        std::max(travel_km, population.speed_kmh * to_seconds(scenario.run.duration) / 3600);
  }
  const double margin_km = travel_km + 2 * max_tile_radius_km;

  std::vector<UserArea> areas;
  std::optional<std::uint32_t> group;
  for (const TileSubscribers& entry : network.subscribers) {
    const Vec3 centre = get_tile_centre(entry.tile);
    if (group != get_tile_group(entry.tile)) {
      group = get_tile_group(entry.tile);
      areas.push_back({centre});
    }
    UserArea& area = areas.back();
    area.radius_km =
        std::max(area.radius_km, get_surface_distance_km(area.centre, centre) + margin_km);
  }
  for (const PopulationSpec& population : scenario.populations) {
    if (!population.external) continue;
    areas.push_back(
        {to_position(population.area.centre), population.area.radius_km + max_tile_radius_km});
  }
  return areas;
}

std::vector<NodeAddress> list_nodes_to_start(const Scenario& scenario, const Network& network) {
  if (scenario.run.duration == unlimited_duration || network.customer_host_count > 0)
    return list_all_nodes(network);
  const std::vector<UserArea> areas = find_user_areas(scenario, network);
  std::vector<NodeAddress> nodes = list_all_nodes(network);
  std::erase_if(nodes, [&](NodeAddress node) {
    return node.role == Role::access_node &&
           network.is_satellite(to_id<AccessNodeId>(node.index)) &&
           !may_cover_areas(network, to_id<AccessNodeId>(node.index), -startup_duration,
                            scenario.run.duration + coverage_margin, areas);
  });
  return nodes;
}

}  // namespace

Deployment::Deployment(Scenario loaded_scenario)
    : scenario(std::move(loaded_scenario)),
      world(make_world(scenario)),
      network(make_network(scenario, world)),
      nodes(list_nodes_to_start(scenario, network)) {}

void remove_faults(Scenario& scenario) {
  scenario.faults.clear();
  std::erase_if(scenario.relay,
                [](const RelaySpec& entry) { return depends_on_cluster_state(entry.target); });
}

std::vector<NodeAddress> Deployment::list_terminal_hosts(std::size_t population_index) const {
  const Population& population = world.get_populations()[population_index];
  std::vector<NodeAddress> hosts;
  for (std::uint32_t index =
           to_index(network.get_terminal_host(to_id<UserId>(population.first_user)));
       network.get_first_user(index) < population.get_end_user(); ++index) {
    hosts.push_back({Role::terminal_host, index});
  }
  return hosts;
}

bool Deployment::is_optional(NodeAddress node) const {
  return node.role == Role::api_agent && !scenario.hosts.empty() &&
         is_retired(scenario.hosts[node.index], scenario.changes);
}

std::size_t Deployment::get_host_index(NodeAddress address) const {
  return find_node_host(scenario, network, address);
}

}  // namespace skylease
