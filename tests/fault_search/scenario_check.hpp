#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace skylease::fault_search {

/// The policy is not a scenario key, so a scenario of the search names it in a comment line.
inline constexpr std::string_view policy_prefix = "# policy: ";

struct CheckResult {
  /// Violation counters, `unserved_after_healing` or `node_exception`. Empty if the check passed.
  std::vector<std::string> failure_classes;
  std::string verdict;
  /// The longest limits, in percent of the promised ones, at which a failed check still fails.
  int highest_failed_percent = 100;
};

/// Simulates the scenario `toml` and checks its history against `limit_percent` of the
/// promised time limits.
CheckResult check_scenario(const std::string& toml, int limit_percent);

/// Removes the faults, relay entries and fades without which `toml` still has `failure_class`.
std::string minimize_scenario(std::string toml, const std::string& failure_class,
                              int limit_percent);

}  // namespace skylease::fault_search
