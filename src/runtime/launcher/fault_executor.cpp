#include "runtime/launcher/fault_executor.hpp"

#include "core/errors.hpp"
#include "runtime/directories/data_directory.hpp"

namespace skylease::runtime {

using Operation = FaultCommand::Operation;

void FaultExecutor::start_node(NodeAddress node) {
  wire::LauncherCommand command;
  wire::NodeStart& start = *command.mutable_start();
  start.set_monotonic_origin_us(clock_.get_origin().time_since_epoch().count());
  start.set_has_clock_correction(clock_.has_correction());
  start.set_run_start_us(supervisor_.get_network().start.time_since_epoch().count());
  *start.mutable_conditions() = schedule_.get_conditions(node);
  supervisor_.send_command(node, command);
}

void FaultExecutor::execute_steps(Time time, const DiskReplacements& replacements) {
  while (schedule_.get_next_time() <= time) {
    const Time now = clock_.get_time();
    for (const FaultCommand& command : take_local_commands(now)) {
      if (command.operation == Operation::erase_disk && replacements.contains(command.node)) {
        supervisor_.submit_disk_task(command.node, std::bind_front(&DiskReplacement::rename_files,
                                                                   replacements.at(command.node)));
        continue;
      }
      apply_disk_command(command);
      apply_process_command(command);
    }
    if (journal_) journal_->record_step(now);
  }
}

NodeSet FaultExecutor::inject_fault(const FaultSpec& fault) {
  if (observer_.has_remote_hosts()) {
    throw InputError("`run` with --host takes faults only from its scenario");
  }
  const Time now = clock_.get_time();
  observer_.set_step_time(now);
  NodeSet targets = schedule_.inject_fault(fault, now);
  execute_steps(now);
  return targets;
}

void FaultExecutor::replay_steps(const std::vector<Time>& step_times, Time time) {
  for (std::size_t index = 0; schedule_.get_next_time() <= time; ++index) {
    const bool was_executed = index < step_times.size();
    const Time execution_time = was_executed ? step_times[index] : schedule_.get_next_time();
    for (const FaultCommand& command : take_local_commands(execution_time)) {
      const auto [operation, node] = std::pair(command.operation, command.node);
      if (!was_executed) apply_disk_command(command);
      if (operation == Operation::kill) dead_nodes_.insert(node);
      if (operation == Operation::restart) dead_nodes_.erase(node);
      if (operation == Operation::pause) paused_nodes_.insert(node);
      if (operation == Operation::resume || operation == Operation::kill) paused_nodes_.erase(node);
    }
    if (!was_executed) journal_->record_step(execution_time);
  }
}

void FaultExecutor::restart_nodes() {
  for (const NodeAddress node : supervisor_.list_nodes()) {
    if (!dead_nodes_.contains(node)) restart_node(node);
    if (paused_nodes_.contains(node)) supervisor_.set_paused(node, true);
  }
}

std::vector<FaultCommand> FaultExecutor::take_local_commands(Time execution_time) {
  observer_.set_step_time(schedule_.get_next_time());
  std::vector<FaultCommand> commands = schedule_.take_commands(execution_time);
  std::erase_if(commands, [this](const FaultCommand& command) {
    return !supervisor_.is_local(command.node);
  });
  return commands;
}

void FaultExecutor::restart_node(NodeAddress node) {
  supervisor_.spawn_node(node, /*first_start=*/false);
  start_node(node);
}

void FaultExecutor::apply_process_command(const FaultCommand& command) {
  if (command.operation == Operation::kill) {
    supervisor_.kill_node(command.node);
  } else if (command.operation == Operation::restart) {
    restart_node(command.node);
  } else if (command.operation == Operation::pause || command.operation == Operation::resume) {
    supervisor_.set_paused(command.node, command.operation == Operation::pause);
  } else if (command.operation == Operation::control) {
    wire::LauncherCommand message;
    *message.mutable_control() = command.control;
    supervisor_.send_command(command.node, message);
  }
}

void FaultExecutor::apply_disk_command(const FaultCommand& command) {
  const auto data_path = directory_.get_data_path(command.node);
  const auto copy_path = directory_.get_disk_copy_path(command.node, command.copy_id);
  if (command.operation == Operation::copy_disk) {
    supervisor_.submit_disk_task(command.node, [=] { copy_data_directory(data_path, copy_path); });
  } else if (command.operation == Operation::revert_disk) {
    supervisor_.submit_disk_task(command.node,
                                 [=] { revert_data_directory(data_path, copy_path); });
  } else if (command.operation == Operation::erase_disk) {
    supervisor_.submit_disk_task(command.node, [=] { erase_data_directory(data_path); });
  }
}

}  // namespace skylease::runtime
