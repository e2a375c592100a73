#include "fault_search/search.hpp"

#include <fmt/os.h>
#include <fmt/ranges.h>

#include <boost/algorithm/string/trim.hpp>
#include <cstring>

namespace skylease::fault_search {
namespace {

constexpr std::size_t max_example_run_count = 8;

/// The last line of a job's error output is its `CheckResult` as JSON, unless the job crashed.
CheckResult parse_result(const ProcessPool::JobResult& job) {
  const std::string output = boost::trim_copy(job.error_output);
  const std::string last_line = output.substr(output.rfind('\n') + 1);
  if (job.succeeded) return nlohmann::json::parse(last_line);
  if (job.signal_number == 0) return {{{"exception", 1}}, last_line, output};
  return {{{"signal", 1}}, fmt::format("{}: {}", strsignal(job.signal_number), last_line), output};
}

/// Writes `COUNTER-NAME.toml`, where COUNTER is the first counter of the failed `result`.
void write_scenario(const SearchOptions& options, const CheckResult& result, std::string_view name,
                    const std::string& toml) {
  fmt::output_file(
      fmt::format("{}/{}-{}.toml", options.output_directory, result.counters.begin()->first, name))
      .print("{}", toml);
}

void run_check(const SearchOptions& options, const std::string& name,
               const ScenarioSource& source) {
  const CheckResult result = check_scenario(source, options.limit_percent);
  if (options.minimizes_output && !result.counters.empty()) {
    const int percent = result.highest_failed_percent;
    const std::string counter = check_scenario(source, percent).counters.begin()->first;
    write_scenario(options, result, name + "-minimized",
                   minimize_scenario(source.toml, counter, percent));
  }
  fmt::print(stderr, "\n{}\n", nlohmann::json(result).dump());
}

}  // namespace

void Search::start_check(const std::string& name, const ScenarioSource& source) {
  if (pool_.get_running_count() == options_.job_count) collect_result();
  const std::size_t run_index = run_names_.size();
  run_names_.push_back(name);
  running_scenarios_[run_index] = source.toml;
  pool_.start_job(run_index, options_.cpu_limit_s, [&] { run_check(options_, name, source); });
}

void Search::collect_result() {
  const ProcessPool::JobResult job = pool_.wait_for_job();
  const CheckResult result = parse_result(job);
  cpu_time_s_ += job.cpu_time_s;
  simulated_time_s_ += result.duration_s;
  fault_count_ += result.fault_count;
  capacity_refusal_run_count_ += result.has_capacity_refusal;
  if (result.duration_s > 0) availabilities_.push_back(result.min_rate_availability);
  if (!result.counters.empty()) record_failure(job.job_id, result);
  running_scenarios_.erase(job.job_id);
  if (++finished_count_ % 1000 == 0) {
    fmt::print(stderr, "{} runs, {} failed\n", finished_count_, failed_count_);
  }
}

void Search::record_failure(std::size_t run_index, const CheckResult& result) {
  const std::string& name = run_names_[run_index];
  fmt::print("FAILED {}:", name);
  for (const auto& [counter, count] : result.counters) {
    fmt::print(" {}={}", counter, count);
    runs_by_counter_[counter].push_back(run_index);
  }
  fmt::print("; {}\n", result.first_description);
  runs_by_percent_[result.highest_failed_percent].push_back(run_index);
  if (++failed_count_ <= options_.max_report_count) fmt::print("{}\n", result.verdict);
  std::fflush(stdout);
  if (!options_.output_directory.empty()) {
    write_scenario(options_, result, name, running_scenarios_.at(run_index));
  }
}

void Search::print_run_group(std::string_view label, RunIndexes run_indexes) const {
  const std::size_t run_count = run_indexes.size();
  std::ranges::sort(run_indexes);
  run_indexes.resize(std::min(run_count, max_example_run_count));
  std::vector<std::string> names(run_indexes.size());
  std::ranges::transform(run_indexes, names.begin(), [&](auto index) { return run_names_[index]; });
  fmt::print("{:>7}  {} ({})\n", run_count, label, fmt::join(names, ", "));
}

bool Search::finish_checks(std::string_view group_name) {
  while (pool_.get_running_count() > 0) collect_result();
  for (const auto& [counter, runs] : runs_by_counter_) print_run_group(counter, runs);
  if (options_.limit_percent < 100) {
    for (const auto& [percent, runs] : runs_by_percent_) {
      print_run_group(fmt::format("fail up to {}% of the limits", percent), runs);
    }
  }
  fmt::print("{}: {} runs, {} failed; {:.2f} simulated hours, {} faults; {:.3f} core-s per run\n",
             group_name, finished_count_, failed_count_, simulated_time_s_ / 3600, fault_count_,
             cpu_time_s_ / finished_count_);
  if (!availabilities_.empty()) {
    std::ranges::sort(availabilities_);
    fmt::print("{}: {} runs refused a minimum; availability: median {:.4f}%, lowest {:.4f}%\n",
               group_name, capacity_refusal_run_count_,
               100 * availabilities_[availabilities_.size() / 2], 100 * availabilities_.front());
  }
  std::fflush(stdout);
  return failed_count_ == 0;
}

}  // namespace skylease::fault_search
