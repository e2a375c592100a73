// The `unserved_minimum` check. It depends on other users' minimums, so it takes two passes: the
// first collects shortfalls user by user, and the second compares them with the spare capacity.
#pragma once

#include <cstdint>
#include <vector>

#include "checker/checker.hpp"
#include "checker/measures/outages.hpp"
#include "checker/promises/held_units.hpp"
#include "checker/promises/needed_units.hpp"
#include "checker/promises/violations.hpp"
#include "checker/records/link_events.hpp"

namespace skylease::checker {

/// Consecutive epochs in which a user with a usable access node was under its minimum.
struct Wait {
  EpochSpan epochs;
  OutageCause cause{};
  std::optional<BeamId> last_beam;
};

/// The waits of one user that are long or frequent enough to miss a deadline.
struct Shortfall {
  UserId user{};
  TermsHistory terms;
  std::vector<Wait> waits;
  std::vector<RankSpan> ranks;
  EpochSet steady;  ///< The epochs without a new link drop or a deeper fade.
  // As in `UserTimeline`.
  EpochSet suspended;
  EpochSet enforced;
  Exemptions exemptions;
};

void collect_shortfall(const UserTimeline& user, const std::vector<LinkDrop>& drops,
                       std::vector<Shortfall>& shortfalls);

/// Returns the number of suspended users that had enough spare capacity throughout the last second.
std::uint64_t check_shortfalls(const RunContext& context, const NeededUnitStore& needed_units,
                               const HeldUnitStore& held_units, std::vector<Shortfall> shortfalls,
                               Threading threading, ViolationLog& log);

}  // namespace skylease::checker
