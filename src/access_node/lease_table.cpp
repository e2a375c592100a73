#include "access_node/lease_table.hpp"

#include <algorithm>
#include <tuple>

#include "access_node/lookup_prefetch.hpp"
#include "core/hash_tables.hpp"

namespace skylease::access_node {

const LeaseTable::RegionLeases& LeaseTable::get_region(RegionId region) const {
  static const RegionLeases no_leases;
  const auto entry = regions_.find(region);
  return entry == regions_.end() ? no_leases : entry->second;
}

void LeaseTable::prefetch_users(std::span<const UserId> users) const {
  for (const auto& [region, table] : regions_) prefetch_entries(table.leases, users);
}

const Lease* LeaseTable::find_lease(RegionId region, UserId user) const {
  const auto& leases = get_region(region).leases;
  const auto entry = leases.find(user);
  return entry == leases.end() ? nullptr : &entry->second.lease;
}

std::uint64_t LeaseTable::compute_digest(RegionId region, const DecodedPlan& plan) const {
  const auto hash_stored_lease = [&](UserId user) {
    const Lease* lease = find_lease(region, user);
    return lease ? hash_lease({user, *lease}) : 0;
  };
  std::uint64_t digest = get_region(region).digest;
  prefetch_users(plan.removed_users);
  for (const UserId user : plan.removed_users) digest -= hash_stored_lease(user);
  visit_prefetched(*this, plan.leases, &UserLease::user, [&](const UserLease& row) {
    digest += hash_lease(row) - hash_stored_lease(row.user);
  });
  return digest;
}

bool LeaseTable::apply_plan(RegionId region, const DecodedPlan& plan, bool starts_session) {
  if (compute_digest(region, plan) != plan.digest) return false;
  RegionLeases& table = regions_[region];
  table.levels.resize(reservations_.size(), units_per_beam);
  table.digest = plan.digest;
  if (starts_session) std::ranges::fill(table.levels, units_per_beam);
  for (const BeamLevel& level : plan.levels) table.levels[level.beam] = level.level_units;
  for (const UserId user : plan.removed_users) {
    const auto stored = table.leases.find(user);
    if (stored == table.leases.end()) continue;
    set_reserved(stored->second, false);
    table.leases.erase(stored);
  }
  for (const UserLease& row : plan.leases) write_lease(table, row);
  shrink_if_sparse(table.leases);
  return true;
}

void LeaseTable::write_lease(RegionLeases& table, const UserLease& row) {
  for (auto& [region, other_table] : regions_) {
    if (&other_table == &table) continue;
    const auto other = other_table.leases.find(row.user);
    if (other != other_table.leases.end()) other->second.written_last = false;
  }
  Entry& entry = table.leases[row.user];
  set_reserved(entry, false);
  entry = {.lease = row.lease, .written_last = true};
  set_reserved(entry, !row.lease.tentative);
}

void LeaseTable::remove_region(RegionId region) {
  for (auto& [user, entry] : regions_[region].leases) set_reserved(entry, false);
  regions_.erase(region);
}

void LeaseTable::set_reserved(Entry& entry, bool is_reserved) {
  if (std::exchange(entry.is_reserved, is_reserved) == is_reserved) return;
  const Lease& lease = entry.lease;
  const int sign = is_reserved ? 1 : -1;
  BeamReservations& beam = reservations_[lease.beam];
  if (lease.tentative) beam.tentative_floor_units += sign * lease.floor_units;
  if (lease.reserve_units == 0) return;
  std::int64_t& headroom_units = beam.headroom_by_protected_node[lease.protected_node];
  headroom_units += sign * lease.reserve_units;
  if (headroom_units == 0) beam.headroom_by_protected_node.erase(lease.protected_node);
}

bool LeaseTable::reserve_admission(RegionId region, UserId user, const FloorTable& floors) {
  Entry& entry = regions_.at(region).leases.at(user);
  const Lease& lease = entry.lease;
  const BeamReservations& beam = reservations_[lease.beam];
  std::int64_t headroom_units = lease.reserve_units;
  for (const auto& [node, unit_count] : beam.headroom_by_protected_node) {
    const int added_units = node == lease.protected_node ? lease.reserve_units : 0;
    headroom_units = std::max(headroom_units, unit_count + added_units);
  }
  set_reserved(entry, beam.tentative_floor_units + lease.floor_units + headroom_units <=
                          floors.get_free_units(lease.beam));
  return entry.is_reserved;
}

std::optional<RegionLease> LeaseTable::find_lease_in_force(UserId user, Floor held_floor) const {
  std::optional<RegionLease> best;
  std::tuple<bool, bool, bool, bool> best_key;
  for (const auto& [region, table] : regions_) {
    const auto stored = table.leases.find(user);
    if (stored == table.leases.end() || stored->second.lease.tentative) continue;
    const Lease& lease = stored->second.lease;
    const bool has_floor = lease.floor_units > 0;
    const std::tuple key{has_floor && lease.get_floor() == held_floor, has_floor,
                         lease.cap_units > 0, stored->second.written_last};
    if (best && key <= best_key) continue;
    best = {region, lease};
    best_key = key;
  }
  return best;
}

std::vector<UserLease> LeaseTable::list_leases(RegionId region) const {
  std::vector<UserLease> rows;
  for (const auto& [user, entry] : get_region(region).leases) rows.push_back({user, entry.lease});
  std::ranges::sort(rows, {}, &UserLease::user);
  return rows;
}

std::size_t LeaseTable::count_leases() const {
  std::size_t lease_count = 0;
  for (const auto& [region, table] : regions_) lease_count += table.leases.size();
  return lease_count;
}

}  // namespace skylease::access_node
