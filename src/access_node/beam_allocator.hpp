#pragma once

#include <optional>
#include <queue>
#include <tuple>
#include <vector>

#include "access_node/share_balancer.hpp"
#include "access_node/unit_pool.hpp"

namespace skylease::access_node {

/// What floors can get in the next map of a beam.
struct FloorRoom {
  /// The units that are in no floor, in no quarantine and not announced beyond the last map's
  /// epoch.
  int available_units = units_per_beam;
  /// Every unit of the beam can go to another user, those of floors included.
  bool is_reassignable = true;
};

/// Gives the requests of one beam concrete units. It is the only writer of the beam: a unit is in
/// the pool or in exactly one allocation, whatever the requests ask for.
///
/// Each epoch is `begin_epoch`, any changes of requests, and `place_shares`. Every allocation
/// counts as announced in every epoch, for its request's `renewal_epochs`.
class BeamAllocator {
 public:
  explicit BeamAllocator(const Tunables& tunables) : balancer_(tunables) {}

  void begin_epoch(Epoch epoch);
  ShareIndex add_request(UserId user, const ShareRequest& request);
  void update_request(ShareIndex index, const ShareRequest& request);
  void set_renewal(ShareIndex index, std::uint8_t renewal_epochs);
  void set_awaited_units(int unit_count) { balancer_.set_awaited_units(unit_count); }
  void remove_request(ShareIndex index);
  /// Returns the users whose ranges changed. Each floor gets all of its units, in any number of
  /// ranges, if the floors have grown by no more than the available units.
  std::vector<UserId> place_shares(const ShareBalancer::PlanLevelGetter& get_plan_level);

  const ShareRequest& get_request(ShareIndex index) const { return balancer_.get_request(index); }
  const RangeList& get_ranges(ShareIndex index) const { return allocations_[index].ranges; }
  int get_unit_count(ShareIndex index) const { return allocations_[index].unit_count; }
  RegionLoads compute_loads() const { return balancer_.compute_loads(); }
  bool has_served_other_region(RegionId region) const {
    return balancer_.has_served_other_region(region);
  }
  FloorRoom compute_floor_room() const;
  /// Returns the units of a request that are not available to floors in this epoch.
  int get_pinned_units(ShareIndex index) const;
  int get_occupied_unit_count() const { return units_per_beam - pool_.get_free_count(); }
  std::vector<UnitRange> list_free_ranges() const { return pool_.list_free_ranges(); }
  /// True if the beam has no request and no unit in quarantine.
  bool is_idle() const { return balancer_.is_empty() && pool_.get_free_count() == units_per_beam; }

 private:
  // NOLINTNEXTLINE(bugprone-exception-escape): moving a small_vector does not allocate.
  struct Allocation {
    RangeList ranges;
    /// The end of the renewals that were announced under earlier requests.
    Epoch announced_end = 0;
    /// After fragmentation stopped its growth, the allocation does not grow before this epoch.
    Epoch retry_epoch = 0;
    UserId user{};
    std::uint16_t unit_count = 0;
    /// The part of the target that is available in this epoch. Valid while `pending`.
    std::uint16_t quota_units = 0;
    std::uint8_t announced_renewal_epochs = 1;  ///< In the last map.
    bool pending = false;
    bool modified = false;
  };

  // NOLINTNEXTLINE(bugprone-exception-escape): moving a small_vector does not allocate.
  struct Snapshot {
    ShareIndex index = 0;
    RangeList ranges;
  };

  Epoch get_free_epoch(ShareIndex index) const;
  /// True if the units of the request can go to another user in this epoch.
  bool is_movable(ShareIndex index) const;
  void mark_pending(ShareIndex index);
  Allocation& modify_allocation(ShareIndex index);
  void release_units(ShareIndex index, int kept_count);
  void shrink_allocation(ShareIndex index, int kept_count);

  void preempt_for_minimums();
  void preempt_units(int required_free_count, int kept_count);
  void assign_quotas();
  void enqueue_growth(ShareIndex index);
  void grow_allocation(ShareIndex index);
  std::vector<UserId> finish_epoch();

  bool is_evictable(ShareIndex index) const;
  UnitPool make_pool_without_movable(int max_moved_units) const;
  void evict_movable(const RangeList& ranges);
  bool make_room(int unit_count, std::size_t range_count, int max_moved_units);

  Epoch epoch_ = 0;
  ShareBalancer balancer_;
  UnitPool pool_;
  std::vector<Allocation> allocations_;
  /// The allocations that can differ from their target, oldest first.
  std::vector<ShareIndex> pending_indexes_;
  /// The ranges that modified allocations had before this epoch.
  std::vector<Snapshot> snapshots_;
  /// (below its floor, quota, index): floors and large grants get the long free ranges.
  std::priority_queue<std::tuple<bool, int, ShareIndex>> growth_queue_;
};

}  // namespace skylease::access_node
