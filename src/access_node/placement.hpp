#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "access_node/beam_allocator.hpp"
#include "access_node/link_share.hpp"
#include "access_node/probation_gate.hpp"

namespace skylease::access_node {

/// A link whose grant differs from the previous epoch's. An absent region means an absent link.
struct GrantChange {
  UserId user{};
  std::optional<RegionId> old_region;
  std::optional<RegionId> new_region;
};

/// Turns the shares of an access node's links into grants, one epoch at a time.
class Placement {
 public:
  using PlanLevelGetter = std::function<int(RegionId, BeamIndex)>;

  explicit Placement(const Tunables& tunables) : tunables_(tunables) {}

  /// Computes the grants of the next map, and returns their changes in ascending order of users.
  /// `updates` names each user at most once. Placement counts calls and never reads a clock: it is
  /// safe if each map is for a later epoch than the previous one.
  std::vector<GrantChange> place_epoch(const std::vector<LinkUpdate>& updates,
                                       const PlanLevelGetter& get_plan_level);

  /// In a shortage, a change of a large floor starts a *rearrangement* of its beam, during which
  /// all grants of the beam last one epoch.
  void set_shortage(bool shortage) { shortage_ = shortage; }
  /// Limits the renewal of every grant, from the next map on.
  void set_max_renewal(std::uint8_t epoch_count) { max_renewal_epochs_ = epoch_count; }

  /// Lets a floor lend a unit to `user`, if its lease has none.
  void allow_loan(UserId user);
  /// Blocks no link for the units that the last epoch took from `users`.
  void dismiss_withdrawals(std::span<const UserId> users) {
    gate_.dismiss_withdrawals(users, epoch_);
  }
  /// Returns the probationary users of `region` whose floor has just become unmet by a block.
  std::vector<UserId> list_newly_blocked_users(RegionId region) const;
  /// The grant of `user` carries nothing. If it has a large floor, a rearrangement starts.
  void note_unused_grant(UserId user);

  /// `user` has a link.
  Grant get_grant(UserId user) const;
  /// Returns every link as an addition, in ascending order of users.
  std::vector<GrantChange> list_links() const;
  /// Returns the grants that have units on `beam`.
  std::vector<Grant> list_grants(BeamIndex beam) const;
  int get_occupied_unit_count(BeamIndex beam) const {
    return beams_[beam] ? beams_[beam]->allocator.get_occupied_unit_count() : 0;
  }
  std::size_t get_link_count() const { return links_.size(); }
  /// Returns what all regions but `region` use. The result can be a few epochs old.
  std::vector<ForeignLoad> get_foreign_loads(RegionId region);
  /// True if no link exists and no unit is in quarantine.
  bool is_idle() const;

 private:
  static constexpr ClaimIndex no_claim = ~ClaimIndex{0};

  /// The announced state of a link.
  struct Link {
    ClaimIndex claim_index = no_claim;
    RegionId region{};
    BeamIndex beam = 0;
    Cqi cqi = 0;
    GrantOrigin origin = GrantOrigin::plan;
    std::uint8_t renewal_epochs = 1;

    bool probationary = false;
    std::uint16_t minimum_units = 0;

    /// Compares what a map announces.
    bool operator==(const Link& other) const {
      return claim_index == other.claim_index && region == other.region && beam == other.beam &&
             cqi == other.cqi && origin == other.origin && renewal_epochs == other.renewal_epochs;
    }
  };

  /// A link's next state, which waits until its claim has `required_units`.
  struct Transition {
    Link link;
    int required_units = 0;
    Epoch deadline = 0;
  };

  struct RenewalLimits {
    bool mostly_reserved = false;
    std::uint8_t max_epochs = UINT8_MAX;

    bool operator==(const RenewalLimits&) const = default;
  };

  struct Beam {
    BeamAllocator allocator;
    RegionLoads loads;
    Epoch loads_expiry = 0;
    bool loads_changed = true;
    Epoch rearrangement_end = 0;
    RenewalLimits limits;  ///< What the renewals of the grants were chosen for.
  };

  BeamAllocator& modify_beam(BeamIndex beam);
  void remove_claim(const Link& link);
  void remove_link(UserId user);
  void update_link(UserId user, const LinkShare& share);
  std::optional<Epoch> cancel_transition(UserId user, const Link& link);
  void replace_link(UserId user, Link& link, const Link& next);
  std::uint8_t get_renewal_epochs(BeamIndex beam, int floor_units, bool probationary) const;
  int get_floor_units(const Link& link) const;
  void note_floor_change(BeamIndex beam, int old_floor_units, int new_floor_units);
  void start_rearrangement(BeamIndex beam);
  bool update_renewal(Link& link);
  void update_renewals(BeamIndex beam);
  void complete_transitions();
  MinimumUse get_minimum_use(UserId user) const;
  void update_probation_gate();
  std::vector<GrantChange> take_changes();

  Tunables tunables_;
  Epoch epoch_ = 0;
  bool shortage_ = false;
  std::uint8_t max_renewal_epochs_ = UINT8_MAX;
  std::array<std::unique_ptr<Beam>, beams_per_satellite> beams_;
  boost::unordered_flat_map<UserId, Link> links_;
  boost::unordered_flat_map<UserId, Transition> transitions_;
  std::vector<GrantChange> changes_;
  ProbationGate gate_;
};

}  // namespace skylease::access_node
