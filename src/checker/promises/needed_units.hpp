// The units that each user needs for its minimum. Spare capacity is what these leave.
#pragma once

#include "checker/containers/node_windows.hpp"
#include "checker/records/user_timeline.hpp"

namespace skylease::checker {

/// A waiting minimum needs a freed unit only if it is served with it within this many epochs.
inline constexpr Epoch reuse_epochs = 5;

/// Units of working grants on one beam that their user needs for its minimum.
struct NeededUnits {
  EpochSpan epochs;
  Rank rank;
  /// The later of the admission epoch and the epoch in which the user moved into the beam.
  Epoch arrival_epoch = 0;
  /// When the user got units on this beam while it was under its minimum. Absent if it was handed
  /// over without a gap.
  std::optional<Epoch> acquisition_epoch;
  /// The added units were already needed from this epoch, if they were free.
  Epoch reuse_epoch = 0;
  BeamId beam;
  int unit_count = 0;
  std::uint32_t unit_rate_bps = 0;  ///< The highest in `epochs`.
  int added_count = 0;              ///< The increase over the epoch before `epochs`.
  /// The user had been served for at most 2 s between `arrival_epoch` and the increase.
  bool is_first_grant = false;
  /// The user moved into the beam, but so little that it keeps its `arrival_epoch`.
  bool is_reentry = false;
  /// A release or the channel ended these units, and not a withdrawal.
  bool is_freed_at_end = false;
  /// The map of `epochs.end` was sent before the user's release could arrive.
  bool is_released_after_map = false;

  std::int64_t get_rate_bps() const { return std::int64_t{unit_rate_bps} * unit_count; }
};

/// By access node and window. A row is in every window that is within `reuse_epochs` of it.
using NeededUnitStore = SpilledRows<NeededUnits>;

/// `grant` is not empty.
inline std::uint32_t get_granted_unit_rate(const GrantRecord& grant) {
  return grant.rate_bps / grant.units.unit_count;
}

/// Returns the number of units that carry `rate_bps` at the modulation of non-empty `grant`.
int count_units_for_rate(const GrantRecord& grant, std::int64_t rate_bps);

void add_needed_units(const UserTimeline& user, NeededUnitStore::Writer& writer);

}  // namespace skylease::checker
