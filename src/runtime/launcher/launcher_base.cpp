#include "runtime/launcher/launcher_base.hpp"

#include <fmt/format.h>

#include "core/errors.hpp"
#include "deployment/nodes.hpp"
#include "runtime/directories/state_directory.hpp"
#include "runtime/usage/usage_service.hpp"

namespace skylease::runtime {
namespace {

constexpr Duration load_timeout = 120s;
/// How long a restart waits for the replicas after the other nodes have loaded.
constexpr Duration replica_load_timeout = 10s;
constexpr Duration clock_sampling_duration = 350ms;
constexpr Duration drift_check_interval = 50ms;

}  // namespace

CpuCores get_cpu_cores(const PerRole<Duration>& first, const PerRole<Duration>& last,
                       Duration elapsed) {
  const auto get_cores = [&](Role role) {
    return to_seconds(last[to_index(role)] - first[to_index(role)]) /
           to_seconds(std::max(elapsed, epoch_duration));
  };
  return {get_cores(Role::controller) + get_cores(Role::registry) + get_cores(Role::api_agent),
          get_cores(Role::access_node), get_cores(Role::gateway), get_cores(Role::terminal_host)};
}

LauncherBase::LauncherBase(const Deployment& deployment, const LaunchOptions& options, Time end)
    : deployment_(deployment),
      directory_(options.output_directory),
      end_(end),
      setup_(set_up_machine(deployment, options)),
      journal_(setup_.host ? setup_.host->journal.get() : nullptr),
      clock_(options.host ? RunClock::from_start_time(options.host->start_time)
                          : RunClock::from_current_time(-load_timeout)),
      supervisor_(io_, deployment.network, directory_, std::move(setup_.sockets),
                  options.cpu_group_size),
      host_channel_(setup_.host ? std::make_unique<HostChannel>(
                                      io_, clock_, setup_.host->launcher_socket,
                                      setup_.host->launcher_endpoints, setup_.host->host_index,
                                      setup_.run_key, setup_.host->bundling.get())
                                : nullptr),
      observer_(io_, clock_, deployment, supervisor_, host_channel_.get(), journal_),
      schedule_(deployment, observer_),
      executor_(clock_, schedule_, observer_, supervisor_, directory_, journal_),
      held_datagrams_(io_, clock_, setup_.ipv4_address),
      progress_(clock_, supervisor_, end_),
      start_handler_(options.start_handler) {
  supervisor_.set_held_datagram_handler(
      std::bind_front(&HeldDatagramSender::add_datagram, &held_datagrams_));
}

LauncherBase::~LauncherBase() {
  if (control_) control_->close();
}

void LauncherBase::wait_until(Time time) {
  run_until(io_, time - clock_.get_time(), [this] { return should_abort(); });
}

/// Adopts the time of `select_clock_source`, because wall clocks can differ by more than a grant
/// map's lead. Throws `InputError` if another host's time is adopted and is below `min_time`.
void LauncherBase::align_clock(Time min_time) {
  wait_until(clock_.get_time() + clock_sampling_duration);
  const std::size_t index = select_clock_source(host_channel_->list_clock_estimates());
  if (!host_channel_->get_clock_estimate(0))
    print_line("warning: the first host did not answer; using another host's clock");
  const ClockEstimate estimate = host_channel_->get_clock_estimate(index).value();
  if (index != setup_.host->host_index && clock_.get_time() + estimate.offset < min_time) {
    throw InputError(
        fmt::format("the clock of [[hosts]] entry {} is behind this host's last run; grant "
                    "versions would decrease. Stop that host and correct its clock",
                    index + 1));
  }
  clock_ = RunClock(clock_.to_instant(-estimate.offset), supervisor_.get_clock_correction());
  drift_timer_.schedule_call(clock_.get_time());
  print_line(fmt::format("corrected the clock by {:+.2f} ms; the error is at most {:.2f} ms",
                         estimate.offset / 1.0ms, estimate.round_trip / 2.0ms));
}

Time LauncherBase::correct_clock_drift() {
  if (const Duration error = host_channel_->estimate_own_clock_error(); error != 0us)
    supervisor_.get_clock_correction()->correct_error(error);
  return clock_.get_time() + drift_check_interval;
}

double LauncherBase::get_clock_error_ms() const {
  const auto estimate = host_channel_ ? host_channel_->get_clock_estimate(0) : std::nullopt;
  return estimate ? (std::chrono::abs(estimate->offset) + estimate->round_trip / 2) / 1.0ms : 0;
}

void LauncherBase::load_nodes(bool first_start) {
  const std::vector<NodeAddress> nodes = supervisor_.list_nodes();
  const Time spawn_time = clock_.get_time();
  for (const NodeAddress node : nodes) supervisor_.spawn_node(node, first_start);
  const auto are_all_loaded = [this] { return supervisor_.are_all_loaded(); };
  if (!run_until(io_, load_timeout, [&] {
        return first_start ? are_all_loaded() : supervisor_.are_only_replicas_loading();
      })) {
    throw std::runtime_error(
        fmt::format("the nodes did not load within {} s", to_seconds(load_timeout)));
  }
  // A replica whose disk hangs finds its `start` command later.
  if (!run_until(io_, replica_load_timeout, are_all_loaded))
    print_line("warning: continuing without the replicas that wait for their disks");
  print_line(fmt::format("started {} processes in {:.1f} s", nodes.size(),
                         to_seconds(clock_.get_time() - spawn_time)));
}

void LauncherBase::wait_for_start_time() {
  if (setup_.host) {
    print_line(fmt::format("time 0 is in {:.1f} s", -to_seconds(clock_.get_time())));
    wait_until(-startup_duration - clock_sampling_duration);
    align_clock();
  } else {
    clock_ = RunClock::from_current_time(-startup_duration);
  }
}

void LauncherBase::open_control(const StateDirectory* state) {
  control_ = std::make_shared<ClusterControl>(io_, clock_, supervisor_, observer_, executor_);
  control_->publish_deployment(deployment_);
  // The cluster can have served for any time after the backup of a restored directory.
  std::optional<Time> stop_time;
  std::optional<Time> restore_time;
  if (state && state->is_restored()) {
    restore_time = clock_.get_time();
  } else if (state) {
    stop_time =
        state->get_last_time() > 0us ? state->read_last_running_time(clock_.get_time()) : 0us;
  }
  std::function<UsagePeers()> list_peers = [this] {
    UsagePeers peers{{}, setup_.keys.list_run_keys()};
    // An unused machine can have stopped for good. While it runs, it calls the others.
    for (std::uint32_t index = 0; index < setup_.host->launcher_endpoints.size(); ++index) {
      if (index != setup_.host->host_index && !is_host_unused(deployment_, index))
        peers.endpoints.push_back(setup_.host->launcher_endpoints[index]);
    }
    return peers;
  };
  usage_ = std::make_unique<UsageService>(control_, directory_.get_root(), stop_time, restore_time,
                                          state && setup_.host ? list_peers : nullptr);
  if (start_handler_ && !should_abort()) start_handler_(control_);
}

void LauncherBase::run_due_work(Time time) {
  executor_.execute_steps(time);
  control_->run_pending_tasks();
  io_.poll();  // A steady supply of tasks must not starve the handlers.
  progress_.print_fault_changes(schedule_.get_records());
}

bool LauncherBase::is_local_fault(const FaultRecord& fault) const {
  if (!setup_.host) return true;
  return fault.node ? supervisor_.is_local(*fault.node) : setup_.host->host_index == 0;
}

}  // namespace skylease::runtime
