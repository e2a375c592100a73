#include "access_node/probation_gate.hpp"

#include <algorithm>
#include <utility>

#include "core/hash_tables.hpp"
#include "radio/link_budget.hpp"

namespace skylease::access_node {
namespace {

/// A shorter block can still end by `dismiss_withdrawals`, sooner than a move of the floor would.
constexpr int min_reported_epochs = 2;
/// A floor that moved away from the copy that it evicted would evict one on the next beam too. It
/// therefore waits until that withdrawal must have expired.
constexpr int min_reported_copy_epochs = 10;

std::int64_t get_rate_bps(const MinimumUse& use) {
  return std::int64_t{use.unit_count} * get_unit_rate_bps(use.cqi);
}

/// The access node cannot tell whether the user's other links work, so a lost copy counts too.
bool is_withdrawal(const MinimumUse& before, const MinimumUse& after) {
  return !after.is_complete && get_rate_bps(after) < get_rate_bps(before);
}

}  // namespace

void ProbationGate::set_use(UserId user, const MinimumUse& use, Epoch epoch) {
  if (use.unit_count == 0 && !entries_.contains(user)) return;
  Entry& entry = entries_[user];
  count_entry(entry, -1);
  const MinimumUse before = std::exchange(entry.use, use);
  if (entry.grant_expiry) {
    // A terminal that misses this map keeps its grant until the last renewal ends.
    if (!entry.blocked) entry.extend_grant(epoch - 1 + before.renewal_epochs);
    if (is_withdrawal(before, use)) {
      withdrawals_.push_back({epoch, *entry.grant_expiry + reclaim_epochs, user, before.beam,
                              before.unit_count, before.is_copy});
    }
  }
  if (use.unit_count == 0) {
    entries_.erase(user);
    return;
  }
  if (use.probationary && !before.probationary) probationary_users_.push_back(user);
  const bool deferred = use.is_copy && !entry.grant_expiry && contended_beams_[use.beam];
  if (!std::exchange(entry.deferred, deferred) && deferred) deferred_users_.push_back(user);
  if (deferred || !use.probationary) entry.blocked = deferred;
  if (!deferred && !use.probationary) entry.extend_grant(epoch);
  count_entry(entry, 1);
}

void ProbationGate::dismiss_withdrawals(std::span<const UserId> users, Epoch epoch) {
  if (users.empty()) return;
  std::erase_if(withdrawals_, [&](const Withdrawal& withdrawal) {
    return withdrawal.epoch == epoch && std::ranges::count(users, withdrawal.user) > 0;
  });
}

void ProbationGate::count_entry(const Entry& entry, int sign) {
  if (entry.use.probationary || entry.deferred) return;
  established_units_[entry.use.beam] += sign * entry.use.unit_count;
}

bool ProbationGate::is_reclaimed(const Withdrawal& withdrawal) const {
  const auto entry = entries_.find(withdrawal.user);
  if (entry == entries_.end()) return false;
  const MinimumUse& use = entry->second.use;
  return use.is_complete && use.beam == withdrawal.beam && use.unit_count >= withdrawal.unit_count;
}

ProbationGate::UnitsByBeam ProbationGate::find_largest_withdrawals(bool includes_copies) const {
  UnitsByBeam unit_counts{};
  for (const Withdrawal& withdrawal : withdrawals_) {
    if (withdrawal.is_copy && !includes_copies) continue;
    if (withdrawal.unit_count > unit_counts[withdrawal.beam] && !is_reclaimed(withdrawal)) {
      unit_counts[withdrawal.beam] = withdrawal.unit_count;
    }
  }
  return unit_counts;
}

std::vector<UserId> ProbationGate::update_blocked_users(Epoch epoch) {
  std::erase_if(withdrawals_,
                [&](const Withdrawal& withdrawal) { return withdrawal.expiry <= epoch; });
  shrink_if_sparse(entries_);
  std::vector<UserId> changed_users;
  release_deferred_copies(epoch, changed_users);
  block_probationary_links(epoch, changed_users);
  return changed_users;
}

void ProbationGate::release_deferred_copies(Epoch epoch, std::vector<UserId>& changed_users) {
  std::erase_if(deferred_users_, [&](UserId user) {
    const auto entry = entries_.find(user);
    if (entry == entries_.end() || !entry->second.deferred) return true;
    const MinimumUse use = entry->second.use;
    if (contended_beams_[use.beam]) return false;
    set_use(user, use, epoch);
    changed_users.push_back(user);
    return true;
  });
}

void ProbationGate::block_probationary_links(Epoch epoch, std::vector<UserId>& changed_users) {
  std::erase_if(probationary_users_, [this](UserId user) {
    const auto entry = entries_.find(user);
    return entry == entries_.end() || !entry->second.use.probationary;
  });
  const auto was_contended = std::exchange(contended_beams_, {});
  newly_blocked_users_.clear();
  if (probationary_users_.empty()) return;

  const UnitsByBeam withdrawn_units = find_largest_withdrawals(/*includes_copies=*/true);
  const UnitsByBeam withdrawn_primary_units = find_largest_withdrawals(/*includes_copies=*/false);
  UnitsByBeam announced_units = established_units_;
  for (const UserId user : probationary_users_) {
    Entry& entry = entries_.at(user);
    if (entry.deferred) continue;
    const BeamIndex beam = entry.use.beam;
    const int remaining_units = units_per_beam - announced_units[beam] - entry.use.unit_count;
    const bool blocked = withdrawn_units[beam] > remaining_units;
    if (!blocked) {
      announced_units[beam] += entry.use.unit_count;
      entry.extend_grant(epoch + 1);
    }
    if (std::exchange(entry.blocked, blocked) != blocked) changed_users.push_back(user);
    entry.blocked_epochs = blocked ? entry.blocked_epochs + 1 : 0;
    if (entry.use.is_copy) continue;
    const bool is_due = entry.blocked_epochs >= (withdrawn_primary_units[beam] > remaining_units
                                                     ? min_reported_epochs
                                                     : min_reported_copy_epochs);
    if (is_due && !entry.is_block_reported) newly_blocked_users_.push_back(user);
    entry.is_block_reported = blocked && (entry.is_block_reported || is_due);
    if (blocked || (was_contended[beam] && withdrawn_units[beam] > 0)) contended_beams_.set(beam);
  }
  std::ranges::stable_partition(probationary_users_,
                                [this](UserId user) { return !is_blocked(user); });
}

bool ProbationGate::is_blocked(UserId user) const {
  const auto entry = entries_.find(user);
  return entry != entries_.end() && entry->second.blocked;
}

}  // namespace skylease::access_node
