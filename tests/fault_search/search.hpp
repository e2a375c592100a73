#pragma once

#include <string>
#include <vector>

#include "fault_search/process_pool.hpp"
#include "fault_search/scenario_check.hpp"

namespace skylease::fault_search {

struct SearchOptions {
  std::size_t job_count = 1;
  int cpu_limit_s = 1200;
  int limit_percent = 100;
  std::uint64_t max_report_count = 0;  ///< The number of failures whose whole verdict is printed.
  std::string output_directory;        ///< Receives the failing scenarios, unless it is empty.
  bool minimizes_output = false;
};

/// Checks a group of scenarios in parallel. Prints a line per failure, and a summary of the group.
class Search {
 public:
  explicit Search(SearchOptions options) : options_(std::move(options)) {}

  /// Blocks until a process is free. `name` identifies the run in lines and file names.
  void start_check(const std::string& name, const ScenarioSource& source);
  /// Waits for all checks and prints the summary. Returns true if all passed.
  bool finish_checks(std::string_view group_name);

 private:
  using RunIndexes = std::vector<std::size_t>;

  void collect_result();
  void record_failure(std::size_t run_index, const CheckResult& result);
  void print_run_group(std::string_view label, RunIndexes run_indexes) const;

  SearchOptions options_;
  ProcessPool pool_;
  std::vector<std::string> run_names_;
  std::map<std::size_t, std::string> running_scenarios_;
  std::map<std::string, RunIndexes> runs_by_counter_;
  std::map<int, RunIndexes> runs_by_percent_;
  std::vector<double> availabilities_;  ///< Of the runs that reached a verdict.
  std::uint64_t finished_count_ = 0;
  std::uint64_t failed_count_ = 0;
  std::uint64_t capacity_refusal_run_count_ = 0;
  std::uint64_t fault_count_ = 0;
  double simulated_time_s_ = 0;
  double cpu_time_s_ = 0;
};

}  // namespace skylease::fault_search
