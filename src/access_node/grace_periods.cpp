// How LeaseTable protects a minimum's restore from plans that were made before the failure was
// known.
#include <algorithm>
#include <utility>

#include "access_node/lease_table.hpp"
#include "core/hash_tables.hpp"
#include "radio/link_budget.hpp"

namespace skylease::access_node {
namespace {

/// Even a newly elected leader learns of a failure and replaces the link within this time.
constexpr int max_grace_period_epochs = 10;

}  // namespace

std::uint32_t LeaseTable::RegionLeases::get_restorable_rate_bps(UserId user,
                                                                const Entry& entry) const {
  const Lease& lease = entry.lease;
  std::uint32_t rate_bps =
      std::max(lease.floor_units, lease.reserve_units) * get_unit_rate_bps(lease.cqi);
  if (entry.restored) rate_bps = std::max(rate_bps, restores.at(user).accepted_rate_bps);
  if (rate_bps > 0) return rate_bps;
  const auto period = grace_periods.find(user);
  return period == grace_periods.end() ? 0 : period->second.reserved_rate_bps;
}

bool LeaseTable::RegionLeases::start_grace_period(UserId user, const Entry& entry) {
  const std::uint32_t rate_bps = get_restorable_rate_bps(user, entry);
  if (rate_bps == 0 || !entry.lease.restorable) return false;
  grace_periods[user].reserved_rate_bps = rate_bps;
  return true;
}

bool LeaseTable::RegionLeases::defer_restore(const Restore& restore, const Entry& entry) {
  const Lease& lease = entry.lease;
  if (entry.restored || !lease.restorable || lease.protection || lease.beam != restore.beam ||
      lease.cqi != restore.cqi || restore.floor_units == 0 ||
      entry.reserved_floor_units < restore.floor_units) {
    return false;
  }
  grace_periods[restore.user] = {.deferred_restore = restore};
  return true;
}

void LeaseTable::advance_grace_periods(Time now) {
  for (auto& [region, table] : regions_) {
    for (auto next = table.grace_periods.begin(); next != table.grace_periods.end();) {
      const UserId user = next->first;
      GracePeriod& period = (next++)->second;
      Entry& entry = table.leases.at(user);
      if (period.deferred_restore && (entry.restored || entry.lease.floor_units == 0)) {
        const Restore restore = *std::exchange(period.deferred_restore, std::nullopt);
        if (!entry.restored) start_restore(region, entry, restore, now);
      }
      // A removed link occupies a slot of the terminal, so without a restore that fits it lasts
      // only for the one epoch by which the plan for its replacement can be later.
      const bool is_needed =
          (entry.restored && !entry.waiting) || !entry.removed || period.age_epochs == 0;
      if (is_needed && ++period.age_epochs <= max_grace_period_epochs) continue;
      if (entry.removed) remove_lease(table, user);
      table.grace_periods.erase(user);
    }
    shrink_if_sparse(table.grace_periods);
  }
}

}  // namespace skylease::access_node
