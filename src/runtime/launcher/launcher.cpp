#include "runtime/launcher/launcher.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "deployment/nodes.hpp"
#include "history/file_io.hpp"
#include "runtime/hosts/history_transfer.hpp"
#include "runtime/launcher/launcher_base.hpp"
#include "runtime/service/service.hpp"
#include "runtime/system/memory_monitor.hpp"

namespace skylease::runtime {
namespace {

constexpr Duration status_interval = 2s;
constexpr Duration heartbeat_interval = 100ms;
/// A launcher that ran for less than this has no evidence that another host is missing.
constexpr Duration min_contact_duration = 3s;

/// One machine's part of a run, from the first process to the summary.
class Launcher : private LauncherBase {
 public:
  Launcher(const Deployment& deployment, const LaunchOptions& options)
      : LauncherBase(deployment, options, deployment.scenario.run.duration) {}

  LaunchResult run_cluster();
  /// Returns true if this host now has the results of all hosts.
  bool transfer_history() const;

 private:
  void start_first_time();
  void rejoin_run();
  void run_until_time(Time time);
  Time record_heartbeat();
  Time sample_status();
  std::vector<FaultRecord> list_local_faults() const;
  std::vector<std::string> list_invalid_reasons(Duration elapsed) const;
  void write_metrics() const;

  MemoryMonitor memory_;
  RepeatingTimer status_timer_{io_, clock_, [this] { return sample_status(); }};
  RepeatingTimer heartbeat_timer_{io_, clock_, [this] { return record_heartbeat(); }};
};

LaunchResult Launcher::run_cluster() {
  if (setup_.is_first_start) {
    start_first_time();
  } else {
    rejoin_run();
  }
  const Time start = clock_.get_time();
  status_timer_.schedule_call(std::max(start, -startup_duration / 2));

  wait_until(Time::zero());
  const Time measurement_start = clock_.get_time();
  const PerRole<Duration> initial_cpu_times = supervisor_.read_cpu_times();
  open_control();
  run_until_time(end_);
  control_->close();
  const Time stop_time = clock_.get_time();
  const PerRole<Duration> cpu_times = supervisor_.read_cpu_times();
  supervisor_.stop_nodes();

  RunSummary summary{
      .end = std::clamp(stop_time, Time::zero(), end_),
      .policy = directory_.read_config().policy(),
      .invalid_reasons = list_invalid_reasons(stop_time - start),
      .process_count = static_cast<std::uint32_t>(supervisor_.list_nodes().size()),
      .cpu_cores = get_cpu_cores(initial_cpu_times, cpu_times, stop_time - measurement_start),
      .peak_memory_mib = memory_.get_peak_mib(),
      .faults = list_local_faults(),
      .clock_error_ms = get_clock_error_ms()};
  directory_.write_summary(summary);
  write_metrics();
  directory_.remove_temporary_files();
  return {std::move(summary), interrupt_.is_interrupted()};
}

bool Launcher::transfer_history() const {
  const HostSetup& host = setup_.host.value();
  TransferOptions options{host.launcher_endpoints.front(), setup_.run_key};
  for (const HostSpec& spec : deployment_.scenario.hosts) options.host_names.push_back(spec.name);
  if (host.host_index > 0) {
    send_history(options, host.host_index, directory_.get_root());
    return false;
  }
  print_line("collecting the histories of the other hosts");
  const std::vector<std::string> missing = receive_histories(options, directory_.get_root());
  if (!missing.empty()) {
    throw std::runtime_error(fmt::format("hosts [{}] sent no history; copy their directories to {}",
                                         fmt::join(missing, ", "),
                                         directory_.get_hosts_path().string()));
  }
  return true;
}

void Launcher::start_first_time() {
  load_nodes(/*first_start=*/true);
  wait_for_start_time();
  if (setup_.host) {
    heartbeat_timer_.schedule_call(record_heartbeat());
    // Without a durable heartbeat, a later launcher would repeat the first start.
    journal_->wait_until_synced();
  }
  for (const NodeAddress node : supervisor_.list_nodes()) executor_.start_node(node);
}

void Launcher::rejoin_run() {
  align_clock();
  LauncherHistory& history = setup_.host->history;
  print_line(
      fmt::format("joining the run at {:.1f} s as a restart", to_seconds(clock_.get_time())));
  observer_.add_observations(history.observations);
  executor_.replay_steps(history.step_times, std::min(clock_.get_time(), end_));

  // An empty disk has no journal.
  if (!history.last_heartbeat) history.last_heartbeat = host_channel_->get_last_heartbeat();
  HostOutage outage{history.last_heartbeat.value_or(-startup_duration)};
  if (clock_.get_time() < end_) {
    outage.end = clock_.get_time();
    executor_.restart_nodes();
    journal_->record_outage(outage);
    heartbeat_timer_.schedule_call(record_heartbeat());
  }
  history.outages.push_back(outage);
}

/// Steps run outside of handlers, because selectors wait for answers.
void Launcher::run_until_time(Time time) {
  while (!should_abort() && clock_.get_time() < time) {
    run_until(io_, std::min(schedule_.get_next_time(), time) - clock_.get_time(),
              [this] { return should_abort() || control_->has_tasks(); });
    run_due_work(std::min(clock_.get_time(), time - 1us));
  }
}

Time Launcher::record_heartbeat() {
  const Time now = clock_.get_time();
  journal_->record_heartbeat(now);
  host_channel_->set_heartbeat(now);
  return now + heartbeat_interval;
}

Time Launcher::sample_status() {
  const Time now = clock_.get_time();
  if (now >= end_ || should_abort()) return infinite_time;
  std::vector<pid_t> pids = supervisor_.list_process_ids();
  pids.push_back(::getpid());
  memory_.start_sample(std::move(pids));
  if (now > Time::zero()) progress_.request_status_line();
  return (now / status_interval + 1) * status_interval;
}

/// Each machine records the faults of its own nodes, and the first one those without a node.
std::vector<FaultRecord> Launcher::list_local_faults() const {
  std::vector<FaultRecord> faults = schedule_.get_records();
  pauses_.append_pauses(Time::zero(), faults);
  if (!setup_.host) return faults;
  std::erase_if(faults, [this](const FaultRecord& fault) { return !is_local_fault(fault); });
  const Network& network = deployment_.network;
  for (const HostOutage& outage : setup_.host->history.outages) {
    for (const NodeAddress node : supervisor_.list_nodes()) {
      faults.push_back({outage.start, outage.end, "kill", get_node_name(network, node), node});
      if (node.role == Role::controller)
        faults.back().region = network.controllers[node.index].region;
    }
  }
  return faults;
}

std::vector<std::string> Launcher::list_invalid_reasons(Duration elapsed) const {
  std::vector<std::string> reasons = supervisor_.get_failures();
  for (const auto& [node, error] : supervisor_.get_disk_errors()) reasons.push_back(error);
  // A machine that rejoined has not observed the cluster at the time of every fault.
  if (setup_.is_first_start) {
    const std::size_t host_index = setup_.host ? setup_.host->host_index : 0;
    std::ranges::copy(schedule_.list_missed_faults(host_index), std::back_inserter(reasons));
  }
  if (interrupt_.is_interrupted()) reasons.emplace_back("the run was interrupted by a signal");
  if (!setup_.host || !setup_.is_first_start || elapsed < min_contact_duration) return reasons;
  const std::vector<HostSpec>& hosts = deployment_.scenario.hosts;
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    if (host_channel_->get_clock_estimate(index)) continue;
    reasons.push_back(fmt::format(
        "host {} at {} never answered; all hosts need the same scenario, key file and options",
        hosts[index].name, to_string(setup_.host->launcher_endpoints[index])));
  }
  return reasons;
}

void Launcher::write_metrics() const {
  const PerRole<Metrics>& sums = supervisor_.get_final_metrics();
  nlohmann::json metrics = {{"version", 1},
                            {"controllers", sums[to_index(Role::controller)]},
                            {"access_nodes", sums[to_index(Role::access_node)]},
                            {"gateways", sums[to_index(Role::gateway)]},
                            {"terminal_hosts", sums[to_index(Role::terminal_host)]},
                            {"registry", sums[to_index(Role::registry)]},
                            {"api_agents", sums[to_index(Role::api_agent)]},
                            {"launcher", {{"held_drops_total", held_datagrams_.get_drop_count()}}}};
  if (host_channel_)
    metrics["launcher"]["bundle_drops_total"] = host_channel_->read_bundle_drop_count();
  for (std::size_t index = 0; host_channel_ && index < deployment_.scenario.hosts.size(); ++index) {
    if (const std::optional<ClockEstimate>& estimate = host_channel_->get_clock_estimate(index)) {
      metrics["hosts"][deployment_.scenario.hosts[index].name] = {
          {"clock_offset_ms", estimate->offset / 1.0ms},
          {"round_trip_ms", estimate->round_trip / 1.0ms},
          {"bundle_bytes", host_channel_->get_bundle_bytes(index)}};
    }
  }
  history::write_file(directory_.get_metrics_path(), metrics.dump(2) + "\n");
}

}  // namespace

LaunchResult launch_cluster(const Deployment& deployment, const LaunchOptions& options) {
  if (options.state) {
    if (options.state->has_started()) {
      // The start writes files, which needs free space.
      SegmentStore::delete_expired_segments(OutputDirectory(options.output_directory),
                                            options.retention, options.state->get_last_time());
    }
    // Other threads can read `deployment`, so network updates change a copy.
    Deployment current = deployment;
    Service(current, options).run_cluster();
    return {};
  }
  Launcher launcher(deployment, options);
  LaunchResult result = launcher.run_cluster();
  result.has_all_hosts = !options.host || (options.host->collects_history &&
                                           !result.was_interrupted && launcher.transfer_history());
  return result;
}

void prepare_cluster(const Deployment& deployment, const LaunchOptions& options) {
  set_up_machine(deployment, options);
}

}  // namespace skylease::runtime
