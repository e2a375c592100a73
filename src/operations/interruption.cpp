#include "operations/interruption.hpp"

#include <atomic>
#include <csignal>
#include <cstdio>
#include <stdexcept>

namespace skylease::operations {
namespace {

std::atomic<int> pending_signal = 0;

void defer_signal(int signal_number) {
  pending_signal = signal_number;
  std::signal(signal_number, SIG_DFL);
}

void raise_pending_signal() {
  if (pending_signal == 0) return;
  std::fflush(stdout);
  std::raise(pending_signal);
}

}  // namespace

void run_interruptibly(const std::function<void()>& operation) {
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    // `nohup` and a shell's background jobs ignore some.
    if (std::signal(signal_number, defer_signal) == SIG_IGN) std::signal(signal_number, SIG_IGN);
  }
  try {
    operation();
  } catch (const std::exception&) {
    raise_pending_signal();
    throw;
  }
  raise_pending_signal();
}

void throw_if_interrupted() {
  if (pending_signal != 0) throw std::runtime_error("the command was interrupted");
}

}  // namespace skylease::operations
