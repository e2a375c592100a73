#include "topology/network_builder.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <span>

#include "core/errors.hpp"
#include "topology/partition.hpp"
#include "topology/relay_paths.hpp"

namespace skylease {
namespace {

constexpr std::size_t full_replica_count = 5;
constexpr std::size_t reduced_replica_count = 3;
constexpr std::size_t gateways_per_clustered_zone = 4;
/// A network with at most this many regions prefers the nearest successors.
constexpr std::size_t regions_per_successor_order = 16;
/// Identifiers other than those of users and tiles have 16 bits.
constexpr std::uint64_t max_id_count = std::numeric_limits<std::uint16_t>::max();

void check_count(std::string_view name, std::uint64_t count, std::uint64_t limit) {
  if (count > limit) {
    throw InputError(fmt::format("the network has {} {}, expected at most {}", count, name, limit));
  }
}

void add_subscribers(Network& network, std::vector<TileSubscribers> subscribers,
                     std::uint32_t max_users_per_host) {
  SKYLEASE_ASSERT(max_users_per_host > 0);
  std::ranges::sort(subscribers, {}, &TileSubscribers::tile);
  std::uint64_t user_count = 0;
  for (const TileSubscribers& entry : subscribers) {
    user_count += entry.subscriber_count;
    if (!network.subscribers.empty() && network.subscribers.back().tile == entry.tile) {
      network.subscribers.back().subscriber_count += entry.subscriber_count;
    } else if (entry.subscriber_count > 0) {
      network.subscribers.push_back(entry);
    }
  }
  const std::uint64_t host_count = (user_count + max_users_per_host - 1) / max_users_per_host;
  check_count("users", user_count, std::numeric_limits<std::int32_t>::max());
  network.user_count = user_count;
  network.users_per_host = host_count == 0 ? 1 : (user_count + host_count - 1) / host_count;
}

/// Numbers the added access nodes by revision, so that an update changes no earlier identifier.
void number_added_nodes(Network& network) {
  std::vector<std::pair<std::uint32_t, bool>> revisions;  // With true for a cell.
  revisions.reserve(network.get_access_node_count());
  for (const Satellite& satellite : network.satellites)
    revisions.emplace_back(satellite.revision, false);
  for (const GroundCell& cell : network.cells) revisions.emplace_back(cell.revision, true);
  std::ranges::sort(revisions);
  for (std::size_t index = 0; index < revisions.size(); ++index) {
    const auto [revision, is_cell] = revisions[index];
    if (revision == 0) continue;
    (is_cell ? network.added_cell_ids : network.added_satellite_ids)
        .push_back(to_id<AccessNodeId>(index));
  }
}

/// Names a zone for each gateway that has none. There are enough zones for five replicas whenever
/// there are five such gateways.
void cluster_gateways(std::vector<GatewayInput>& gateways) {
  std::vector<topology::WeightedPoint> points;
  for (const GatewayInput& gateway : gateways) {
    if (gateway.zone.empty()) {
      points.push_back({gateway.position});
    }
  }
  if (points.empty()) {
    return;
  }
  const std::size_t zone_count = std::min(
      points.size(), std::max(full_replica_count, points.size() / gateways_per_clustered_zone));
  std::vector<std::string> names;
  for (int suffix = 0; names.size() < zone_count; ++suffix) {
    std::string name = fmt::format("zone-{}", suffix);
    if (std::ranges::count(gateways, name, &GatewayInput::zone) == 0) {
      names.push_back(std::move(name));
    }
  }
  const topology::BisectionTree tree(std::move(points), static_cast<int>(zone_count));
  for (GatewayInput& gateway : gateways) {
    if (gateway.zone.empty()) {
      gateway.zone = names[tree.find_part(gateway.position)];
    }
  }
}

void add_gateways(Network& network, const std::vector<GatewayInput>& gateways) {
  for (const GatewayInput& gateway : gateways) {
    const std::size_t zone =
        std::ranges::find(network.zones, gateway.zone, &Zone::name) - network.zones.begin();
    if (zone == network.zones.size()) {
      network.zones.push_back({gateway.zone});
    }
    network.gateways.push_back({gateway.name, to_id<ZoneId>(zone), gateway.position,
                                gateway.first_epoch, gateway.revision, gateway.moves,
                                gateway.capacity_bps});
  }
}

void add_regions(Network& network, std::int64_t region_user_count) {
  const std::size_t rounded_count =
      (network.user_count + region_user_count / 2) / region_user_count;
  const std::size_t region_count =
      std::max<std::size_t>(1, std::min(rounded_count, network.subscribers.size()));
  check_count("regions", region_count, max_id_count / full_replica_count);
  network.region_runs =
      topology::partition_tiles(network.subscribers, static_cast<int>(region_count));
  network.regions.resize(region_count);
  topology::summarize_regions(network);
}

/// Picks each site from the least used zone, then the least used site, then the nearest.
std::vector<GatewayId> choose_replica_sites(const Network& network, const Vec3& centre) {
  const std::size_t replica_count =
      network.zones.size() >= full_replica_count ? full_replica_count : reduced_replica_count;
  const std::vector<GatewayId> candidates = sort_gateways_by_distance(network, centre);
  const auto get_zone = [&](GatewayId site) { return network.get_gateway(site).zone; };
  std::vector<GatewayId> sites;
  while (sites.size() < replica_count) {
    sites.push_back(*std::ranges::min_element(candidates, {}, [&](GatewayId site) {
      return std::pair(std::ranges::count(sites, get_zone(site), get_zone),
                       std::ranges::count(sites, site));
    }));
  }
  return sites;
}

/// Replicas are placed on consecutive machines. With one order in all regions, a single machine
/// would succeed all leaders of a failed one. A rotation keeps each replica's identity and machine.
void rotate_successors(std::size_t region_index, std::vector<ControllerId>& replicas) {
  const std::span successors = std::span(replicas).subspan(1);
  const std::size_t offset = region_index / regions_per_successor_order % successors.size();
  std::ranges::rotate(successors, successors.subspan(offset).begin());
}

void add_controllers(Network& network) {
  for (std::size_t index = 0; index < network.regions.size(); ++index) {
    Region& region = network.regions[index];
    for (const GatewayId site : choose_replica_sites(network, region.centre)) {
      network.controllers.push_back({fmt::format("{}.{}", index, region.replicas.size()),
                                     to_id<RegionId>(index), network.get_gateway(site).zone, site});
      region.replicas.push_back(to_id<ControllerId>(network.controllers.size() - 1));
    }
    rotate_successors(index, region.replicas);
  }
}

}  // namespace

std::vector<Satellite> make_walker_satellites(const std::string& name, const WalkerShell& shell) {
  std::vector<Satellite> satellites;
  for (int plane = 0; plane < shell.plane_count; ++plane) {
    for (int index = 0; index < shell.satellite_count / shell.plane_count; ++index) {
      satellites.push_back(
          {fmt::format("{}.{}.{}", name, plane, index), make_walker_orbit(shell, plane, index)});
    }
  }
  return satellites;
}

Network build_network(NetworkInputs inputs, const Tunables& tunables) {
  Network network;
  network.start = inputs.start;
  network.elevation_mask_deg = inputs.elevation_mask_deg;
  network.gso_avoidance_deg = inputs.gso_avoidance_deg;
  network.frequency_plan = inputs.frequency_plan;
  network.payloads = std::move(inputs.payloads);
  network.terminal_types = std::move(inputs.terminal_types);
  network.satellites = std::move(inputs.satellites);
  network.cells = std::move(inputs.cells);
  check_count("satellites and ground cells", network.get_access_node_count(), max_id_count);
  network.revision = inputs.revision;
  number_added_nodes(network);
  add_subscribers(network, std::move(inputs.subscribers), inputs.max_users_per_host);
  network.customer_host_count = inputs.customer_host_count;
  network.standby_count = inputs.standby_count;
  network.api_agent_count = inputs.api_agent_count;
  check_count("terminal hosts", network.get_terminal_host_count(), max_terminal_host_count);
  check_count("gateways", inputs.gateways.size(), max_id_count);
  std::vector<GatewayInput> added_gateways = inputs.gateways;
  std::erase_if(added_gateways, [](const GatewayInput& each) { return each.first_epoch == 0; });
  inputs.gateways.resize(inputs.gateways.size() - added_gateways.size());
  if (inputs.gateways.empty()) {
    throw InputError("the network has 0 gateways, expected at least 1");
  }
  cluster_gateways(inputs.gateways);
  add_gateways(network, inputs.gateways);
  add_regions(network, tunables.region_user_count);
  add_controllers(network);
  add_gateways(network, added_gateways);
  return network;
}

}  // namespace skylease
