#include "operations/gateway_check.hpp"

#include <fmt/format.h>

#include <boost/graph/adjacency_list.hpp>
#include <boost/graph/edmonds_karp_max_flow.hpp>
#include <set>

#include "core/errors.hpp"
#include "forecast/units.hpp"
#include "operations/change_check.hpp"
#include "operations/maintenance.hpp"
#include "topology/backhaul.hpp"
#include "topology/beams.hpp"

namespace skylease::operations {
namespace {

/// Exceeds the rate of any network, and leaves room for sums.
constexpr std::int64_t unlimited_capacity_bps = std::int64_t{1} << 50;

using FlowTraits = boost::adjacency_list_traits<boost::vecS, boost::vecS, boost::directedS>;

struct FlowEdge {
  std::int64_t capacity = 0;
  std::int64_t residual_capacity = 0;
  FlowTraits::edge_descriptor reverse{};
};

using FlowGraph =
    boost::adjacency_list<boost::vecS, boost::vecS, boost::directedS, boost::no_property, FlowEdge>;

void add_flow_edge(std::size_t from, std::size_t to, std::int64_t capacity, FlowGraph& graph) {
  const auto forward = boost::add_edge(from, to, {capacity}, graph).first;
  graph[forward].reverse = boost::add_edge(to, from, {.reverse = forward}, graph).first;
}

/// Finds the gateways that a tile reaches through any access node above it, at one time.
class GatewayReach {
 public:
  GatewayReach(const Network& network, Time time) : network_(network), epoch_(get_epoch(time)) {
    for (std::size_t index = 0; index < network.gateways.size(); ++index)
      all_gateways_.push_back(to_id<GatewayId>(index));
    for (std::size_t index = 0; has_bent_pipes_ && index < network.satellites.size(); ++index) {
      const auto node = to_id<AccessNodeId>(index);
      if (const std::optional<SatelliteFrame> frame = compute_satellite_frame(network, node, time))
        satellites_.emplace_back(*frame, list_reachable_gateways(network, node, epoch_));
    }
  }

  const std::vector<GatewayId>& list_gateways(TileId tile) {
    if (!has_bent_pipes_) return all_gateways_;
    const auto [entry, is_new] = gateways_by_tile_.try_emplace(tile);
    if (is_new) entry->second = compute_gateways(get_tile_centre(tile));
    return entry->second;
  }

 private:
  std::vector<GatewayId> compute_gateways(const Vec3& point) const {
    if (std::ranges::any_of(network_.cells, [&](const GroundCell& cell) {
          return cell.lifetime.overlaps_range(epoch_, epoch_ + 1) && cell.covers_point(point);
        }))
      return all_gateways_;
    std::set<GatewayId> gateways;
    for (const auto& [frame, reachable] : satellites_) {
      if (is_above_mask(frame, point)) gateways.insert(reachable.begin(), reachable.end());
    }
    return {gateways.begin(), gateways.end()};
  }

  const Network& network_;
  Epoch epoch_;
  bool has_bent_pipes_ = has_bent_pipes(network_);
  std::vector<GatewayId> all_gateways_;
  std::vector<std::pair<SatelliteFrame, std::vector<GatewayId>>> satellites_;
  std::map<TileId, std::vector<GatewayId>> gateways_by_tile_;
};

/// Returns nothing while a region has no leader.
std::optional<GatewayDemands> read_demands(const ClusterClient& client,
                                           const Deployment& deployment) {
  const Time now = client.get_time();
  std::vector<std::string> problems;
  const auto entries = read_ledgers(client, deployment.network, get_epoch(now), problems);
  if (!problems.empty()) return std::nullopt;
  GatewayReach reach(deployment.network, now);
  forecast::UnitCosts costs(deployment.network, deployment.scenario.tunables);
  GatewayDemands demands_bps;
  for (const auto& [user, entry] : entries) {
    demands_bps[reach.list_gateways(entry.tile)] +=
        std::llround(1000 * costs.get_user_cost(make_admission_load(entry)).backhaul_kbps);
  }
  return demands_bps;
}

std::map<GatewayId, std::int64_t> list_capacities(const Network& network, const Nodes& gateways,
                                                  Epoch epoch) {
  std::map<GatewayId, std::int64_t> capacities_bps;
  for (const NodeState& gateway : gateways) {
    // The launcher of another machine can have a gateway that `network` lacks.
    if (gateway.get_address().index >= network.gateways.size()) continue;
    const auto id = to_id<GatewayId>(gateway.get_address().index);
    if (const GatewaySite& site = network.get_gateway(id); site.is_in_use(epoch))
      capacities_bps[id] = site.capacity_bps.value_or(unlimited_capacity_bps);
  }
  return capacities_bps;
}

}  // namespace

std::int64_t compute_uncarried_bps(const GatewayDemands& demands_bps,
                                   const std::map<GatewayId, std::int64_t>& capacities_bps) {
  constexpr std::size_t source = 0;
  constexpr std::size_t sink = 1;
  FlowGraph graph(2);
  std::map<GatewayId, std::size_t> vertices;
  for (const auto& [gateway, capacity_bps] : capacities_bps)
    add_flow_edge(vertices[gateway] = boost::add_vertex(graph), sink, capacity_bps, graph);
  std::int64_t sum_bps = 0;
  for (const auto& [gateways, rate_bps] : demands_bps) {
    const std::size_t vertex = boost::add_vertex(graph);
    add_flow_edge(source, vertex, rate_bps, graph);
    for (const GatewayId gateway : gateways) {
      if (vertices.contains(gateway)) add_flow_edge(vertex, vertices.at(gateway), rate_bps, graph);
    }
    sum_bps += rate_bps;
  }
  return sum_bps - boost::edmonds_karp_max_flow(
                       graph, source, sink,
                       boost::capacity_map(boost::get(&FlowEdge::capacity, graph))
                           .residual_capacity_map(boost::get(&FlowEdge::residual_capacity, graph))
                           .reverse_edge_map(boost::get(&FlowEdge::reverse, graph)));
}

void check_gateway_drain(const ClusterClient& client, const Nodes& nodes) {
  const Nodes leaving = filter_nodes(filter_nodes(nodes, Role::gateway), &NodeState::has_answered);
  if (leaving.empty()) return;
  const Deployment deployment(client.read_scenario());
  const Network& network = deployment.network;
  if (!has_gateway_limits(network)) return;
  const Epoch epoch = get_epoch(client.get_time());
  const Nodes gateways = filter_nodes(client.select_nodes({"gateway:*"}), &NodeState::has_answered);
  const Nodes remaining = filter_nodes(list_undrained_nodes(gateways), [&](const NodeState& each) {
    return std::ranges::count(leaving, each.key, &NodeState::key) == 0;
  });
  const auto capacities_bps = list_capacities(network, remaining, epoch);

  // The leased floors include best effort, and the ledgers' costs the worst rounding to units. So
  // both are upper bounds of what the minimums need.
  std::int64_t uncarried_bps = 0;
  for (const NodeState& gateway : gateways)
    uncarried_bps += std::llround(gateway.get_metric("leased_floor_bps"));
  const std::int64_t leased_bps = uncarried_bps;
  for (const auto& [gateway, capacity_bps] : capacities_bps) uncarried_bps -= capacity_bps;
  if (uncarried_bps <= 0 && !has_bent_pipes(network)) return;
  if (const std::optional<GatewayDemands> demands_bps = read_demands(client, deployment)) {
    Nodes present = remaining;
    present.insert(present.end(), leaving.begin(), leaving.end());
    const std::int64_t added_bps =
        compute_uncarried_bps(*demands_bps, capacities_bps) -
        compute_uncarried_bps(*demands_bps, list_capacities(network, present, epoch));
    uncarried_bps = std::min(added_bps, has_bent_pipes(network) ? leased_bps : uncarried_bps);
  }
  if (uncarried_bps <= 0) return;
  throw InputError(fmt::format(
      "refused: without {}, the other gateways lack {:.1f} Mbit/s for the admitted minimums. Drain "
      "fewer gateways at a time, return those that are down or drained to service, or add one on "
      "another machine with `apply --gateways`",
      describe_nodes(leaving), static_cast<double>(uncarried_bps) / 1e6));
}

}  // namespace skylease::operations
