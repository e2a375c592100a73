#include "runtime/system/daemon.hpp"

#include <fcntl.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <cstdio>

#include "runtime/system/child_process.hpp"
#include "runtime/system/posix.hpp"

namespace skylease::runtime {
namespace {

/// No message contains this byte.
constexpr char detach_marker = '\0';

void redirect_output(const FileDescriptor& file) {
  check_system_call(::dup2(file.get(), STDOUT_FILENO), "dup2");
  check_system_call(::dup2(file.get(), STDERR_FILENO), "dup2");
}

FileDescriptor open_log_file(const std::filesystem::path& path) try {
  return open_file(path, O_WRONLY | O_APPEND | O_CREAT);
} catch (const std::system_error& error) {
  std::fprintf(stderr, "warning: discarding the output for the log %s\n", error.what());
  return open_file("/dev/null", O_WRONLY);
}

}  // namespace

void ignore_hangup_signals() {
  for (const int signal : {SIGHUP, SIGPIPE}) std::signal(signal, SIG_IGN);
}

DaemonStart fork_daemon() {
  std::array<int, 2> ends{};
  check_system_call(::pipe2(ends.data(), O_CLOEXEC), "pipe2");
  const FileDescriptor input(ends[0]);
  FileDescriptor output(ends[1]);
  const pid_t pid = check_system_call(::fork(), "fork");
  if (pid == 0) {
    ::setsid();
    check_system_call(::dup2(open_file("/dev/null", O_RDONLY).get(), STDIN_FILENO), "dup2");
    redirect_output(output);
    return {.is_daemon = true};
  }
  output = FileDescriptor();
  for (char byte = 0; TEMP_FAILURE_RETRY(::read(input.get(), &byte, 1)) == 1;) {
    if (byte == detach_marker) return {};
    std::fputc(byte, stderr);
  }
  int status = 0;
  check_system_call(TEMP_FAILURE_RETRY(::waitpid(pid, &status, 0)), "waitpid");
  if (!WIFEXITED(status)) throw std::runtime_error("the launcher " + describe_wait_status(status));
  return {.exit_status = WEXITSTATUS(status)};
}

void redirect_output_to_log(const std::filesystem::path& path) {
  redirect_output(open_log_file(path));
}

void detach_daemon(const std::filesystem::path& log_path) {
  const FileDescriptor log = open_log_file(log_path);
  static bool is_detached = false;
  if (!std::exchange(is_detached, true)) std::fputc(detach_marker, stderr);
  redirect_output(log);
}

}  // namespace skylease::runtime
