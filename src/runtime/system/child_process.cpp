#include "runtime/system/child_process.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstring>

#include "core/errors.hpp"

namespace skylease::runtime {
namespace {

/// Runs between vfork and exec, so it must not allocate or return. The last of `descriptors` is
/// the program.
[[noreturn]] void execute_child(pid_t parent, char* const* arguments, char* const* environment,
                                std::span<const FileDescriptor> descriptors) {
  const std::size_t program_index = descriptors.size() - 1;
  bool is_ready =
      ::prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && ::getppid() == parent && ::setpgid(0, 0) == 0;
  for (std::size_t index = 0; is_ready && index < descriptors.size(); ++index) {
    is_ready = ::dup3(descriptors[index].get(), index, index == program_index ? O_CLOEXEC : 0) >= 0;
  }
  // Libraries in the launcher open sockets without O_CLOEXEC.
  ::closefrom(static_cast<int>(descriptors.size()));
  if (is_ready) ::fexecve(static_cast<int>(program_index), arguments, environment);
  ::_exit(127);
}

// posix_spawn cannot set the parent-death signal, and fork copies the launcher's page tables.
[[gnu::noinline]] pid_t fork_child(char* const* arguments, char* const* environment,
                                   std::span<const FileDescriptor> descriptors) {
  const pid_t parent = ::getpid();
  const pid_t pid = ::vfork();
  if (pid == 0) execute_child(parent, arguments, environment, descriptors);
  return pid;
}

}  // namespace

pid_t spawn_child(const FileDescriptor& program, std::vector<std::string> arguments,
                  std::span<const int> descriptors, std::vector<std::string> variables) {
  std::vector<char*> argument_pointers{program_invocation_name};
  for (std::string& argument : arguments) argument_pointers.push_back(argument.data());
  argument_pointers.push_back(nullptr);

  std::vector<char*> environment;
  for (char** variable = environ; *variable != nullptr; ++variable)
    environment.push_back(*variable);
  for (std::string& variable : variables) environment.push_back(variable.data());
  environment.push_back(nullptr);

  // Copies above the child's range cannot be overwritten before they are used.
  std::vector<FileDescriptor> copies;
  const auto add_copy = [&](int descriptor) {
    copies.emplace_back(check_system_call(
        ::fcntl(descriptor, F_DUPFD_CLOEXEC, static_cast<int>(descriptors.size() + 1)), "fcntl"));
  };
  std::ranges::for_each(descriptors, add_copy);
  add_copy(program.get());
  return check_system_call(fork_child(argument_pointers.data(), environment.data(), copies),
                           "cannot start a process");
}

std::string describe_wait_status(int status) {
  if (WIFEXITED(status)) return fmt::format("exited with status {}", WEXITSTATUS(status));
  return fmt::format("was terminated by signal {} ({})", WTERMSIG(status),
                     ::strsignal(WTERMSIG(status)));
}

Duration read_cpu_time(pid_t pid) {
  clockid_t clock = 0;
  timespec time{};
  if (::clock_getcpuclockid(pid, &clock) == 0) ::clock_gettime(clock, &time);
  return std::chrono::floor<Duration>(time.tv_sec * 1s + time.tv_nsec * 1ns);
}

void require_open_file_limit(std::size_t count) {
  rlimit limit{};
  check_system_call(::getrlimit(RLIMIT_NOFILE, &limit), "getrlimit");
  if (limit.rlim_max < count) {
    throw InputError(
        fmt::format("this run needs {} open files, but the hard limit (ulimit -Hn) is {}", count,
                    limit.rlim_max));
  }
  limit.rlim_cur = std::max<rlim_t>(limit.rlim_cur, count);
  check_system_call(::setrlimit(RLIMIT_NOFILE, &limit), "setrlimit");
}

}  // namespace skylease::runtime
