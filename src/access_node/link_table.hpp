#pragma once

#include <boost/container/flat_set.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <optional>
#include <vector>

#include "access_node/floor_table.hpp"
#include "access_node/lease_table.hpp"
#include "access_node/placement.hpp"
#include "protocol/claim_rows.hpp"

namespace skylease::access_node {

/// Joins the leases that leaders plan and the claims that terminals make into one grant per link.
///
/// A plan never ends or changes a floor that a terminal relies on. It can only add a floor in free
/// units, or propose one. While plan and link differ, the link has the origin `restore` and is
/// reported to the leader.
class LinkTable {
 public:
  explicit LinkTable(const Tunables& tunables, const Payload& payload = {})
      : leases_(payload), floors_(payload), placement_(tunables, payload) {}

  /// Returns the users whose tentative leases do not fit. Returns nothing, and changes nothing, if
  /// the leases would not have the digest of `plan`.
  std::optional<std::vector<UserId>> apply_plan(RegionId region, const DecodedPlan& plan,
                                                bool starts_session);
  /// Removes the region's leases. Their floors and shares continue as claims.
  void expire_region(RegionId region);
  /// `claim` is authorized, and was sent in `epoch`.
  ClaimOutcome apply_claim(const Claim& claim, const Rank& rank, Epoch epoch);
  /// A hint that claims or changes of `users` follow.
  void prefetch_users(std::span<const UserId> users) const;
  /// Notes that a suspended minimum could use `beam`.
  void note_waiter(BeamIndex beam) { placement_.note_waiter(beam); }
  /// Makes the floors of the users for which `is_silent` holds yield to all confirmed ones.
  /// `ends_claims` also ends what no lease covers.
  void handle_silence(const std::function<bool(UserId)>& is_silent, bool ends_claims);
  void end_silence(const std::function<bool(UserId)>& was_silent);
  std::vector<ClaimResult> take_notices(Epoch epoch) {
    return floors_.take_notices(epoch, placement_);
  }

  /// Makes all later grants fit the last `set_budget`. It precedes all plans and claims.
  void enable_rate_limit(const Tunables& tunables) {
    limiter_.emplace(tunables, floors_.get_beam_count(), floors_.get_bandwidth());
  }
  void set_budget(const RateBudget& budget, const FloorCapacity& capacity) {
    budget_ = budget;
    floors_.set_backhaul(capacity, budget);
  }
  const std::optional<RateLimiter>& get_limiter() const { return limiter_; }

  void reserve_turn_units(BeamIndex beam, int unit_count) {
    placement_.reserve_turn_units(beam, unit_count);
  }
  /// Computes the grants of the map of `epoch`, and returns their changes.
  std::vector<GrantChange> place_epoch(Epoch epoch, std::uint8_t max_renewal_epochs);
  /// Returns the terms in force of the links that are due for a report to the leader of `region`.
  std::vector<UserLease> list_due_reports(RegionId region, int interval_epochs) const;
  /// True if a link of `region` differed from its lease in the last map.
  bool has_claims(RegionId region) const { return claimed_regions_.contains(region); }

  /// Returns how often links have changed since the last map. One link can count several times.
  std::size_t get_update_count() const { return updated_users_.size(); }
  /// True if floors hold most of a contended beam. Waiters alone can be waiting for a late node.
  bool has_shortage() const;

  const LeaseTable& get_leases() const { return leases_; }
  const FloorTable& get_floors() const { return floors_; }
  const Placement& get_placement() const { return placement_; }
  std::vector<ForeignLoad> get_foreign_loads(RegionId region) {
    return placement_.get_foreign_loads(region);
  }
  /// Adds to `loads` the units that a full backhaul withholds from each beam. A planner then sees
  /// its price as that of full beams.
  void add_backhaul_loads(int beam_count, std::vector<ForeignLoad>& loads) const;
  bool is_idle() const { return updated_users_.empty() && placement_.is_idle(); }
  void add_metrics(Metrics& metrics) const;

 private:
  /// Exists for a link with a planned floor, a floor or a claim.
  struct LinkState {
    /// The region, cap and weight that apply while no lease matches the floor or the claimed share.
    RegionId region{};
    std::uint16_t cap_units = 0;
    std::uint8_t weight = 1;
    std::optional<Floor> claimed_share;  ///< Its beam and modulation.
    bool is_recovery = false;            ///< `claimed_share` ends by itself.
    /// Of the lease in force after the last plan. Only a change of these makes an offer.
    Floor planned_floor;
    bool is_planned_copy = false;
    bool is_preempted = false;
    bool is_revoked = false;  ///< The lease gives no units.
    Floor adopted_floor;      ///< The last held floor that a lease matched.
  };

  /// No units are granted on the beam of `terms` at its modulation or a higher one.
  struct RevokedModulation {
    Floor terms;
    int remaining_epochs = 0;
  };

  bool is_revoked(UserId user, Floor terms) const;
  void revoke_modulation(UserId user, Floor terms);
  void expire_revoked_modulations();
  /// True if no request for `beam` has to wait for a quarantine.
  bool has_units_for_requests(BeamIndex beam) const;
  void follow_plan(UserId user);
  void offer_planned_floor(UserId user, LinkState& state);
  void update_links();
  void mark_preempted(std::span<const UserId> users);
  /// Follows the changes of floors in an epoch.
  void limit_rates();
  /// True if the link of `user` has the rate of `floor`, and can keep it.
  bool has_rate_for_floor(UserId user, Floor floor) const;
  /// True if the next map can carry all requested floors.
  bool has_rate_for_requests() const;
  /// Returns nothing if the link has ended. Also updates `states_` and `mismatch_epochs_`.
  std::optional<LinkShare> resolve_link(UserId user);

  LeaseTable leases_;
  FloorTable floors_;
  Placement placement_;
  std::optional<RateLimiter> limiter_;
  RateBudget budget_;
  std::int64_t mapped_floor_bps_ = 0;  ///< Of the held floors in the last map.
  boost::unordered_flat_map<UserId, LinkState> states_;
  /// For each link that differs from its lease, the number of maps in which it has.
  boost::unordered_flat_map<UserId, int> mismatch_epochs_;
  boost::unordered_flat_map<UserId, RevokedModulation> revoked_modulations_;
  boost::container::flat_set<RegionId> claimed_regions_;
  std::vector<UserId> updated_users_;
  std::uint64_t preemption_count_ = 0;
};

}  // namespace skylease::access_node
