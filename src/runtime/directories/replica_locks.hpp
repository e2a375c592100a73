// A process that waits for a hung disk does not exit, even after SIGKILL, and its last system call
// can complete at any later time. It holds the lock of its replica until then, so its launcher can
// exit without it.
#pragma once

#include "runtime/directories/cluster_directory.hpp"
#include "runtime/system/posix.hpp"

namespace skylease::runtime {

/// The locks are in one file outside the replicas' disks. Without that file, they have no effect.
void create_replica_locks(const ClusterDirectory& directory);

/// Waits until no other descriptor holds the lock of `node`. The result holds it, and is empty
/// unless `node` is a replica.
FileDescriptor lock_replica(const ClusterDirectory& directory, NodeAddress node);
bool is_replica_locked(const ClusterDirectory& directory, NodeAddress node);

}  // namespace skylease::runtime
