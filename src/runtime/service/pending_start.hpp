// An `up` that repeats its start, and so has no operator socket yet.
#pragma once

#include <optional>

#include "runtime/system/posix.hpp"

namespace skylease::runtime {

/// Whether `error` is that of a write which lacked space or quota.
bool is_disk_full_error(const std::exception& error);

/// While the result is open, `find_pending_start` returns this process to other processes. Throws
/// InputError if another process is starting the state directory `root`.
FileDescriptor lock_pending_start(const std::filesystem::path& root);
/// The result is 0 for a process in another PID namespace.
std::optional<pid_t> find_pending_start(const std::filesystem::path& root);

}  // namespace skylease::runtime
