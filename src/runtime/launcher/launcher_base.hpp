#pragma once

#include <asio/signal_set.hpp>
#include <memory>

#include "runtime/launcher/cluster_control.hpp"
#include "runtime/launcher/fault_executor.hpp"
#include "runtime/launcher/machine_setup.hpp"
#include "runtime/launcher/pause_monitor.hpp"
#include "runtime/launcher/progress_printer.hpp"
#include "runtime/network/held_datagram_sender.hpp"

namespace skylease::runtime {

class UsageService;

/// Makes SIGINT and SIGTERM end the run in order.
class InterruptListener {
 public:
  explicit InterruptListener(asio::io_context& io) : signals_(io, SIGINT, SIGTERM) {
    signals_.async_wait(
        [this](std::error_code error, int /*signal*/) { is_interrupted_ = !error; });
  }
  bool is_interrupted() const { return is_interrupted_; }

 private:
  asio::signal_set signals_;
  bool is_interrupted_ = false;
};

/// Returns the mean number of busy cores between two results of `Supervisor::read_cpu_times`.
/// The registry and the API agents count as controllers.
CpuCores get_cpu_cores(const PerRole<Duration>& first, const PerRole<Duration>& last,
                       Duration elapsed);

/// What the launchers of `run` and `up` share: one machine's clock, processes and fault schedule.
class LauncherBase {
 protected:
  /// `deployment` must outlive the launcher. `end` is `infinite_time` if only a request ends it.
  LauncherBase(const Deployment& deployment, const LaunchOptions& options, Time end);
  ~LauncherBase();

  /// A failed node aborts only a run that has an end.
  bool should_abort() const {
    return interrupt_.is_interrupted() ||
           (end_ != infinite_time && !supervisor_.get_failures().empty());
  }
  void wait_until(Time time);
  /// Starts all processes, and waits until they have read their files.
  void load_nodes(bool first_start);
  /// Sets the clock of a first start, and returns when its nodes are due to start.
  void wait_for_start_time();
  void align_clock(Time min_time = Time::min());
  double get_clock_error_ms() const;
  /// Makes the cluster available to other threads, and starts to keep service records. `state` is
  /// that of `up`.
  void open_control(const StateDirectory* state = nullptr);
  /// Executes the fault steps up to `time`, and the tasks of other threads.
  void run_due_work(Time time);
  /// Each machine records the faults of its own nodes, and the first one those without a node.
  bool is_local_fault(const FaultRecord& fault) const;

  const Deployment& deployment_;
  ClusterDirectory directory_;
  Time end_;
  MachineSetup setup_;
  LauncherJournal* journal_;
  /// In a run on one machine, time 0 is chosen only once all nodes have loaded.
  RunClock clock_;
  asio::io_context io_;
  InterruptListener interrupt_{io_};
  Supervisor supervisor_;
  PauseMonitor pauses_{io_, clock_, supervisor_};
  std::unique_ptr<HostChannel> host_channel_;
  ProcessObserver observer_;
  FaultSchedule schedule_;
  FaultExecutor executor_;
  HeldDatagramSender held_datagrams_;
  ProgressPrinter progress_;
  decltype(LaunchOptions::start_handler) start_handler_;
  std::shared_ptr<ClusterControl> control_;
  std::unique_ptr<UsageService> usage_;  ///< From `open_control` on.

 private:
  Time correct_clock_drift();

  RepeatingTimer drift_timer_{io_, clock_, [this] { return correct_clock_drift(); }};
};

}  // namespace skylease::runtime
