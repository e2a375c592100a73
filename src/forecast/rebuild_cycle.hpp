// Returns unused quota to the ledgers, by rebuilding those of all samples in turn.
#pragma once

#include "forecast/borders.hpp"
#include "forecast/rebuilder.hpp"

namespace skylease::forecast {

/// A cycle normally does a little work per epoch. An *urgent* one precedes all further refusals.
class RebuildCycle {
 public:
  RebuildCycle(ForecastWindow& window, AccountTable& accounts)
      : window_(window), accounts_(accounts) {}

  void handle_demand_change() { needs_cycle_ = true; }
  void handle_mass_release() { next_check_epochs_.clear(); }
  /// Gives the window's new sample its quotas.
  void handle_roll();
  /// Call it when all ledgers and quotas have been cleared.
  void cancel_cycle();

  /// Continues the cycle, or starts one if it is due. It works in whole samples, and does
  /// `max_work` links per call on average.
  void continue_cycle(Epoch epoch, std::size_t max_work);
  /// Revokes the chunks of idle tiles that compete with `account`. Starts an urgent cycle if
  /// released users still hold much of the competing quota.
  void handle_refusal(const BeamReach& reach, const TileAccount& account, Epoch epoch);
  bool is_urgent() const { return urgent_start_epoch_.has_value(); }

 private:
  void start_cycle(Epoch epoch);
  /// Returns the work done, like the next method.
  std::size_t rebuild_next_samples();
  std::size_t rebuild_regular_samples(std::size_t first_index, std::size_t count);
  void finish_cycle(Epoch epoch);

  ForecastWindow& window_;
  AccountTable& accounts_;
  /// The regular samples below this index await their rebuild. Local areas precede them.
  std::size_t remaining_count_ = 0;
  std::size_t excess_work_ = 0;  ///< What the budgets of the past calls have not paid for.
  Epoch next_cycle_epoch_ = std::numeric_limits<Epoch>::min();
  /// A cycle is then due without a change of demand, to take the chunks that the last one left.
  Epoch chunk_expiry_epoch_ = Lifetime::unbounded;
  Epoch next_urgent_epoch_ = std::numeric_limits<Epoch>::min();
  std::optional<Epoch> urgent_start_epoch_;
  /// By tile group, from when a refusal looks for released quota again.
  boost::unordered_flat_map<std::uint32_t, Epoch> next_check_epochs_;
  bool needs_cycle_ = false;
};

}  // namespace skylease::forecast
