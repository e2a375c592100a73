// What every part of the launcher of `up` shares.
#pragma once

#include "runtime/directories/state_directory.hpp"
#include "runtime/launcher/fault_executor.hpp"
#include "runtime/launcher/machine_setup.hpp"
#include "runtime/launcher/progress_printer.hpp"
#include "runtime/service/answer_gatherer.hpp"

namespace skylease::runtime {

struct ServiceEnvironment {
  asio::io_context& io;
  const RunClock& clock;
  const LaunchOptions& options;
  Deployment& deployment;
  StateDirectory& state;
  const ClusterDirectory& directory;
  MachineSetup& setup;
  Supervisor& supervisor;
  HostChannel* hosts;  ///< Null on one machine.
  ProcessObserver& observer;
  FaultSchedule& schedule;
  FaultExecutor& executor;
  ProgressPrinter& progress;
  AnswerGatherer& gatherer;  ///< Its handlers must not use the disk.
  /// See `Service::run_disk_task`. Only the main loop may call it.
  std::function<void(const std::function<void()>&)> run_disk_task;

  /// Logs an exception of `step`. If that left the main loop, it would stop every local node.
  void run_step(std::string_view description, const std::function<void()>& step) const try {
    step();
  } catch (const std::exception& error) {
    progress.print_timed_line("cannot " + std::string(description) + ": " + error.what());
  }

  std::vector<NodeAddress> list_terminal_hosts() const {
    std::vector<NodeAddress> nodes = supervisor.list_nodes();
    std::erase_if(nodes, [](NodeAddress node) { return node.role != Role::terminal_host; });
    return nodes;
  }

  Time get_time() const { return clock.get_time(); }
  std::uint32_t get_host_index() const { return setup.host ? setup.host->host_index : 0; }
};

}  // namespace skylease::runtime
