// The files of one machine that belong in a backup.
#pragma once

#include "runtime/directories/cluster_directory.hpp"
#include "runtime/directories/data_directory.hpp"

namespace skylease::runtime {

/// What a crash of the machine at one instant would leave, without history and logs. The names are
/// relative to the state directory.
struct StateSnapshot {
  std::map<std::string, FrozenFile> files;
  /// The read error of each omitted data directory of a replica, and of omitted service records.
  std::map<std::string, std::string> unreadable_replicas;
};

/// The cluster may be running. `temporary_directory` needs room for the service records, and is by
/// default the system's. See `open_consistent_files` for `timeout`.
StateSnapshot open_state_snapshot(const std::filesystem::path& state_directory, Duration timeout,
                                  const std::filesystem::path& temporary_directory = {});

}  // namespace skylease::runtime
