#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <memory>
#include <nlohmann/json.hpp>

#include "checker/check_directories.hpp"
#include "checker/reports/report_digest.hpp"
#include "cli/commands.hpp"
#include "cli/launch_options.hpp"
#include "cli/run_defaults.hpp"
#include "cli/seed_option.hpp"
#include "history/file_io.hpp"
#include "history/output_directory.hpp"
#include "runtime/launcher/progress_printer.hpp"
#include "runtime/system/output_lock.hpp"
#include "scenario/customers.hpp"
#include "scenario/fault_arguments.hpp"
#include "scenario/selector.hpp"

namespace skylease {
namespace {

struct RunArguments {
  std::filesystem::path scenario_path;
  std::optional<std::uint64_t> seed;
  LaunchArguments launch;
  bool prepare_only = false;
  bool json = false;
};

ExitStatus report_without_check(const RunSummary& summary) {
  for (const std::string& reason : summary.invalid_reasons) {
    fmt::print(stderr, "invalid run: {}\n", reason);
  }
  return summary.invalid_reasons.empty() ? ExitStatus::promises_kept : ExitStatus::invalid_run;
}

ExitStatus report_run(const RunArguments& arguments, const runtime::LaunchResult& result) {
  const std::filesystem::path& directory = arguments.launch.options.output_directory;
  if (!result.has_all_hosts || result.was_interrupted) {
    fmt::print(stderr, "recorded {:.1f} s, not checked; run `skylease check {}{}`\n",
               to_seconds(result.summary.end), directory.string(),
               arguments.launch.options.host ? " DIRECTORIES_OF_THE_OTHER_HOSTS..." : "");
    return report_without_check(result.summary);
  }
  try {
    runtime::print_line("checking the history");
    return check_directories({directory},
                             arguments.json ? VerdictFormat::json : VerdictFormat::text);
  } catch (const InputError& error) {
    // A failed terminal host leaves an incomplete history. The failure is the error to report.
    if (result.summary.invalid_reasons.empty()) throw;
    fmt::print(stderr, "cannot check the run: {}\n", error.what());
    return report_without_check(result.summary);
  }
}

/// Returns what the dashboard shows once the run has ended.
nlohmann::ordered_json describe_verdict(const std::filesystem::path& directory,
                                        const RunSummary& summary, ExitStatus status) {
  nlohmann::ordered_json verdict = {{"result", "not_checked"},
                                    {"directory", std::filesystem::absolute(directory).string()},
                                    {"invalid_reasons", summary.invalid_reasons},
                                    {"warnings", nlohmann::ordered_json::array()},
                                    {"violations", nlohmann::ordered_json::object()},
                                    {"min_rate_availability", nullptr}};
  const std::filesystem::path path = OutputDirectory(directory).get_json_report_path();
  if (!std::filesystem::exists(path)) return verdict;
  const auto report = nlohmann::ordered_json::parse(history::read_file(path));
  verdict["result"] = status == ExitStatus::promises_kept    ? "pass"
                      : status == ExitStatus::promise_broken ? "fail"
                                                             : "invalid";
  for (const char* key : {"invalid_reasons", "violations", "min_rate_availability"})
    verdict[key] = report.at(key);
  verdict["warnings"] = checker::make_digest(report).warnings;
  return verdict;
}

void reject_terminal_host_faults(const Scenario& scenario) {
  for (const FaultSpec& fault : scenario.faults) {
    if (std::ranges::none_of(fault.target, selects_terminal_hosts)) continue;
    throw InputError(
        fmt::format("{}: the fault with at_s = {} kills a terminal host, which would lose its "
                    "history; use `skylease simulate`",
                    scenario.name, to_seconds(fault.at)));
  }
}

ExitStatus run_scenario(const RunArguments& arguments) {
  Scenario scenario =
      load_scenario(arguments.scenario_path, find_start_time(arguments.launch.options.host));
  reject_cpu_faults(scenario);
  reject_terminal_host_faults(scenario);
  print_input_notices(scenario);
  scenario.run.seed = arguments.seed.value_or(scenario.run.seed);
  set_customer_host_count(scenario, arguments.launch.customer_host_count.value_or(0));
  const Deployment deployment(std::move(scenario));
  const std::filesystem::path& directory = arguments.launch.options.output_directory;
  std::error_code ignored;
  const bool is_new_directory = !std::filesystem::exists(directory, ignored);
  const auto lock = runtime::lock_output_directory(directory, runtime::LockMode::shared);
  try {
    if (arguments.prepare_only) {
      runtime::prepare_cluster(deployment, arguments.launch.options);
      return ExitStatus::promises_kept;
    }
    ExitStatus status = ExitStatus::invalid_run;
    arguments.launch.launch_cluster(deployment, [&](const runtime::LaunchResult& result) {
      status = report_run(arguments, result);
      return describe_verdict(directory, result.summary, status);
    });
    return status;
  } catch (const InputError&) {
    // A refused run leaves nothing behind. `remove` has no effect on a directory with entries.
    if (is_new_directory) std::filesystem::remove(directory, ignored);
    throw;
  }
}

}  // namespace

void add_run_command(CLI::App& app, ExitStatus& exit_status) {
  const auto arguments = std::make_shared<RunArguments>();
  CLI::App* command = app.add_subcommand(
      "run", "Run a scenario in real time with one process per node, then check it");
  command->footer("Example: skylease run scenarios/demo.toml --output out");
  command->add_option("scenario", arguments->scenario_path,
                      "Scenario file (default: the bundled demo)");
  command->add_option("--output", arguments->launch.options.output_directory,
                      "Output directory without an earlier run (default: output/NAME-DATE-TIME)");
  add_seed_option(*command, arguments->seed);
  command->add_flag("--json", arguments->json, "Print report.json instead of the verdict");
  command->add_flag("--prepare-only", arguments->prepare_only,
                    "Write the files for the node commands and start nothing");
  add_launch_options(*command, arguments->launch);
  command->get_option("--host")->needs("--start-time");
  command
      ->add_flag("--collect", arguments->launch.host.collects_history,
                 "On all hosts: send the results to the first host, which checks them")
      ->needs("--host");
  command->callback([arguments, &exit_status] {
    if (arguments->scenario_path.empty()) arguments->scenario_path = find_demo_scenario();
    if (arguments->launch.options.output_directory.empty()) {
      arguments->launch.options.output_directory =
          make_default_output_path(arguments->scenario_path);
      fmt::print(stderr, "running {} into {}\n", arguments->scenario_path.string(),
                 arguments->launch.options.output_directory.string());
    }
    exit_status = run_scenario(*arguments);
  });
}

}  // namespace skylease
