// Chooses one user's links and leases from its candidates.
#pragma once

#include <span>

#include "core/random.hpp"
#include "scheduler/candidates.hpp"
#include "scheduler/policy.hpp"

namespace skylease::scheduler {

inline std::uint16_t clamp_to_beam(std::int64_t units) {
  return static_cast<std::uint16_t>(std::clamp<std::int64_t>(units, 0, units_per_beam));
}

/// Returns the factor on the score of a link that the user holds. That of a best-effort user is
/// below one step of modulation, so a burst starts on the beam that suits its signal best. A
/// sampled search has other candidates each time, so one would usually exceed so small a factor.
/// See journal/association.md.
inline float get_link_preference(const UserState& user, const Tunables& tunables) {
  constexpr double best_effort_fraction = 1.0 / 3;
  const bool has_full_hysteresis =
      user.has_minimum() || SatelliteSampler::is_sampled(*user.tile_table, tunables.load_limits);
  return static_cast<float>(1 + tunables.move_hysteresis *
                                    (has_full_hysteresis ? 1 : best_effort_fraction));
}

/// Returns the free units that a new floor of `user` needs on `candidate`. The planner's loads are
/// a round trip old, so it leaves a beam's last units to claims.
inline std::int64_t get_placement_units(const UserState& user, const Candidate& candidate) {
  return std::int64_t{
             get_required_units(user.terms.min_rate_bps, candidate.cqi, candidate.bandwidth)} +
         2 * contention_threshold_units;
}

struct LeaseValidity {
  /// The leases hold for this long. A standby without a reservation does not limit it.
  int valid_epochs = std::numeric_limits<int>::max();
  /// The time until the first of the access nodes sets, which is an estimate when it is long.
  int visible_epochs = std::numeric_limits<int>::max();
};

struct Allocation {
  PlannedLinks links;
  bool minimum_met = true;
  /// False if a link is missing or fragile, or a minimum has no fade margin.
  bool robust = true;
  /// False if idle units do not carry the whole demand and the protection copy.
  bool uncontended = true;
  /// No beam that lasts has room for the whole minimum, so further demand gets no link.
  bool lacks_room = false;
  /// The minimum is on a cell with `CellRole::backup`.
  bool uses_backup_cell = false;
  LeaseValidity validity;
};

/// Places the user's minimum, then its further demand, then standbys. No floor exceeds the free
/// units of its beam. Overwrites the scores of `candidates`.
Allocation allocate_links(const UserState& user, std::span<Candidate> candidates,
                          std::span<const NodeLoad> nodes, const Policy& policy,
                          const Tunables& tunables, Epoch epoch);

}  // namespace skylease::scheduler
