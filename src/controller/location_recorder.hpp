// Keeps the ledger's tile, cells and rain of each admitted user equal to its last reported ones, so
// that a new leader charges the user there.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>
#include <set>

#include "controller/load_registry.hpp"
#include "controller/proposal_queue.hpp"
#include "controller/transfer_service.hpp"
#include "scheduler/planner.hpp"

namespace skylease::controller {

class LocationRecorder {
 public:
  LocationRecorder(const Environment& environment, const scheduler::Planner& planner,
                   LoadRegistry& loads, ProposalQueue& proposals, TransferService& transfers)
      : environment_(environment),
        planner_(planner),
        loads_(loads),
        proposals_(proposals),
        transfers_(transfers) {}

  /// Marks `user` if a new leader would charge it differently at the location `previous`.
  void handle_change(const TerminalReport& previous, const scheduler::UserState& user);
  /// Proposes each marked user's location, or its transfer if another region owns the tile.
  void propose_locations();

 private:
  bool has_moved(const TerminalReport& previous, const TerminalReport& current);
  bool changes_charged_rain(const TerminalReport& previous, const scheduler::UserState& user) const;
  /// Returns false if the user must first finish a proposal.
  bool try_propose_location(UserId id);

  const Environment& environment_;
  const scheduler::Planner& planner_;
  LoadRegistry& loads_;
  ProposalQueue& proposals_;
  TransferService& transfers_;
  std::set<UserId> moved_users_;
  std::deque<UserId> faded_user_queue_;            ///< Only their rain has changed.
  boost::unordered_flat_set<UserId> faded_users_;  ///< Of `faded_user_queue_`.
};

}  // namespace skylease::controller
