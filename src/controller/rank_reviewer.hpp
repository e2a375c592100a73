// Ranks a minimum as a new admission when it moves to where it would be refused.
// See docs/admission.md.
#pragma once

#include <deque>

#include "controller/load_registry.hpp"
#include "controller/proposal_queue.hpp"

namespace skylease::controller {

class RankReviewer {
 public:
  RankReviewer(Environment& environment, LoadRegistry& loads, ProposalQueue& proposals)
      : environment_(environment), loads_(loads), proposals_(proposals) {}

  /// Queues a review if a minimum's latest report, which the forecast does not reflect yet, asks
  /// for a token for another tile.
  void handle_report(const TerminalReport& report);
  void queue_review(const TerminalReport& report);
  bool contains(UserId user) const { return reports_.contains(user); }
  bool has_due_review() const { return !queue_.empty() && !proposals_.is_full(); }
  /// Moves the next user's load, and proposes a new admission epoch if the load does not fit.
  /// Returns that user.
  UserId review_next_user(Epoch epoch);

 private:
  Environment& environment_;
  LoadRegistry& loads_;
  ProposalQueue& proposals_;
  std::deque<UserId> queue_;
  std::map<UserId, TerminalReport> reports_;  ///< The latest of each user in `queue_`.
};

}  // namespace skylease::controller
