// The replicas that a restored machine learns of from the other machines' later backups.
#pragma once

#include <span>

#include "runtime/directories/state_directory.hpp"

namespace skylease::runtime {

/// Gives an empty log to each of `nodes` that is a replica of a region which was split off after
/// the backup of `state`. Without a file, its log would count as lost, although it is as old as
/// the rest of the backup. Call before `next` replaces `previous` in `state`; no node of `nodes`
/// may be running.
void create_restored_logs(const StateDirectory& state, const ClusterDirectory& directory,
                          const Network& previous, const Network& next,
                          std::span<const NodeAddress> nodes);

}  // namespace skylease::runtime
