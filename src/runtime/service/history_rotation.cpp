// How `Service` closes one segment of the history and opens the next.
#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "deployment/nodes.hpp"
#include "runtime/service/service.hpp"

namespace skylease::runtime {
namespace {

/// A rotation costs a terminal host about a fifth of an epoch, so they take turns.
constexpr std::size_t host_rotations_per_epoch = 8;
/// Half a tick, so that a rotation starts at the tick that is nearest to its time.
constexpr Duration rotation_lead = 500ms;

}  // namespace

/// A full disk costs segments of the history, but must not stop the cluster.
void Service::rotate_history() {
  next_rotation_ = clock_.get_time() + options_.retention.segment_s * 1s - rotation_lead;
  try {
    // A new segment needs free space.
    run_disk_task([this, now = clock_.get_time()] { segments_.delete_expired_segments(now); });
    rotate_segment();
  } catch (const std::exception& error) {
    progress_.print_timed_line(fmt::format("cannot rotate the history: {}", error.what()));
    is_segment_intact_ = false;
    finish_rotation(/*are_files_complete=*/false);
    for (const Responder& respond : std::exchange(flush_responders_, {}))
      respond([] { return Json(); });
  }
  run_step("rotate the logs", [this] {
    run_disk_task([this, nodes = supervisor_.list_nodes()] {
      rotate_log(directory_.get_launcher_log_path(), options_.retention);
      for (const NodeAddress node : nodes)
        rotate_log(directory_.get_log_path(node), options_.retention);
    });
  });
}

void Service::rotate_segment() {
  std::uint64_t number = 0;
  run_disk_task([&] { number = segments_.open_segment(); });
  Rotation& rotation = rotation_.emplace(
      Rotation{.number = number,
               .summary = {.end = clock_.get_time()},
               .is_intact = std::exchange(is_segment_intact_, true) && segment_start_,
               .responders = std::exchange(flush_responders_, {})});
  const std::map<NodeAddress, wire::LauncherCommand> commands = create_record_files();
  rotation.summary = summarize_segment();
  const std::vector<NodeAddress> hosts = list_terminal_hosts();
  const std::size_t epoch_count = std::max<std::size_t>(
      (hosts.size() + host_rotations_per_epoch - 1) / host_rotations_per_epoch, 1);
  for (std::size_t turn = 0; turn < epoch_count; ++turn) {
    // At the start of an epoch, no grant map is due or in flight.
    sleep_until(get_epoch_start(get_epoch(clock_.get_time()) + 1));
    for (std::size_t index = 0; const auto& [node, command] : commands) {
      if (index++ % epoch_count == turn) supervisor_.send_command(node, command);
    }
  }
  gatherer_.gather_answers(hosts, command_timeout,
                           std::bind_front(&Service::handle_rotation_answers, this, number));
}

void Service::handle_rotation_answers(std::uint64_t number, const Answers& answers) {
  if (!rotation_ || rotation_->number != number) return;
  // An earlier empty answer is from a process that has exited, even if its successor runs.
  const bool has_timed_out = clock_.get_time() >= rotation_->summary.end + command_timeout;
  NodeSet failed_hosts;
  for (const auto& [host, answer] : answers) {
    if (answer.metrics().empty() || get_metric(answer, "history_failing") > 0)
      failed_hosts.insert(host);
    if (has_timed_out && answer.metrics().empty() && supervisor_.is_running(host)) {
      progress_.print_timed_line(segment_failures_.emplace_back(
          fmt::format("{} did not answer within {} s", get_node_name(deployment_.network, host),
                      to_seconds(command_timeout))));
    }
  }
  if (!failed_hosts.empty())
    progress_.print_timed_line(
        fmt::format("{} terminal hosts could not write segment {}", failed_hosts.size(), number));
  finish_rotation(failed_hosts.empty());
}

void Service::finish_rotation(bool are_files_complete) {
  const std::optional<Rotation> rotation = std::exchange(rotation_, std::nullopt);
  if (!rotation) return;
  if (segment_start_) segment_start_ = clock_.get_time();
  finish_segment(rotation->number, rotation->summary, rotation->is_intact && are_files_complete);
  for (const Responder& respond : rotation->responders) respond([] { return Json(); });
}

/// Nodes that created their own files would queue for the directory's lock and miss epochs.
std::map<NodeAddress, wire::LauncherCommand> Service::create_record_files() {
  std::map<NodeAddress, wire::LauncherCommand> commands;
  for (const NodeAddress node : supervisor_.list_nodes()) {
    // A paused node finds the command when it resumes.
    if (supervisor_.has_process(node)) commands.try_emplace(node);
  }
  run_disk_task([&] {
    for (auto& [node, command] : commands) {
      const std::filesystem::path path = directory_.find_unused_history_path(node);
      std::ofstream(path).close();  // The node reports a failure.
      command.set_next_history_path(path);
    }
  });
  return commands;
}

void Service::start_memory_sample() {
  std::vector<pid_t> pids = supervisor_.list_process_ids();
  pids.push_back(::getpid());
  memory_.start_sample(std::move(pids));
}

RunSummary Service::describe_segment() const {
  RunSummary summary{
      .end = clock_.get_time(),
      .policy = options_.policy,
      .invalid_reasons = segment_failures_,
      .process_count = static_cast<std::uint32_t>(supervisor_.list_nodes().size()),
      .clock_error_ms = get_clock_error_ms(),
      .voting_replicas = segment_voting_replicas_,
      .terminal_host_count = static_cast<std::uint32_t>(list_terminal_hosts().size())};
  if (options_.host) summary.machine_names = {options_.host->name};
  summary.start = segment_start_.value_or(summary.end);
  std::ranges::copy_if(schedule_.get_records(), std::back_inserter(summary.faults),
                       [&](const FaultRecord& fault) {
                         return fault.end >= previous_segment_end_ && is_local_fault(fault);
                       });
  pauses_.append_pauses(previous_segment_end_, summary.faults);
  return summary;
}

void Service::write_checkpoint() {
  if (!rotation_ && segment_start_ && is_segment_intact_ &&
      deployer_.get_writer().is_scenario_stored())
    segments_.write_checkpoint(describe_segment());
}

RunSummary Service::summarize_segment() {
  start_memory_sample();
  const double memory_mib = memory_.take_peak_mib();

  RunSummary summary = describe_segment();
  segment_failures_.clear();
  segment_voting_replicas_.clear();
  const Time previous_end = std::exchange(previous_segment_end_, summary.end);
  const auto previous_cpu_times = std::exchange(segment_cpu_times_, supervisor_.read_cpu_times());
  summary.cpu_cores =
      get_cpu_cores(previous_cpu_times, segment_cpu_times_, summary.end - previous_end);
  summary.peak_memory_mib = memory_mib;
  return summary;
}

void Service::finish_segment(std::uint64_t number, const RunSummary& summary, bool is_complete) {
  run_step("finish a history segment", [&] {
    // The segment would be checked against the stored scenario.
    NodeFileWriter& writer = deployer_.get_writer();
    writer.wait_until_idle();
    if (is_complete && writer.is_scenario_stored())
      return run_disk_task([&] { segments_.complete_segment(number, summary); });
    // The next complete segment reports the first failure instead.
    if (!summary.invalid_reasons.empty()) segment_failures_ = {summary.invalid_reasons.front()};
    run_disk_task([&] { segments_.abandon_segment(number, summary.end); });
  });
}

}  // namespace skylease::runtime
