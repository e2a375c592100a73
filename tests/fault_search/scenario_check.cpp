#include "fault_search/scenario_check.hpp"

#include <nlohmann/json.hpp>

#include "checker/checker.hpp"
#include "core/errors.hpp"
#include "simulator/simulator.hpp"

namespace skylease::fault_search {
namespace {

/// One epoch of the 2 s limit.
constexpr int limit_step_percent = 5;

SimulationOptions parse_options(const std::string& toml) {
  const std::size_t line_start = toml.find(policy_prefix);
  if (line_start == std::string::npos) return {};
  const std::size_t start = line_start + policy_prefix.size();
  return {.policy = toml.substr(start, toml.find('\n', start) - start)};
}

bool has_failure(const std::string& toml, const std::string& failure_class, int limit_percent) {
  try {
    return std::ranges::count(check_scenario(toml, limit_percent).failure_classes, failure_class) >
           0;
  } catch (const InputError&) {
    return false;  // A `fault:NAME` selector names a removed fault.
  }
}

CheckResult check_run(const Deployment& deployment, const RunHistory& history, int limit_percent) {
  // A drawn fault can miss its target, for example when all replicas are dead. That is no failure.
  const Verdict verdict =
      check_history(deployment.scenario, deployment.network, deployment.world, history,
                    Threading::single_thread, BoundsMode::omitted, limit_percent);
  CheckResult result{.verdict = verdict.text};
  const nlohmann::json report = nlohmann::json::parse(verdict.report_json);
  for (const auto& [name, count] : report.at("violations").items()) {
    if (count > 0) result.failure_classes.push_back(name);
  }
  if (verdict.unserved_user_count_at_end > 0) {
    result.failure_classes.emplace_back("unserved_after_healing");
  }
  return result;
}

}  // namespace

CheckResult check_scenario(const std::string& toml, int limit_percent) {
  const Deployment deployment(parse_scenario(toml));
  const SimulationResult simulation = simulate_deployment(deployment, parse_options(toml));
  if (!simulation.node_failures.empty()) {
    return {{"node_exception"}, simulation.node_failures.front()};
  }
  CheckResult result = check_run(deployment, simulation.history, limit_percent);
  result.highest_failed_percent = limit_percent;
  while (!result.failure_classes.empty() && result.highest_failed_percent < 100) {
    const int percent = std::min(result.highest_failed_percent + limit_step_percent, 100);
    if (check_run(deployment, simulation.history, percent).failure_classes.empty()) break;
    result.highest_failed_percent = percent;
  }
  return result;
}

std::string minimize_scenario(std::string toml, const std::string& failure_class,
                              int limit_percent) {
  for (const std::string_view header : {"\n[[faults]]", "\n[[relay]]", "\n[[fades]]"}) {
    for (std::size_t start = toml.find(header); start != std::string::npos;
         start = toml.find(header, start)) {
      std::string reduced = toml;
      reduced.erase(start, toml.find("\n[", start + 1) - start);
      if (has_failure(reduced, failure_class, limit_percent)) {
        toml = std::move(reduced);
      } else {
        ++start;
      }
    }
  }
  return toml;
}

}  // namespace skylease::fault_search
