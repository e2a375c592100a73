// Writes the cluster files of a whole network, and the keys of the nodes that serve its first
// population. Prints the command and index of each of those nodes. See measure_region.py.
#include <fmt/format.h>
#include <netinet/in.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <ranges>
#include <set>

#include "deployment/nodes.hpp"
#include "runtime/directories/cluster_directory.hpp"
#include "runtime/launcher/machine_setup.hpp"
#include "runtime/node_key.hpp"
#include "runtime/system/child_process.hpp"
#include "topology/area_coverage.hpp"
#include "topology/relay_paths.hpp"

namespace skylease::runtime {
namespace {

/// Controllers contact a satellite some seconds before it rises.
constexpr Duration coverage_margin = 10s;
/// An access node probes this many gateways while they reply.
constexpr int gateways_per_access_node = 3;

std::set<NodeAddress> select_nodes(const Deployment& deployment) {
  const Network& network = deployment.network;
  const Population& population = deployment.world.get_populations().front();
  std::set<NodeAddress> nodes;
  for (std::uint32_t index = 0; index < population.get_end_user(); ++index) {
    const auto user = to_id<UserId>(index);
    nodes.insert(to_address(network.get_terminal_host(user)));
    const RegionId region = network.get_tile_region(deployment.world.get_user_tile(user, 0));
    for (const ControllerId replica : network.get_region(region).replicas) {
      const auto probed_gateway = to_id<GatewayId>(to_index(replica) % network.gateways.size());
      nodes.insert({to_address(replica), to_address(probed_gateway)});
    }
  }
  const UserArea area{to_position(population.spec.area.centre),
                      population.spec.area.radius_km + max_tile_radius_km};
  const Time end = deployment.scenario.run.duration + coverage_margin;
  for (std::uint32_t index = 0; index < network.get_access_node_count(); ++index) {
    const auto node = to_id<AccessNodeId>(index);
    const bool is_near =
        network.is_satellite(node)
            ? may_cover_areas(network, node, -startup_duration, end, {&area, 1})
            : get_surface_distance_km(network.get_cell(node).position, area.centre) <=
                  area.radius_km + network.get_cell(node).radius_km;
    if (!is_near) continue;
    nodes.insert(to_address(node));
    for (const Time time : {Time{}, end}) {
      const std::vector<GatewayId> ranking = rank_gateways(network, node, time);
      for (const GatewayId gateway : ranking | std::views::take(gateways_per_access_node))
        nodes.insert(to_address(gateway));
    }
  }
  return nodes;
}

void prepare_region(const Deployment& deployment, const LaunchOptions& options,
                    std::uint16_t discard_port) {
  const std::set<NodeAddress> nodes = select_nodes(deployment);
  require_open_file_limit(2 * nodes.size());
  MachineSetup setup{.keys = KeyRing(generate_key(), generate_key())};
  for (const NodeAddress node : deployment.nodes)
    setup.endpoints[node] = {INADDR_LOOPBACK, discard_port};
  // On 127.0.0.1, another program could take a port before its node starts.
  const std::uint32_t node_address = INADDR_LOOPBACK + ::getpid();
  for (const NodeAddress node : nodes) {
    setup.sockets[node] = bind_udp_socket({node_address, 0});
    setup.endpoints[node] = get_local_endpoint(setup.sockets[node]);
    fmt::print("{} {}\n", node_command_names[to_index(node.role)], node.index);
  }
  const ClusterDirectory directory(options.output_directory);
  directory.create_exclusively(serialize_scenario(deployment.scenario));
  directory.write_network(deployment.network);
  directory.write_world(deployment.scenario);
  write_peer_files(directory, make_machine_config(deployment, options, setup), setup.keys,
                   std::vector(nodes.begin(), nodes.end()), deployment.nodes);
}

}  // namespace
}  // namespace skylease::runtime

int main(int argc, char** argv) try {
  CLI::App app("Prepares the nodes that serve the first population of a scenario.");
  std::filesystem::path scenario_path;
  skylease::runtime::LaunchOptions options;
  std::uint16_t discard_port = 0;
  app.add_option("scenario", scenario_path)->required();
  app.add_option("output", options.output_directory)->required();
  app.add_option("discard_port", discard_port, "Loopback UDP port of all other nodes")->required();
  CLI11_PARSE(app, argc, argv);
  skylease::runtime::prepare_region(skylease::Deployment(skylease::load_scenario(scenario_path)),
                                    options, discard_port);
} catch (const std::exception& error) {
  std::fprintf(stderr, "error: %s\n", error.what());
  return 2;
}
