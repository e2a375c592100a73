// The planner's copy of one access node: the load of its beams, and the changes not yet sent.
#pragma once

#include <boost/container/flat_map.hpp>
#include <limits>
#include <optional>
#include <span>
#include <vector>

#include "radio/shared_copy.hpp"
#include "scheduler/user_state.hpp"
#include "scheduler/water_level.hpp"

namespace skylease::scheduler {

enum class NodeStatus : std::uint8_t {
  disconnected,  ///< The planner has no leases there and can add none.
  responsive,
  unresponsive,  ///< Its leases probably still work, but a change might not arrive.
};

struct LeaseChange {
  UserId user{};
  std::optional<Lease> before;
  std::optional<Lease> after;
};

/// A lease whose user also has traffic on other beams. At a level L its fair share is
/// `clamp(weight * L - other_units, 0, max_units)`, which its cap follows at the user's next
/// review.
struct SplitLease {
  UserId user{};
  float weight = 1;
  float cap_units = 0;
  float other_units = 0;  ///< The user's rate on other beams, in units of this one.
  float max_units = 0;    ///< The rest of its demand.
};

/// Units of a beam that large minimums need next or after a failure. See room_reservations.hpp.
struct RoomReservation {
  /// Returns the units that the floors of `user` should leave free.
  int get_units(const UserState& user) const {
    return user.has_minimum() && user.get_part_rate_bps() < part_rate_bps ? unit_count : 0;
  }

  int unit_count = 0;
  std::uint32_t part_rate_bps = 0;  ///< The highest `get_part_rate_bps` of those minimums.
};

struct BeamLoad {
  /// Returns the units that no floor of any region holds. Negative if floors exceed the beam.
  int get_free_floor_units() const {
    return units_per_beam - foreign.floor_units - static_cast<int>(water.get_floor_units());
  }
  /// Returns the units that the worst failure of one access node moves to this beam, with
  /// `added_units` more for that of `node`.
  int get_headroom_units(AccessNodeId node = {}, int added_units = 0) const;

  ForeignLoad foreign;
  int copy_units = 0;  ///< What the shared protection copies would take of the idle units.
  std::uint16_t planned_level_units = 0;  ///< As last sent. 0: not sent yet.
  RoomReservation reservation;
  WaterLevel water;
  std::vector<SplitLease> splits;  ///< These leases also count in `water`.
  boost::container::flat_map<AccessNodeId, int> headroom_by_protected_node;
};

class NodeLoad {
 public:
  void connect(int beam_count, Bandwidth node_bandwidth = {});
  void disconnect();

  /// Accounts for a lease that the access node already has.
  void adopt_lease(const Lease& lease) { count_lease(lease, 1); }
  /// These three account for a change and queue it for the next plan.
  void add_lease(UserId user, const Lease& lease) {
    queue_change(user, std::nullopt, lease);
    count_lease(lease, 1);
  }
  void replace_lease(UserId user, const Lease& before, const Lease& after) {
    queue_change(user, before, after);
    count_lease(before, -1);
    if (before.cap_units > 0) erase_split(before.beam, user);
    count_lease(after, 1);
  }
  void release_lease(UserId user, const Lease& lease) {
    if (status == NodeStatus::disconnected) return;
    queue_change(user, lease, std::nullopt);
    count_lease(lease, -1);
    if (lease.cap_units > 0) erase_split(lease.beam, user);
  }
  /// Describes the lease that `split.user` has on `beam`, until that lease changes.
  void set_split(BeamIndex beam, const SplitLease& split) {
    erase_split(beam, split.user);
    if (split.other_units > 0) beams_[beam].splits.push_back(split);
  }
  /// Beams that `loads` does not name have no foreign load.
  void set_foreign_loads(std::span<const ForeignLoad> loads);

  /// Has no effect on a disconnected node.
  void set_reservation(BeamIndex beam, const RoomReservation& reservation) {
    if (beam < beams_.size()) beams_[beam].reservation = reservation;
  }

  const BeamLoad& get_beam(BeamIndex beam) const { return beams_[beam]; }
  /// Returns the units that `lease`, which has `protection`, needs beside those of its floor.
  int get_copy_units(const Lease& lease) const {
    return is_shared_copy(lease) ? get_copy_terms(lease, bandwidth).unit_count
                                 : lease.reserve_units;
  }
  std::size_t get_beam_count() const { return beams_.size(); }
  /// Returns the number of leases with a floor, without dedicated copies.
  int get_minimum_count() const { return minimum_count_; }
  std::size_t get_lease_count() const { return lease_count_; }

  std::span<const LeaseChange> get_changes() const { return changes_; }
  void clear_changes() { changes_.clear(); }
  /// Returns the levels that have moved materially since they were last returned.
  std::vector<BeamLevel> take_level_changes();

  bool is_confirmed(const PlannedLink& link) const {
    return !link.unconfirmed || static_cast<std::int16_t>(confirmed_pass - link.pass) >= 0;
  }

  NodeStatus status = NodeStatus::disconnected;
  /// The access node is about to stop, so users leave it as they leave a setting satellite.
  bool draining = false;
  /// The indexes of the terminal hosts that do not receive the node's maps.
  std::vector<std::uint32_t> unreachable_hosts;
  Bandwidth bandwidth;  ///< Valid from the first `connect` on.
  /// The access node has applied every plan up to this pass.
  PassNumber confirmed_pass = 0;
  /// Before this epoch, a lack of room on this cell queues no further users.
  Epoch next_shortage_review_epoch = std::numeric_limits<Epoch>::min();

 private:
  void queue_change(UserId user, const auto& before, const auto& after) {
    // A pass appends to more lists than the hardware prefetcher follows.
    constexpr std::size_t prefetch_distance = 4;
    __builtin_prefetch(changes_.data() +
                       std::min(changes_.size() + prefetch_distance, changes_.capacity()));
    changes_.emplace_back(user, before, after);
  }

  void erase_split(BeamIndex beam, UserId user) {
    std::erase_if(beams_[beam].splits, [&](const SplitLease& split) { return split.user == user; });
  }

  void count_headroom(const Lease& lease, int sign);

  void count_lease(const Lease& lease, int sign) {
    if (lease.cap_units > 0)
      beams_[lease.beam].water.change_lease(lease.floor_units, lease.cap_units, lease.weight, sign);
    if (lease.protection) beams_[lease.beam].copy_units += sign * get_copy_units(lease);
    if (lease.reserve_units > 0) count_headroom(lease, sign);
    lease_count_ += sign;
    if (lease.floor_units > 0 && !lease.protection) minimum_count_ += sign;
  }

  std::vector<BeamLoad> beams_;
  std::size_t lease_count_ = 0;
  int minimum_count_ = 0;
  std::vector<LeaseChange> changes_;
};

}  // namespace skylease::scheduler
