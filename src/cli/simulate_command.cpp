#include <fmt/core.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <memory>

#include "checker/check_directories.hpp"
#include "cli/commands.hpp"
#include "cli/seed_option.hpp"
#include "runtime/system/output_lock.hpp"
#include "scheduler/policy.hpp"
#include "simulator/simulation_log.hpp"
#include "simulator/simulator.hpp"

namespace skylease {
namespace {

struct SimulateArguments {
  std::filesystem::path scenario_path;
  std::filesystem::path output_directory;
  std::optional<std::uint64_t> seed;
  SimulationOptions simulation{.thread_count = 0};
  std::vector<std::string> cpu_groups;
  std::string log_level = "info";
  bool json = false;
};

/// Rewrites one line on a terminal, and otherwise prints a line per 10 virtual seconds.
void print_progress(Time now, Time end, std::chrono::duration<double> elapsed) {
  const bool is_terminal = isatty(STDERR_FILENO) != 0;
  if (now == end || (now > Time::zero() && (is_terminal || now % 10s == Time::zero()))) {
    fmt::print(stderr, "simulated {:g} of {:g} s in {:.1f} s{}", to_seconds(now), to_seconds(end),
               elapsed.count(), is_terminal && now != end ? '\r' : '\n');
  }
}

/// Returns the lock of the output directory.
runtime::FileDescriptor record_simulation(const SimulateArguments& arguments) {
  SimulationOptions options = arguments.simulation;
  for (const std::string& text : arguments.cpu_groups)
    options.cpu_groups.push_back(simulator::parse_cpu_group(text));
  check_cpu_groups(options.cpu_groups);
  Scenario scenario = load_scenario(arguments.scenario_path);
  print_input_notices(scenario);
  scenario.run.seed = arguments.seed.value_or(scenario.run.seed);
  const Deployment deployment(std::move(scenario));
  const OutputDirectory directory(arguments.output_directory);
  auto lock = runtime::lock_output_directory(directory.get_root(), runtime::LockMode::exclusive);
  directory.create(serialize_scenario(deployment.scenario));
  simulator::open_simulation_log(directory.get_root() / "logs" / "simulation.log",
                                 spdlog::level::from_str(arguments.log_level));

  options.output_directory = &directory;
  const auto start = std::chrono::steady_clock::now();
  options.inspect_cluster = [&](const simulator::VirtualCluster& cluster) {
    simulator::log_node_metrics(cluster);
    print_progress(cluster.get_time(), deployment.scenario.run.duration,
                   std::chrono::steady_clock::now() - start);
  };
  directory.write_summary(simulate_deployment(deployment, options).history.summary);
  return lock;
}

}  // namespace

void add_simulate_command(CLI::App& app, ExitStatus& exit_status) {
  const auto arguments = std::make_shared<SimulateArguments>();
  CLI::App* command = app.add_subcommand(
      "simulate", "Run a scenario in one process and virtual time, then check it");
  command->footer("Example: skylease simulate scenarios/demo.toml --output out --seed 7");
  command->add_option("scenario", arguments->scenario_path, "Scenario file")->required();
  command->add_option("--output", arguments->output_directory, "Output directory")->required();
  add_seed_option(*command, arguments->seed);
  command->add_option("--policy", arguments->simulation.policy, "Link association policy")
      ->check(CLI::IsMember(get_policy_names()))
      ->capture_default_str();
  command
      ->add_option("--threads", arguments->simulation.thread_count,
                   "Thread count (default: all cores); it does not affect the history")
      ->check(CLI::Range(1, 1024));
  command
      ->add_option("--log-level", arguments->log_level,
                   "Level of logs/simulation.log; debug adds all nodes' metrics every second")
      ->check(CLI::IsMember({"trace", "debug", "info", "warn", "error", "off"}))
      ->capture_default_str();
  command->add_flag("--charge-work", arguments->simulation.charges_work,
                    "Let computation take virtual time, as it does with a slow_cpu fault");
  command
      ->add_option(
          "--shared-cpus", arguments->cpu_groups,
          "Let the nodes of some roles share CPUs, as ROLES=COUNT[xSPEED][@START_S-END_S]; "
          "repeatable, and implies --charge-work")
      ->allow_extra_args(false);
  command->add_flag("--json", arguments->json, "Print report.json instead of the verdict");
  command->callback([arguments, &exit_status] {
    const auto lock = record_simulation(*arguments);
    exit_status = check_directories({arguments->output_directory},
                                    arguments->json ? VerdictFormat::json : VerdictFormat::text);
  });
}

}  // namespace skylease
