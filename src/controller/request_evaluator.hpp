// Takes a new admission or an increase from its queue to a decision: best effort through the
// region's forecast, and a minimum through a hold and a reservation. See journal/ledger.md.
#pragma once

#include "controller/newcomer_queue.hpp"
#include "controller/served_users.hpp"

namespace skylease::controller {

class RequestEvaluator : private AdmissionParts {
 public:
  RequestEvaluator(const AdmissionParts& parts, ServedUsers& users)
      : AdmissionParts(parts), users_(users) {}

  /// Queues a request for `terms`, or passes it to the owner of its tile.
  void start_evaluation(Proposal proposal, const ServiceTerms& terms);
  /// Ends the undecided proposal of `user` without an answer, whatever it waits for.
  void cancel_proposal(UserId user);
  /// Answers with a `commit_timeout`, after which the terminal repeats its request.
  void send_timeout(UserId user, std::uint32_t sequence, AccessNodeId node);

  /// Passes loaded users and then requests to the forecasts, and applies their verdicts, until
  /// `deadline`. None of that happens in a message handler, where a burst would delay Raft's
  /// acknowledgements.
  void process_queues(Time deadline);
  bool has_queued_users() const {
    return has_unsubmitted_users() || holds_.has_verdicts() ||
           loads_.get_forecast().get_pending_verdict_count() > 0;
  }
  void handle_planner_event(const scheduler::UserEvent& event);
  void begin_epoch(Epoch epoch);
  /// Estimates how long a request that arrives now waits for its answer.
  Duration estimate_backlog() const;

 private:
  struct Timeout {
    Epoch epoch = 0;
    UserId user{};
    std::uint64_t serial = 0;
  };

  bool has_unsubmitted_users() const {
    return users_.has_unregistered_users() ||
           (recovery_.has_all_loads() &&
            (!increases_.is_empty() || (!newcomers_.is_empty() && !is_planner_late())));
  }
  /// True if further users would delay the admitted ones, or their own first leases.
  bool is_planner_late() const;
  /// These return null if the proposal was cancelled.
  Proposal* take_queued_proposal(NewcomerQueue& queue);
  Proposal* find_evaluated_proposal(UserId user, std::uint64_t serial);

  /// These four return false if they have nothing to do.
  bool try_submit_next_user();
  /// Refuses the next newcomer if a late planner has kept it waiting for `max_newcomer_wait`.
  bool try_refuse_next_newcomer();
  bool try_apply_best_effort_verdict();
  bool try_apply_hold_verdict();

  void decide_admission(Proposal& proposal, const AdmissionVerdict& verdict);
  void postpone_proposal(const Proposal& proposal);

  ServedUsers& users_;
  Random random_{environment_.context.draw_random()};
  Epoch epoch_ = 0;
  NewcomerQueue increases_;  ///< Of admitted users, which precede the `newcomers_`.
  NewcomerQueue newcomers_;
  std::deque<Timeout> share_retries_;
  std::deque<Timeout> increase_timeouts_;
};

}  // namespace skylease::controller
