#pragma once

#include <cstdint>
#include <string>

#include "core/errors.hpp"
#include "history/run_history.hpp"

namespace skylease {

struct Network;
struct Scenario;
class World;

struct Verdict {
  ExitStatus exit_status = ExitStatus::promises_kept;
  std::uint64_t violation_count = 0;
  double min_rate_availability = 1;
  /// Users who, throughout the last second of the run, lacked a minimum that fits or any
  /// best-effort grant, or for the last 2 s an answer. 0 means that full service had returned.
  std::uint64_t unserved_user_count_at_end = 0;
  std::string text;         ///< What `skylease check` prints, with examples of each violation.
  std::string report_json;  ///< The contents of `report.json`.
};

enum class Threading { single_thread, all_cores };
/// The bounds on traffic and link changes take longer than the whole check of a tiny run.
enum class BoundsMode { omitted, computed };

/// Checks a history, which can be in memory, without printing or writing anything. The result does
/// not depend on `threading`. Throws InputError if a required file is missing or damaged. A
/// `deadline_percent` below 100 shortens the 2 s and 5 s deadlines, to find near misses.
Verdict check_history(const Scenario& scenario, const Network& network, const World& world,
                      const RunHistory& history, Threading threading,
                      BoundsMode bounds_mode = BoundsMode::omitted, int deadline_percent = 100);

}  // namespace skylease
