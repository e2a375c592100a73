#pragma once

#include <functional>
#include <map>
#include <set>

#include "protocol/ledger_queries.pb.h"
#include "terminal/terminal_group.hpp"

namespace skylease::terminal_host {

using DueScans = std::vector<std::pair<RegionId, wire::LedgerScan>>;

/// Defers the reports and requests of terminals whose stored position can be outdated, because a
/// leader would move their load there. They resume if their region's ledger has the same tile, so
/// service does not depend on the region of a terminal's copy.
class PositionVerifier {
 public:
  explicit PositionVerifier(terminal::TerminalGroup& terminals) : terminals_(terminals) {}

  /// `region` gets the next report or request of `user`, whose stored position is in `tile`, which
  /// it entered in `entry_epoch`.
  void add_terminal(UserId user, RegionId region, TileId tile, Epoch entry_epoch);
  void append_due_scans(Time now, DueScans& scans);
  /// `entries` are the rows of `answer`, which can be that of any query.
  void handle_answer(const wire::LedgerAnswer& answer, const std::vector<Answer>& entries);
  /// Resumes the reports of the users that `is_overdue` selects, and whose ledger has another tile,
  /// if they have no minimum or no leader had answered their last move.
  void resume_overdue_reports(const std::function<bool(UserId)>& is_overdue);

 private:
  struct RegionState {
    std::map<UserId, TileId> tiles;  ///< Of the users whose entries have not been read.
    Time next_scan_time = Time::min();
  };

  terminal::TerminalGroup& terminals_;
  std::map<RegionId, RegionState> regions_;
  std::set<UserId> unanswered_moves_;  ///< Minimums whose stored token precedes their last move.
  std::vector<UserId> resumable_users_;
  std::set<std::pair<UserId, RegionId>> followed_redirects_;  ///< Detects a cycle.
};

}  // namespace skylease::terminal_host
