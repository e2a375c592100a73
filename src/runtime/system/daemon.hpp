// Moves the launcher of `skylease up` into the background.
#pragma once

#include <filesystem>
#include <optional>

#include "runtime/system/posix.hpp"

namespace skylease::runtime {

struct DaemonStart {
  bool is_daemon = false;
  /// In the caller: the exit status of a daemon that ended without detaching.
  std::optional<int> exit_status;
};

/// Lets this process and its later children outlive their terminal and the readers of their output.
/// Writes to those then fail instead.
void ignore_hangup_signals();

/// Forks, so no other thread may exist. The child returns at once, in a new session. The caller
/// copies the child's output to its own standard error, and returns when the child has detached.
DaemonStart fork_daemon();
/// Called by the daemon, once or more. Its further output is appended to `log_path`.
void detach_daemon(const std::filesystem::path& log_path);

/// Appends the further output of this process to `path`. If that cannot be opened, it prints a
/// warning and discards the output.
void redirect_output_to_log(const std::filesystem::path& path);

}  // namespace skylease::runtime
