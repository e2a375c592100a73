#pragma once

#include <sys/types.h>

#include <cstddef>
#include <span>
#include <string>
#include <vector>

#include "core/time.hpp"
#include "runtime/system/posix.hpp"

namespace skylease::runtime {

/// Executes `program` with `arguments`. Descriptor i of the child is `descriptors[i]`.
///
/// The kernel kills the child, even a stopped one, when the calling thread exits. The child has its
/// own process group, so Ctrl-C reaches only the caller. `variables` ("NAME=value") follow the
/// inherited environment.
pid_t spawn_child(const FileDescriptor& program, std::vector<std::string> arguments,
                  std::span<const int> descriptors, std::vector<std::string> variables);

/// Returns a phrase such as "exited with status 2" for a status from `waitpid`.
std::string describe_wait_status(int status);

/// Returns the CPU time of all threads of a child that has not been reaped.
Duration read_cpu_time(pid_t pid);

/// Raises the soft limit of open files. Throws InputError if the hard limit is below `count`.
void require_open_file_limit(std::size_t count);

}  // namespace skylease::runtime
