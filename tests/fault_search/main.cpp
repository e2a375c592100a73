// The seeded fault search. docs/testing.md describes its use.
#include <fmt/os.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <limits>
#include <set>
#include <thread>

#include "core/errors.hpp"
#include "fault_search/backhaul_generator.hpp"
#include "fault_search/booking_generator.hpp"
#include "fault_search/clock_generator.hpp"
#include "fault_search/contract_generator.hpp"
#include "fault_search/cpu_load_generator.hpp"
#include "fault_search/layout_generator.hpp"
#include "fault_search/lowered_limits.hpp"
#include "fault_search/overload_generator.hpp"
#include "fault_search/payload_generator.hpp"
#include "fault_search/realistic_generator.hpp"
#include "fault_search/search.hpp"
#include "fault_search/small_generator.hpp"
#include "fault_search/uplink_generator.hpp"
#include "history/file_io.hpp"

namespace skylease::fault_search {
namespace {

struct Arguments {
  std::vector<std::string> class_names = {"small"};
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 100;
  int max_fault_count = std::numeric_limits<int>::max();
  double change_share = 0.15;
  bool charges_work = true;
  std::string scenario_path;
  std::vector<std::string> replay_paths;
  std::uint64_t reseed_count = 0;
  SearchOptions search{.job_count = std::max(1U, std::thread::hardware_concurrency())};
};

std::string generate_class_scenario(std::string_view class_name, std::uint64_t seed,
                                    int max_fault_count) {
  if (class_name == "small") return generate_small_scenario(seed, max_fault_count);
  if (class_name == "backhaul")
    return add_backhaul_limits(generate_small_scenario(seed, max_fault_count), seed);
  if (class_name == "backhaul-single") {
    return add_backhaul_limits(
        generate_realistic_scenario(seed, FaultMode::single, max_fault_count), seed);
  }
  if (class_name == "payloads")
    return add_random_payloads(generate_small_scenario(seed, max_fault_count), seed);
  if (class_name == "payloads-backhaul")
    return add_payloads_with_small_gateways(generate_small_scenario(seed, max_fault_count), seed);
  if (class_name == "payloads-uplink")
    return add_random_payloads(generate_small_scenario(seed, max_fault_count), seed,
                               /*has_uplink=*/true);
  if (class_name == "payloads-single") {
    return add_random_payloads(
        generate_realistic_scenario(seed, FaultMode::single, max_fault_count), seed);
  }
  if (class_name == "uplink")
    return add_uplink_terms(generate_small_scenario(seed, max_fault_count), seed);
  if (class_name == "uplink-single") {
    return add_uplink_terms(generate_realistic_scenario(seed, FaultMode::single, max_fault_count),
                            seed);
  }
  if (class_name == "bookings")
    return add_booked_routes(generate_small_scenario(seed, max_fault_count), seed);
  if (class_name == "bookings-single") {
    return add_booked_routes(generate_realistic_scenario(seed, FaultMode::single, max_fault_count),
                             seed);
  }
  if (class_name == "contracts") return generate_contract_scenario(seed, /*has_fault=*/false);
  if (class_name == "contracts-single")
    return generate_contract_scenario(seed, /*has_fault=*/max_fault_count > 0);
  if (class_name == "clocks") return generate_clock_scenario(seed, max_fault_count);
  if (class_name == "starved") return generate_starved_scenario(seed, max_fault_count);
  if (class_name == "overload")
    return generate_overload_scenario(seed, /*has_trigger=*/max_fault_count > 0);
  if (class_name == "dense") return generate_dense_scenario(seed, max_fault_count);
  if (class_name == "low-limits") {
    return generate_limit_divisors(seed) + generate_small_scenario(seed, max_fault_count);
  }
  const std::map<std::string_view, FaultMode> modes = {{"no-fault", FaultMode::none},
                                                       {"single", FaultMode::single},
                                                       {"several", FaultMode::several}};
  return generate_realistic_scenario(seed, modes.at(class_name), max_fault_count);
}

std::string generate_scenario(std::string_view class_name, std::uint64_t seed,
                              const Arguments& arguments) {
  const std::string toml = generate_class_scenario(class_name, seed, arguments.max_fault_count);
  // Minimizing removes the lines after an entry, so this one precedes all entries.
  const std::string header = arguments.charges_work ? fmt::format("{}\n", charged_work_line) : "";
  // The CPU of an `overload` scenario has no room for further replicas.
  const double change_share = class_name == "overload" ? 0 : arguments.change_share;
  return header + toml + generate_layout_changes(toml, seed, change_share);
}

/// Returns true if every seed passes.
bool search_class(const std::string& class_name, const Arguments& arguments) {
  Search search(arguments.search);
  const std::string prefix = class_name == "small" ? "" : class_name + "-";
  for (std::uint64_t offset = 0; offset < arguments.seed_count; ++offset) {
    const std::uint64_t seed = arguments.first_seed + offset;
    search.start_check(prefix + std::to_string(seed),
                       {generate_scenario(class_name, seed, arguments)});
  }
  return search.finish_checks(class_name);
}

std::set<std::filesystem::path> list_scenario_files(const std::filesystem::path& path) {
  if (!is_directory(path)) return {path};
  std::set<std::filesystem::path> files;
  for (const auto& entry : std::filesystem::directory_iterator(path)) {
    if (entry.path().extension() == ".toml") files.insert(entry.path());
  }
  if (files.empty()) throw InputError(fmt::format("--replay {} has no .toml file", path.string()));
  return files;
}

/// Returns true if every scenario at `path` passes with its own seed and with each further one.
bool replay_scenarios(const std::string& path, const Arguments& arguments) {
  Search search(arguments.search);
  for (const std::filesystem::path& file : list_scenario_files(path)) {
    ScenarioSource source{history::read_file(file), absolute(file).parent_path()};
    search.start_check(file.filename(), source);
    for (std::uint64_t offset = 0; offset < arguments.reseed_count; ++offset) {
      const std::uint64_t seed = source.seed.emplace(arguments.first_seed + offset);
      search.start_check(fmt::format("{} --seed {}", file.filename().string(), seed), source);
    }
  }
  return search.finish_checks(path);
}

void add_options(CLI::App& app, Arguments& arguments) {
  SearchOptions& search = arguments.search;
  app.option_defaults()->always_capture_default();
  CLI::Option* class_option =
      app.add_option("--class", arguments.class_names, "Scenario classes; each is reported apart")
          ->delimiter(',')
          ->check(
              CLI::IsMember({"small",           "low-limits",        "clocks",          "no-fault",
                             "single",          "several",           "starved",         "overload",
                             "dense",           "backhaul",          "backhaul-single", "payloads",
                             "payloads-single", "payloads-backhaul", "payloads-uplink", "uplink",
                             "uplink-single",   "bookings",          "bookings-single", "contracts",
                             "contracts-single"}));
  app.add_option("--seed", arguments.first_seed, "First seed");
  CLI::Option* count_option =
      app.add_option("--count", arguments.seed_count, "Number of seeds per class")
          ->check(CLI::PositiveNumber);
  app.add_option("--jobs", search.job_count, "Parallel processes")->check(CLI::PositiveNumber);
  app.add_option("--cpu-limit-s", search.cpu_limit_s, "A run fails after this much processor time")
      ->check(CLI::PositiveNumber);
  app.add_option("--max-faults", arguments.max_fault_count, "Keep only each seed's first faults")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--change-share", arguments.change_share,
                 "Share of the seeds in which replicas move and regions split")
      ->check(CLI::Range(0.0, 1.0));
  app.add_flag("--charge-work,!--no-charge-work", arguments.charges_work,
               "Let computation take virtual time in drawn scenarios (default)");
  app.add_option("--limit-percent", search.limit_percent,
                 "Shorten the 2 s and 5 s limits to this percentage, to find near misses")
      ->check(CLI::Range(10, 100));
  app.add_option("--max-reports", search.max_report_count, "Failing runs to print in full");
  app.add_option("--write-scenario", arguments.scenario_path,
                 "Write the first seed's scenario to this file instead of searching");
  CLI::Option* output_option =
      app.add_option("--output", search.output_directory,
                     "Write the scenario of each failing seed to this directory");
  app.add_flag("--minimize", search.minimizes_output,
               "Also write it without the faults, relay entries and fades that it does not need")
      ->needs(output_option);
  CLI::Option* replay_option =
      app.add_option("--replay", arguments.replay_paths,
                     "Check these scenario files or directories instead of searching")
          ->check(CLI::ExistingPath)
          ->excludes(class_option, count_option, output_option);
  app.add_option("--reseeds", arguments.reseed_count,
                 "Also replay each file with this many values of run.seed, from --seed")
      ->check(CLI::NonNegativeNumber)
      ->needs(replay_option);
}

ExitStatus run_search(int argument_count, char** argument_values) {
  Arguments arguments;
  CLI::App app{"Simulates random scenarios with overlapping faults and checks every promise."};
  app.footer("Example: fault_search --class no-fault,single,several --count 100 --output failures");
  add_options(app, arguments);
  try {
    app.parse(argument_count, argument_values);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? ExitStatus::promises_kept : ExitStatus::bad_input;
  }

  if (!arguments.scenario_path.empty()) {
    fmt::output_file(arguments.scenario_path)
        .print("{}",
               generate_scenario(arguments.class_names.front(), arguments.first_seed, arguments));
    return ExitStatus::promises_kept;
  }
  if (!arguments.search.output_directory.empty()) {
    std::filesystem::create_directories(arguments.search.output_directory);
  }
  spdlog::set_level(spdlog::level::off);
  bool passed = true;
  if (arguments.replay_paths.empty()) {
    for (const std::string& name : arguments.class_names) passed &= search_class(name, arguments);
  }
  for (const std::string& path : arguments.replay_paths)
    passed &= replay_scenarios(path, arguments);
  return passed ? ExitStatus::promises_kept : ExitStatus::promise_broken;
}

}  // namespace
}  // namespace skylease::fault_search

int main(int argc, char** argv) {
  try {
    return static_cast<int>(skylease::fault_search::run_search(argc, argv));
  } catch (const std::exception& error) {
    std::fprintf(stderr, "error: %s\n", error.what());
    return static_cast<int>(skylease::ExitStatus::invalid_run);
  }
}
