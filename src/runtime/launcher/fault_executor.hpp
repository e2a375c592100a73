#pragma once

#include <set>
#include <vector>

#include "deployment/fault_schedule.hpp"
#include "runtime/launcher/disk_replacement.hpp"
#include "runtime/launcher/process_observer.hpp"

namespace skylease::runtime {

using DiskReplacements = std::map<NodeAddress, std::shared_ptr<DiskReplacement>>;

/// Runs the fault schedule and applies its commands to the nodes of this machine.
class FaultExecutor {
 public:
  /// `journal` is null in a run on one machine.
  FaultExecutor(const RunClock& clock, FaultSchedule& schedule, ProcessObserver& observer,
                Supervisor& supervisor, const ClusterDirectory& directory, LauncherJournal* journal)
      : clock_(clock),
        schedule_(schedule),
        observer_(observer),
        supervisor_(supervisor),
        directory_(directory),
        journal_(journal) {}

  /// Sends the `start` command to a spawned node.
  void start_node(NodeAddress node);
  /// Spawns and starts a node that has no process.
  void restart_node(NodeAddress node);
  /// Executes the steps that are scheduled up to `time`. A node in `replacements` gets that
  /// instead of an erasure of its disk.
  void execute_steps(Time time, const DiskReplacements& replacements = {});

  /// Advances the schedule to `time` while no local node runs. `step_times` lists the steps that an
  /// earlier launcher executed.
  void replay_steps(const std::vector<Time>& step_times, Time time);
  /// After `replay_steps`, restarts the nodes that no fault keeps dead.
  void restart_nodes();
  /// Starts `fault` now; see `FaultSchedule::inject_fault`. Throws InputError in a run on several
  /// machines, whose launchers share only the scenario's schedule.
  NodeSet inject_fault(const FaultSpec& fault);
  const std::vector<FaultRecord>& get_records() const { return schedule_.get_records(); }

 private:
  std::vector<FaultCommand> take_local_commands(Time execution_time);
  void apply_process_command(const FaultCommand& command);
  void apply_disk_command(const FaultCommand& command);

  const RunClock& clock_;
  FaultSchedule& schedule_;
  ProcessObserver& observer_;
  Supervisor& supervisor_;
  const ClusterDirectory& directory_;
  LauncherJournal* journal_;
  std::set<NodeAddress> dead_nodes_;
  std::set<NodeAddress> paused_nodes_;
};

}  // namespace skylease::runtime
