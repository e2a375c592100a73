#pragma once

#include <array>
#include <boost/container/flat_map.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>
#include <vector>

#include "access_node/link_share.hpp"
#include "access_node/validation.hpp"

namespace skylease::access_node {

struct PlanOutcome {
  /// The plan raised a floor or held a tentative lease, so the leader expects a report.
  bool needs_report = false;
  std::vector<UserId> unmet_users;
};

/// The leases and restores of all regions at one access node, and the ledger that keeps the floors
/// of each beam within its units.
class LeaseTable {
 public:
  /// Returns nothing, and changes nothing, if the leases would not have the digest of `plan`.
  std::optional<PlanOutcome> apply_plan(RegionId region, const DecodedPlan& plan,
                                        bool starts_session);
  void remove_region(RegionId region);

  /// Returns false if the user's lease in force is absent or not restorable.
  bool apply_restore(const Restore& restore, Time now);
  void expire_restores(Time now);
  /// Called once per epoch, before `take_updates`. Starts the deferred restores whose planned floor
  /// has been withdrawn, and ends the grace periods that have expired or are not needed.
  void advance_grace_periods(Time now);

  // Unused leases, in unused_leases.cpp.
  void note_unused_link(const UnusedLink& link);
  /// Called once per epoch. Withholds the units of leases that stay unused, and returns the
  /// others'.
  void age_unused_leases();
  /// Returns the users in ascending order.
  std::vector<UserId> list_unused_users(RegionId region) const;

  /// Returns the current state of each link that was written since the last call.
  std::vector<LinkUpdate> take_updates();
  bool has_updates() const { return !updated_users_.empty(); }

  /// Returns the leases as planned, in ascending order of users.
  std::vector<UserLease> list_leases(RegionId region) const;
  bool has_unmet_floors() const { return !waiting_leases_.empty(); }
  bool has_leases(RegionId region) const;
  int get_level(RegionId region, BeamIndex beam) const { return get_region(region).levels[beam]; }
  /// Replaces the floors in `loads`, which are those of the last map, by the reserved ones.
  void update_foreign_floors(RegionId region, std::vector<ForeignLoad>& loads) const;
  void add_metrics(Metrics& metrics) const;

 private:
  struct Entry {
    Lease lease;
    /// The floor that the ledger of `floor_beam` holds for this lease.
    std::uint16_t reserved_floor_units = 0;
    BeamIndex floor_beam = 0;
    bool headroom_reserved : 1 = false;
    bool restored : 1 = false;
    bool waiting : 1 = false;   ///< The lease is in `waiting_leases_`.
    bool withheld : 1 = false;  ///< The lease is unused, and counts as a standby.
    bool report_due : 1 = false;
    /// No other region has written a lease for this user since.
    bool written_last : 1 = false;
    /// A plan has removed the lease. The entry remains until its grace period ends.
    bool removed : 1 = false;
  };

  struct ActiveRestore {
    Restore restore;
    Time expiry{};
    std::uint32_t accepted_rate_bps = 0;  ///< What the lease reserved when the request arrived.
  };

  /// Protects a minimum's restore from the plans of a leader that does not know of the failure yet.
  struct GracePeriod {
    std::uint32_t reserved_rate_bps = 0;  ///< Of the lease before those plans.
    /// A request that the planned floor satisfied when it arrived.
    std::optional<Restore> deferred_restore;
    int age_epochs = 0;
  };

  struct UnusedLease {
    int age_epochs = 0;
    int epochs_since_feedback = 0;
  };

  struct RegionLeases {
    RegionLeases() { levels.fill(units_per_beam); }
    /// Returns the planned lease with the values of its restore, if it has one.
    Lease get_effective_lease(UserId user, const Entry& entry) const;
    void end_restore(UserId user, Entry& entry);
    void clear_feedback(UserId user, Entry& entry);

    // In grace_periods.cpp.
    /// Returns the highest rate that a restore of `user` gets as a floor.
    std::uint32_t get_restorable_rate_bps(UserId user, const Entry& entry) const;
    /// Returns false, and starts none, if a restore could get no floor.
    bool start_grace_period(UserId user, const Entry& entry);
    /// Returns false, and changes nothing, unless the planned floor satisfies `restore`.
    bool defer_restore(const Restore& restore, const Entry& entry);

    boost::unordered_flat_map<UserId, Entry> leases;
    boost::unordered_flat_map<UserId, ActiveRestore> restores;
    boost::unordered_flat_map<UserId, GracePeriod> grace_periods;
    boost::unordered_flat_map<UserId, UnusedLease> unused_leases;
    std::array<std::uint16_t, beams_per_satellite> levels;
    std::array<int, beams_per_satellite> floor_units{};  ///< The region's part of each ledger.
    std::uint64_t digest = 0;
  };

  struct BeamLedger {
    int floor_units = 0;
    /// What committed floors lack. It is exact only while a plan is applied.
    std::int64_t unmet_units = 0;
    boost::container::flat_map<AccessNodeId, std::int64_t> headroom_by_protected_node;
  };

  struct LeaseKey {
    RegionId region{};
    UserId user{};
  };

  const RegionLeases& get_region(RegionId region) const;
  std::uint64_t compute_digest(RegionId region, const DecodedPlan& plan) const;
  std::optional<RegionId> find_region_in_force(UserId user) const;
  LinkShare get_share(RegionId region, UserId user) const;

  void add_waiting_users(RegionId region, PlanOutcome& outcome) const;
  void withdraw_lease(RegionLeases& table, UserId user);
  void remove_lease(RegionLeases& table, UserId user);
  void write_lease(RegionLeases& table, const UserLease& row);
  bool start_restore(RegionId region, Entry& entry, const Restore& restore, Time now);
  void undo_restore(LeaseKey key);
  void refresh_floor(LeaseKey key, Entry& entry);

  void release_floor(RegionLeases& table, Entry& entry, const Lease& lease);
  void set_headroom_reserved(Entry& entry, bool reserved);
  bool has_room_for_admission(const Lease& lease) const;
  bool reserve_floor(LeaseKey key, Entry& entry);
  void retry_waiting_leases();
  void preempt_restores();

  // Probationary leases, in probationary_leases.cpp.
  bool is_probationary(LeaseKey key) const;
  /// Requires exact `BeamLedger::unmet_units`.
  void preempt_probationary_floors();

  std::map<RegionId, RegionLeases> regions_;
  std::array<BeamLedger, beams_per_satellite> ledgers_;
  /// Committed leases whose floor is unmet, oldest first.
  std::vector<LeaseKey> waiting_leases_;
  /// Oldest first. It can also name leases whose probation has just ended.
  std::vector<LeaseKey> probationary_leases_;
  std::vector<UserId> updated_users_;
  Time next_restore_expiry_ = infinite_time;
};

}  // namespace skylease::access_node
