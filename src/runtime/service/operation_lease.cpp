#include "runtime/service/operation_lease.hpp"

#include <fmt/format.h>

#include "core/errors.hpp"
#include "runtime/directories/state_directory.hpp"

namespace skylease::runtime {

FileDescriptor lock_operations(const std::filesystem::path& state_directory) {
  FileDescriptor lock = try_lock_file(state_directory / operation_lock_name);
  if (lock.get() < 0) {
    throw InputError(
        fmt::format("--state {}: another operation is in progress", state_directory.string()));
  }
  return lock;
}

void OperationLease::acquire(const std::string& operation_id) {
  lock_ = lock_operations(directory_);
  operation_id_ = operation_id;
  renew(operation_id);
}

void OperationLease::renew(const std::string& operation_id) {
  if (lock_.get() < 0 || operation_id != operation_id_)
    throw std::runtime_error("the operation's lock has expired, or the launcher has restarted");
  timer_.expires_after(duration_);
  timer_.async_wait([this](std::error_code error) {
    // A handler that was already queued cannot be cancelled by a renewal.
    if (!error && timer_.expiry() <= std::chrono::steady_clock::now()) lock_ = {};
  });
}

void OperationLease::release(const std::string& operation_id) {
  if (operation_id == operation_id_) lock_ = {};
}

}  // namespace skylease::runtime
