#pragma once

#include <optional>
#include <queue>
#include <tuple>
#include <vector>

#include "access_node/share_balancer.hpp"
#include "access_node/unit_pool.hpp"
#include "core/large_floor.hpp"

namespace skylease::access_node {

/// Gives the claims of one beam concrete units. It is the only writer of the beam: a unit is in the
/// pool or in exactly one allocation, whatever the claims ask for.
///
/// Each epoch is `begin_epoch`, any changes of claims, and `place_claims`. Every allocation counts
/// as announced in every epoch, for its claim's `renewal_epochs`.
class BeamAllocator {
 public:
  explicit BeamAllocator(const Tunables& tunables) : balancer_(tunables) {}

  void begin_epoch(Epoch epoch);
  ClaimIndex add_claim(UserId user, const Claim& claim);
  void update_claim(ClaimIndex index, const Claim& claim);
  void set_renewal(ClaimIndex index, std::uint8_t renewal_epochs);
  /// Lets a claim without units borrow one from a floor if floors fill the beam.
  void allow_loan(ClaimIndex index);
  /// Can also follow `place_claims`, if the claim's units are not announced in this epoch.
  void remove_claim(ClaimIndex index);
  /// Returns the users whose ranges changed.
  std::vector<UserId> place_claims(const ShareBalancer::PlanLevelGetter& get_plan_level);

  const Claim& get_claim(ClaimIndex index) const { return balancer_.get_claim(index); }
  const RangeList& get_ranges(ClaimIndex index) const { return allocations_[index].ranges; }
  int get_unit_count(ClaimIndex index) const { return allocations_[index].unit_count; }
  RegionLoads compute_loads() const { return balancer_.compute_loads(); }
  bool has_served_other_region(RegionId region) const {
    return balancer_.has_served_other_region(region);
  }
  /// Floors can exceed the beam while one that moves to another beam keeps its old grant.
  bool is_overfull() const { return balancer_.get_floor_units() > units_per_beam; }
  bool is_mostly_reserved() const { return balancer_.get_floor_units() > units_per_beam / 2; }
  int get_occupied_unit_count() const { return units_per_beam - pool_.get_free_count(); }
  /// True if the beam has no claim and no unit in quarantine.
  bool is_idle() const { return balancer_.is_empty() && pool_.get_free_count() == units_per_beam; }

 private:
  // NOLINTNEXTLINE(bugprone-exception-escape): moving a small_vector does not allocate.
  struct Allocation {
    RangeList ranges;
    /// The end of the renewals that were announced under earlier claims.
    Epoch announced_end = 0;
    /// After fragmentation stopped its growth, the allocation does not grow before this epoch.
    Epoch retry_epoch = 0;
    UserId user{};
    std::uint16_t unit_count = 0;
    /// The part of the target that is available in this epoch. Valid while `pending`.
    std::uint16_t quota_units = 0;
    std::uint8_t epochs_below_floor = 0;
    std::uint8_t starved_epochs = 0;  ///< Unlike the above, `clear_window` does not reset it.
    /// The epochs for which floors have left it no unit. Set from `allow_loan` until it has one.
    std::optional<std::uint8_t> first_unit_wait_epochs;
    bool pending = false;
    bool modified = false;
  };

  // NOLINTNEXTLINE(bugprone-exception-escape): moving a small_vector does not allocate.
  struct Snapshot {
    ClaimIndex index = 0;
    RangeList ranges;
  };

  /// A floor that is lowered until `end_epoch`.
  struct Loan {
    ClaimIndex lender_index = 0;
    Claim original_claim;
    Epoch end_epoch = 0;
  };

  Epoch get_free_epoch(ClaimIndex index) const;
  /// True if the claim has no floor and its units can go to another user in this epoch.
  bool is_movable(ClaimIndex index) const;
  void mark_pending(ClaimIndex index);
  Allocation& modify_allocation(ClaimIndex index);
  void release_units(ClaimIndex index, int kept_count);
  void shrink_allocation(ClaimIndex index, int kept_count);

  void preempt_for_minimums();
  void preempt_units(int required_free_count, int kept_count);
  void assign_quotas(bool large_floor_waits);
  void enqueue_growth(ClaimIndex index);
  void grow_allocation(ClaimIndex index);
  std::vector<UserId> finish_epoch();

  // Defragmentation, in beam_defragmentation.cpp.
  UnitPool make_pool_without_movable(int max_moved_units) const;
  void evict_movable(const RangeList& ranges);
  bool make_room(int unit_count, std::size_t range_count, int max_moved_units);
  bool relocate_allocation(ClaimIndex index, int unit_count, int max_moved_units);
  UnitRange find_emptiest_window(int unit_count) const;
  void clear_window(ClaimIndex starved_index);
  std::vector<ClaimIndex> list_starved_large_floors() const;
  RangeList take_floor_ranges(UnitPool& pool, ClaimIndex index) const;
  std::optional<std::vector<RangeList>> find_awaited_ranges() const;
  void reserve_awaited_ranges();
  bool release_for_large_floors();
  void release_fragments(int max_range_units);
  void compact_for_starved_floors();

  // Loans, in beam_loans.cpp.
  bool is_lender(ClaimIndex index) const { return loan_ && loan_->lender_index == index; }
  void update_loan();
  bool age_first_unit_waits();
  void start_loan(int unit_count);

  Epoch epoch_ = 0;
  std::optional<Loan> loan_;
  Epoch compaction_end_ = 0;  ///< No allocation grows before this epoch.
  ShareBalancer balancer_;
  UnitPool pool_;
  std::vector<Allocation> allocations_;
  /// The allocations that can differ from their target, oldest first.
  std::vector<ClaimIndex> pending_indexes_;
  /// The ranges that modified allocations had before this epoch.
  std::vector<Snapshot> snapshots_;
  /// (below its floor, quota, index): floors and large grants get the long free ranges.
  std::priority_queue<std::tuple<bool, int, ClaimIndex>> growth_queue_;
};

}  // namespace skylease::access_node
