#pragma once

#include <map>
#include <optional>
#include <vector>

#include "protocol/backhaul_room.hpp"
#include "radio/link_budget.hpp"

namespace skylease::access_node {

/// The rates of the floors of all beams, by rank, on an access node with a backhaul limit.
class FloorRates {
 public:
  explicit FloorRates(Bandwidth bandwidth) : bandwidth_(bandwidth) {}

  /// Adds the floors of a link if `sign` is 1, and removes them if it is -1.
  void count_floors(const Rank& rank, Floor held, Floor requested, bool is_guaranteed, int sign);

  /// Returns the rate of all floors: held or requested, whichever is more.
  std::int64_t get_total_bps() const { return demand_.get_floor_bps(); }
  /// Returns the same by precedence.
  const CapacityDemand& get_demand() const { return demand_; }
  std::int64_t get_capacity_bps() const { return capacity.compute_rate_bps(demand_); }
  std::int64_t get_held_bps() const { return held_bps_; }
  /// Negative while a preemption is pending.
  std::int64_t get_free_bps() const { return get_capacity_bps() - get_total_bps(); }
  /// Returns the limit of the held floors for a link that already serves its user with the units of
  /// a new floor. Waiting for a secured lease could only interrupt that. While a gateway is silent,
  /// such floors are mostly second ones, and would displace others at the end of its lease.
  std::int64_t get_retention_limit_bps() const {
    return has_silent_gateway ? secured_bps : std::min(expected_bps, get_capacity_bps());
  }
  /// True if the secured budget carries the held floors with `floor` in place of `held`. A floor
  /// that only the present budget carries would soon be preempted. `has_units` means that the last
  /// map gave the link the units of `floor`.
  bool can_keep(FloorKind kind, Floor held, Floor floor, bool has_units) const;
  /// True if a floor of `rank` can grow by `rate_bps`.
  bool can_obtain(const Rank& rank, std::int64_t rate_bps, bool may_preempt) const;
  /// Returns the users that remain if whole floors are kept, in descending order of rank, while
  /// they fit `limit_bps`.
  std::vector<UserId> list_cuts(std::int64_t limit_bps, bool includes_requests) const;
  BackhaulRoom describe_room() const;

  FloorCapacity capacity;
  /// See `RateBudget`, like the next two.
  std::int64_t expected_bps = unlimited_bps;
  std::int64_t secured_bps = unlimited_bps;
  bool has_silent_gateway = false;

 private:
  struct Rates {
    std::int64_t held_bps = 0;
    std::int64_t total_bps = 0;
    bool is_guaranteed = false;  ///< No request preempts it, or any higher rank.
  };

  std::int64_t get_floor_bps(Floor floor) const { return get_rate_bps(floor, bandwidth_); }
  /// Returns what a floor of `rank` can take from the lower priorities of other nodes.
  std::int64_t get_foreign_bps(const Rank& rank) const;
  /// `end` is the lowest rank that `room` omits because of a guarantee.
  void add_foreign_rates(BackhaulRoom& room, const std::optional<Rank>& end) const;

  Bandwidth bandwidth_;
  std::map<Rank, Rates> rates_by_rank_;
  CapacityDemand demand_;
  std::int64_t held_bps_ = 0;
};

}  // namespace skylease::access_node
