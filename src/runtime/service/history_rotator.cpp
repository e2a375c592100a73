#include "runtime/service/history_rotator.hpp"

#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "deployment/nodes.hpp"
#include "runtime/launcher/launcher_base.hpp"

namespace skylease::runtime {
namespace {

using Json = nlohmann::json;
using Responder = OperatorSocket::Responder;

constexpr Duration command_timeout = 30s;
/// A rotation costs a terminal host about a fifth of an epoch, so they take turns.
constexpr std::size_t host_rotations_per_epoch = 8;
/// Half a tick, so that a rotation starts at the tick that is nearest to its time.
constexpr Duration rotation_lead = 500ms;

}  // namespace

void HistoryRotator::begin_first_segment(Time start, bool is_serving) {
  previous_segment_end_ = start;
  next_rotation_ = start + environment_.options.retention.segment_s * 1s;
  if (is_serving) segment_start_ = start;
  segment_cpu_times_ = environment_.supervisor.read_cpu_times();
}

void HistoryRotator::suspend_service() {
  write_checkpoint();  // No later segment reports a failure unless service resumes.
  segment_start_.reset();
}

void HistoryRotator::record_voting(NodeAddress replica, Time query_time) {
  const auto has_restarted_since = [&](Time time) {
    return std::ranges::any_of(environment_.schedule.get_records(), [&](const FaultRecord& fault) {
      return fault.node == replica && fault.action == "kill" && fault.end > time;
    });
  };
  const auto previous = voting_times_.find(replica);
  if (previous != voting_times_.end() && !has_restarted_since(previous->second)) return;
  if (has_restarted_since(query_time)) return;  // The answer is from the previous process.
  voting_times_[replica] = environment_.get_time();
  segment_voting_replicas_.push_back({voting_times_[replica], replica});
}

void HistoryRotator::request_rotation(const Responder& respond) {
  if (!segment_start_) return respond([] { return Json(); });
  flush_responders_.push_back(respond);
}

bool HistoryRotator::is_rotation_due(Time now) const {
  return !rotation_ && (now >= next_rotation_ || !flush_responders_.empty());
}

/// A full disk costs segments of the history, but must not stop the cluster.
void HistoryRotator::rotate_history() {
  next_rotation_ =
      environment_.get_time() + environment_.options.retention.segment_s * 1s - rotation_lead;
  try {
    // A new segment needs free space.
    environment_.run_disk_task(
        [this, now = environment_.get_time()] { segments_.delete_expired_segments(now); });
    rotate_segment();
  } catch (const std::exception& error) {
    environment_.progress.print_timed_line(
        fmt::format("cannot rotate the history: {}", error.what()));
    is_segment_intact_ = false;
    finish_rotation(/*are_files_complete=*/false);
    for (const Responder& respond : std::exchange(flush_responders_, {}))
      respond([] { return Json(); });
  }
  environment_.run_step("rotate the logs", [this] {
    environment_.run_disk_task([this, nodes = environment_.supervisor.list_nodes()] {
      rotate_log(environment_.directory.get_launcher_log_path(), environment_.options.retention);
      for (const NodeAddress node : nodes)
        rotate_log(environment_.directory.get_log_path(node), environment_.options.retention);
    });
  });
}

void HistoryRotator::rotate_segment() {
  std::uint64_t number = 0;
  environment_.run_disk_task([&] { number = segments_.open_segment(); });
  Rotation& rotation = rotation_.emplace(
      Rotation{.number = number,
               .summary = {.end = environment_.get_time()},
               .is_intact = std::exchange(is_segment_intact_, true) && segment_start_,
               .responders = std::exchange(flush_responders_, {})});
  const std::map<NodeAddress, wire::LauncherCommand> commands = create_record_files();
  rotation.summary = summarize_segment();
  const std::vector<NodeAddress> hosts = environment_.list_terminal_hosts();
  const std::size_t epoch_count = std::max<std::size_t>(
      (hosts.size() + host_rotations_per_epoch - 1) / host_rotations_per_epoch, 1);
  for (std::size_t turn = 0; turn < epoch_count; ++turn) {
    // At the start of an epoch, no grant map is due or in flight.
    const Time now = environment_.get_time();
    run_until(environment_.io, get_epoch_start(get_epoch(now) + 1) - now, [] { return false; });
    for (std::size_t index = 0; const auto& [node, command] : commands) {
      if (index++ % epoch_count == turn) environment_.supervisor.send_command(node, command);
    }
  }
  gatherer_.gather_answers(hosts, command_timeout,
                           std::bind_front(&HistoryRotator::handle_rotation_answers, this, number));
}

void HistoryRotator::handle_rotation_answers(std::uint64_t number,
                                             const AnswerGatherer::Answers& answers) {
  if (!rotation_ || rotation_->number != number) return;
  // An earlier empty answer is from a process that has exited, even if its successor runs.
  const bool has_timed_out = environment_.get_time() >= rotation_->summary.end + command_timeout;
  NodeSet failed_hosts;
  for (const auto& [host, answer] : answers) {
    if (answer.metrics().empty() || get_metric(answer, "history_failing") > 0)
      failed_hosts.insert(host);
    if (has_timed_out && answer.metrics().empty() && environment_.supervisor.is_running(host)) {
      environment_.progress.print_timed_line(segment_failures_.emplace_back(fmt::format(
          "{} did not answer within {} s", get_node_name(environment_.deployment.network, host),
          to_seconds(command_timeout))));
    }
  }
  if (!failed_hosts.empty())
    environment_.progress.print_timed_line(
        fmt::format("{} terminal hosts could not write segment {}", failed_hosts.size(), number));
  finish_rotation(failed_hosts.empty());
}

void HistoryRotator::finish_rotation(bool are_files_complete) {
  const std::optional<Rotation> rotation = std::exchange(rotation_, std::nullopt);
  if (!rotation) return;
  if (segment_start_) segment_start_ = environment_.get_time();
  finish_segment(rotation->number, rotation->summary, rotation->is_intact && are_files_complete);
  for (const Responder& respond : rotation->responders) respond([] { return Json(); });
}

/// Nodes that created their own files would queue for the directory's lock and miss epochs.
std::map<NodeAddress, wire::LauncherCommand> HistoryRotator::create_record_files() {
  std::map<NodeAddress, wire::LauncherCommand> commands;
  for (const NodeAddress node : environment_.supervisor.list_nodes()) {
    // A paused node finds the command when it resumes.
    if (environment_.supervisor.has_process(node)) commands.try_emplace(node);
  }
  environment_.run_disk_task([&] {
    for (auto& [node, command] : commands) {
      const std::filesystem::path path = environment_.directory.find_unused_history_path(node);
      std::ofstream(path).close();  // The node reports a failure.
      command.set_next_history_path(path);
    }
  });
  return commands;
}

void HistoryRotator::start_memory_sample() {
  std::vector<pid_t> pids = environment_.supervisor.list_process_ids();
  pids.push_back(::getpid());
  memory_.start_sample(std::move(pids));
}

RunSummary HistoryRotator::describe_segment() const {
  RunSummary summary{
      .end = environment_.get_time(),
      .policy = environment_.options.policy,
      .invalid_reasons = segment_failures_,
      .process_count = static_cast<std::uint32_t>(environment_.supervisor.list_nodes().size()),
      .voting_replicas = segment_voting_replicas_,
      .terminal_host_count = static_cast<std::uint32_t>(environment_.list_terminal_hosts().size())};
  if (environment_.options.host) summary.machine_names = {environment_.options.host->name};
  summary.start = segment_start_.value_or(summary.end);
  describe_machine_(previous_segment_end_, summary);
  return summary;
}

void HistoryRotator::write_checkpoint() {
  if (!rotation_ && segment_start_ && is_segment_intact_ && writer_.is_scenario_stored())
    segments_.write_checkpoint(describe_segment());
}

RunSummary HistoryRotator::summarize_segment() {
  start_memory_sample();
  const double memory_mib = memory_.take_peak_mib();

  RunSummary summary = describe_segment();
  segment_failures_.clear();
  segment_voting_replicas_.clear();
  const Time previous_end = std::exchange(previous_segment_end_, summary.end);
  const auto previous_cpu_times =
      std::exchange(segment_cpu_times_, environment_.supervisor.read_cpu_times());
  summary.cpu_cores =
      get_cpu_cores(previous_cpu_times, segment_cpu_times_, summary.end - previous_end);
  summary.peak_memory_mib = memory_mib;
  return summary;
}

void HistoryRotator::finish_last_segment(const RunSummary& summary, bool are_files_complete) {
  finish_segment(segments_.get_current_number(), summary,
                 is_segment_intact_ && segment_start_ && are_files_complete);
}

void HistoryRotator::finish_segment(std::uint64_t number, const RunSummary& summary,
                                    bool is_complete) {
  environment_.run_step("finish a history segment", [&] {
    // The segment would be checked against the stored scenario.
    writer_.wait_until_idle();
    if (is_complete && writer_.is_scenario_stored())
      return environment_.run_disk_task([&] { segments_.complete_segment(number, summary); });
    // The next complete segment reports the first failure instead.
    if (!summary.invalid_reasons.empty()) segment_failures_ = {summary.invalid_reasons.front()};
    environment_.run_disk_task([&] { segments_.abandon_segment(number, summary.end); });
  });
}

}  // namespace skylease::runtime
