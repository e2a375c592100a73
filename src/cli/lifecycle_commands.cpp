// `up`, `status` and `down`.
#include <csignal>
#include <memory>
#include <thread>

#include "cli/commands.hpp"
#include "cli/launch_options.hpp"
#include "cli/operator_options.hpp"
#include "history/segments.hpp"
#include "operations/backup.hpp"
#include "operations/layout.hpp"
#include "operations/status.hpp"
#include "runtime/directories/state_directory.hpp"
#include "runtime/launcher/progress_printer.hpp"
#include "runtime/service/first_contact.hpp"
#include "runtime/service/pending_start.hpp"
#include "runtime/service/startup_exchange.hpp"
#include "runtime/service/stored_parts.hpp"
#include "runtime/system/daemon.hpp"
#include "runtime/system/file_owner.hpp"
#include "scenario/customers.hpp"

namespace skylease {
namespace {

constexpr Duration start_retry_interval = 2s;

struct UpArguments : OperatorOptions {
  std::filesystem::path scenario_path;
  LaunchArguments launch;
  bool stays_in_foreground = false;
  bool keeps_scenario = false;
  /// With `keeps_scenario`, the `scenario_path` of a cluster that already exists.
  std::filesystem::path compared_scenario_path;
  std::string join_address;
  std::string join_zone;
  std::vector<Role> join_roles;
  std::string peer_address;
  specification::Parts newest_parts;  ///< After a `DivergedCacheError`.
};

void print_status(const OperatorOptions& options, const operations::ClusterState& cluster) {
  const nlohmann::ordered_json status = summarize_status(cluster);
  options.print_result(status, operations::render_status(status));
}

/// Stores the count before a host starts, because each history segment copies the stored scenario.
void add_customer_hosts(const runtime::StateDirectory& state,
                        std::optional<std::uint32_t> host_count, Scenario& scenario) {
  const std::uint32_t stored_count = get_customer_host_count(scenario);
  set_customer_host_count(
      scenario, host_count.value_or(stored_count > 0 ? stored_count
                                                     : get_default_customer_host_count(scenario)));
  if (get_customer_host_count(scenario) != stored_count) state.store_scenario(scenario);
}

void launch_from_state(const UpArguments& arguments, runtime::StateDirectory& state,
                       const std::function<void()>& start_handler) {
  try {
    if (!arguments.compared_scenario_path.empty())
      state.check_scenario_file(arguments.compared_scenario_path);
  } catch (const InputError& error) {
    runtime::print_line(fmt::format("warning: ignoring the scenario file: {}", error.what()));
  }
  Scenario scenario = state.read_scenario();
  LaunchArguments launch = arguments.launch;
  launch.options.state = &state;
  runtime::adopt_parts(arguments.newest_parts, launch.options, scenario);
  // A start that is refused must not have joined the cluster.
  if (state.has_scenario_difference()) {
    const bool has_answer = runtime::update_from_other_hosts(launch.options, scenario);
    try {
      state.check_scenario_file(arguments.scenario_path);
    } catch (const InputError& error) {
      if (has_answer) throw;
      runtime::print_line(
          fmt::format("warning: no other host answers, and a missed `apply` can explain this: {}",
                      error.what()));
    }
  }
  if (launch.options.host && !state.is_first_start(launch.options.host) &&
      launch.customer_host_count > get_customer_host_count(scenario))
    runtime::check_added_customer_hosts(launch.options, scenario, *launch.customer_host_count);
  add_customer_hosts(state, launch.customer_host_count, scenario);
  if (!state.is_first_start(launch.options.host)) {
    runtime::print_line(fmt::format("restarting with the scenario in {}, without its [[faults]]",
                                    arguments.state_directory.string()));
    remove_faults(scenario);
  }
  bool has_committed_join = false;
  if (!arguments.join_address.empty()) {
    api::check_api_options(arguments.state_directory, launch.api);
    if (state.has_started()) state.check_restart(launch.host.name, launch.options.host->start_time);
    has_committed_join = runtime::join_cluster(
        launch.options,
        {launch.host.name, arguments.join_address, arguments.join_roles, arguments.join_zone},
        scenario);
  } else if (launch.options.host && !state.is_first_start(launch.options.host)) {
    runtime::update_from_other_hosts(launch.options, scenario);
  }
  launch.options.start_handler = [&](const auto& /*control*/) { start_handler(); };
  try {
    launch.launch_cluster(Deployment(std::move(scenario)));
  } catch (const InputError& error) {
    if (!has_committed_join || runtime::is_disk_full_error(error)) throw;
    throw std::runtime_error(fmt::format(
        "{}. The machine has joined; correct this and repeat `up`, or run `retire-host {}`",
        error.what(), launch.host.name));
  }
}

void open_and_launch(const UpArguments& arguments, const std::function<void()>& start_handler) {
  runtime::StateDirectory state(arguments.state_directory, arguments.scenario_path,
                                arguments.launch.options.host);
  if (state.needs_upgrade()) {
    fmt::print(stderr, "upgrading the state directory; its earlier state is in the backup {}\n",
               operations::create_upgrade_backup(arguments.state_directory).string());
  }
  std::optional<Scenario> previous;
  if (arguments.launch.customer_host_count) previous = state.read_scenario();
  bool has_started = false;
  try {
    launch_from_state(arguments, state, [&] {
      has_started = true;
      start_handler();
    });
  } catch (const InputError& error) {
    // --customer-hosts can never be lowered, so a refused start must not keep it.
    if (previous && !has_started && !runtime::is_disk_full_error(error)) {
      Scenario stored = state.read_scenario();
      stored.populations = previous->populations;
      state.store_scenario(stored);
    }
    throw;
  }
}

/// A directory that holds no cluster yet has no logs.
std::filesystem::path get_wait_log_path(const runtime::ClusterDirectory& directory) {
  const std::filesystem::path path = directory.get_launcher_log_path();
  return std::filesystem::exists(path.parent_path()) ? path : directory.get_root() / "start.log";
}

/// Sets the start time of a machine that was given none.
void find_cluster(UpArguments& arguments,
                  const std::function<void(const std::string&)>& wait_handler) {
  runtime::LaunchOptions& options = arguments.launch.options;
  if (!options.host) return;
  const bool has_start_time = options.host->start_time != UtcTime();
  const std::filesystem::path state_path = runtime::get_state_path(arguments.state_directory);
  if (std::error_code error; std::filesystem::exists(state_path, error)) {
    if (!has_start_time)
      options.host->start_time = UtcTime(Duration(runtime::read_state(state_path).start_time_us()));
  } else if (!has_start_time || !arguments.peer_address.empty()) {
    const UtcTime start_time =
        runtime::make_first_contact(options, {arguments.scenario_path, arguments.peer_address,
                                              !arguments.join_address.empty(), wait_handler});
    if (!has_start_time) options.host->start_time = start_time;
  }
}

/// Repeats the start while the disk is full, and after the launcher has found lost changes.
void run_launcher(UpArguments arguments) {
  const runtime::ClusterDirectory directory(arguments.state_directory);
  if (std::error_code error;
      arguments.keeps_scenario &&
      std::filesystem::exists(runtime::get_state_path(arguments.state_directory), error)) {
    arguments.compared_scenario_path = std::exchange(arguments.scenario_path, {});
  }
  arguments.launch.options.output_directory = arguments.state_directory;
  runtime::FileDescriptor pending_lock;
  const auto detach = [&] {
    if (!arguments.stays_in_foreground) runtime::detach_daemon(directory.get_launcher_log_path());
  };
  const auto begin_wait = [&](const std::string& text) {
    runtime::print_line(text);
    if (pending_lock.get() < 0) pending_lock = runtime::lock_pending_start(directory.get_root());
    if (!arguments.stays_in_foreground) runtime::detach_daemon(get_wait_log_path(directory));
  };
  while (true) {
    bool has_started = false;
    try {
      find_cluster(arguments, begin_wait);
      return open_and_launch(arguments, [&] {
        has_started = true;
        pending_lock = {};
        detach();
      });
    } catch (const runtime::DivergedCacheError& error) {
      arguments.newest_parts = error.parts;
      runtime::print_line(fmt::format("restarting: {}", error.what()));
      arguments.scenario_path.clear();  // The input files can have changed since `up`.
    } catch (const std::runtime_error& error) {
      if (has_started || !runtime::is_disk_full_error(error)) throw;
      if (pending_lock.get() < 0)
        begin_wait(fmt::format("waiting for disk space: {}", error.what()));
      std::this_thread::sleep_for(start_retry_interval);
    }
  }
}

/// Sends `signal`, unless it is 0, to an `up` that has not started its nodes, until that wait has
/// ended.
void wait_for_pending_start(const operations::ClusterClient& client, int signal) {
  client.wait_for([&]() -> std::optional<std::string> {
    const std::optional<pid_t> pid = runtime::find_pending_start(client.get_directory());
    if (!pid) return std::nullopt;
    if (*pid > 0) ::kill(*pid, signal);
    return "the launcher waits for disk space or for other hosts";
  });
}

ExitStatus run_up(const UpArguments& arguments) {
  runtime::check_directory_owner(arguments.state_directory,
                                 runtime::get_state_path(arguments.state_directory));
  const runtime::DaemonStart start = arguments.stays_in_foreground
                                         ? runtime::DaemonStart{.is_daemon = true}
                                         : runtime::fork_daemon();
  if (start.exit_status) return static_cast<ExitStatus>(*start.exit_status);
  if (start.is_daemon) {
    run_launcher(arguments);
  } else {
    const operations::ClusterClient client = arguments.make_client();
    operations::ClusterState cluster;
    wait_for_pending_start(client, 0);
    if (!runtime::is_launcher_running(arguments.state_directory)) {
      throw std::runtime_error(
          fmt::format("the launcher has exited; see start.log or logs/launcher.log in {}",
                      arguments.state_directory.string()));
    }
    if (!arguments.join_address.empty()) wait_for_layout(client, /*needs_registry=*/false);
    client.wait_for([&] { return find_network_blocker(cluster = client.query_cluster()); });
    print_status(arguments, cluster);
  }
  return ExitStatus::promises_kept;
}

void add_retention_options(CLI::App& command, runtime::RetentionLimits& limits) {
  const auto add_limit = [&](const char* name, std::uint32_t& value, int maximum,
                             const char* text) {
    command.add_option(name, value, text)->check(CLI::Range(1, maximum))->capture_default_str();
  };
  constexpr int no_maximum = std::numeric_limits<int>::max();
  add_limit("--segment-s", limits.segment_s, 600, "Interval at which history and logs are rotated");
  add_limit("--history-s", limits.history_s, no_maximum, "Age at which history is deleted");
  add_limit("--history-mib", limits.history_mib, no_maximum,
            "Size beyond which history is deleted");
  add_limit("--log-kib", limits.log_kib, no_maximum, "Size beyond which a node's log is rotated");
}

void add_up_command(CLI::App& app, ExitStatus& exit_status) {
  const auto arguments = std::make_shared<UpArguments>();
  CLI::App& command = add_operator_command(
      app, "up", "Start or resume a cluster that keeps running; return once it serves", *arguments);
  command.add_option("scenario", arguments->scenario_path,
                     "Scenario file. After the first start it is optional, and must be unchanged");
  command.add_flag("--keep-scenario", arguments->keeps_scenario,
                   "If the scenario file has changed, warn and resume the stored scenario");
  command.add_flag("--foreground", arguments->stays_in_foreground,
                   "Run until SIGTERM or `down`, as under systemd");
  add_timeout_option(command, *arguments);
  add_retention_options(command, arguments->launch.options.retention);
  add_launch_options(command, arguments->launch);
  command
      .add_option("--join", arguments->join_address,
                  "Add this machine, which has this address, to a running cluster")
      ->type_name("ADDRESS")
      ->needs("--host");
  command.add_option("--zone", arguments->join_zone, "The zone of the joining machine")
      ->needs("--join");
  const std::map<std::string, Role> roles = {{"controller", Role::controller},
                                             {"access-node", Role::access_node},
                                             {"gateway", Role::gateway},
                                             {"terminal-host", Role::terminal_host}};
  command
      .add_option("--roles", arguments->join_roles,
                  "What the joining machine runs: controller (the default), and those of "
                  "access-node, gateway and terminal-host that are added later")
      ->delimiter(',')
      ->transform(CLI::CheckedTransformer(roles).description(""))
      ->type_name("ROLE")
      ->needs("--join");
  command
      .add_option(
          "--peer", arguments->peer_address,
          "A running machine, from which an empty directory gets the scenario and start time")
      ->type_name("ADDRESS")
      ->needs("--host");
  command.footer("Example:\n  skylease up scenarios/demo.toml --state state");
  command.callback([arguments, &exit_status] { exit_status = run_up(*arguments); });
}

void add_status_command(CLI::App& app, ExitStatus& exit_status) {
  const auto options = std::make_shared<OperatorOptions>();
  CLI::App& command = add_operator_command(
      app, "status", "Show the regions, nodes and users of a running cluster", *options);
  command.footer(
      "Exits with status 1 if the cluster does not serve.\n\nExample:\n  skylease status --state "
      "state");
  command.callback([options, &exit_status] {
    const operations::ClusterState cluster = options->make_client().query_cluster();
    print_status(*options, cluster);
    if (find_service_blocker(cluster)) exit_status = ExitStatus::promise_broken;
  });
}

void add_down_command(CLI::App& app) {
  const auto options = std::make_shared<OperatorOptions>();
  CLI::App& command = add_operator_command(
      app, "down", "Stop a cluster; `up` resumes it with all admissions", *options);
  add_timeout_option(command, *options);
  command.footer("Example:\n  skylease down --state state");
  command.callback([options] {
    const bool was_running = runtime::find_pending_start(options->state_directory) ||
                             runtime::is_launcher_running(options->state_directory);
    wait_for_pending_start(options->make_client(), SIGTERM);
    nlohmann::ordered_json result = {{"was_running", was_running}};
    if (runtime::is_launcher_running(options->state_directory)) {
      for (const std::string& loss : options->make_client().stop_cluster()) {
        fmt::print(stderr, "warning: {}\n", loss);
        result["lost_service_records"].push_back(loss);
      }
    } else if (!was_running && !history::is_state_directory(options->state_directory)) {
      throw InputError(
          fmt::format("--state {}: not a state directory", options->state_directory.string()));
    }
    options->print_result(result, was_running ? "stopped\n" : "already stopped\n");
  });
}

}  // namespace

void add_lifecycle_commands(CLI::App& app, ExitStatus& exit_status) {
  add_up_command(app, exit_status);
  add_status_command(app, exit_status);
  add_down_command(app);
}

}  // namespace skylease
