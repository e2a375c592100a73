#include "runtime/launcher/machine_setup.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <asio/ip/udp.hpp>
#include <fstream>

#include "core/errors.hpp"
#include "runtime/directories/replica_locks.hpp"
#include "runtime/directories/state_directory.hpp"
#include "runtime/launcher/name_resolution.hpp"
#include "runtime/launcher/progress_printer.hpp"
#include "runtime/system/child_process.hpp"
#include "scenario/host_placement.hpp"
#include "scenario/utc_time.hpp"

namespace skylease::runtime {
namespace {

std::size_t find_host_index(const Scenario& scenario, const std::string& name) {
  if (const std::optional<std::size_t> index = find_named_host(scenario, name)) return *index;
  std::vector<std::string_view> names(scenario.hosts.size());
  std::ranges::transform(scenario.hosts, names.begin(), &HostSpec::name);
  throw InputError(fmt::format("--host {}: the [[hosts]] of scenario {} are [{}]", name,
                               scenario.name, fmt::join(names, ", ")));
}

std::optional<std::uint32_t> resolve_address(const HostSpec& host, bool is_optional) {
  std::error_code error;
  const std::vector<std::uint32_t> addresses = resolve_ipv4_addresses(host.address, error);
  if (error) {
    const std::string message = fmt::format("host {}: address = \"{}\" has no IPv4 address: {}",
                                            host.name, host.address, error.message());
    if (!is_optional) throw InputError(message);
    print_line("warning: " + message);
    return std::nullopt;
  }
  return addresses.front();
}

Endpoint make_endpoint(std::uint32_t address, std::uint16_t base_port, int offset) {
  const int port = base_port + offset;
  if (port < 1 || port > 65'535) {
    throw InputError(
        fmt::format("--base-port {}: the ports {}", base_port,
                    port < 1 ? "of replicas and API agents are below 1" : "exceed 65535"));
  }
  return {address, static_cast<std::uint16_t>(port)};
}

/// Each sequence of ports on an address can grow without shifting a port of another.
enum class PortSequence : std::uint8_t { registry, api_agent, added_controller, ascending };

PortSequence get_port_sequence(const Network& network, NodeAddress node) {
  if (node.role == Role::registry) return PortSequence::registry;
  if (node.role == Role::api_agent) return PortSequence::api_agent;
  return node.role == Role::controller && network.controllers[node.index].addition
             ? PortSequence::added_controller
             : PortSequence::ascending;
}

/// Added controllers count down from below the bundles' port. From `interleaved_offset` down, they
/// alternate with the other two descending sequences.
int get_port_offset(PortSequence sequence, int index) {
  constexpr int first_added_offset = -2;
  constexpr int interleaved_offset = -256;
  if (sequence == PortSequence::ascending) return index;
  if (sequence == PortSequence::added_controller) {
    if (first_added_offset - index > interleaved_offset) return first_added_offset - index;
    index -= first_added_offset - interleaved_offset;
  }
  return interleaved_offset - 3 * index - static_cast<int>(sequence);
}

void append_launcher(std::optional<std::uint32_t> address, std::uint16_t base_port,
                     std::vector<Endpoint>& endpoints) {
  endpoints.push_back(
      address ? make_endpoint(*address, base_port,
                              std::ranges::count(endpoints, *address, &Endpoint::ipv4_address))
              : Endpoint{});
}

/// A host keeps its address in `present` while its name has that address, or none. The machines
/// that share this one's address keep it in any case, because the local ports are bound.
std::vector<Endpoint> update_launcher_endpoints(std::span<const HostSpec> hosts,
                                                std::uint16_t base_port, const HostSetup& present) {
  const std::vector<Endpoint>& known = present.launcher_endpoints;
  std::vector<Endpoint> endpoints;
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    if (index >= known.size() || known[index].port == 0) {
      append_launcher(resolve_address(hosts[index], /*is_optional=*/true), base_port, endpoints);
      continue;
    }
    const std::uint32_t address = known[index].ipv4_address;
    const bool is_local = address == known[present.host_index].ipv4_address;
    append_launcher(
        is_local ? address : find_new_address(hosts[index].address, address).value_or(address),
        base_port, endpoints);
  }
  return endpoints;
}

/// On each address, the launchers have the first ports of the ascending sequence.
EndpointMap assign_endpoints(const Deployment& deployment, std::uint16_t base_port,
                             std::span<const Endpoint> launcher_endpoints) {
  std::map<std::pair<std::uint32_t, PortSequence>, int> port_counts;
  for (const Endpoint launcher : launcher_endpoints)
    ++port_counts[{launcher.ipv4_address, PortSequence::ascending}];
  // Nodes that were added to the running cluster come last, so that no other port changes.
  std::vector<NodeAddress> nodes = deployment.nodes;
  std::ranges::stable_sort(
      nodes, {}, [&](NodeAddress node) { return get_node_revision(deployment.network, node); });
  EndpointMap endpoints;
  for (const NodeAddress node : nodes) {
    const auto [address, launcher_port] = launcher_endpoints[deployment.get_host_index(node)];
    if (launcher_port == 0) {
      endpoints[node] = {};
      continue;
    }
    const PortSequence sequence = get_port_sequence(deployment.network, node);
    endpoints[node] = make_endpoint(address, base_port,
                                    get_port_offset(sequence, port_counts[{address, sequence}]++));
  }
  return endpoints;
}

/// A removed replica never starts, so its port can be in other use.
bool needs_socket(const Deployment& deployment, NodeAddress node, const HostSetup& host) {
  const std::optional<ControllerId> placement = deployment.network.find_placement(node);
  return deployment.get_host_index(node) == host.host_index &&
         !(placement && deployment.network.get_controller(*placement).is_removed);
}

void require_node_files(std::size_t node_count) {
  constexpr std::size_t spare_file_count = 64;
  require_open_file_limit(2 * node_count + spare_file_count);
}

/// Replaces each port 0 in `endpoints` with the port that the kernel chose.
SocketMap bind_node_sockets(const std::vector<NodeAddress>& nodes, EndpointMap& endpoints,
                            const LaunchOptions& options, MachineSetup& setup) {
  require_node_files(setup.local_node_count + nodes.size());
  SocketMap sockets;
  const ClusterDirectory directory(options.output_directory);
  for (const NodeAddress node : nodes) {
    if (endpoints[node].port != 0 && is_replica_locked(directory, node)) {
      // The holder of the lock can still have the port, so each later process binds it itself.
      sockets[node] = open_file("/dev/null", O_RDONLY);
      continue;
    }
    sockets[node] = bind_udp_socket(endpoints[node]);
    endpoints[node] = get_local_endpoint(sockets[node]);
  }
  setup.local_node_count += nodes.size();
  return sockets;
}

void warn_about_socket_buffers(const Network& network) {
  constexpr std::uint32_t min_affected_user_count = 100'000;
  constexpr std::uint64_t recommended_bytes = 4 << 20;
  std::uint64_t limit_bytes = 0;
  if (std::ifstream("/proc/sys/net/core/rmem_max") >> limit_bytes &&
      limit_bytes < recommended_bytes && network.user_count >= min_affected_user_count) {
    print_line(fmt::format("warning: net.core.rmem_max is {}; below {}, bursts are dropped",
                           limit_bytes, recommended_bytes));
  }
}

EndpointMap set_up_loopback(const Deployment& deployment, const LaunchOptions& options,
                            MachineSetup& setup) {
  setup.ipv4_address = asio::ip::address_v4::loopback().to_uint();
  setup.run_key = generate_key();
  EndpointMap endpoints;
  for (const NodeAddress node : deployment.nodes) endpoints[node] = {setup.ipv4_address, 0};
  setup.sockets = bind_node_sockets(deployment.nodes, endpoints, options, setup);
  return endpoints;
}

/// A machine without bundling still exchanges datagrams with all others, so no failure is fatal.
void start_bundling(std::size_t max_bytes, std::size_t node_count, HostSetup& host) {
  const Endpoint launcher = host.launcher_endpoints[host.host_index];
  const bool shares_address = std::ranges::count(host.launcher_endpoints, launcher.ipv4_address,
                                                 &Endpoint::ipv4_address) > 1;
  if (max_bytes == 0 || shares_address || launcher.port == 1) return;
  try {
    host.bundling = std::make_unique<HostBundling>(launcher, host.launcher_endpoints, max_bytes);
    host.bundling->set_node_count(node_count);
  } catch (const InputError& error) {
    print_line(fmt::format("warning: datagrams are not bundled: {}", error.what()));
  }
}

void extend_bundle_ports(const SocketMap& sockets, const MachineSetup& setup) {
  if (!setup.host || !setup.host->bundling) return;
  for (const auto& [node, socket] : sockets)
    setup.host->bundling->extend_port_range(setup.endpoints.at(node).port);
}

EndpointMap set_up_host(const Deployment& deployment, const LaunchOptions& options,
                        const ClusterDirectory& directory, MachineSetup& setup) {
  HostSetup& host = setup.host.emplace();
  host.host_index = find_host_index(deployment.scenario, options.host->name);
  const std::string scenario = options.state ? options.state->get_scenario_digest()
                                             : serialize_scenario(deployment.scenario);
  setup.run_key = derive_run_key(options, scenario);
  host.contact_key = read_contact_key(*options.host);
  const std::string run_identity =
      fmt::format("1:{:02x}", fmt::join(derive_key(setup.run_key, "identity"), ""));

  std::vector<NodeAddress> nodes = deployment.nodes;
  std::erase_if(nodes, [&](NodeAddress node) { return !needs_socket(deployment, node, host); });
  // The name of a lost machine can vanish with it. Before the first start, it is a mistake.
  host.launcher_endpoints = list_launcher_endpoints(
      deployment.scenario.hosts, options.host->base_port, [&](const HostSpec& each) {
        return each.name != options.host->name && ((options.state && !setup.is_first_start) ||
                                                   is_retired(each, deployment.scenario.changes));
      });
  EndpointMap endpoints =
      assign_endpoints(deployment, options.host->base_port, host.launcher_endpoints);
  setup.ipv4_address = host.launcher_endpoints[host.host_index].ipv4_address;
  // This fails while another launcher of this host is running, before any file has changed.
  host.launcher_socket = bind_udp_socket(host.launcher_endpoints[host.host_index]);
  setup.sockets = bind_node_sockets(nodes, endpoints, options, setup);
  for (const std::string& risk :
       list_colocation_risks(deployment.scenario, deployment.network, host.host_index)) {
    print_line("warning: " + risk);
  }
  start_bundling(options.host->bundle_bytes, nodes.size(), host);
  if (options.state) return endpoints;

  host.history = read_launcher_journal(directory.get_cluster_path());
  const bool is_rejoining = host.history.run_identity == run_identity &&
                            !std::filesystem::exists(directory.get_metrics_path());
  setup.is_first_start = !(is_rejoining && host.history.last_heartbeat) &&
                         std::chrono::system_clock::now() < options.host->start_time;
  if (!setup.is_first_start &&
      std::ranges::count(nodes, Role::terminal_host, &NodeAddress::role) > 0) {
    throw InputError(fmt::format(
        "--start-time {}: the run has begun, and host {} runs terminal hosts, which cannot restart",
        format_utc_time(options.host->start_time), options.host->name));
  }
  if (!is_rejoining) {
    directory.create_exclusively(scenario);
    check_system_call(::syncfs(open_file(directory.get_root(), O_RDONLY).get()), "syncfs");
  }
  host.journal =
      std::make_unique<LauncherJournal>(directory.get_cluster_path(), host.history, run_identity);
  return endpoints;
}

/// Machines that disagree on any of these values cannot exchange a datagram.
std::string format_run_key_context(const LaunchOptions& options, std::string_view scenario) {
  return fmt::format("run {} {} {} {}", format_utc_time(options.host->start_time),
                     options.host->base_port, options.policy, scenario);
}

KeyRing set_up_keys(const LaunchOptions& options, const ClusterDirectory& directory,
                    const Key& run_key) {
  if (!options.state) return {run_key, derive_token_key(run_key)};
  wire::PreviousKeys stored = directory.read_previous_keys();
  // Without a key file, each start has another run key, and stored tokens must stay valid.
  if (!options.host)
    return {run_key, options.state->load_or_store_token_key(derive_token_key(run_key)), stored};
  // The key file can be overwritten at any time, so it must not be the only copy of a key in use.
  KeyRing keys = load_host_keys(options);
  stored.clear_version();
  if (keys.get_previous_keys().SerializeAsString() != stored.SerializeAsString())
    directory.store_previous_keys(keys.get_previous_keys());
  return keys;
}

}  // namespace

bool is_host_unused(const Deployment& deployment, std::uint32_t host_index) {
  const auto is_own_node = [&](NodeAddress node) {
    return node.role != Role::api_agent && deployment.get_host_index(node) == host_index;
  };
  return deployment.is_optional({Role::api_agent, host_index}) &&
         std::ranges::none_of(deployment.nodes, is_own_node);
}

std::vector<Endpoint> list_launcher_endpoints(
    std::span<const HostSpec> hosts, std::uint16_t base_port,
    const std::function<bool(const HostSpec&)>& is_optional) {
  std::vector<Endpoint> endpoints;
  for (const HostSpec& host : hosts)
    append_launcher(resolve_address(host, is_optional(host)), base_port, endpoints);
  return endpoints;
}

void check_host_address(const HostSpec& host) { resolve_address(host, /*is_optional=*/false); }

Key derive_run_key(const LaunchOptions& options, std::string_view scenario) {
  return derive_key(read_key_file(options.host->key_file),
                    format_run_key_context(options, scenario));
}

Key read_contact_key(const HostOptions& host) {
  return derive_key(read_key_file(host.key_file), "first contact");
}

KeyRing load_host_keys(const LaunchOptions& options) {
  wire::PreviousKeys stored = ClusterDirectory(options.output_directory).read_previous_keys();
  const auto make_key_ring = [&] {
    const Key run_key = derive_key(read_key_file(options.host->key_file), stored.run_key_context());
    return KeyRing(run_key, derive_token_key(run_key), stored);
  };
  const std::string context = format_run_key_context(options, options.state->get_scenario_digest());
  if (!stored.entries().empty() && stored.run_key_context() != context) {
    if (make_key_ring().is_rotating()) {
      throw InputError(fmt::format(
          "--base-port {} or --policy {} differs from the last start, and the rotation to the key "
          "of --key-file is not complete; complete it with the previous options first",
          options.host->base_port, options.policy));
    }
    stored.clear_entries();
  }
  stored.set_run_key_context(context);
  return make_key_ring();
}

MachineSetup set_up_machine(const Deployment& deployment, const LaunchOptions& options) {
  const ClusterDirectory directory(options.output_directory);
  MachineSetup setup;
  if (const StateDirectory* const state = options.state) {
    const HostOptions host = options.host.value_or(HostOptions{"", state->get_start_time()});
    if (state->has_started()) state->check_restart(host.name, host.start_time);
    setup.is_first_start = state->is_first_start(options.host);
  }
  if (options.host) {
    setup.endpoints = set_up_host(deployment, options, directory, setup);
  } else {
    setup.endpoints = set_up_loopback(deployment, options, setup);
    if (!options.state) directory.create_exclusively(serialize_scenario(deployment.scenario));
  }
  setup.keys = set_up_keys(options, directory, setup.run_key);
  extend_bundle_ports(setup.sockets, setup);
  directory.write_network(deployment.network);
  directory.write_world(deployment.scenario);
  std::vector<NodeAddress> local_nodes;
  for (const auto& [node, socket] : setup.sockets) local_nodes.push_back(node);
  write_peer_files(directory, make_machine_config(deployment, options, setup), setup.keys,
                   local_nodes, deployment.nodes);
  warn_about_socket_buffers(deployment.network);
  return setup;
}

SocketMap bind_added_nodes(const Deployment& deployment, const LaunchOptions& options,
                           MachineSetup& setup) {
  EndpointMap assigned;
  std::vector<Endpoint> launcher_endpoints;
  if (options.host) {
    launcher_endpoints =
        update_launcher_endpoints(deployment.scenario.hosts, options.host->base_port, *setup.host);
    assigned = assign_endpoints(deployment, options.host->base_port, launcher_endpoints);
  }
  EndpointMap added;
  std::vector<NodeAddress> local_nodes;
  for (const NodeAddress node : deployment.nodes) {
    if (setup.endpoints.contains(node)) continue;
    added[node] = options.host ? assigned[node] : Endpoint{setup.ipv4_address, 0};
    if (!setup.host || needs_socket(deployment, node, *setup.host)) local_nodes.push_back(node);
  }
  SocketMap sockets = bind_node_sockets(local_nodes, added, options, setup);
  setup.endpoints.merge(added);
  // The name of another host can resolve again, or to another address.
  for (const auto& [node, endpoint] : assigned) {
    if (setup.endpoints.at(node).ipv4_address != setup.ipv4_address)
      setup.endpoints[node] = endpoint;
  }
  if (setup.host) setup.host->launcher_endpoints = std::move(launcher_endpoints);
  extend_bundle_ports(sockets, setup);
  if (setup.host && setup.host->bundling)
    setup.host->bundling->set_node_count(setup.local_node_count);
  return sockets;
}

void check_added_nodes(const Deployment& deployment, const MachineSetup& setup) {
  require_node_files(setup.local_node_count +
                     std::ranges::count_if(deployment.nodes, [&](NodeAddress node) {
                       return !setup.endpoints.contains(node) &&
                              (!setup.host || needs_socket(deployment, node, *setup.host));
                     }));
}

wire::ClusterConfig make_machine_config(const Deployment& deployment, const LaunchOptions& options,
                                        const MachineSetup& setup) {
  wire::ClusterConfig config =
      make_cluster_config(options.policy, deployment.scenario.tunables, setup.endpoints);
  if (setup.host && setup.host->bundling)
    config.set_forwarder_port(setup.host->bundling->get_outbound_port());
  if (options.state) config.set_min_term(options.state->get_min_term());
  config.set_run_end_us(deployment.scenario.run.duration.count());
  return config;
}

void write_peer_files(const ClusterDirectory& directory, const wire::ClusterConfig& config,
                      const KeyRing& keys, std::span<const NodeAddress> local_nodes,
                      std::span<const NodeAddress> peers) {
  directory.write_config(config);
  for (const NodeAddress node : local_nodes)
    directory.write_credential(node, keys.make_credential(node, peers));
}

}  // namespace skylease::runtime
