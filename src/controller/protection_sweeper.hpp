// Updates the mark `unprotected` after an update of the network or an access node's recovery.
#pragma once

#include <functional>

#include "controller/load_recovery.hpp"
#include "controller/rank_reviewer.hpp"

namespace skylease::controller {

class ProtectionSweeper {
 public:
  /// `awaits_answer` returns true while a user has a proposal or an unsent acknowledgement.
  ProtectionSweeper(const Environment& environment, const scheduler::Planner& planner,
                    const LoadRecovery& recovery, RankReviewer& ranks,
                    std::function<bool(UserId)> awaits_answer)
      : environment_(environment),
        planner_(planner),
        recovery_(recovery),
        ranks_(ranks),
        awaits_answer_(std::move(awaits_answer)) {}

  /// Reviews `entry` once two access nodes over its user respond, if it is marked `unprotected`.
  void watch_marked_entry(const LedgerEntry& entry);
  void request_move_review(const TerminalReport& report);
  /// Call once per epoch. Queues a bounded number of reviews.
  void continue_sweep(Epoch epoch);
  /// Returns true once after a review of `user` was queued, whose token the user has not asked for.
  bool take_reviewed_user(UserId user) { return reviewed_users_.erase(user) > 0; }

 private:
  /// Returns true if the network was updated, or an update has taken effect, since the last call.
  /// The first call counts all earlier updates, as the previous leader's sweep can be incomplete.
  bool take_network_change(Epoch epoch);
  /// A review counts failed access nodes too, so it would clear the mark of such a user.
  bool awaits_second_node(UserId user) const;
  /// Returns false if the review of `id` must wait.
  bool try_queue_review(UserId id, bool needs_second_node);
  void retry_waiting_users();

  const Environment& environment_;
  const scheduler::Planner& planner_;
  const LoadRecovery& recovery_;
  RankReviewer& ranks_;
  std::function<bool(UserId)> awaits_answer_;
  std::optional<std::uint32_t> network_revision_;
  std::set<Epoch> change_epochs_;  ///< The future ones.
  std::optional<Epoch> sweep_start_epoch_;
  std::vector<UserId> remaining_users_;
  /// The value is the argument `needs_second_node`.
  std::map<UserId, bool> waiting_users_;
  std::set<UserId> reviewed_users_;
  UserId last_retried_user_{};
  int review_count_ = 0;  ///< In the current epoch.
};

}  // namespace skylease::controller
