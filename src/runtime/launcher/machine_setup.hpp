#pragma once

#include <optional>
#include <vector>

#include "runtime/hosts/host_bundling.hpp"
#include "runtime/launcher/launcher.hpp"
#include "runtime/launcher/launcher_journal.hpp"
#include "runtime/launcher/supervisor.hpp"
#include "runtime/network/key_ring.hpp"

namespace skylease::runtime {

/// The part of `MachineSetup` that only a run on several machines has.
struct HostSetup {
  std::size_t host_index = 0;
  std::vector<Endpoint> launcher_endpoints;  ///< By host index.
  Key contact_key{};  ///< Of the newest key file; see runtime/service/first_contact.hpp.
  FileDescriptor launcher_socket;
  std::unique_ptr<LauncherJournal> journal;
  LauncherHistory history;
  std::unique_ptr<HostBundling> bundling;  ///< Null if all datagrams go directly.
};

struct MachineSetup {
  std::uint32_t ipv4_address = 0;
  Key run_key{};  ///< At the start of the launcher.
  KeyRing keys;
  EndpointMap endpoints;
  SocketMap sockets;
  std::size_t local_node_count = 0;
  /// False if the machine joins a run that has already started.
  bool is_first_start = true;
  std::optional<HostSetup> host;
};

/// A host whose name does not resolve gets port 0 if `is_optional`, and causes InputError
/// otherwise.
std::vector<Endpoint> list_launcher_endpoints(
    std::span<const HostSpec> hosts, std::uint16_t base_port,
    const std::function<bool(const HostSpec&)>& is_optional);
/// Whether the machine is retired, and has no node besides its API agent.
bool is_host_unused(const Deployment& deployment, std::uint32_t host_index);
/// Throws InputError unless the address of `host` resolves on this machine.
void check_host_address(const HostSpec& host);

/// Reads the key file of `options.host`. `scenario` identifies the scenario.
Key derive_run_key(const LaunchOptions& options, std::string_view scenario);
/// Unlike a run key, it depends only on the key file.
Key read_contact_key(const HostOptions& host);
inline Key derive_token_key(const Key& run_key) { return derive_key(run_key, "admission tokens"); }
/// Returns the keys of a state directory with `--host`. The key file has the newest one.
KeyRing load_host_keys(const LaunchOptions& options);
/// Binds this machine's sockets, and then writes the files that its nodes read.
MachineSetup set_up_machine(const Deployment& deployment, const LaunchOptions& options);
/// Adds the nodes that `deployment` has gained to `setup`, and returns the local ones' sockets.
/// Also adopts the new addresses of other hosts. Has no effect if it throws.
SocketMap bind_added_nodes(const Deployment& deployment, const LaunchOptions& options,
                           MachineSetup& setup);
/// Throws InputError if this machine cannot open the sockets that `bind_added_nodes` needs.
void check_added_nodes(const Deployment& deployment, const MachineSetup& setup);
wire::ClusterConfig make_machine_config(const Deployment& deployment, const LaunchOptions& options,
                                        const MachineSetup& setup);
/// Writes `config`, and the keys that `local_nodes` share with `peers`.
void write_peer_files(const ClusterDirectory& directory, const wire::ClusterConfig& config,
                      const KeyRing& keys, std::span<const NodeAddress> local_nodes,
                      std::span<const NodeAddress> peers);

}  // namespace skylease::runtime
