// The `displaced_minimum` check, and the `overcommit` that a displacement shows. The first pass
// collects displacements user by user, and the second compares them with the other users of a beam.
#pragma once

#include <vector>

#include "checker/checker.hpp"
#include "checker/measures/outages.hpp"
#include "checker/promises/held_units.hpp"
#include "checker/promises/needed_units.hpp"
#include "checker/promises/unobserved_floors.hpp"
#include "checker/promises/violations.hpp"

namespace skylease::checker {

/// A beam whose grants would still have worked, and carry less than in the epoch before.
struct LostBeam {
  BeamId beam;
  int unit_count = 0;  ///< Before the loss, up to the minimum.
  Epoch version = 0;
  GrantOrigin origin{};
  OutageCause cause{};
  std::uint32_t unit_rate_bps = 0;
  /// Another beam's loss alone cost the minimum, and keeping this one would not have served the
  /// user. Either its own loss alone would not have cost the minimum, or the terminal evicted it.
  bool is_immaterial = false;
};

/// A user fell under its minimum, although the grants of the epoch before would have carried it.
struct Displacement {
  EpochSpan epochs;  ///< Until the user was served again.
  Rank rank;
  std::uint32_t min_rate_bps = 0;
  boost::container::small_vector<LostBeam, 1> lost_beams;
  bool has_notice = false;
  bool is_in_fade = false;
};

/// Counts the displacements that the user's own rows excuse, and appends the others.
void collect_displacements(const UserTimeline& user, std::vector<Displacement>& displacements,
                           ViolationLog& log);

void check_displacements(const RunContext& context, const NeededUnitStore& needed_units,
                         const HeldUnitStore& held_units, const ObservationGapStore& gaps,
                         std::vector<Displacement> displacements, Threading threading,
                         ViolationLog& log);

}  // namespace skylease::checker
