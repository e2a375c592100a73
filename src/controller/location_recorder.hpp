// Keeps the ledger's tile of each admitted user equal to its last reported one, so that a new
// leader charges and ranks the user there.
#pragma once

#include <set>

#include "controller/rank_reviewer.hpp"
#include "controller/transfer_service.hpp"
#include "scheduler/planner.hpp"

namespace skylease::controller {

/// Returns the position and the losses of the user's latest report.
TerminalReport make_location_report(const scheduler::UserState& user);

class LocationRecorder {
 public:
  LocationRecorder(const Environment& environment, const scheduler::Planner& planner,
                   ProposalQueue& proposals, TransferService& transfers, const RankReviewer& ranks)
      : environment_(environment),
        planner_(planner),
        proposals_(proposals),
        transfers_(transfers),
        ranks_(ranks) {}

  void mark_moved(UserId user) { moved_users_.insert(user); }
  /// Proposes each marked user's location, or its transfer if another region owns the tile.
  void propose_locations();

 private:
  /// Returns false if the user must first finish a proposal or a rank review.
  bool try_propose_location(UserId id);

  const Environment& environment_;
  const scheduler::Planner& planner_;
  ProposalQueue& proposals_;
  TransferService& transfers_;
  const RankReviewer& ranks_;
  std::set<UserId> moved_users_;
};

}  // namespace skylease::controller
