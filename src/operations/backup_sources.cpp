#include "operations/backup_sources.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <future>

#include "core/errors.hpp"
#include "operations/cluster_client.hpp"
#include "runtime/directories/state_snapshot.hpp"
#include "runtime/service/snapshot_server.hpp"

namespace skylease::operations {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;

void read_frozen_chunks(const runtime::FrozenFile& file, const ChunkHandler& handle_chunk) {
  constexpr std::size_t chunk_bytes = 1 << 20;
  for (std::size_t offset = 0; offset < file.size; offset += chunk_bytes)
    handle_chunk(file.read_bytes(offset, chunk_bytes));
}

MachineSnapshot make_remote_snapshot(const fs::path& state_directory, const std::string& host_name,
                                     const Json& answer, Duration timeout) {
  MachineSnapshot snapshot{.host_name = host_name,
                           .unreadable_replicas = answer.at("unreadable_replicas")};
  for (const auto& entry : answer.at("sizes").items()) snapshot.file_names.push_back(entry.key());
  snapshot.read_file = [=](const std::string& name, const ChunkHandler& handle_chunk) {
    Json request = {{"command", "read_snapshot"}, {"id", answer.at("id")}, {"name", name}};
    for (std::size_t offset = 0; offset < answer.at("sizes").at(name);) {
      request["offset"] = offset;
      std::string chunk;
      try {
        chunk = runtime::decode_snapshot_chunk(
            send_host_request(state_directory, host_name, request, timeout));
      } catch (const std::runtime_error& error) {
        throw std::runtime_error(
            fmt::format("cannot read {} of host {}: {}", name, host_name, error.what()));
      }
      handle_chunk(chunk);
      offset += chunk.size();
    }
  };
  return snapshot;
}

}  // namespace

void read_chunks(const fs::path& path, const ChunkHandler& handle_chunk) {
  runtime::FrozenFile file;
  try {
    file = {runtime::open_file(path, O_RDONLY), fs::file_size(path)};
  } catch (const std::system_error& error) {
    throw InputError(fmt::format("cannot read {}: {}", path.string(), error.code().message()));
  }
  read_frozen_chunks(file, handle_chunk);
}

MachineSnapshot open_local_snapshot(const fs::path& state_directory, Duration timeout,
                                    const fs::path& temporary_directory) {
  const auto state = std::make_shared<runtime::StateSnapshot>(
      runtime::open_state_snapshot(state_directory, timeout, temporary_directory));
  MachineSnapshot snapshot{.read_file =
                               [state](const std::string& name, const ChunkHandler& handle_chunk) {
                                 read_frozen_chunks(state->files.at(name), handle_chunk);
                               },
                           .unreadable_replicas = state->unreadable_replicas};
  for (const auto& [name, file] : state->files) snapshot.file_names.push_back(name);
  return snapshot;
}

ClusterSnapshot open_cluster_snapshot(const fs::path& state_directory, Duration timeout,
                                      const fs::path& temporary_directory) {
  ClusterSnapshot cluster;
  ClusterClient(state_directory, timeout).wait_for([&]() -> std::optional<std::string> {
    std::vector<Host> hosts = list_hosts(state_directory);
    // A retirement moves only the controllers. A restore needs the machine for its other nodes.
    for (Host& host : hosts) host.is_retired &= host.is_unused;
    const Json version_request = {{"command", "get_layout_version"}};
    const HostResults before = broadcast_request(state_directory, hosts, version_request, timeout);
    std::erase_if(hosts, [&](const Host& host) { return !before.results.contains(host.name); });
    std::vector<Host> remote_hosts = hosts;
    std::erase_if(remote_hosts, std::mem_fn(&Host::is_local));

    auto local = std::async(std::launch::async, open_local_snapshot, state_directory, timeout,
                            temporary_directory);
    HostResults answers =
        broadcast_request(state_directory, remote_hosts, {{"command", "open_snapshot"}}, timeout);
    cluster = {{local.get()}, before.errors};
    cluster.host_errors.merge(answers.errors);
    for (const auto& [name, answer] : answers.results)
      cluster.machines.push_back(make_remote_snapshot(state_directory, name, answer, timeout));

    if (broadcast_request(state_directory, hosts, version_request, timeout).results ==
        before.results)
      return std::nullopt;
    return "the network or the layout is changing";
  });
  return cluster;
}

}  // namespace skylease::operations
