#include "runtime/service/service.hpp"

#include <fmt/format.h>

#include <asio/post.hpp>
#include <future>
#include <nlohmann/json.hpp>

#include "runtime/directories/first_start.hpp"
#include "runtime/service/stored_parts.hpp"
#include "runtime/usage/usage_service.hpp"

namespace skylease::runtime {
namespace {

constexpr Duration tick_interval = 1s;
constexpr Duration query_timeout = 1s;
constexpr Duration starting_tick_interval = 200ms;
/// After a restart, the promises apply at the latest this long after all regions have a leader.
constexpr Duration max_resume_duration = 10s;
constexpr Duration min_restart_delay = 1s;
constexpr Duration max_restart_delay = 60s;
/// Other hosts ask for the observations of a scheduled fault within this time.
constexpr Duration observation_lifetime = 5s;

}  // namespace

Service::Service(Deployment& deployment, const LaunchOptions& options)
    : LauncherBase(deployment, options, infinite_time),
      current_deployment_(deployment),
      options_(options),
      state_(*options.state),
      socket_(io_, directory_.get_root()),
      environment_{io_,
                   clock_,
                   options,
                   deployment,
                   state_,
                   directory_,
                   setup_,
                   supervisor_,
                   host_channel_.get(),
                   observer_,
                   schedule_,
                   executor_,
                   progress_,
                   request_gatherer_,
                   std::bind_front(&Service::run_disk_task, this)},
      deployer_(environment_, [this] {
        if (control_) control_->publish_deployment(deployment_);
      }) {
  supervisor_.set_answer_annotator(std::bind_front(&Service::add_launcher_state, this));
  if (setup_.host) schedule_.restrict_injected_faults(setup_.host->host_index);
}

void Service::run_cluster() {
  start_nodes();
  reporter_.start_reports();
  peers_.start_exchanges();
  const auto should_stop = [this] {
    return interrupt_.is_interrupted() || !stop_responders_.empty();
  };
  const BackgroundPrinting printing;
  is_serving_ = true;
  while (!should_stop() && !deployer_.has_diverged()) {
    environment_.run_step("handle an event", [this] { wait_for_work(); });
    run_diskless_work();
    run_completions(gatherer_);
    for (const auto& dispatch : std::exchange(disk_requests_, {})) dispatch();
    if (clock_.get_time() >= next_tick_) handle_tick();
    if (history_.is_rotation_due()) history_.rotate_history();
  }
  run_disk_task([this] { usage_->collect_final_records(); });
  is_serving_ = false;
  stop_nodes();
  if (!should_stop()) throw DivergedCacheError(reporter_.get_client().get_parts());
}

void Service::wait_for_work() {
  run_until(io_, std::min(schedule_.get_next_time(), next_tick_) - clock_.get_time(), [this] {
    return interrupt_.is_interrupted() || has_diskless_work() || gatherer_.has_completions() ||
           !disk_requests_.empty();
  });
}

bool Service::has_diskless_work() const {
  return !supervisor_.get_failures().empty() || control_->has_tasks() || socket_.has_requests() ||
         request_gatherer_.has_completions() || deployer_.has_work() ||
         deployer_.can_deploy_parts(reporter_.get_client().get_parts());
}

void Service::run_diskless_work() {
  environment_.run_step("restart failed nodes", [this] { restart_failed_nodes(); });
  run_completions(request_gatherer_);
  environment_.run_step("bring a change into force", [this] { deploy_changes(); });
  socket_.answer_requests(std::bind_front(&Service::accept_request, this));
  environment_.run_step("execute a fault", [this] { run_due_work(clock_.get_time()); });
}

void Service::deploy_changes() {
  deployer_.deploy_parts(reporter_.get_client().get_parts());
  deployer_.run_work();
  keys_.confirm_keys();
}

void Service::run_disk_task(const std::function<void()>& task) {
  if (!is_serving_) return task();
  std::packaged_task<void()> packaged_task(task);
  std::future<void> result = packaged_task.get_future();
  const std::jthread thread([&] {
    packaged_task();
    asio::post(io_, [] {});  // Ends the wait below.
  });
  const auto is_complete = [&] { return result.wait_for(0s) == std::future_status::ready; };
  while (!is_complete()) {
    environment_.run_step("handle an event", [&] {
      const Time now = clock_.get_time();
      run_until(io_, std::min(schedule_.get_next_time(), now + tick_interval) - now,
                [&] { return is_complete() || has_diskless_work(); });
    });
    if (!is_complete()) run_diskless_work();
  }
  result.get();
}

void Service::run_completions(AnswerGatherer& gatherer) {
  for (const auto& completion : gatherer.take_completions())
    environment_.run_step("handle the answers of nodes", completion);
}

void Service::start_nodes() {
  if (state_.has_started())
    deployer_.remove_retired_nodes(RunClock::from_start_time(state_.get_start_time()).get_time(),
                                   /*have_started=*/false);
  if (!setup_.is_first_start && state_.has_incomplete_first_start())
    create_initial_logs(directory_, deployment_.network, supervisor_.list_nodes());
  if (state_.needs_upgrade()) state_.complete_upgrade(supervisor_.list_nodes());
  load_nodes(setup_.is_first_start);
  // After the first start, the main loop restarts a node that fails while others run.
  if (const auto& failures = supervisor_.get_failures();
      !failures.empty() && (setup_.is_first_start || supervisor_.list_process_ids().empty())) {
    throw std::runtime_error(failures.front());
  }
  if (setup_.is_first_start) {
    // The replicas have read their empty directories, so they still start as voters.
    create_initial_logs(directory_, deployment_.network, supervisor_.list_nodes());
    wait_for_start_time();
  } else if (options_.host) {
    // Grant versions are epochs, so time must not move back. A machine that joined for controllers
    // can have run ahead on its own wall clock.
    const bool has_only_replicas = std::ranges::all_of(
        supervisor_.list_nodes(),
        [](NodeAddress node) { return is_replica(node.role) || node.role == Role::api_agent; });
    align_clock(has_only_replicas ? Time::min() : state_.get_last_time());
  } else {
    clock_ = RunClock::from_start_time(state_.get_start_time());
  }
  if (!state_.has_started()) record_first_start();
  NodeSet drained;
  for (const NodeAddress node : state_.get_drained_nodes()) {
    if (supervisor_.is_local(node)) drained.insert(node);
  }
  if (!drained.empty()) {
    // The nodes get the drains with their `start` commands, so these commands are not sent.
    const Time now = clock_.get_time();
    schedule_.inject_fault({.action = FaultAction::drain}, drained, now);
    while (schedule_.get_next_time() <= now) schedule_.take_commands(now);
  }
  for (const NodeAddress node : supervisor_.list_nodes()) executor_.start_node(node);
  history_
      .start_memory_sample();  // The first sample of a process stalls it in proportion to its size.
  wait_until(Time::zero());

  next_tick_ = setup_.is_first_start ? Time::zero() : clock_.get_time();
  history_.begin_first_segment(next_tick_,
                               setup_.is_first_start || environment_.list_terminal_hosts().empty());
  open_control(&state_);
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
  while (history_.is_rotating()) {
    run_until(io_, command_timeout, [this] { return gatherer_.has_completions(); });
    run_completions(gatherer_);
    run_completions(request_gatherer_);
  }
  RunSummary summary = history_.summarize_segment();
  supervisor_.stop_nodes();
  auto storing = std::async(std::launch::async, &UsageService::store_final_records, usage_.get());
  // Machines that stop together exchange their last records with each other.
  do {
    socket_.answer_requests([this](const Json& request, const Responder& respond) {
      if (request.at("command") != usage_exchange_command && request.at("command") != "stop")
        throw std::runtime_error("the launcher is stopping");
      accept_request(request, respond);
    });
    environment_.run_step("handle an event", [this] {
      run_until(io_, 10ms, [this] { return socket_.has_requests(); });
    });
  } while (storing.wait_for(0s) != std::future_status::ready);
  const std::vector<std::string> record_losses = storing.get();
  for (const std::string& loss : record_losses) progress_.print_timed_line("warning: " + loss);
  for (const Responder& respond : stop_responders_) respond([&] { return Json(record_losses); });
  io_.poll();
  for (const std::string& failure : supervisor_.get_failures())
    progress_.print_timed_line(summary.invalid_reasons.emplace_back(failure));
  environment_.run_step("store the scenario", [this] { deployer_.get_writer().flush_files(); });
  const bool has_failed_host = std::ranges::count(supervisor_.get_failed_nodes(),
                                                  Role::terminal_host, &NodeAddress::role) > 0;
  history_.finish_last_segment(summary, /*are_files_complete=*/!has_failed_host);
  state_.record_time(clock_.get_time());
  environment_.run_step("store the state", [this] { state_.wait_until_synced(); });
  directory_.remove_temporary_files();
  progress_.print_timed_line("stopped");
}

void Service::handle_tick() {
  const Time now = clock_.get_time();
  next_tick_ = now + (history_.is_serving() ? tick_interval : starting_tick_interval);
  state_.record_time(now);
  if (usage_) usage_->set_registry_contact(!reporter_.is_registry_silent());
  environment_.run_step("query recovered regions", [this] { complete_recoveries(); });
  environment_.run_step("remove retired nodes", [&] { deployer_.remove_retired_nodes(now); });
  environment_.run_step("query restored replicas", [this] { seeder_.seed_replicas(); });
  environment_.run_step("end the drains of an interrupted command",
                        [this] { end_abandoned_drains(); });
  environment_.run_step("update the addresses of hosts", [this] {
    if (addresses_.poll_addresses()) deployer_.update_addresses();
  });
  observer_.discard_observations(now - observation_lifetime);
  environment_.run_step("update the keys", [this] {
    keys_.follow_phase(reporter_.get_client().get_parts()[specification::keys_part]);
  });
  restart_terminal_hosts(now);
  if (history_.is_rotation_due(now)) history_.rotate_history();
  history_.write_checkpoint();
  if (!history_.is_serving() || state_.is_restored()) poll_service_state();
  if (host_channel_ && !host_channel_->get_clock_estimate(host_channel_->get_own_index())
                            .value_or(ClockEstimate())
                            .is_in_use)
    poll_clock_confirmation();
}

/// A time that this machine has only copied from another must not count as a further vote for it.
void Service::poll_clock_confirmation() {
  std::vector<NodeAddress> nodes = supervisor_.list_nodes();
  std::erase_if(nodes, [](NodeAddress node) {
    return node.role != Role::controller && node.role != Role::gateway;
  });
  query_nodes(request_gatherer_, nodes, [this](const Answers& answers) {
    for (const auto& [node, answer] : answers) {
      if (answer.metrics().contains("clock_unconfirmed") &&
          get_metric(answer, "clock_unconfirmed") == 0)
        host_channel_->mark_clock_in_use();
    }
  });
}

void Service::restart_terminal_hosts(Time now) {
  NodeSet hosts;
  std::erase_if(host_restart_times_, [&](const auto& entry) {
    return entry.second <= now && hosts.insert(entry.first).second;
  });
  if (hosts.empty()) return;
  // A segment has one file per terminal host, so a restarted host needs a new segment.
  history_.finish_rotation(/*are_files_complete=*/false);
  history_.rotate_history();
  for (const NodeAddress host : hosts) executor_.restart_node(host);
  leaders_ready_time_ = infinite_time;
}

void Service::poll_service_state() {
  if (std::exchange(is_polling_service_, true)) return;
  std::vector<NodeAddress> nodes = environment_.list_terminal_hosts();
  std::ranges::copy_if(deployment_.nodes, std::back_inserter(nodes),
                       [](NodeAddress node) { return node.role == Role::controller; });
  query_nodes(gatherer_, nodes,
              [this, failure_count = host_failure_count_](const Answers& answers) {
                is_polling_service_ = false;
                if (failure_count != host_failure_count_) return;
                if (has_service_resumed(answers) && !history_.is_serving()) {
                  history_.resume_service();
                  progress_.print_timed_line("service has resumed");
                }
              });
}

bool Service::has_service_resumed(const Answers& answers) {
  double ready_leader_count = 0;
  double unserved_user_count = 0;
  for (const auto& [node, answer] : answers) {
    ready_leader_count += get_metric(answer, "ready");
    unserved_user_count +=
        get_metric(answer, "min_rate_users") - get_metric(answer, "min_rate_users_served");
  }
  const auto active_count = std::ranges::count_if(
      deployment_.network.regions,
      [](const Region& region) { return region.first_epoch != Region::inactive; });
  if (ready_leader_count < active_count) return false;
  for (const NodeAddress host : environment_.list_terminal_hosts()) {
    if (answers.at(host).metrics().empty() || get_metric(answers.at(host), "catching_up") > 0)
      return false;
  }
  if (state_.is_restored()) complete_restore();
  leaders_ready_time_ = std::min(leaders_ready_time_, clock_.get_time());
  return unserved_user_count == 0 || clock_.get_time() >= leaders_ready_time_ + max_resume_duration;
}

/// The backups of several machines are of different instants, so a ledger can lack an admission
/// that its terminal holds.
void Service::complete_restore() {
  state_.complete_restore();
  if (options_.host) repeat_all_requests();
}

/// A terminal that was admitted does not notice that a recovered ledger has lost its entry.
void Service::complete_recoveries() {
  for (const RegionId region : recovering_regions_) {
    std::vector<NodeAddress> replicas;
    for (const ControllerId id : deployment_.network.get_region(region).replicas) {
      if (!deployment_.retired_nodes.contains(to_address(id))) replicas.push_back(to_address(id));
    }
    query_nodes(gatherer_, replicas, [this, region](const Answers& answers) {
      const auto is_ready = [](const auto& entry) { return get_metric(entry.second, "ready") > 0; };
      if (std::ranges::any_of(answers, is_ready) && recovering_regions_.erase(region) > 0)
        repeat_all_requests();
    });
  }
}

void Service::repeat_all_requests() {
  for (const PopulationSpec& population : deployment_.scenario.populations) {
    schedule_.add_fault(
        {.action = FaultAction::rerequest, .target = {"population:" + population.name}},
        clock_.get_time());
  }
}

void Service::restart_failed_nodes() {
  for (const std::string& failure : supervisor_.get_failures()) {
    progress_.print_timed_line(failure);
    history_.record_failure(failure);
  }
  const Time now = clock_.get_time();
  for (const NodeAddress node : supervisor_.get_failed_nodes()) {
    const Duration delay = advance_backoff(node);
    if (node.role == Role::terminal_host) {
      host_restart_times_[node] = now + delay;
      history_.suspend_service();
      ++host_failure_count_;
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

void Service::describe_machine(Time min_end, RunSummary& summary) const {
  summary.clock_error_ms = get_clock_error_ms();
  std::ranges::copy_if(
      schedule_.get_records(), std::back_inserter(summary.faults),
      [&](const FaultRecord& fault) { return fault.end >= min_end && is_local_fault(fault); });
  pauses_.append_pauses(min_end, summary.faults);
}

void Service::query_nodes(AnswerGatherer& gatherer, const std::vector<NodeAddress>& nodes,
                          AnswerGatherer::Handler handler) {
  gatherer.gather_answers(
      nodes, query_timeout,
      [this, query_time = clock_.get_time(), handler = std::move(handler)](const Answers& answers) {
        for (const auto& [node, answer] : answers) {
          if ((node.role == Role::controller || node.role == Role::registry) &&
              get_metric(answer, "voting") > 0 && supervisor_.is_running(node))
            history_.record_voting(node, query_time);
        }
        handler(answers);
      });
}

}  // namespace skylease::runtime
