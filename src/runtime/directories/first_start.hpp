// The steps of a first `up` that precede `state.bin`. After a crash or a failed write at any of
// them, the next `up` starts over.
#pragma once

#include <span>

#include "core/node.hpp"
#include "runtime/directories/cluster_directory.hpp"

namespace skylease::runtime {

/// Creates the layout of a state directory, and discards that of an incomplete first start. Throws
/// InputError rather than remove a node's data or any other file.
void create_state_layout(const ClusterDirectory& directory, std::string_view serialized_scenario);

/// Durably stores a log without entries in the data directory `path`.
void create_empty_log(const std::filesystem::path& path);

/// Whether `disk` has an intact log that never had an entry.
bool has_empty_log(const DiskImage& disk);

/// Gives an empty log to each of `nodes` that is an initial member of its group. Without a file,
/// its log would count as lost after a crash that precedes its first write.
void create_initial_logs(const ClusterDirectory& directory, const Network& network,
                         std::span<const NodeAddress> nodes);

}  // namespace skylease::runtime
