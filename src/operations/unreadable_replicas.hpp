// Whether a backup is complete without the replicas whose disk cannot be read.
#pragma once

#include <map>

#include "runtime/directories/cluster_directory.hpp"

namespace skylease::operations {

/// The read error of each data directory.
using UnreadableReplicas = std::map<std::filesystem::path, std::string>;

UnreadableReplicas find_unreadable_replicas(const runtime::ClusterDirectory& state);

/// Throws `std::runtime_error` unless a majority of each region of `omitted` has an intact log, in
/// `backup` or on another machine. Every committed entry is then in one of these logs.
void check_omitted_replicas(const runtime::ClusterDirectory& state,
                            const runtime::ClusterDirectory& backup,
                            const UnreadableReplicas& omitted);

}  // namespace skylease::operations
