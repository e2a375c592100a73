// Checks of minimums. Some depend on other users' minimums, so they take two passes: the first
// collects evidence user by user, and the second evaluates it against the spare capacity.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "checker/checker.hpp"
#include "checker/node_windows.hpp"
#include "checker/user_timeline.hpp"
#include "checker/violations.hpp"

namespace skylease::checker {

/// Units of a working grant that its user needs for its minimum.
struct NeededUnits {
  EpochSpan epochs;
  Time admission_time{};
  UserId user{};
  BeamId beam;
  int unit_count = 0;
  bool is_first_grant = false;  ///< The user had no working grant before `epochs`.
};

/// Consecutive epochs in which a user was under its minimum and had a notice in time.
struct Shortfall {
  UserId user{};
  std::uint32_t min_rate_bps = 0;
  EpochSpan epochs;
  std::vector<NeededUnits> own_units;
};

/// By access node and window. Units that span several windows are in each of them.
using NeededUnitStore = SpilledRows<NeededUnits>;

struct MinimumEvidence {
  /// The first grants that followed an admission within the restore timeout.
  std::vector<NeededUnits> admitted_units;
  std::vector<Shortfall> shortfalls;
  /// Needed units that the network took away at `epochs.end`, leaving their user under its minimum.
  std::vector<NeededUnits> withdrawn_units;
};

/// The first pass. Counts the outages without a notice.
void check_minimum(const UserTimeline& user, NeededUnitStore::Writer& needed_units,
                   MinimumEvidence& evidence, ViolationLog& log);

void merge_evidence(const MinimumEvidence& part, MinimumEvidence& total);

/// The second pass. Counts the shortfalls beside enough spare capacity and the minimums that a new
/// admission displaced. Returns how many such shortfalls lasted through the run's last second.
std::uint64_t check_spare_capacity(const RunContext& context, const NeededUnitStore& needed_units,
                                   MinimumEvidence evidence, Threading threading,
                                   ViolationLog& log);

}  // namespace skylease::checker
