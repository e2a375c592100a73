// Tracks which loads a new leader still lacks. The ledger has neither rain nor the moves since the
// last commit, and the replica's copy of other regions' loads can be old.
#pragma once

#include <deque>
#include <map>

#include "controller/environment.hpp"
#include "controller/tile_coverage.hpp"
#include "scheduler/planner.hpp"

namespace skylease::controller {

/// A silent user or a region without a leader delays the recovery by at most 1 s. Its last known
/// load then counts.
class LoadRecovery {
 public:
  LoadRecovery(const Environment& environment, const scheduler::Planner& planner)
      : environment_(environment), planner_(planner) {}

  /// Call for each served entry that an earlier leader decided.
  void add_inherited_user(const LedgerEntry& entry);
  void handle_border_loads(RegionId source, const wire::BorderLoads& message);
  /// `has_registered_users`: the forecast has a load for every user of the ledger. Also asks the
  /// regions whose loads are incomplete.
  void update_state(Epoch epoch, bool has_registered_users);

  /// True once the leader may publish its loads.
  bool has_own_loads() const { return has_own_loads_; }
  /// True once the leader may decide requests. Both stay true.
  bool has_all_loads() const { return has_all_loads_; }

 private:
  /// Returns true if no region's loads are incomplete.
  bool request_foreign_loads(Epoch epoch);

  const Environment& environment_;
  const scheduler::Planner& planner_;
  std::deque<UserId> unreported_users_;
  /// The tiles that each region has published in this term.
  std::map<RegionId, TileCoverage> published_tiles_;
  std::optional<Epoch> deadline_epoch_;
  Epoch next_request_epoch_ = std::numeric_limits<Epoch>::min();
  bool has_own_loads_ = false;
  bool has_all_loads_ = false;
};

}  // namespace skylease::controller
