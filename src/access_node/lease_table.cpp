#include "access_node/lease_table.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

#include "core/hash_tables.hpp"
#include "radio/link_budget.hpp"

namespace skylease::access_node {
namespace {

constexpr Duration restore_lifetime = 30s;
/// A report with this many users of up to 5 bytes fits one segment.
constexpr std::size_t max_inherited_unmet_count = 128;

/// A leader that does not know of the restore yet can move the standby, which replaces nothing.
bool ends_restore(const Restore& restore, const Lease& before, const Lease& after) {
  if (!after.restorable || after.tentative) return true;
  if ((restore.floor_units > 0 ? after.floor_units : after.cap_units) == 0) return false;
  return after.beam != before.beam || after.cqi < before.cqi || before.cap_units == 0 ||
         (after.floor_units > before.floor_units && !after.protection);
}

/// True if the planned floor serves better than an unmet `restore`. Only a modulation that is lower
/// by more than the terminal's margin of one CQI shows that the planned grant fails. A request for
/// another beam can have crossed the plan in flight.
bool may_hide_working_floor(const Restore& restore, const Lease& planned) {
  return planned.floor_units > 0 &&
         (restore.beam != planned.beam || restore.cqi + 1 == planned.cqi);
}

std::uint16_t get_minimum_units(const Lease& lease) {
  if (lease.minimum_units == Lease::max_minimum_units) return units_per_beam + 1;
  return std::max<std::uint16_t>({lease.minimum_units, lease.floor_units, lease.reserve_units});
}

}  // namespace

Lease LeaseTable::RegionLeases::get_effective_lease(UserId user, const Entry& entry) const {
  Lease lease = entry.lease;
  if (entry.restored) {
    const Restore& restore = restores.at(user).restore;
    const std::uint32_t rate_bps = get_restorable_rate_bps(user, entry);
    lease.floor_units =
        std::min<std::uint32_t>(restore.floor_units, get_required_units(rate_bps, restore.cqi));
    lease.cap_units = restore.cap_units;
    lease.beam = restore.beam;
    lease.cqi = restore.cqi;
  }
  if (entry.withheld) lease.floor_units = lease.cap_units = lease.reserve_units = 0;
  return lease;
}

void LeaseTable::RegionLeases::end_restore(UserId user, Entry& entry) {
  if (entry.restored) restores.erase(user);
  entry.restored = false;
}

void LeaseTable::RegionLeases::clear_feedback(UserId user, Entry& entry) {
  if (!unused_leases.empty()) unused_leases.erase(user);
  entry.withheld = false;
}

const LeaseTable::RegionLeases& LeaseTable::get_region(RegionId region) const {
  static const RegionLeases no_leases;
  const auto entry = regions_.find(region);
  return entry == regions_.end() ? no_leases : entry->second;
}

std::uint64_t LeaseTable::compute_digest(RegionId region, const DecodedPlan& plan) const {
  const RegionLeases& table = get_region(region);
  const auto hash_stored_lease = [&](UserId user) {
    const auto entry = table.leases.find(user);
    const bool is_absent = entry == table.leases.end() || entry->second.removed;
    return is_absent ? 0 : hash_lease({user, entry->second.lease});
  };
  std::uint64_t digest = table.digest;
  for (const UserId user : plan.removed_users) digest -= hash_stored_lease(user);
  for (const UserLease& row : plan.leases) digest += hash_lease(row) - hash_stored_lease(row.user);
  return digest;
}

std::optional<PlanOutcome> LeaseTable::apply_plan(RegionId region, const DecodedPlan& plan,
                                                  bool starts_session) {
  if (compute_digest(region, plan) != plan.digest) return std::nullopt;
  RegionLeases& table = regions_[region];
  table.digest = plan.digest;
  if (starts_session) table.levels.fill(units_per_beam);
  for (const BeamLevel& level : plan.levels) table.levels[level.beam] = level.level_units;
  for (const UserId user : plan.removed_users) withdraw_lease(table, user);
  for (const UserLease& row : plan.leases) {
    const LeaseKey key{region, row.user};
    if (row.lease.probationary && !is_probationary(key)) probationary_leases_.push_back(key);
    write_lease(table, row);
  }

  // The room that the plan frees goes to floors that already wait, then to its own rows in order.
  retry_waiting_leases();
  PlanOutcome outcome;
  for (const auto& [user, lease] : plan.leases) {
    if (lease.floor_units == 0 && !lease.tentative) continue;
    Entry& entry = table.leases.at(user);
    outcome.needs_report |= entry.report_due || entry.waiting;
    entry.report_due = false;
    if (!reserve_floor({region, user}, entry)) outcome.unmet_users.push_back(user);
  }
  if (!outcome.unmet_users.empty() && !waiting_leases_.empty()) {
    preempt_probationary_floors();
    preempt_restores();
    std::erase_if(outcome.unmet_users, [&](UserId user) {
      const Entry& entry = table.leases.at(user);
      return !entry.lease.tentative && !entry.waiting;
    });
  }
  if (starts_session) add_waiting_users(region, outcome);
  shrink_if_sparse(table.leases);
  shrink_if_sparse(table.restores);
  return outcome;
}

/// A new leader reads the leases back, but not which of their floors are unmet.
void LeaseTable::add_waiting_users(RegionId region, PlanOutcome& outcome) const {
  for (const LeaseKey key : waiting_leases_) {
    if (key.region != region || get_region(region).restores.contains(key.user)) continue;
    outcome.needs_report = true;
    if (outcome.unmet_users.size() < max_inherited_unmet_count &&
        std::ranges::count(outcome.unmet_users, key.user) == 0) {
      outcome.unmet_users.push_back(key.user);
    }
  }
}

void LeaseTable::withdraw_lease(RegionLeases& table, UserId user) {
  const auto stored = table.leases.find(user);
  if (stored == table.leases.end()) return;
  Entry& entry = stored->second;
  if (!table.start_grace_period(user, entry)) return remove_lease(table, user);
  write_lease(table, {user, {.restorable = true, .probationary = entry.lease.probationary}});
  entry.removed = true;
  entry.written_last = false;
}

void LeaseTable::remove_lease(RegionLeases& table, UserId user) {
  const auto stored = table.leases.find(user);
  if (stored == table.leases.end()) return;
  Entry& entry = stored->second;
  release_floor(table, entry, {});
  set_headroom_reserved(entry, false);
  table.end_restore(user, entry);
  table.clear_feedback(user, entry);
  table.grace_periods.erase(user);
  table.leases.erase(stored);
  updated_users_.push_back(user);
}

/// Stores the lease and releases what it no longer needs. It reserves no floor.
void LeaseTable::write_lease(RegionLeases& table, const UserLease& row) {
  const auto& [user, lease] = row;
  for (auto& [region, other_table] : regions_) {
    if (&other_table == &table) continue;
    const auto other = other_table.leases.find(user);
    if (other != other_table.leases.end()) other->second.written_last = false;
  }
  Entry& entry = table.leases[user];
  if (entry.restored && ends_restore(table.restores.at(user).restore, entry.lease, lease)) {
    table.end_restore(user, entry);
  }
  if (lease.beam != entry.lease.beam || lease.cqi != entry.lease.cqi || lease.cap_units == 0 ||
      lease.floor_units > entry.lease.floor_units) {
    table.clear_feedback(user, entry);
  }
  const bool raises_floor = lease.floor_units > entry.lease.floor_units;
  set_headroom_reserved(entry, false);
  if (lease.floor_units == 0 && lease.reserve_units == 0) table.start_grace_period(user, entry);
  entry.lease = lease;
  entry.removed = false;
  entry.written_last = true;
  set_headroom_reserved(entry, !lease.tentative);
  release_floor(
      table, entry,
      lease.tentative ? Lease{.beam = lease.beam} : table.get_effective_lease(user, entry));
  entry.report_due =
      raises_floor || lease.tentative || lease.floor_units > entry.reserved_floor_units;
  updated_users_.push_back(user);
}

void LeaseTable::remove_region(RegionId region) {
  RegionLeases& table = regions_[region];
  for (auto next = table.leases.begin(); next != table.leases.end();) {
    remove_lease(table, (next++)->first);
  }
  retry_waiting_leases();
  regions_.erase(region);
}

bool LeaseTable::apply_restore(const Restore& restore, Time now) {
  const UserId user = restore.user;
  if (restore.cap_units == 0) {
    for (const auto& [region, table] : regions_) {
      if (table.restores.contains(user)) undo_restore({region, user});
    }
    return true;
  }
  const std::optional<RegionId> region = find_region_in_force(user);
  if (!region) return false;
  RegionLeases& table = regions_.at(*region);
  Entry& entry = table.leases.at(user);
  return table.defer_restore(restore, entry) || start_restore(*region, entry, restore, now);
}

bool LeaseTable::start_restore(RegionId region, Entry& entry, const Restore& restore, Time now) {
  if (!entry.lease.restorable) return false;
  const UserId user = restore.user;
  RegionLeases& table = regions_.at(region);
  table.end_restore(user, entry);
  const std::uint32_t rate_bps = table.get_restorable_rate_bps(user, entry);
  table.restores[user] = {restore, now + restore_lifetime, rate_bps};
  next_restore_expiry_ = std::min(next_restore_expiry_, now + restore_lifetime);
  entry.restored = true;
  table.clear_feedback(user, entry);
  refresh_floor({region, user}, entry);
  if (entry.reserved_floor_units < restore.floor_units && entry.waiting &&
      may_hide_working_floor(restore, entry.lease)) {
    undo_restore({region, user});
    return false;
  }
  return true;
}

void LeaseTable::undo_restore(LeaseKey key) {
  RegionLeases& table = regions_.at(key.region);
  Entry& entry = table.leases.at(key.user);
  table.end_restore(key.user, entry);
  refresh_floor(key, entry);
}

void LeaseTable::expire_restores(Time now) {
  if (now < next_restore_expiry_) return;
  next_restore_expiry_ = infinite_time;
  std::vector<LeaseKey> expired;
  for (const auto& [region, table] : regions_) {
    for (const auto& [user, active] : table.restores) {
      if (active.expiry <= now) {
        expired.push_back({region, user});
      } else {
        next_restore_expiry_ = std::min(next_restore_expiry_, active.expiry);
      }
    }
  }
  for (const LeaseKey key : expired) undo_restore(key);
}

void LeaseTable::refresh_floor(LeaseKey key, Entry& entry) {
  RegionLeases& table = regions_.at(key.region);
  release_floor(table, entry, table.get_effective_lease(key.user, entry));
  reserve_floor(key, entry);
  updated_users_.push_back(key.user);
}

/// Releases the part of the reserved floor that `lease` does not need.
void LeaseTable::release_floor(RegionLeases& table, Entry& entry, const Lease& lease) {
  const int kept_units =
      entry.floor_beam == lease.beam ? std::min(entry.reserved_floor_units, lease.floor_units) : 0;
  ledgers_[entry.floor_beam].floor_units -= entry.reserved_floor_units - kept_units;
  table.floor_units[entry.floor_beam] -= entry.reserved_floor_units - kept_units;
  entry.reserved_floor_units = kept_units;
  entry.floor_beam = lease.beam;
}

void LeaseTable::set_headroom_reserved(Entry& entry, bool reserved) {
  const Lease& lease = entry.lease;
  if (entry.headroom_reserved == reserved || lease.reserve_units == 0) return;
  entry.headroom_reserved = reserved;
  auto& headroom = ledgers_[lease.beam].headroom_by_protected_node;
  std::int64_t& headroom_units = headroom[lease.protected_node];
  headroom_units += reserved ? lease.reserve_units : -lease.reserve_units;
  if (headroom_units == 0) headroom.erase(lease.protected_node);
}

bool LeaseTable::has_room_for_admission(const Lease& lease) const {
  const BeamLedger& ledger = ledgers_[lease.beam];
  std::int64_t headroom_units = lease.reserve_units;
  for (const auto& [node, unit_count] : ledger.headroom_by_protected_node) {
    const int added_units = node == lease.protected_node ? lease.reserve_units : 0;
    headroom_units = std::max(headroom_units, unit_count + added_units);
  }
  return ledger.floor_units + ledger.unmet_units + lease.floor_units + headroom_units <=
         units_per_beam;
}

/// Returns false if the lease is unmet. It then keeps the floor that it had reserved before.
bool LeaseTable::reserve_floor(LeaseKey key, Entry& entry) {
  RegionLeases& table = regions_.at(key.region);
  const Lease lease = table.get_effective_lease(key.user, entry);
  if (lease.tentative) {
    if (!has_room_for_admission(lease)) return false;
    set_headroom_reserved(entry, true);
  }
  BeamLedger& ledger = ledgers_[lease.beam];
  const int missing_units = lease.floor_units - entry.reserved_floor_units;
  if (ledger.floor_units + missing_units <= units_per_beam) {
    ledger.floor_units += missing_units;
    table.floor_units[lease.beam] += missing_units;
    entry.reserved_floor_units = lease.floor_units;
    return true;
  }
  if (!entry.waiting) {
    entry.waiting = true;
    waiting_leases_.push_back(key);
    ledger.unmet_units += missing_units;
  }
  return false;
}

// Leaders do not know the floors of restores. On a beam with an unmet floor, those therefore get
// only what the planned floors leave.
void LeaseTable::preempt_restores() {
  std::vector<LeaseKey> hiding_keys;
  for (auto& [region, table] : regions_) {
    for (const auto& [user, active] : table.restores) {
      if (active.restore.floor_units == 0 || ledgers_[active.restore.beam].unmet_units == 0)
        continue;
      Entry& entry = table.leases.at(user);
      if (may_hide_working_floor(active.restore, entry.lease))
        hiding_keys.push_back({region, user});
      const BeamIndex beam = active.restore.beam;
      release_floor(table, entry, entry.lease.beam == beam ? entry.lease : Lease{.beam = beam});
      if (!entry.waiting) waiting_leases_.push_back({region, user});
      entry.waiting = true;
      updated_users_.push_back(user);
    }
  }
  std::ranges::stable_partition(waiting_leases_, [&](LeaseKey key) {
    return !regions_.at(key.region).restores.contains(key.user);
  });
  retry_waiting_leases();
  for (const LeaseKey key : hiding_keys) {
    if (regions_.at(key.region).leases.at(key.user).waiting) undo_restore(key);
  }
}

void LeaseTable::retry_waiting_leases() {
  for (BeamLedger& ledger : ledgers_) ledger.unmet_units = 0;
  if (!probationary_leases_.empty()) {
    std::ranges::stable_partition(waiting_leases_,
                                  [this](LeaseKey key) { return !is_probationary(key); });
  }
  for (const LeaseKey key : std::exchange(waiting_leases_, {})) {
    auto& leases = regions_.at(key.region).leases;
    const auto stored = leases.find(key.user);
    if (stored == leases.end()) continue;
    Entry& entry = stored->second;
    entry.waiting = false;
    if (!entry.lease.tentative && reserve_floor(key, entry)) updated_users_.push_back(key.user);
  }
}

std::optional<RegionId> LeaseTable::find_region_in_force(UserId user) const {
  std::optional<RegionId> best_region;
  std::tuple<int, int, bool, bool> best_rank;
  for (const auto& [region, table] : regions_) {
    const auto stored = table.leases.find(user);
    if (stored == table.leases.end() || stored->second.lease.tentative) continue;
    const Lease lease = table.get_effective_lease(user, stored->second);
    const std::tuple rank{int{stored->second.reserved_floor_units}, int{lease.floor_units},
                          lease.cap_units > 0, bool{stored->second.written_last}};
    if (best_region && rank <= best_rank) continue;
    best_region = region;
    best_rank = rank;
  }
  return best_region;
}

LinkShare LeaseTable::get_share(RegionId region, UserId user) const {
  const RegionLeases& table = regions_.at(region);
  const Entry& entry = table.leases.at(user);
  const Lease lease = table.get_effective_lease(user, entry);
  LinkShare share{.region = region,
                  .beam = lease.beam,
                  .cqi = lease.cqi,
                  .floor_units = entry.reserved_floor_units,
                  .requested_floor_units = lease.floor_units,
                  .cap_units = lease.cap_units,
                  .probationary = lease.probationary,
                  .minimum_units = get_minimum_units(lease)};
  if (entry.restored) {
    share.minimum_units = table.restores.at(user).restore.floor_units;
    share.origin = GrantOrigin::restore;
  } else if (lease.protection && lease.floor_units > 0) {
    share.origin = GrantOrigin::protection;
  } else if (lease.protection && lease.cap_units <= lease.reserve_units) {
    share.origin = GrantOrigin::protection;
    share.cap_units = lease.reserve_units;
    share.is_copy = true;
  }
  return share;
}

std::vector<LinkUpdate> LeaseTable::take_updates() {
  if (updated_users_.empty()) return {};
  retry_waiting_leases();  // A restore that ended can have left room.
  preempt_probationary_floors();
  for (auto& [region, table] : regions_) {
    shrink_if_sparse(table.leases);
    shrink_if_sparse(table.restores);
  }
  std::vector<UserId> users = std::exchange(updated_users_, {});
  std::ranges::sort(users);
  users.erase(std::unique(users.begin(), users.end()), users.end());
  std::vector<LinkUpdate> updates;
  updates.reserve(users.size());
  for (const UserId user : users) {
    const std::optional<RegionId> region = find_region_in_force(user);
    updates.push_back({user, region ? std::optional(get_share(*region, user)) : std::nullopt});
  }
  return updates;
}

std::vector<UserLease> LeaseTable::list_leases(RegionId region) const {
  std::vector<UserLease> rows;
  for (const auto& [user, entry] : get_region(region).leases) {
    if (!entry.removed) rows.push_back({user, entry.lease});
  }
  std::ranges::sort(rows, {}, &UserLease::user);
  return rows;
}

bool LeaseTable::has_leases(RegionId region) const {
  return std::ranges::any_of(get_region(region).leases,
                             [](const auto& stored) { return !stored.second.removed; });
}

void LeaseTable::update_foreign_floors(RegionId region, std::vector<ForeignLoad>& loads) const {
  for (BeamIndex beam = 0; beam < beams_per_satellite; ++beam) {
    const int floor_units = ledgers_[beam].floor_units - get_region(region).floor_units[beam];
    auto load = std::ranges::find(loads, beam, &ForeignLoad::beam);
    if (load == loads.end()) {
      if (floor_units == 0) continue;
      load = loads.insert(load, {.beam = beam});
    }
    load->floor_units = floor_units;
    load->fixed_units = std::max(load->fixed_units, load->floor_units);
  }
}

void LeaseTable::add_metrics(Metrics& metrics) const {
  double& lease_count = metrics["leases"];
  double& restore_count = metrics["restores"];
  for (const auto& [region, table] : regions_) {
    lease_count += table.leases.size();
    restore_count += table.restores.size();
  }
  metrics["unmet_floors"] = waiting_leases_.size();
}

}  // namespace skylease::access_node
