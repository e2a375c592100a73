// The `[scheduler]` section of a scenario. Every node of a cluster has the same values.
#pragma once

#include <cstdint>

#include "core/load_limits.hpp"

namespace skylease {

struct Tunables {
  /// Best-effort users are admitted only while all of them at once could get this rate.
  double best_effort_floor_kbps = 16;
  /// Minimums are admitted and modulated for a channel this much worse than the reported one.
  double fade_margin_db = 2;
  /// How long an access node keeps a region's leases after that region's last plan.
  std::int64_t lease_epochs = 150;
  /// How many epochs one grant map renews a grant that carries a minimum for.
  std::int64_t min_rate_grant_epochs = 3;
  /// How many epochs one grant map renews any other grant for.
  std::int64_t best_effort_grant_epochs = 1;
  /// A user moves to another beam by choice only for at least this relative gain in rate.
  double move_hysteresis = 0.3;
  /// The shortest time between two optional moves of one user.
  std::int64_t dwell_epochs = 100;
  /// An access node leaves a grant unchanged while it is within this fraction of its share.
  double share_tolerance = 0.25;
  /// The number of subscribers that one region is sized for.
  std::int64_t region_user_count = 200'000;
  /// The followers of a region with this many subscribers keep its users in a planner, which costs
  /// 200 bytes per user and shortens a failover.
  std::int64_t warm_follower_user_count = 250'000;
  /// Under `up`, a region splits when it serves this many times `region_user_count`. 0 means never.
  double region_split_factor = 2;
  /// A replica compacts its log into a snapshot when the log exceeds this size.
  std::int64_t snapshot_threshold_kib = 16'384;
  /// A standby link carries a copy of each minimum: in spare units, or reserved ones if dedicated.
  /// See journal/restore-mechanisms.md.
  bool protection_grants = true;
  /// Shared copies get the units that other leases leave at this water level. At 10,000 those are
  /// the idle units. See journal/shared-copies.md.
  std::int64_t copy_level_units = 100;
  /// Where that is less, they get this fraction of the units that floors leave. See
  /// journal/five-nines.md.
  double copy_share = 0.15;
  /// An access node with at least this many links sends a beacon between two maps, so that
  /// terminals detect its failure earlier. See journal/beacons.md.
  std::int64_t beacon_link_count = 4000;
  /// Not a scenario key: only the fault search and tests change them.
  LoadLimits load_limits{};

  bool operator==(const Tunables&) const = default;
};

/// Calls `visit(key, member, minimum, maximum)` for each member of `tunables`.
/// Members are `double`, `std::int64_t` or `bool`; the bounds are inclusive and always `double`.
template <typename TunablesType, typename Visitor>
void visit_tunables(TunablesType& tunables, Visitor&& visit) {
  visit("best_effort_floor_kbps", tunables.best_effort_floor_kbps, 0.0, 1e6);
  visit("fade_margin_db", tunables.fade_margin_db, 0.0, 12.0);
  visit("lease_epochs", tunables.lease_epochs, 30.0, 6000.0);
  visit("min_rate_grant_epochs", tunables.min_rate_grant_epochs, 1.0, 5.0);
  visit("best_effort_grant_epochs", tunables.best_effort_grant_epochs, 1.0, 3.0);
  visit("move_hysteresis", tunables.move_hysteresis, 0.0, 10.0);
  visit("dwell_epochs", tunables.dwell_epochs, 0.0, 36000.0);
  visit("share_tolerance", tunables.share_tolerance, 0.0, 0.9);
  visit("region_user_count", tunables.region_user_count, 10.0, 1e8);
  visit("warm_follower_user_count", tunables.warm_follower_user_count, 0.0, 1e9);
  visit("region_split_factor", tunables.region_split_factor, 0.0, 1e6);
  visit("snapshot_threshold_kib", tunables.snapshot_threshold_kib, 1.0, 1e6);
  visit("protection_grants", tunables.protection_grants, 0.0, 1.0);
  visit("copy_level_units", tunables.copy_level_units, 1.0, 10000.0);
  visit("copy_share", tunables.copy_share, 0.0, 0.9);
  visit("beacon_link_count", tunables.beacon_link_count, 1.0, 1e9);
}

}  // namespace skylease
