#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "core/time.hpp"

namespace skylease::fault_search {

/// All promises hold again this long after the last `slow_cpu` fault has ended.
inline constexpr Duration cpu_recovery_duration = 3s;

/// The policy is not a scenario key, so a scenario of the search names it in a comment line.
inline constexpr std::string_view policy_prefix = "# policy: ";
/// With this comment line, computation takes virtual time also without a `slow_cpu` fault.
inline constexpr std::string_view charged_work_line = "# charge work";
/// Each such comment line has one argument of `skylease simulate --shared-cpus`.
inline constexpr std::string_view cpu_group_prefix = "# shared CPUs: ";
/// Such a comment line gives the milliseconds that machines add to each radio datagram.
inline constexpr std::string_view radio_delay_prefix = "# added radio delay in ms: ";
/// A scenario with this comment line has one failure and no other cause of a shortage. It fails
/// with `suspended_after_failure` if a protected minimum is suspended for over 2 s.
inline constexpr std::string_view single_failure_line = "# single failure";

struct ScenarioSource {
  std::string toml;
  std::filesystem::path base_directory = ".";  ///< Of the paths in `toml`.
  std::optional<std::uint64_t> seed;           ///< Replaces `run.seed`.
};

struct CheckResult {
  /// The nonzero violation counters, `unserved_after_healing`, `leaderless_after_healing`,
  /// `suspended_after_failure`, `node_exception` and those of `check_overload`. Empty if the check
  /// passed.
  std::map<std::string, std::uint64_t> counters;
  std::string first_description;  ///< Of the earliest violation.
  std::string verdict;
  /// The longest limits, in percent of the promised ones, at which a failed check still fails.
  int highest_failed_percent = 100;
  double duration_s = 0;
  std::uint64_t fault_count = 0;
  bool has_capacity_refusal = false;
  double min_rate_availability = 1;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CheckResult, counters, first_description, verdict,
                                   highest_failed_percent, duration_s, fault_count,
                                   has_capacity_refusal, min_rate_availability)

/// Simulates `source` and checks its history against `limit_percent` of the promised time limits.
CheckResult check_scenario(const ScenarioSource& source, int limit_percent);

/// Removes the faults, relay entries and fades without which `counter` is still nonzero for `toml`.
std::string minimize_scenario(std::string toml, const std::string& counter, int limit_percent);

}  // namespace skylease::fault_search
