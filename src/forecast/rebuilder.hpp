// Ledgers do not record which tile reserved what, so capacity is reclaimed by rebuilding them from
// the quotas, one sample at a time, across epochs.
#pragma once

#include "forecast/account.hpp"

namespace skylease::forecast {

/// The replacement ledgers of one sample, under construction.
class LedgerRebuilder {
 public:
  enum class Load : std::uint8_t {
    quotas,
    required_minimums,  ///< A trial: the sample keeps its ledgers.
  };

  /// `sample` must outlive this object.
  explicit LedgerRebuilder(Sample& sample, Load load = Load::quotas);

  /// Works for about `max_work` links and returns the work done. When it finishes, the sample has
  /// the new ledgers. `accounts` may only grow between calls.
  std::size_t continue_rebuild(const std::deque<TileAccount>& accounts, std::size_t max_work);
  bool is_finished() const { return is_finished_; }

  /// Call after the quotas of the account at `account_index` have grown.
  void update_account(const std::deque<TileAccount>& accounts, std::size_t account_index);
  /// Returns the share of the minimums of the account at `account_index` that overdraws its beams.
  /// Requires a finished trial.
  double get_excess_share(const TileAccount& account, std::size_t account_index) const;

 private:
  double get_load(const TileAccount& account, Constraint constraint) const;
  std::size_t add_account(const TileAccount& account);
  std::size_t repair_account(const TileAccount& account, std::size_t account_index);
  void place_quota(const TileAccount& account, std::size_t account_index, Constraint constraint,
                   float slack_units = 0);
  TileLinks get_links(std::size_t account_index) const;
  std::size_t get_account_count() const { return link_offsets_.size() - 1; }

  Sample& sample_;
  Load load_;
  PerConstraint<BeamLedger> ledgers_;
  /// Account i has the links from `link_offsets_[i]` to `link_offsets_[i + 1]`.
  std::vector<std::size_t> link_offsets_ = {0};
  std::vector<TileLink> links_;
  PerConstraint<std::vector<float>> reserved_units_;  ///< Parallel to `links_`.
  std::size_t repair_index_ = 0;
  int repair_pass_count_ = 0;
  bool pass_found_full_beam_ = false;
  bool is_finished_ = false;
};

}  // namespace skylease::forecast
