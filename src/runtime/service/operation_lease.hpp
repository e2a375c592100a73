#pragma once

#include <filesystem>

#include "runtime/service/operator_socket.hpp"
#include "runtime/system/posix.hpp"

namespace skylease::runtime {

/// Holds this machine's operation lock for a command that runs on another machine.
class OperationLease {
 public:
  /// The lock is released if its command sends no request for this long, as after a crash.
  static constexpr Duration default_duration = 20s;

  OperationLease(asio::io_context& io, std::filesystem::path state_directory,
                 Duration duration = default_duration)
      : directory_(std::move(state_directory)), duration_(duration), timer_(io) {}

  /// Throws InputError if another operation has the lock.
  void acquire(const std::string& operation_id);
  /// Throws `std::runtime_error` unless `operation_id` has the lock.
  void renew(const std::string& operation_id);
  /// Has no effect unless `operation_id` has the lock.
  void release(const std::string& operation_id);

 private:
  std::filesystem::path directory_;
  Duration duration_;
  asio::steady_timer timer_;
  FileDescriptor lock_;
  std::string operation_id_;
};

/// Throws InputError if another operation has the lock of `state_directory`.
FileDescriptor lock_operations(const std::filesystem::path& state_directory);

}  // namespace skylease::runtime
