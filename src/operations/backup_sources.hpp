// Reads the snapshots of all machines for a backup.
#pragma once

#include <functional>

#include "operations/host_requests.hpp"

namespace skylease::operations {

struct MachineSnapshot {
  std::string host_name;  ///< Empty for the machine of the command.
  std::vector<std::string> file_names;
  std::function<std::string(const std::string& name)> read_file;
  /// See `runtime::StateSnapshot`.
  std::map<std::string, std::string> unreadable_replicas;
};

struct ClusterSnapshot {
  std::vector<MachineSnapshot> machines;
  HostErrors host_errors;
};

/// See `runtime::open_state_snapshot`.
MachineSnapshot open_local_snapshot(const std::filesystem::path& state_directory, Duration timeout,
                                    const std::filesystem::path& temporary_directory);
/// Opens the snapshots of all machines at once, and again if a machine's network or layout changes
/// meanwhile. Requires that the launcher of `state_directory` runs.
ClusterSnapshot open_cluster_snapshot(const std::filesystem::path& state_directory,
                                      Duration timeout,
                                      const std::filesystem::path& temporary_directory);

}  // namespace skylease::operations
