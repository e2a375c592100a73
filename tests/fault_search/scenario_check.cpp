#include "fault_search/scenario_check.hpp"

#include <fmt/format.h>

#include <set>

#include "checker/checker.hpp"
#include "checker/records/admission_history.hpp"
#include "core/errors.hpp"
#include "fault_search/lowered_limits.hpp"
#include "fault_search/overload_check.hpp"
#include "history/history_reader.hpp"
#include "simulator/simulator.hpp"

namespace skylease::fault_search {
namespace {

/// One epoch of the 2 s limit.
constexpr int limit_step_percent = 5;

/// Returns the rest of each line of `toml` after `prefix`.
std::vector<std::string> list_line_values(const std::string& toml, std::string_view prefix) {
  std::vector<std::string> values;
  for (std::size_t start = 0; (start = toml.find(prefix, start)) != std::string::npos;) {
    start += prefix.size();
    values.push_back(toml.substr(start, toml.find('\n', start) - start));
  }
  return values;
}

SimulationOptions parse_options(const std::string& toml) {
  SimulationOptions options{.charges_work = toml.find(charged_work_line) != std::string::npos};
  for (const std::string& policy : list_line_values(toml, policy_prefix)) options.policy = policy;
  for (const std::string& text : list_line_values(toml, cpu_group_prefix))
    options.cpu_groups.push_back(simulator::parse_cpu_group(text));
  for (const std::string& text : list_line_values(toml, radio_delay_prefix))
    options.added_radio_delay = std::stoi(text) * 1ms;
  return options;
}

bool has_failure(const std::string& toml, const std::string& counter, int limit_percent) {
  try {
    return check_scenario({toml}, limit_percent).counters.contains(counter);
  } catch (const InputError&) {
    return false;  // A `fault:NAME` selector names a removed fault.
  }
}

/// Returns false if a fault, a fade, datagram loss or reordering lasts until the end of the run. A
/// user can then be waiting at the end without a violation.
bool is_healed_at_end(const Scenario& scenario) {
  const auto is_permanent = [](const FaultSpec& fault) {
    return !fault.duration && fault.action != FaultAction::replay &&
           fault.action != FaultAction::rerequest && fault.action != FaultAction::clock_step;
  };
  const auto is_lossy_at_end = [&](const RelaySpec& relay) {
    return relay.end >= scenario.run.duration &&
           (relay.loss > 0 || relay.radio_loss > 0 || relay.reorder > 0);
  };
  const auto fades_at_end = [&](const FadeSpec& fade) { return fade.end >= scenario.run.duration; };
  return std::ranges::none_of(scenario.faults, is_permanent) &&
         std::ranges::none_of(scenario.fades, fades_at_end) &&
         std::ranges::none_of(scenario.relay, is_lossy_at_end);
}

/// Leases and claims can hide a missing leader for longer than a run lasts.
std::size_t count_leaderless_regions(const Network& network, const RunSummary& summary) {
  const auto is_established = [&](const Region& region) {
    return region.first_epoch < get_epoch(summary.end - 5s);
  };
  const auto audited_count = std::ranges::count_if(summary.audited_regions, [&](RegionId region) {
    return is_established(network.get_region(region));
  });
  return std::ranges::count_if(network.regions, is_established) - audited_count;
}

std::string describe_first_violation(const nlohmann::json& examples) {
  const nlohmann::json& first = *std::min_element(
      examples.begin(), examples.end(),
      [](const auto& left, const auto& right) { return left.at("time_ms") < right.at("time_ms"); });
  return fmt::format("{} at {:.3f} s{}: {}", first.at("kind").get<std::string>(),
                     first.at("time_ms").get<double>() / 1000,
                     first.contains("user") ? ", user " + first.at("user").dump() : "",
                     first.at("explanation").get<std::string>());
}

/// Ignores the counters in `waived_counters`.
CheckResult check_promises(const Deployment& deployment, const RunHistory& history,
                           int limit_percent, const std::set<std::string>& waived_counters = {}) {
  const Scenario& scenario = deployment.scenario;
  // A drawn fault can miss its target, for example when all replicas are dead. That is no failure.
  const Verdict verdict =
      check_history(scenario, deployment.network, deployment.world, history,
                    Threading::single_thread, BoundsMode::omitted, limit_percent);
  const nlohmann::json report = nlohmann::json::parse(verdict.report_json);
  CheckResult result{.verdict = verdict.text,
                     .duration_s = to_seconds(scenario.run.duration),
                     .fault_count = scenario.faults.size(),
                     .has_capacity_refusal =
                         report.at("admissions").at("refused_by_reason").contains("no_capacity"),
                     .min_rate_availability = verdict.min_rate_availability};
  for (const auto& [name, count] : report.at("violations").items()) {
    if (count > 0) result.counters[name] = count;
  }
  if (const nlohmann::json& count = report.at("interfered_grant_epochs"); count > 0) {
    result.counters["interfered_grant_epochs"] = count;
    result.first_description = "interference made grants fail";
  }
  if (verdict.unserved_user_count_at_end > 0 && is_healed_at_end(scenario)) {
    result.counters["unserved_after_healing"] = verdict.unserved_user_count_at_end;
    result.first_description = "users are unserved throughout the last second";
  }
  if (const std::size_t count = count_leaderless_regions(deployment.network, history.summary);
      count > 0 && is_healed_at_end(scenario)) {
    result.counters["leaderless_after_healing"] = count;
    result.first_description = "a region has no working leader at the end";
  }
  std::erase_if(result.counters,
                [&](const auto& counter) { return waived_counters.contains(counter.first); });
  nlohmann::json examples;
  for (const nlohmann::json& example : report.at("violation_examples")) {
    if (!waived_counters.contains(example.at("kind"))) examples.push_back(example);
  }
  if (!examples.empty()) result.first_description = describe_first_violation(examples);
  return result;
}

/// Checks only `period` of `history`, in which no CPU is short.
CheckResult check_period(const Deployment& deployment, RunHistory& history, int limit_percent,
                         checker::TimeSpan period) {
  const RunSummary summary = history.summary;
  std::set<std::string> inapplicable_counters;
  if (period.end < summary.end) {
    // These describe the end of the run.
    inapplicable_counters = {"unserved_after_healing", "leaderless_after_healing"};
    history.summary.audited_regions.clear();
  }
  std::tie(history.summary.start, history.summary.end) = std::tie(period.start, period.end);
  CheckResult result = check_promises(deployment, history, limit_percent, inapplicable_counters);
  result.first_description.insert(0, fmt::format("without a CPU shortage from {:.3f} to {:.3f} s: ",
                                                 to_seconds(period.start), to_seconds(period.end)));
  history.summary = summary;
  return result;
}

/// journal/cost-model.md states what a run with `slow_cpu` faults owes.
CheckResult check_run(const Deployment& deployment, RunHistory& history, int limit_percent) {
  std::set<std::string> waived_counters = {"unadopted_claim", "leaked_lease",
                                           "interfered_grant_epochs", "unserved_after_healing",
                                           "leaderless_after_healing"};
  RunSummary summary = history.summary;
  checker::TimeSet shortages;
  for (FaultRecord& fault : summary.faults) {
    if (fault.action != "slow_cpu") continue;
    shortages.add_span({fault.start, std::min(fault.end, summary.end) + cpu_recovery_duration});
    const Role role = fault.node.value().role;
    // Restores need no controller.
    if (role != Role::controller)
      waived_counters.insert({"unserved_minimum", "displaced_minimum", "slow_restore"});
    if (role == Role::terminal_host) waived_counters.insert("unanswered_request");
    if (role == Role::access_node || role == Role::gateway) fault.action = "pause";
  }
  if (shortages.is_empty()) return check_promises(deployment, history, limit_percent);

  std::swap(history.summary, summary);
  CheckResult result = check_promises(deployment, history, limit_percent, waived_counters);
  history.summary = summary;
  if (!result.counters.empty()) return result;
  for (const checker::TimeSpan period :
       checker::TimeSet({summary.start, summary.end}) - shortages) {
    if (period.get_length() <= 1s) continue;
    CheckResult period_result = check_period(deployment, history, limit_percent, period);
    if (!period_result.counters.empty()) return period_result;
  }
  return result;
}

/// Admission control keeps room for the protected minimums without any one node.
void check_protection(const RunHistory& history, CheckResult& result) {
  constexpr Duration max_suspension = 2s;
  std::map<UserId, std::vector<AdmissionRecord>> rows_by_user;
  for (const RecordFile& file : history.files) {
    HistoryReader(file).visit_rows<AdmissionRecord>(
        [&](const AdmissionRecord& row) { rows_by_user[row.user].push_back(row); });
  }
  for (const auto& [user, rows] : rows_by_user) {
    if (std::ranges::count(rows, AdmissionReason::unprotected, &AdmissionRecord::reason) > 0)
      continue;
    const checker::TimeSet suspended = checker::replay_admissions(rows).suspended_times;
    for (const FaultRecord& fault : history.summary.faults) {
      const std::optional<Time> start =
          (suspended & checker::TimeSpan{fault.start, history.summary.end})
              .find_run(fault.start, max_suspension + Duration(1));
      if (!start) continue;
      if (result.counters.empty()) {
        result.first_description =
            fmt::format("protected user {} is suspended for over 2 s from {:.3f} s", to_index(user),
                        to_seconds(*start));
      }
      ++result.counters["suspended_after_failure"];
    }
  }
}

}  // namespace

CheckResult check_scenario(const ScenarioSource& source, int limit_percent) {
  Scenario scenario = parse_scenario(source.toml, source.base_directory);
  scenario.run.seed = source.seed.value_or(scenario.run.seed);
  scenario.tunables.load_limits = parse_load_limits(source.toml);
  const Deployment deployment(std::move(scenario));
  const SimulationOptions options = parse_options(source.toml);
  SimulationResult simulation = simulate_deployment(deployment, options);
  if (const std::vector<std::string>& failures = simulation.node_failures; !failures.empty()) {
    return {{{"node_exception", failures.size()}}, failures.front()};
  }
  CheckResult result = check_run(deployment, simulation.history, limit_percent);
  result.highest_failed_percent = limit_percent;
  while (!result.counters.empty() && result.highest_failed_percent < 100) {
    const int percent = std::min(result.highest_failed_percent + limit_step_percent, 100);
    if (check_run(deployment, simulation.history, percent).counters.empty()) break;
    result.highest_failed_percent = percent;
  }
  if (source.toml.find(single_failure_line) != std::string::npos)
    check_protection(simulation.history, result);
  if (source.toml.find(fmt::format("{}\n", overload_line)) != std::string::npos)
    check_overload(deployment.scenario, options.cpu_groups, simulation.history, result);
  if (!options.cpu_groups.empty() || (!options.charges_work && deployment.scenario.faults.empty()))
    check_absent_overload(options.cpu_groups, simulation.history, result);
  return result;
}

std::string minimize_scenario(std::string toml, const std::string& counter, int limit_percent) {
  for (const std::string_view header : std::initializer_list<std::string_view>{
           divisor_prefix, "\n[[faults]]", "\n[[relay]]", "\n[[fades]]", "\n[[service_changes]]",
           "\n[[changes]]"}) {
    const std::string_view terminator = header == divisor_prefix ? "\n" : "\n[";
    for (std::size_t start = toml.find(header); start != std::string::npos;
         start = toml.find(header, start)) {
      std::string reduced = toml;
      reduced.erase(start, toml.find(terminator, start + 1) - start);
      if (has_failure(reduced, counter, limit_percent)) {
        toml = std::move(reduced);
      } else {
        ++start;
      }
    }
  }
  return toml;
}

}  // namespace skylease::fault_search
