// Reads the snapshots of all machines for a backup.
#pragma once

#include <functional>

#include "operations/host_requests.hpp"

namespace skylease::operations {

/// Gets a file in order, in parts of bounded size. The service records can have gigabytes.
using ChunkHandler = std::function<void(std::string_view chunk)>;

struct MachineSnapshot {
  std::string host_name;  ///< Empty for the machine of the command.
  std::vector<std::string> file_names;
  std::function<void(const std::string& name, const ChunkHandler& handle_chunk)> read_file;
  /// See `runtime::StateSnapshot`.
  std::map<std::string, std::string> unreadable_replicas;
};

struct ClusterSnapshot {
  std::vector<MachineSnapshot> machines;
  HostErrors host_errors;
};

void read_chunks(const std::filesystem::path& path, const ChunkHandler& handle_chunk);

/// See `runtime::open_state_snapshot`.
MachineSnapshot open_local_snapshot(const std::filesystem::path& state_directory, Duration timeout,
                                    const std::filesystem::path& temporary_directory);
/// Opens the snapshots of all machines at once, and again if a machine's network or layout changes
/// meanwhile. Requires that the launcher of `state_directory` runs.
ClusterSnapshot open_cluster_snapshot(const std::filesystem::path& state_directory,
                                      Duration timeout,
                                      const std::filesystem::path& temporary_directory);

}  // namespace skylease::operations
