#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <vector>

#include "access_node/placement.hpp"
#include "access_node/rate_budget.hpp"
#include "access_node/rate_shares.hpp"

namespace skylease::access_node {

/// Keeps the grants of all beams within the node's budget, by lowering the caps that placement
/// sees. A link's *allowance* is the rate of its lowered cap. Like a unit, a withdrawn rate stays
/// in quarantine until the last epoch that was announced for it has passed.
///
/// Each epoch is `begin_epoch`, any calls of `set_link`, `update_allowances` and `end_epoch`.
class RateLimiter {
 public:
  RateLimiter(const Tunables& tunables, int beam_count, Bandwidth bandwidth)
      : tunables_(tunables),
        bandwidth_(bandwidth),
        beam_levels_(beam_count),
        target_sums_(beam_count) {}

  void begin_epoch(Epoch epoch, const RateBudget& budget);
  /// Returns `share` with the cap that its allowance or its floor permits.
  std::optional<LinkShare> set_link(UserId user, std::optional<LinkShare> share);
  /// Sets the links whose allowances change in `placement`. Requested floors wait for
  /// `awaited_bps`. The floors fit the budget, and have grown by no more than the available rate.
  /// A copy starts only within `retainable_bps`, the rate that further floors could get at once.
  void update_allowances(std::int64_t awaited_bps, std::int64_t retainable_bps,
                         Placement& placement);
  /// Follows the placement of the map.
  void end_epoch(const Placement& placement);

  /// Returns the rate that is in no floor, in no quarantine and not announced for this epoch.
  std::int64_t compute_available_bps() const { return compute_available_bps(0, budget_.rates_bps); }
  /// The same for the next map, as expected at the last one.
  std::int64_t get_next_available_bps() const { return next_available_bps_; }
  /// Takes from `available_bps` what a floor of `floor_bps` adds to the link of `user`. Returns
  /// false, and takes nothing, if that is too much.
  bool take_rate(UserId user, std::int64_t floor_bps, std::int64_t& available_bps) const;
  std::int64_t get_allowance_bps(UserId user) const;
  /// Returns what the links could use beyond their floors.
  const CapacityDemand& get_share_demand() const { return share_demand_; }
  /// Returns `units_per_beam` unless the budget binds.
  float get_level() const { return level_units_; }
  /// Returns how many shares fit the units of `beam` that the budget leaves unused. They are at the
  /// upper end of the tolerance, so that a plan's level cuts no allowance.
  std::uint32_t count_withheld_shares(BeamIndex beam) const;
  std::int64_t sum_allowances_bps() const;

 private:
  using Rates = decltype(RateBudget::rates_bps);

  struct Link {
    UserId user{};
    Bandwidth bandwidth;
    LinkShare share;  ///< Its cap is positive.
    std::int64_t allowance_bps = 0;
    Epoch announced_end = 0;
    Epoch turn_epoch = std::numeric_limits<Epoch>::min();  ///< The last with an allowance.
    int target_units = 0;

    std::int64_t get_rate_bps(int unit_count) const;
    std::int64_t get_floor_bps() const { return get_rate_bps(share.floor.unit_count); }
    std::int64_t get_pinned_bps(Epoch epoch) const;
    int get_allowed_units() const { return static_cast<int>(allowance_bps / get_rate_bps(1)); }
  };

  /// For the map of `epoch_ + offset`, whose budget is `rates_bps`.
  std::int64_t compute_available_bps(Epoch offset, const Rates& rates_bps) const;
  std::int64_t get_unquarantined_bps(Epoch offset, const Rates& rates_bps) const;
  void lower_allowance(Link& link, std::int64_t allowance_bps);
  /// Fills `shares_` and `share_demand_`, and returns the copies for which their beams have units.
  std::vector<Link*> list_demands();
  /// Returns the rate of the copies that fit `spare_bps`.
  std::int64_t select_copies(std::span<Link* const> copies, std::int64_t spare_bps,
                             std::int64_t retainable_bps);
  /// Returns the links without a floor that get a unit, in the order of their turns.
  std::vector<Link*> assign_turns(std::int64_t rate_bps);
  /// `turns` get their rates first.
  void apply_targets(std::int64_t awaited_bps, std::span<Link* const> turns);

  Tunables tunables_;
  Bandwidth bandwidth_;
  Epoch epoch_ = 0;
  RateBudget budget_;
  Rates quarantined_bps_{};  ///< Index 0 is `epoch_`.
  std::vector<Link> links_;
  boost::unordered_flat_map<UserId, std::size_t> indexes_;
  std::vector<WaterLevel> beam_levels_;
  std::vector<RateShare> shares_;  ///< Of the links that are no shared copies, in their order.
  CapacityDemand share_demand_;
  std::vector<int> target_sums_;  ///< In units.
  float level_units_ = units_per_beam;
  std::int64_t next_available_bps_ = 0;
};

}  // namespace skylease::access_node
