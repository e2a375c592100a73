// Floors that fill a beam although their terminals could not record them. Only the size of such a
// floor is taken from the access node; its rank and its limit come from the terminal's rows.
#pragma once

#include <map>

#include "checker/promises/held_units.hpp"

namespace skylease::checker {

/// Epochs in which a terminal can have missed its maps.
struct ObservationGap {
  EpochSpan epochs;
  Rank rank;
  std::uint32_t min_rate_bps = 0;
  std::optional<AccessNodeId> node;  ///< The sender of those maps. Absent for all nodes.
};

/// By block of users.
using ObservationGapStore = SpilledRows<ObservationGap>;

void add_observation_gaps(const UserTimeline& user, const std::vector<LinkDrop>& drops,
                          ObservationGapStore::Writer& writer);

/// Reads the `floors` table on demand. Not thread-safe.
class UnobservedFloors {
 public:
  UnobservedFloors(const RunContext& context, const ObservationGapStore& gaps)
      : context_(context), gaps_(gaps) {}

  /// Returns the floors of `beam` whose terminals have a gap in `epoch`, if that map preempted.
  std::vector<HeldUnits> list_floors(BeamId beam, Epoch epoch);
  /// Returns the users, ascending, that have a first unit on `beam` in `epoch`, if that map
  /// preempted.
  std::vector<UserId> list_first_unit_users(BeamId beam, Epoch epoch);

 private:
  void load_window(AccessNodeId node, Epoch epoch);
  const ObservationGap* find_gap(UserId user, AccessNodeId node, Epoch epoch);

  const RunContext& context_;
  const ObservationGapStore& gaps_;
  std::map<PartitionKey, std::vector<ObservationGap>> gaps_by_block_;
  std::optional<PartitionKey> window_key_;
  std::vector<FloorRecord> window_rows_;  ///< Ascending by epoch.
};

}  // namespace skylease::checker
