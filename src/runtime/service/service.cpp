#include "runtime/service/service.hpp"

#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "runtime/service/terminal_recovery.hpp"

namespace skylease::runtime {
namespace {

constexpr Duration tick_interval = 1s;
constexpr Duration starting_tick_interval = 200ms;
/// After a restart, the promises apply at the latest this long after all regions have a leader.
constexpr Duration max_resume_duration = 10s;
constexpr Duration min_restart_delay = 1s;
constexpr Duration max_restart_delay = 60s;
/// Other hosts ask for the observations of a scheduled fault within this time.
constexpr Duration observation_lifetime = 5s;
constexpr Duration command_timeout = 30s;
/// A rotation costs a terminal host about a fifth of an epoch, so they take turns.
constexpr std::size_t host_rotations_per_epoch = 8;

double get_metric(const wire::NodeAnswer& answer, const std::string& name) {
  return answer.metrics().contains(name) ? answer.metrics().at(name) : 0;
}

}  // namespace

Service::Service(Deployment& deployment, const LaunchOptions& options)
    : LauncherBase(deployment, options, infinite_time),
      current_deployment_(deployment),
      options_(options),
      state_(*options.state),
      segments_(directory_, options.retention),
      socket_(io_, directory_.get_root()) {
  if (host_channel_) host_channel_->set_keys(setup_.keys.list_run_keys(), setup_.keys.get_status());
}

void Service::run_cluster() {
  start_nodes();
  layout_.start_polling();
  while (!interrupt_.is_interrupted() && !is_stop_requested_) {
    run_until(io_, std::min(schedule_.get_next_time(), next_tick_) - clock_.get_time(),
              [this] { return should_abort() || control_->has_tasks() || socket_.has_requests(); });
    restart_failed_nodes();
    socket_.answer_requests(std::bind_front(&Service::handle_request, this));
    if (clock_.get_time() >= next_tick_) handle_tick();
    run_due_work(clock_.get_time());
  }
  stop_nodes();
}

void Service::start_nodes() {
  if (state_.has_started())
    remove_retired_nodes(RunClock::from_start_time(state_.get_start_time()).get_time());
  load_nodes(setup_.is_first_start);
  if (!supervisor_.get_failures().empty()) throw std::runtime_error(supervisor_.get_failures()[0]);
  if (setup_.is_first_start) {
    wait_for_start_time();
  } else if (options_.host) {
    // Grant versions are epochs, so time must not move back. A machine that joined for controllers
    // can have run ahead on its own wall clock.
    const bool has_only_controllers = std::ranges::all_of(
        supervisor_.list_nodes(), [](NodeAddress node) { return node.role == Role::controller; });
    align_clock(has_only_controllers ? Time::min() : state_.get_last_time());
  } else {
    clock_ = RunClock::from_start_time(state_.get_start_time());
  }
  if (!state_.has_started()) record_first_start();
  if (const NodeSet drained = state_.get_drained_nodes(); !drained.empty()) {
    // The nodes get the drains with their `start` commands, so these commands are not sent.
    const Time now = clock_.get_time();
    schedule_.inject_fault({.action = FaultAction::drain}, drained, now);
    while (schedule_.get_next_time() <= now) schedule_.take_commands(now);
  }
  for (const NodeAddress node : supervisor_.list_nodes()) executor_.start_node(node);
  start_memory_sample();  // The first sample of a process stalls it in proportion to its size.
  wait_until(Time::zero());

  next_tick_ = previous_segment_end_ = setup_.is_first_start ? Time::zero() : clock_.get_time();
  next_rotation_ = next_tick_ + options_.retention.segment_s * 1s;
  if (setup_.is_first_start || list_terminal_hosts().empty()) segment_start_ = next_tick_;
  segment_cpu_times_ = supervisor_.read_cpu_times();
  has_recovered_terminals_ = setup_.is_first_start;
  open_control(/*knows_all_terminals=*/setup_.is_first_start);
}

void Service::record_first_start() {
  const auto now = std::chrono::floor<Duration>(std::chrono::system_clock::now());
  const HostOptions host = options_.host.value_or(HostOptions{"", now - clock_.get_time()});
  if (deployment_.scenario.run.starts_now) {
    current_deployment_.scenario.run.start = current_deployment_.network.start = host.start_time;
    state_.store_scenario(deployment_.scenario);
    directory_.write_network(deployment_.network);
  }
  state_.record_start(host.name, host.start_time);
}

void Service::stop_nodes() {
  control_->close();
  RunSummary summary = summarize_segment();
  supervisor_.stop_nodes();
  std::ranges::copy(supervisor_.get_failures(), std::back_inserter(summary.invalid_reasons));
  finish_segment(segments_.get_current_number(), summary);
  state_.record_time(clock_.get_time());
  state_.wait_until_synced();
  directory_.remove_temporary_files();
  progress_.print_timed_line("stopped");
}

void Service::handle_tick() {
  const Time now = clock_.get_time();
  state_.record_time(now);
  remove_retired_nodes(now);
  apply_layout_changes();
  observer_.discard_observations(now - observation_lifetime);
  advance_key_rotation();
  const bool restarts_hosts = !host_restart_times_.empty() &&
                              std::ranges::all_of(host_restart_times_, [&](const auto& each) {
                                return each.second <= now;
                              });
  // A segment has one file per terminal host, so a restarted host needs a new segment.
  if (now >= next_rotation_ || restarts_hosts) rotate_history();
  if (restarts_hosts) {
    for (const auto& entry : std::exchange(host_restart_times_, {})) {
      executor_.restart_node(entry.first);
    }
    leaders_ready_time_ = infinite_time;
    has_recovered_terminals_ = false;
  }
  if ((!segment_start_ || state_.is_restored()) && has_service_resumed()) {
    segment_start_ = segment_start_.value_or(clock_.get_time());
    progress_.print_timed_line("service has resumed");
  }
  next_tick_ = now + (segment_start_ ? tick_interval : starting_tick_interval);
}

bool Service::has_service_resumed() {
  std::vector<NodeAddress> nodes = list_terminal_hosts();
  const std::size_t host_count = nodes.size();
  std::ranges::copy_if(deployment_.nodes, std::back_inserter(nodes),
                       [](NodeAddress node) { return node.role == Role::controller; });
  std::size_t running_host_count = 0;
  double ready_leader_count = 0;
  double unserved_user_count = 0;
  for (const wire::NodeAnswer& answer : query_nodes(nodes)) {
    running_host_count += answer.metrics().count("min_rate_users");
    ready_leader_count += get_metric(answer, "ready");
    unserved_user_count +=
        get_metric(answer, "min_rate_users") - get_metric(answer, "min_rate_users_served");
  }
  const auto active_count = std::ranges::count_if(
      deployment_.network.regions,
      [](const Region& region) { return region.first_epoch != Region::inactive; });
  if (running_host_count < host_count || ready_leader_count < active_count) {
    return false;
  }
  if (!has_recovered_terminals_) {
    for (const NodeAddress host : list_terminal_hosts()) {
      if (!recover_external_terminals(deployment_, observer_, host)) return false;
    }
    has_recovered_terminals_ = true;
    control_->confirm_terminal_recovery();
  }
  if (state_.is_restored()) complete_restore();
  leaders_ready_time_ = std::min(leaders_ready_time_, clock_.get_time());
  return unserved_user_count == 0 || clock_.get_time() >= leaders_ready_time_ + max_resume_duration;
}

/// The backups of several machines are of different instants, so a ledger can lack an admission
/// that its terminal holds.
void Service::complete_restore() {
  state_.complete_restore();
  if (!options_.host) return;
  for (const PopulationSpec& population : deployment_.scenario.populations) {
    schedule_.add_fault(
        {.action = FaultAction::rerequest, .target = {"population:" + population.name}},
        clock_.get_time());
  }
}

void Service::restart_failed_nodes() {
  for (const std::string& failure : supervisor_.get_failures()) {
    progress_.print_timed_line(failure);
    segment_failures_.push_back(failure);
  }
  const Time now = clock_.get_time();
  for (const NodeAddress node : supervisor_.get_failed_nodes()) {
    const Duration delay = advance_backoff(node);
    if (node.role == Role::terminal_host) {
      host_restart_times_[node] = now + delay;
      segment_start_.reset();
    } else {
      schedule_.inject_fault({.action = FaultAction::kill, .duration = delay}, {node}, now);
    }
  }
  supervisor_.clear_failures();
}

Duration Service::advance_backoff(NodeAddress node) {
  Backoff& backoff = backoffs_[node];
  const Time now = clock_.get_time();
  if (now - std::exchange(backoff.last_failure, now) > 2 * max_restart_delay) backoff.delay = {};
  return backoff.delay = std::clamp(2 * backoff.delay, min_restart_delay, max_restart_delay);
}

/// A full disk costs segments of the history, but must not stop the cluster.
void Service::rotate_history() {
  next_rotation_ = clock_.get_time() + options_.retention.segment_s * 1s - tick_interval / 2;
  try {
    rotate_segment();
  } catch (const std::runtime_error& error) {
    progress_.print_timed_line(fmt::format("cannot rotate the history: {}", error.what()));
    is_segment_intact_ = false;
  }
  rotate_log(directory_.get_launcher_log_path(), options_.retention);
  for (const NodeAddress node : supervisor_.list_nodes()) {
    rotate_log(directory_.get_log_path(node), options_.retention);
  }
}

void Service::rotate_segment() {
  const std::uint64_t number = segments_.open_segment();
  const std::map<NodeAddress, wire::LauncherCommand> commands = create_record_files();
  const RunSummary summary = summarize_segment();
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
  const auto complete_count = std::ranges::count_if(
      wait_for_commands(hosts),
      [](const wire::NodeAnswer& answer) { return get_metric(answer, "history_failing") == 0; });
  if (complete_count < std::ssize(hosts)) {
    progress_.print_timed_line(fmt::format("terminal hosts could not write segment {}", number));
    is_segment_intact_ = false;
  }
  const Time now = clock_.get_time();
  finish_segment(number, summary);
  if (segment_start_) segment_start_ = now;
}

/// Nodes that created their own files would queue for the directory's lock and miss epochs.
std::map<NodeAddress, wire::LauncherCommand> Service::create_record_files() {
  std::map<NodeAddress, wire::LauncherCommand> commands;
  for (const NodeAddress node : supervisor_.list_nodes()) {
    if (!supervisor_.is_running(node)) continue;
    const std::filesystem::path path = directory_.find_unused_history_path(node);
    std::ofstream(path).close();  // The node reports a failure.
    commands[node].set_next_history_path(path);
    io_.poll();
  }
  return commands;
}

void Service::start_memory_sample() {
  std::vector<pid_t> pids = supervisor_.list_process_ids();
  pids.push_back(::getpid());
  memory_.start_sample(std::move(pids));
}

RunSummary Service::summarize_segment() {
  start_memory_sample();
  const double memory_mib = memory_.take_peak_mib();

  const Time end = clock_.get_time();
  const Time previous_end = std::exchange(previous_segment_end_, end);
  const auto previous_cpu_times = std::exchange(segment_cpu_times_, supervisor_.read_cpu_times());
  RunSummary summary{
      .end = end,
      .policy = options_.policy,
      .invalid_reasons = std::exchange(segment_failures_, {}),
      .process_count = static_cast<std::uint32_t>(supervisor_.list_nodes().size()),
      .cpu_cores = get_cpu_cores(previous_cpu_times, segment_cpu_times_, end - previous_end),
      .peak_memory_mib = memory_mib,
      .clock_error_ms = get_clock_error_ms(),
      .voting_replicas = std::exchange(segment_voting_replicas_, {})};
  std::ranges::copy_if(
      schedule_.get_records(), std::back_inserter(summary.faults),
      [&](const FaultRecord& fault) { return fault.end >= previous_end && is_local_fault(fault); });
  return summary;
}

void Service::finish_segment(std::uint64_t number, const RunSummary& summary) {
  const bool has_failed_host = std::ranges::count(supervisor_.get_failed_nodes(),
                                                  Role::terminal_host, &NodeAddress::role) > 0;
  if (!std::exchange(is_segment_intact_, true) || !segment_start_ || has_failed_host) {
    // The next complete segment reports the first failure instead.
    if (!summary.invalid_reasons.empty()) segment_failures_ = {summary.invalid_reasons.front()};
    return segments_.abandon_segment(number, summary.end);
  }
  RunSummary complete = summary;
  complete.start = *segment_start_;
  segments_.complete_segment(number, std::move(complete));
}

/// A node executes commands in order, so its answer shows that it has executed the earlier ones.
std::vector<wire::NodeAnswer> Service::wait_for_commands(const std::vector<NodeAddress>& nodes) {
  const auto answers = std::make_shared<std::vector<wire::NodeAnswer>>();
  for (const NodeAddress node : nodes) {
    supervisor_.query_node(node, {}, [answers](const auto& answer) { answers->push_back(answer); });
  }
  if (!run_until(io_, command_timeout, [&] { return answers->size() == nodes.size(); })) {
    progress_.print_timed_line(segment_failures_.emplace_back(
        fmt::format("{} nodes did not answer within {} s", nodes.size() - answers->size(),
                    to_seconds(command_timeout))));
  }
  return *answers;
}

void Service::sleep_until(Time time) {
  run_until(io_, time - clock_.get_time(), [] { return false; });
}

std::vector<NodeAddress> Service::list_terminal_hosts() const {
  std::vector<NodeAddress> hosts = supervisor_.list_nodes();
  std::erase_if(hosts, [](NodeAddress node) { return node.role != Role::terminal_host; });
  return hosts;
}

std::vector<wire::NodeAnswer> Service::query_nodes(const std::vector<NodeAddress>& nodes) {
  observer_.set_step_time(clock_.get_time());
  std::vector<wire::NodeAnswer> answers = observer_.query_nodes(nodes);
  for (auto answer = answers.begin(); const NodeAddress node : nodes) {
    if (get_metric(*answer++, "voting") > 0 && supervisor_.is_running(node)) record_voting(node);
  }
  return answers;
}

/// Records only the first observation after each start of `replica`.
void Service::record_voting(NodeAddress replica) {
  const auto previous = voting_times_.find(replica);
  if (previous != voting_times_.end() &&
      std::ranges::none_of(schedule_.get_records(), [&](const FaultRecord& fault) {
        return fault.node == replica && fault.action == "kill" && fault.end > previous->second;
      })) {
    return;
  }
  voting_times_[replica] = clock_.get_time();
  segment_voting_replicas_.push_back({voting_times_[replica], replica});
}

}  // namespace skylease::runtime
