// Keeps the served users of a large region in a follower's planner, so that a failover need not
// load them.
#pragma once

#include <memory>

#include "controller/environment.hpp"
#include "scheduler/planner.hpp"

namespace skylease::controller {

std::unique_ptr<scheduler::Planner> make_planner(const Environment& environment, Epoch epoch);

class WarmPlanner {
 public:
  explicit WarmPlanner(const Environment& environment) : environment_(environment) {}

  /// True if the region is large enough, and the planner lacks some of the ledger's entries.
  bool needs_loading() const;
  /// Loads a few milliseconds' worth of entries.
  void continue_loading(Epoch epoch);
  void prefetch_commits(std::span<const LedgerEntry> entries) const;
  /// Call it after the ledger has stored `entry`.
  void handle_commit(const LedgerEntry& entry);
  /// Returns a planner with exactly the ledger's served users, or null. Leaves this object empty.
  std::unique_ptr<scheduler::Planner> take_planner();
  void clear();
  std::size_t get_user_count() const { return planner_ ? planner_->get_user_count() : 0; }

 private:
  bool is_complete() const;
  void load_entry(const LedgerEntry& entry);

  const Environment& environment_;
  std::unique_ptr<scheduler::Planner> planner_;
  std::size_t loaded_count_ = 0;  ///< Of the ledger's leading entries.
};

}  // namespace skylease::controller
