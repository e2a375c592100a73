// Keeps the first grant of a new minimum off the units that another minimum has just lost.
// docs/admission.md has the argument.
#pragma once

#include <array>
#include <bitset>
#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <span>
#include <vector>

#include "core/identifiers.hpp"
#include "core/resources.hpp"
#include "core/time.hpp"

namespace skylease::access_node {

/// What the placed units of one link contribute to its user's minimum.
struct MinimumUse {
  BeamIndex beam = 0;
  Cqi cqi = 0;
  /// The placed units, up to those of the whole minimum. 0 for a user without a minimum.
  std::uint16_t unit_count = 0;
  std::uint8_t renewal_epochs = 1;  ///< 1 if `probationary`.
  bool is_complete = false;         ///< `unit_count` carries the whole minimum.
  bool is_copy = false;             ///< A shared protection copy.
  bool probationary = false;
};

/// Decides which links are *blocked*: their units are placed, but not announced.
///
/// Invariant: if a probationary link of a beam is announced, the announced minimums leave room for
/// each minimum whose grant on that beam ended or shrank within the last `reclaim_epochs`.
class ProbationGate {
 public:
  /// The time for a minimum that lost units to claim a floor, by a restore or through its leader.
  static constexpr Epoch reclaim_epochs = 6;

  void set_use(UserId user, const MinimumUse& use, Epoch epoch);
  /// Forgets what `users` lost in `epoch`.
  void dismiss_withdrawals(std::span<const UserId> users, Epoch epoch);
  /// Called once per epoch, after `set_use`. Returns the users whose `is_blocked` can have changed.
  std::vector<UserId> update_blocked_users(Epoch epoch);
  bool is_blocked(UserId user) const;
  /// Returns the probationary users, without copies, whose block the leader should now learn of.
  const std::vector<UserId>& get_newly_blocked_users() const { return newly_blocked_users_; }

 private:
  struct Entry {
    MinimumUse use;
    bool blocked = false;
    int blocked_epochs = 0;  ///< In a row, while probationary.
    bool is_block_reported = false;
    /// A new copy on a contended beam. If it were announced, its eviction would prolong the block.
    bool deferred = false;
    /// When the grants that preceded `use` or the block expire. Absent if none was announced.
    std::optional<Epoch> grant_expiry;

    void extend_grant(Epoch expiry) { grant_expiry = std::max(grant_expiry, {expiry}); }
  };

  struct Withdrawal {
    Epoch epoch = 0;
    Epoch expiry = 0;
    UserId user{};
    BeamIndex beam = 0;
    std::uint16_t unit_count = 0;
    bool is_copy = false;
  };

  using UnitsByBeam = std::array<int, beams_per_satellite>;

  void count_entry(const Entry& entry, int sign);
  bool is_reclaimed(const Withdrawal& withdrawal) const;
  UnitsByBeam find_largest_withdrawals(bool includes_copies) const;
  void release_deferred_copies(Epoch epoch, std::vector<UserId>& changed_users);
  void block_probationary_links(Epoch epoch, std::vector<UserId>& changed_users);

  boost::unordered_flat_map<UserId, Entry> entries_;  ///< Those with a positive `unit_count`.
  UnitsByBeam established_units_{};  ///< Of the announced entries that are not probationary.
  std::vector<Withdrawal> withdrawals_;
  /// Beams that have blocked a link other than a copy, and could do so again.
  std::bitset<beams_per_satellite> contended_beams_;
  std::vector<UserId> deferred_users_;
  std::vector<UserId> probationary_users_;  ///< Announced ones first, then oldest first.
  std::vector<UserId> newly_blocked_users_;
};

}  // namespace skylease::access_node
