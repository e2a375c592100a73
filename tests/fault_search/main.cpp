// The seeded fault search. docs/simulator.md describes its use.
#include <fmt/os.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <boost/algorithm/string.hpp>
#include <cstring>
#include <limits>
#include <map>
#include <span>
#include <thread>

#include "core/errors.hpp"
#include "fault_search/process_pool.hpp"
#include "fault_search/scenario_check.hpp"
#include "fault_search/scenario_generator.hpp"
#include "history/file_io.hpp"

namespace skylease::fault_search {
namespace {

constexpr int seed_cpu_limit_s = 60;
constexpr std::size_t max_example_seed_count = 8;
/// Starts each line of a job's error output that names a failure class.
constexpr std::string_view class_prefix = "failure: ";
/// Precedes `CheckResult::highest_failed_percent` in that output.
constexpr std::string_view percent_prefix = "highest failed limit percentage: ";

struct SearchOptions {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 100;
  std::size_t job_count = std::max(1U, std::thread::hardware_concurrency());
  int max_fault_count = std::numeric_limits<int>::max();
  std::uint64_t max_report_count = 5;
  int limit_percent = 100;
  std::string scenario_path;
  std::string replay_path;
  std::string output_directory;
};

/// Returns true if `result` is a pass; otherwise prints it to standard error.
bool report_result(const CheckResult& result) {
  if (result.failure_classes.empty()) return true;
  for (const std::string& name : result.failure_classes) {
    fmt::print(stderr, "{}{}\n", class_prefix, name);
  }
  fmt::print(stderr, "{}{}\n{}", percent_prefix, result.highest_failed_percent, result.verdict);
  return false;
}

bool check_seed(std::uint64_t seed, const std::string& toml, const SearchOptions& options) {
  const CheckResult result = check_scenario(toml, options.limit_percent);
  if (report_result(result)) return true;
  if (!options.output_directory.empty()) {
    const int percent = result.highest_failed_percent;
    const std::string name = check_scenario(toml, percent).failure_classes.front();
    fmt::output_file(fmt::format("{}/{}-{}.toml", options.output_directory, name, seed))
        .print("{}", minimize_scenario(toml, name, percent));
  }
  return false;
}

std::vector<std::string> find_failure_classes(const ProcessPool::JobResult& result) {
  std::vector<std::string> lines;
  boost::split(lines, boost::trim_copy(result.error_output), boost::is_any_of("\n"));
  if (result.signal_number != 0) {
    return {fmt::format("{}: {}", strsignal(result.signal_number), lines.back())};
  }
  std::vector<std::string> classes;
  for (const std::string& line : lines) {
    if (line.starts_with(class_prefix)) {
      classes.push_back(line.substr(class_prefix.size()));
    }
  }
  return classes.empty() ? std::vector<std::string>{"exception"} : classes;
}

int parse_failed_percent(const std::string& error_output) {
  const std::size_t start = error_output.find(percent_prefix);
  if (start == std::string::npos) return 100;
  return std::stoi(error_output.substr(start + percent_prefix.size()));
}

void print_seed_group(std::string_view label, std::vector<std::uint64_t> seeds) {
  std::ranges::sort(seeds);
  const auto examples = std::span(seeds).first(std::min(seeds.size(), max_example_seed_count));
  fmt::print("{:>7}  {} (seeds {})\n", seeds.size(), label, fmt::join(examples, " "));
}

class Search {
 public:
  explicit Search(SearchOptions options) : options_(std::move(options)) {}

  /// Returns true if every seed passes.
  bool check_seeds() {
    for (std::uint64_t offset = 0; offset < options_.seed_count; ++offset) {
      if (pool_.get_running_count() == options_.job_count) {
        collect_result();
      }
      const std::uint64_t seed = options_.first_seed + offset;
      const GeneratedScenario scenario = generate_scenario(seed, options_.max_fault_count);
      fault_count_ += scenario.fault_count;
      pool_.start_job(seed, seed_cpu_limit_s,
                      [&] { return check_seed(seed, scenario.toml, options_); });
    }
    while (pool_.get_running_count() > 0) {
      collect_result();
    }
    print_summary();
    return failed_count_ == 0;
  }

 private:
  void collect_result() {
    const ProcessPool::JobResult result = pool_.wait_for_job();
    cpu_time_s_ += result.cpu_time_s;
    if (!result.succeeded) {
      for (const std::string& name : find_failure_classes(result)) {
        seeds_by_class_[name].push_back(result.job_id);
      }
      seeds_by_percent_[parse_failed_percent(result.error_output)].push_back(result.job_id);
      if (++failed_count_ <= options_.max_report_count) {
        fmt::print("seed {} failed\n{}\n", result.job_id, result.error_output);
        std::fflush(stdout);
      }
    }
    if (++finished_count_ % 1000 == 0) {
      fmt::print(stderr, "{} of {} seeds, {} failed\n", finished_count_, options_.seed_count,
                 failed_count_);
    }
  }

  void print_summary() {
    for (const auto& [name, seeds] : seeds_by_class_) print_seed_group(name, seeds);
    if (options_.limit_percent < 100) {
      for (const auto& [percent, seeds] : seeds_by_percent_) {
        print_seed_group(fmt::format("fail up to {}% of the limits", percent), seeds);
      }
    }
    fmt::print("{} seeds, {} failed; {:.2f} simulated hours, {} faults; {:.3f} core-s per seed\n",
               finished_count_, failed_count_, finished_count_ * run_duration_s / 3600.0,
               fault_count_, cpu_time_s_ / finished_count_);
  }

  SearchOptions options_;
  ProcessPool pool_;
  std::map<std::string, std::vector<std::uint64_t>> seeds_by_class_;
  std::map<int, std::vector<std::uint64_t>> seeds_by_percent_;
  std::uint64_t finished_count_ = 0;
  std::uint64_t failed_count_ = 0;
  std::uint64_t fault_count_ = 0;
  double cpu_time_s_ = 0;
};

ExitStatus run_search(int argument_count, char** arguments) {
  SearchOptions options;
  CLI::App app{"Simulates random scenarios with overlapping faults and checks every promise."};
  app.footer("Example: fault_search --seed 1 --count 1000");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.first_seed, "First seed");
  app.add_option("--count", options.seed_count, "Number of seeds")->check(CLI::PositiveNumber);
  app.add_option("--jobs", options.job_count, "Parallel processes")->check(CLI::PositiveNumber);
  app.add_option("--max-faults", options.max_fault_count, "Keep only each seed's first faults")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--limit-percent", options.limit_percent,
                 "Shorten the 2 s and 5 s limits to this percentage, to find near misses")
      ->check(CLI::Range(10, 100));
  app.add_option("--max-reports", options.max_report_count, "Failing seeds to print in full");
  app.add_option("--write-scenario", options.scenario_path,
                 "Write the first seed's scenario to this file instead of searching");
  app.add_option("--output", options.output_directory,
                 "Write a minimized scenario of each failing seed to this directory")
      ->check(CLI::ExistingDirectory);
  app.add_option("--replay", options.replay_path, "Check this scenario file instead of searching")
      ->check(CLI::ExistingFile);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? ExitStatus::promises_kept : ExitStatus::bad_input;
  }

  if (!options.scenario_path.empty()) {
    fmt::output_file(options.scenario_path)
        .print("{}", generate_scenario(options.first_seed, options.max_fault_count).toml);
    return ExitStatus::promises_kept;
  }
  spdlog::set_level(spdlog::level::off);
  const bool passed = options.replay_path.empty()
                          ? Search(options).check_seeds()
                          : report_result(check_scenario(history::read_file(options.replay_path),
                                                         options.limit_percent));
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
