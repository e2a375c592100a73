// Measures the speed of one planner that has all users of a scenario, and the quality of its plan.
// Times are the thread's CPU time for applying reports and planning, without encoding.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <boost/lexical_cast.hpp>
#include <ctime>
#include <random>

#include "core/errors.hpp"
#include "percentile.hpp"
#include "plan_quality.hpp"
#include "protocol/rows.hpp"
#include "scenario/scenario.hpp"
#include "support/planner_driver.hpp"
#include "workload.hpp"

namespace skylease::benchmarks {
namespace {

using namespace scheduler;

constexpr Epoch epochs_per_second = 1s / epoch_duration;

struct Options {
  std::filesystem::path scenario_path = "scenarios/zanthe.toml";
  std::optional<std::uint64_t> seed;
  std::string policy = "joint";
  std::optional<int> max_links;
  std::vector<std::string> tunables;
  int steady_duration_s = 30;
  int churn_epoch_count = 100;
  double changed_percent = 5;
  std::size_t storm_user_count = 40'000;
  bool skips_bounds = false;
  bool skips_failover = false;
};

template <typename Function>
double measure_cpu_ms(Function function) {
  const auto get_cpu_ms = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * 1e3 + time.tv_nsec / 1e6;
  };
  const double start_ms = get_cpu_ms();
  function();
  return get_cpu_ms() - start_ms;
}

/// The passes of one phase of the benchmark.
struct PassStatistics {
  std::vector<double> total_ms;
  double input_ms = 0;
  double begin_ms = 0;
  double plan_ms = 0;
  std::uint64_t planned_count = 0;
  std::uint64_t added_link_count = 0;
  std::uint64_t lease_change_count = 0;

  void print_times(std::string_view name) const {
    const std::size_t count = total_ms.size();
    fmt::print(
        "{:<20} p50 {:.1f}, p99 {:.1f} ms (n = {}); mean: inputs {:.1f}, begin_epoch {:.1f}, "
        "run_pass {:.1f} ms, {} users planned, {} lease changes\n",
        name, get_percentile(total_ms, 50), get_percentile(total_ms, 99), count, input_ms / count,
        begin_ms / count, plan_ms / count, planned_count / count, lease_change_count / count);
  }
};

class Benchmark {
 public:
  Benchmark(const Scenario& scenario, const Options& options)
      : options_(options),
        world_(make_world(scenario)),
        network_(make_network(scenario, world_)),
        epoch_(get_epoch(scenario.run.warmup)),
        workload_(world_, network_, epoch_),
        tunables_(scenario.tunables) {
    start_planner();
  }

  void measure_cold_start() {
    std::vector<ServiceTerms> terms;
    for (const TerminalReport& report : workload_.get_reports()) {
      terms.push_back(world_.get_user(report.user).terms);
    }
    const double input_ms = measure_cpu_ms([&] {
      for (const TerminalReport& report : workload_.get_reports()) {
        planner_->add_user(report, version_, {}, terms[to_index(report.user)], UserPhase::admitted);
      }
    });
    PassStatistics statistics;
    run_pass(input_ms, Priority::review, statistics);
    finish_phase("cold start", statistics);
  }

  /// Runs the scenario's own demand in real time, and judges the last plan.
  void measure_steady_state() {
    PassStatistics statistics;
    const int half_duration_s = options_.steady_duration_s / 2;
    std::uint64_t first_half_link_count = 0;
    for (int second = 0; second < options_.steady_duration_s; ++second) {
      if (second == half_duration_s) first_half_link_count = statistics.added_link_count;
      run_second(statistics);
    }
    finish_phase("scenario's demand", statistics);
    const auto get_link_rate = [&](std::uint64_t link_count, int duration_s) {
      return link_count * 60.0 / duration_s / world_.get_user_count();
    };
    fmt::print(
        "link changes         {:.3f} links added per user-minute, {:.3f} in the second half; at "
        "most {} on one access node\n",
        get_link_rate(statistics.added_link_count, options_.steady_duration_s),
        get_link_rate(statistics.added_link_count - first_half_link_count,
                      options_.steady_duration_s - half_duration_s),
        rank_nodes_by_load().front().first);
    if (!options_.skips_bounds)
      print_plan_quality(
          sample_plan(*planner_, world_, network_, epoch_, tunables_.fade_margin_db));
  }

  void measure_churn() {
    const auto changed_count =
        static_cast<std::size_t>(world_.get_user_count() * options_.changed_percent / 100);
    PassStatistics statistics;
    for (int count = 1; count <= options_.churn_epoch_count; ++count) {
      run_epoch(workload_.force_demand_changes(changed_count), count % epochs_per_second == 0,
                statistics);
    }
    finish_phase(fmt::format("{}% changed", options_.changed_percent), statistics);
  }

  void measure_storms() {
    constexpr int storm_count = 5;
    PassStatistics statistics;
    PassStatistics recovery;
    for (int count = 0; count < storm_count && options_.storm_user_count > 0; ++count) {
      run_second(recovery);
      run_pass(apply_reports(make_storm_reports()), Priority::lost_link, statistics);
    }
    finish_phase("storm", statistics);
  }

  /// A new leader loads the users from its ledger, adopts their leases and plans each user once.
  /// Neither the ledger nor an access node has the users in order.
  void measure_failover() {
    std::vector<std::pair<TerminalReport, ServiceTerms>> ledger;
    for (const TerminalReport& report : workload_.get_reports()) {
      ledger.emplace_back(report, planner_->find_user(report.user)->terms);
    }
    std::ranges::shuffle(ledger, std::mt19937_64(version_));
    std::vector<std::vector<UserLease>> leases(network_.get_access_node_count());
    for (const TerminalReport& report : workload_.get_reports()) {
      for (const PlannedLink& link : planner_->find_user(report.user)->links) {
        leases[to_index(link.node)].push_back({report.user, link.lease});
      }
    }
    planner_.reset();
    const double input_ms = measure_cpu_ms([&] {
      start_planner();
      for (const auto& [report, terms] : ledger) {
        planner_->add_user(report, 0, {}, terms, UserPhase::admitted);
      }
      for (std::uint32_t index = 0; index < leases.size(); ++index) {
        planner_->connect_node(to_id<AccessNodeId>(index), leases[index]);
      }
    });
    PassStatistics statistics;
    run_pass(input_ms, Priority::review, statistics);
    finish_phase("failover", statistics);
  }

 private:
  void start_planner() {
    planner_ = std::make_unique<Planner>(
        network_, tunables_, get_policy(options_.policy), RegionId{},
        views_.emplace(network_, RegionId{}, tunables_.load_limits), epoch_);
    planner_->start_at(epoch_);
  }

  void finish_phase(std::string_view name, const PassStatistics& statistics) const {
    if (statistics.total_ms.empty()) return;
    statistics.print_times(name);
    check_plan(*planner_, world_, network_, epoch_, lease_digest_);
  }

  double apply_reports(const std::vector<TerminalReport>& reports) {
    ++version_;
    return measure_cpu_ms([&] {
      constexpr std::size_t reports_per_datagram = 48;
      for (std::span remaining(reports); !remaining.empty();) {
        const auto batch = remaining.first(std::min(reports_per_datagram, remaining.size()));
        planner_->prefetch_users(batch);
        for (const TerminalReport& report : batch) planner_->apply_report(report, version_, {});
        remaining = remaining.subspan(batch.size());
      }
    });
  }

  void run_second(PassStatistics& statistics) {
    for (Epoch count = 1; count <= epochs_per_second; ++count) {
      run_epoch(workload_.advance_demand(epoch_ + 1), count == epochs_per_second, statistics);
    }
  }

  void run_epoch(const std::vector<TerminalReport>& reports, bool advances_channels,
                 PassStatistics& statistics) {
    ++epoch_;
    double input_ms = apply_reports(reports);
    if (advances_channels) input_ms += apply_reports(workload_.advance_channels(epoch_));
    run_pass(input_ms, Priority::review, statistics);
  }

  /// A pass with a `lowest_priority` above `review` is an urgent one within the current epoch.
  void run_pass(double input_ms, Priority lowest_priority, PassStatistics& statistics) {
    const double begin_ms = measure_cpu_ms([&] {
      if (lowest_priority != Priority::review) return;
      planner_->begin_epoch(epoch_);
      connect_needed_nodes(*planner_, network_,
                           [](AccessNodeId) { return std::span<UserLease>(); });
    });
    PassResult result;
    const double plan_ms =
        measure_cpu_ms([&] { result = planner_->run_pass([] { return false; }, lowest_priority); });
    deliver_changes(*planner_, network_, result.pass, [&](AccessNodeId, const LeaseChange& change) {
      ++statistics.lease_change_count;
      statistics.added_link_count += change.before ? 0 : 1;
      if (change.before) lease_digest_ -= hash_lease({change.user, *change.before});
      if (change.after) lease_digest_ += hash_lease({change.user, *change.after});
    });
    statistics.total_ms.push_back(input_ms + begin_ms + plan_ms);
    statistics.input_ms += input_ms;
    statistics.begin_ms += begin_ms;
    statistics.plan_ms += plan_ms;
    statistics.planned_count += result.planned_count;
  }

  /// Returns the lease count and the index of each access node, the busiest first.
  std::vector<std::pair<std::size_t, std::uint32_t>> rank_nodes_by_load() const {
    std::vector<std::pair<std::size_t, std::uint32_t>> nodes_by_load;
    for (std::uint32_t index = 0; index < network_.get_access_node_count(); ++index) {
      nodes_by_load.emplace_back(planner_->get_node(to_id<AccessNodeId>(index)).get_lease_count(),
                                 index);
    }
    std::ranges::sort(nodes_by_load, std::greater());
    return nodes_by_load;
  }

  /// Returns reports of a lost link from the users of the access nodes with the most leases.
  std::vector<TerminalReport> make_storm_reports() {
    std::vector<TerminalReport> reports;
    std::vector<bool> has_reported(world_.get_user_count());
    for (const auto& [lease_count, index] : rank_nodes_by_load()) {
      const auto node = to_id<AccessNodeId>(index);
      for (const TerminalReport& report : workload_.get_reports()) {
        if (lease_count == 0 || reports.size() == options_.storm_user_count) return reports;
        if (has_reported[to_index(report.user)] ||
            !find_link(planner_->find_user(report.user)->links, node)) {
          continue;
        }
        has_reported[to_index(report.user)] = true;
        reports.emplace_back(report).lost_nodes = {node};
      }
    }
    return reports;
  }

  const Options& options_;
  World world_;
  Network network_;
  Epoch epoch_;
  Workload workload_;
  const Tunables& tunables_;
  std::optional<ViewCache> views_;
  std::unique_ptr<Planner> planner_;
  /// The sum of the hashes of the leases that the access nodes have.
  std::uint64_t lease_digest_ = 0;
  std::uint64_t version_ = 1;
};

void set_tunable(Tunables& tunables, const std::string& assignment) {
  const std::string name = assignment.substr(0, assignment.find('='));
  double value = 0;
  if (name == assignment ||
      !boost::conversion::try_lexical_convert(assignment.substr(name.size() + 1), value)) {
    throw InputError(fmt::format("--set {}: expected KEY=NUMBER", assignment));
  }
  bool found = false;
  visit_tunables(tunables, [&]<typename Value>(std::string_view key, Value& member, double minimum,
                                               double maximum) {
    if (key != name) return;
    if (value < minimum || value > maximum) {
      throw InputError(fmt::format("--set {}={}: expected {} to {}", key, value, minimum, maximum));
    }
    member = static_cast<Value>(value);
    found = true;
  });
  if (!found) throw InputError(fmt::format("--set {}: unknown key of [scheduler]", name));
}

void run_benchmark(const Options& options) {
  Scenario scenario = load_scenario(options.scenario_path);
  scenario.run.seed = options.seed.value_or(scenario.run.seed);
  for (const std::string& assignment : options.tunables) set_tunable(scenario.tunables, assignment);
  scenario.tunables.region_user_count = std::numeric_limits<std::int32_t>::max();
  for (PopulationSpec& population : scenario.populations) {
    population.max_links = options.max_links.value_or(population.max_links);
  }
  fmt::print("{}, seed {}, policy {}\n", scenario.name, scenario.run.seed, options.policy);
  Benchmark benchmark(scenario, options);
  benchmark.measure_cold_start();
  benchmark.measure_steady_state();
  benchmark.measure_storms();
  benchmark.measure_churn();
  if (!options.skips_failover) benchmark.measure_failover();
}

int run_command_line(int argument_count, char** arguments) {
  Options options;
  CLI::App app{"Measures the planner on one core, and its plan against upper bounds."};
  app.footer("Example: scheduler_benchmark --policy greedy --set fade_margin_db=1");
  app.option_defaults()->always_capture_default();
  app.add_option("scenario", options.scenario_path, "Scenario file");
  app.add_option("--seed", options.seed, "Replaces run.seed");
  app.add_option("--policy", options.policy)->check(CLI::IsMember(get_policy_names()));
  app.add_option("--max-links", options.max_links, "Replaces max_links of every population")
      ->check(CLI::Range(1, max_links_per_user));
  app.add_option("--set", options.tunables, "KEY=NUMBER of [scheduler]; 0 or 1 for a switch")
      ->allow_extra_args(false);
  app.add_option("--seconds", options.steady_duration_s, "Time until the plan is judged")
      ->check(CLI::PositiveNumber);
  app.add_option("--churn-epochs", options.churn_epoch_count, "Epochs with --changed-percent")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--changed-percent", options.changed_percent, "Users whose demand changes")
      ->check(CLI::Range(0.0, 100.0));
  app.add_option("--storm-users", options.storm_user_count, "Users that lose a link at once");
  app.add_flag("--no-bounds", options.skips_bounds, "Measure speed only");
  app.add_flag("--no-failover", options.skips_failover, "Skip the last phase");
  CLI11_PARSE(app, argument_count, arguments);
  run_benchmark(options);
  return 0;
}

}  // namespace
}  // namespace skylease::benchmarks

int main(int argc, char** argv) {
  try {
    std::setvbuf(stdout, nullptr, _IOLBF, 0);
    return skylease::benchmarks::run_command_line(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "error: %s\n", error.what());
    return 2;
  }
}
