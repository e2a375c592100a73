// Ranks a minimum by its arrival when it moves to where it would be refused, and updates its mark
// `unprotected`.
// See docs/admission.md.
#pragma once

#include <deque>
#include <set>

#include "controller/load_registry.hpp"
#include "controller/proposal_queue.hpp"
#include "controller/transfer_service.hpp"

namespace skylease::controller {

class RankReviewer {
 public:
  RankReviewer(Environment& environment, LoadRegistry& loads, ProposalQueue& proposals,
               const TransferService& transfers)
      : environment_(environment), loads_(loads), proposals_(proposals), transfers_(transfers) {}

  /// Queues a review if a minimum's latest report, which the forecast does not reflect yet, asks
  /// for a token for another tile, after a move that no leader has reviewed, or near a cell.
  void handle_report(const TerminalReport& report);
  /// Returns true if `report`, the next of `user`, asks for no token although the last review can
  /// be for another position: a leader has failed, or has reviewed a repeated older report.
  bool may_lack_review(const scheduler::UserState& user, const TerminalReport& report);
  /// Queues a review that cannot lower the rank, unless the user has one.
  void queue_protection_review(const scheduler::UserState& user);
  /// Queues the review that waited for the user's proposal, if there is one.
  void handle_commit(UserId user);
  bool contains(UserId user) const {
    return reports_.contains(user) || reviewed_users_.contains(user) ||
           deferred_reports_.contains(user);
  }
  /// A review proposes a copy of the committed entry, so no inherited entry may be unapplied.
  bool has_due_review() const {
    return !queue_.empty() && !proposals_.is_full() &&
           environment_.replica.has_applied_earlier_terms();
  }
  /// Moves the next user's load, and asks the forecast whether it fits. Returns the user if its
  /// review needs no verdict.
  std::optional<UserId> start_next_review();
  /// Takes the verdict of the oldest started review, and proposes a new admission epoch if the load
  /// does not fit, or else the new tile and mark. Returns the user.
  UserId finish_review(const AdmissionVerdict& verdict, Epoch epoch);

 private:
  struct StartedReview {
    TerminalReport report;
    std::uint32_t admission_epoch = 0;
  };

  void queue_review(const TerminalReport& report);
  /// Returns null unless the user has an admitted minimum and no proposal is about to change its
  /// entry.
  const LedgerEntry* find_stable_entry(UserId user) const;
  /// Keeps `report` for `handle_commit`, if its user has a proposal.
  void defer_review(const TerminalReport& report);

  Environment& environment_;
  LoadRegistry& loads_;
  ProposalQueue& proposals_;
  const TransferService& transfers_;
  std::deque<UserId> queue_;
  std::map<UserId, TerminalReport> reports_;  ///< The latest of each user in `queue_`.
  std::map<UserId, TerminalReport> deferred_reports_;
  std::deque<StartedReview> started_reviews_;
  std::multiset<UserId> reviewed_users_;  ///< Of `started_reviews_`.
};

}  // namespace skylease::controller
