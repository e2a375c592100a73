#include "runtime/directories/replica_locks.hpp"

#include <fcntl.h>

#include "deployment/node_set.hpp"

namespace skylease::runtime {
namespace {

/// Byte N is the lock of the replica with the node key N.
constexpr const char* lock_name = "replicas.lock";

FileDescriptor open_locks(const ClusterDirectory& directory, NodeAddress node) {
  const std::filesystem::path path = directory.get_root() / lock_name;
  if (!is_replica(node.role) || !std::filesystem::exists(path)) return {};
  return open_file(path, O_RDWR);
}

struct flock describe_lock(NodeAddress node) {
  return {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = to_filter_key(node), .l_len = 1};
}

}  // namespace

void create_replica_locks(const ClusterDirectory& directory) {
  open_file(directory.get_root() / lock_name, O_RDONLY | O_CREAT);
}

FileDescriptor lock_replica(const ClusterDirectory& directory, NodeAddress node) {
  FileDescriptor file = open_locks(directory, node);
  struct flock lock = describe_lock(node);
  if (file.get() >= 0)
    check_system_call(TEMP_FAILURE_RETRY(::fcntl(file.get(), F_OFD_SETLKW, &lock)), lock_name);
  return file;
}

bool is_replica_locked(const ClusterDirectory& directory, NodeAddress node) {
  const FileDescriptor file = open_locks(directory, node);
  if (file.get() < 0) return false;
  struct flock lock = describe_lock(node);
  check_system_call(::fcntl(file.get(), F_OFD_GETLK, &lock), lock_name);
  return lock.l_type != F_UNLCK;
}

}  // namespace skylease::runtime
