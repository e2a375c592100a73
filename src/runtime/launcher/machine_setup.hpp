#pragma once

#include <optional>
#include <vector>

#include "runtime/hosts/host_bundling.hpp"
#include "runtime/launcher/launcher.hpp"
#include "runtime/launcher/launcher_journal.hpp"
#include "runtime/launcher/supervisor.hpp"
#include "runtime/network/keys.hpp"

namespace skylease::runtime {

/// The part of `MachineSetup` that only a run on several machines has.
struct HostSetup {
  std::size_t host_index = 0;
  std::vector<Endpoint> launcher_endpoints;  ///< By host index.
  FileDescriptor launcher_socket;
  std::unique_ptr<LauncherJournal> journal;
  LauncherHistory history;
  std::unique_ptr<HostBundling> bundling;  ///< Null if all datagrams go directly.
};

struct MachineSetup {
  std::uint32_t ipv4_address = 0;
  Key run_key{};
  Key token_key{};
  EndpointMap endpoints;
  SocketMap sockets;
  std::size_t local_node_count = 0;
  /// False if the machine joins a run that has already started.
  bool is_first_start = true;
  std::optional<HostSetup> host;
};

/// Binds this machine's sockets, and then writes the files that its nodes read.
MachineSetup set_up_machine(const Deployment& deployment, const LaunchOptions& options);
/// Adds the nodes that `deployment` has gained to `setup`, and returns the local ones' sockets.
SocketMap bind_added_nodes(const Deployment& deployment, const LaunchOptions& options,
                           MachineSetup& setup);
/// Writes the endpoints of all nodes and the keys of `local_nodes`.
void write_peer_files(const Deployment& deployment, const LaunchOptions& options,
                      const MachineSetup& setup, const std::vector<NodeAddress>& local_nodes);

}  // namespace skylease::runtime
