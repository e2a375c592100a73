#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "access_node/beam_allocator.hpp"
#include "access_node/link_share.hpp"
#include "access_node/lookup_prefetch.hpp"
#include "topology/payload.hpp"

namespace skylease::access_node {

/// A link whose grant differs from the previous epoch's. An absent region means an absent link.
struct GrantChange {
  UserId user{};
  std::optional<RegionId> old_region;
  std::optional<RegionId> new_region;
};

/// Turns the shares of an access node's links into grants. Each epoch is `begin_epoch`, any
/// changes, and `place_links`. Placement counts calls and never reads a clock: it is safe if each
/// map is for a later epoch than the previous one.
class Placement {
 public:
  using PlanLevelGetter = std::function<int(RegionId, BeamIndex)>;

  explicit Placement(const Tunables& tunables, const Payload& payload = {})
      : tunables_(tunables), beams_(payload.get_beam_count()), turn_units_(beams_.size()) {}

  /// No grant of the next map is renewed for more than `max_renewal_epochs`.
  void begin_epoch(std::uint8_t max_renewal_epochs);
  /// An absent `share` ends the link. A floor grows only by available units.
  void set_link(UserId user, const std::optional<LinkShare>& share);
  /// Shares shrink so that `unit_count` units become available for floors.
  void set_awaited_units(BeamIndex beam, int unit_count);
  /// From the next `set_awaited_units` on, shares also leave `unit_count` units for group grants.
  void reserve_turn_units(BeamIndex beam, int unit_count) { turn_units_[beam] = unit_count; }
  /// Makes the beam's grants last one epoch for a while, so that its units need no quarantine.
  void note_contention(BeamIndex beam);
  /// Computes the grants of the next map, and returns their changes in ascending order of users.
  std::vector<GrantChange> place_links(const PlanLevelGetter& get_plan_level);

  /// Returns the number of maps that precede the first one in which a floor can be preempted.
  Epoch get_preemption_delay(BeamIndex beam) const;
  /// True if the beam has been contended for so long that no unit needs a quarantine.
  bool is_reassignable(BeamIndex beam) const;
  bool is_contended(BeamIndex beam) const {
    return beams_[beam] && beams_[beam]->limits.is_contended;
  }
  bool has_contended_beam() const { return has_contended_beam_; }
  bool has_waiters() const { return epoch_ < waiting_end_; }
  void note_waiter(BeamIndex beam);
  bool has_waiters(BeamIndex beam) const {
    return beams_[beam] && epoch_ < beams_[beam]->waiting_end;
  }
  FloorRoom compute_floor_room(BeamIndex beam) const;
  /// Returns how many of the available units the link of `user` takes if it gets `floor`.
  int count_added_units(UserId user, Floor floor) const;
  /// Returns the units that the last map gave `user` on `beam`.
  int get_unit_count(UserId user, BeamIndex beam) const;

  /// Returns the units that the last map left without a grant and outside quarantine.
  std::vector<UnitRange> list_free_ranges(BeamIndex beam) const;
  /// Returns the region of the link of `user`, if that link exists and has no share.
  std::optional<RegionId> find_standby_region(UserId user) const;

  void prefetch_users(std::span<const UserId> users) const { prefetch_entries(links_, users); }
  /// `user` has a link.
  Grant get_grant(UserId user) const;
  std::uint8_t get_renewal_epochs(UserId user) const { return links_.at(user).renewal_epochs; }
  /// Returns every link as an addition, in ascending order of users.
  std::vector<GrantChange> list_links() const;
  /// Returns the grants that have units on `beam`, or on any.
  std::vector<Grant> list_grants(std::optional<BeamIndex> beam) const;
  int get_occupied_unit_count(BeamIndex beam) const {
    return beams_[beam] ? beams_[beam]->allocator.get_occupied_unit_count() : 0;
  }
  std::size_t get_link_count() const { return links_.size(); }
  /// Returns what all regions but `region` use. The result can be a few epochs old.
  std::vector<ForeignLoad> get_foreign_loads(RegionId region);
  /// True if no link exists and no unit is in quarantine.
  bool is_idle() const;

 private:
  static constexpr ShareIndex no_share = ~ShareIndex{0};

  /// The announced state of a link.
  struct Link {
    ShareIndex share_index = no_share;
    RegionId region{};
    BeamIndex beam = 0;
    Cqi cqi = 0;
    GrantOrigin origin = GrantOrigin::plan;
    std::uint8_t renewal_epochs = 1;
    FloorStatus floor;

    bool operator==(const Link&) const = default;
  };

  struct RenewalLimits {
    bool is_contended = false;
    std::uint8_t max_epochs = UINT8_MAX;

    bool operator==(const RenewalLimits&) const = default;
  };

  struct Beam {
    BeamAllocator allocator;
    RegionLoads loads;
    Epoch loads_expiry = 0;
    bool loads_changed = true;
    Epoch contention_start = 0;
    Epoch waiting_end = 0;
    Epoch contention_end = 0;
    RenewalLimits limits;              ///< What the renewals of the grants were chosen for.
    bool has_contended_links = false;  ///< Although the contention has ended.
  };

  BeamAllocator& modify_beam(BeamIndex beam);
  /// Returns `no_share` unless `user` has a share on `beam`.
  ShareIndex find_share(UserId user, BeamIndex beam) const;
  void remove_link(UserId user);
  void update_link(UserId user, const LinkShare& share);
  void apply_limits(Link& link) const;
  void update_renewals(BeamIndex beam);
  std::vector<GrantChange> take_changes();

  Tunables tunables_;
  Epoch waiting_end_ = 0;  ///< The latest of all beams.
  Epoch epoch_ = 0;
  bool has_contended_beam_ = false;  ///< Each wake-up reads it, and would otherwise load all beams.
  std::uint8_t max_renewal_epochs_ = UINT8_MAX;
  std::vector<std::unique_ptr<Beam>> beams_;
  std::vector<int> turn_units_;
  boost::unordered_flat_map<UserId, Link> links_;
  std::vector<GrantChange> changes_;
};

}  // namespace skylease::access_node
