// Returns unused quota to the ledgers, by rebuilding those of all samples in turn.
#pragma once

#include "forecast/borders.hpp"
#include "forecast/rebuilder.hpp"

namespace skylease::forecast {

/// A cycle normally does a little work per epoch. An *urgent* one precedes all further requests.
class RebuildCycle {
 public:
  RebuildCycle(ForecastWindow& window, std::deque<TileAccount>& accounts)
      : window_(window), accounts_(accounts) {}

  void handle_demand_change() { needs_cycle_ = true; }
  void handle_quota_growth(std::size_t account_index);
  /// Starts again with the newest sample, which has no quotas after a roll.
  void handle_sample_change();
  /// Call it when all ledgers and quotas have been cleared.
  void cancel_cycle();

  /// Continues the cycle, or starts one if it is due. Returns the work done, in links.
  std::size_t continue_cycle(Epoch epoch, std::size_t max_work);
  /// Starts an urgent cycle if released users still hold much of the quota that
  /// competes with `account`.
  void handle_refusal(const BeamReach& reach, const TileAccount& account, Constraint constraint,
                      Epoch epoch);
  bool is_urgent() const { return urgent_start_epoch_.has_value(); }

 private:
  void start_cycle(Epoch epoch);
  void finish_cycle(Epoch epoch);

  ForecastWindow& window_;
  std::deque<TileAccount>& accounts_;
  std::optional<LedgerRebuilder> rebuilder_;
  std::size_t remaining_count_ = 0;  ///< Of samples, including that of `rebuilder_`.
  Epoch next_cycle_epoch_ = std::numeric_limits<Epoch>::min();
  Epoch next_urgent_epoch_ = std::numeric_limits<Epoch>::min();
  std::optional<Epoch> urgent_start_epoch_;
  bool needs_cycle_ = false;
};

}  // namespace skylease::forecast
