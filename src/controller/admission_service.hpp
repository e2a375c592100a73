// Decides requests and releases, and keeps the planner's users equal to the ledger's.
// See docs/admission.md.
#pragma once

#include <map>
#include <set>

#include "controller/acknowledgement_queue.hpp"
#include "controller/border_lock_table.hpp"
#include "controller/change_service.hpp"
#include "controller/downlink_queue.hpp"
#include "controller/load_recovery.hpp"
#include "controller/load_registry.hpp"
#include "controller/location_recorder.hpp"
#include "controller/newcomer_queue.hpp"
#include "controller/proposal_queue.hpp"
#include "scheduler/planner.hpp"

namespace skylease::controller {

struct RequestOrigin {
  std::uint64_t version = 0;  ///< Of the request's report.
  AccessNodeId node{};
};

class AdmissionService {
 public:
  AdmissionService(Environment& environment, scheduler::Planner& planner, LoadRegistry& loads,
                   LoadRecovery& recovery, BorderLockTable& border_locks, ProposalQueue& proposals,
                   DownlinkQueue& downlinks, TransferService& transfers);

  /// Takes over an entry that an earlier leader decided. A later entry of the user replaces it.
  void load_entry(const LedgerEntry& entry);

  /// Takes over a served user that the planner had before the term began.
  void adopt_user(const LedgerEntry& entry) {
    unregistered_users_.push_back(entry.user);
    recovery_.add_inherited_user(entry);
  }

  /// Passes loaded users and then newcomers to the forecast, and applies its verdicts, until
  /// `deadline`. None of that happens in a message handler, where a burst would delay Raft's
  /// acknowledgements.
  void process_queues(Time deadline);
  bool has_unregistered_users() const { return !unregistered_users_.empty(); }
  bool has_queued_users() const {
    return has_unsubmitted_users() || loads_.get_forecast().get_pending_verdict_count() > 0;
  }

  void handle_request(const AdmissionRequest& request, const RequestOrigin& origin);
  void handle_report(const TerminalReport& report, std::uint64_t version, AccessNodeId node);
  void handle_planner_event(const scheduler::UserEvent& event);
  void handle_planned_users(std::span<const UserId> users);
  /// `entry` is one that this leader proposed.
  void handle_commit(const LedgerEntry& entry);
  void begin_epoch(Epoch epoch);
  /// True if `user` is admitted, but must not get its first acknowledgement yet.
  bool awaits_first_lease(UserId user) const;
  /// Estimates how long a request that `handle_request` gets now waits for its answer.
  Duration estimate_backlog() const;

 private:
  struct Departure {
    Epoch start_epoch = 0;
    UserId user{};
    std::uint32_t transfer_count = 0;
  };

  /// Returns false unless the request is obsolete or has an answer that no later entry changes.
  /// Handles the `blocked_requests_` whose users have no proposal.
  void handle_blocked_requests();
  bool try_repeat_answer(const AdmissionRequest& request, const RequestOrigin& origin);
  /// Ends the leases of `user` while its release waits for a commit, which can take any time.
  void anticipate_release(UserId user, std::uint32_t sequence);
  /// Returns the user's last entry of those that await the term's first commit, or null.
  const LedgerEntry* find_unapplied_entry(UserId user);
  /// Serves a user that has reported, if its admission awaits the term's first commit. Only an
  /// acknowledged terminal reports, so an earlier leader has committed that entry.
  void serve_unapplied_admission(UserId user);
  /// Passes a report, which can be a request's, to the planner, the forecast and the ledger.
  /// Requires that the planner has the user.
  void apply_report(const TerminalReport& report, std::uint64_t version, AccessNodeId node);
  /// Moves a planned user to the location of `entry`, which is newer than the planner's.
  void relocate_user(const LedgerEntry& entry);
  /// Charges a planned user at the planner's location.
  void update_load(UserId id);
  /// Queues a new admission or an increase for the forecast, or passes it to the tile's owner.
  void start_evaluation(Proposal proposal, const ServiceTerms& terms);
  /// Answers the request `sequence` with the redirect of the committed `entry`.
  void send_redirect(const LedgerEntry& entry, std::uint32_t sequence, AccessNodeId node);
  bool has_unsubmitted_users() const {
    return !unregistered_users_.empty() || border_locks_.has_ready_user() ||
           (recovery_.has_all_loads() &&
            (!increases_.is_empty() || (!newcomers_.is_empty() && !is_planner_late())));
  }
  /// True if further users would delay the admitted ones, or their own first leases.
  bool is_planner_late() const;
  /// Refuses the next newcomer if a late planner has kept it waiting for `max_newcomer_wait`.
  bool try_refuse_next_newcomer();
  /// Passes the next queued user to the forecast. Returns false if there is none, or no room.
  bool try_submit_next_user();
  /// Passes a request whose locks are held or have timed out to the forecast, or postpones it.
  void submit_request(const Proposal& proposal);
  /// Returns false if the forecast has no further verdict yet.
  bool try_apply_next_verdict();
  void register_load(UserId id);
  void decide_admission(Proposal& proposal, const AdmissionVerdict& verdict);
  /// Ends the held `proposal` without a decision. The terminal repeats its request.
  void postpone_proposal(const Proposal& proposal);
  /// Sends the committed answer. A first acknowledgement waits for the user's lease.
  void send_committed_answer(const LedgerEntry& entry, AccessNodeId node, bool is_acknowledged);
  /// Removes the leases of a transferred user when they are due. Returns false until then.
  bool try_end_departure(const Departure& departure);
  /// Repeats the acknowledgement of a served user, unless its entry is about to change.
  void send_token(UserId id);
  /// Sends an unrequested answer over all links, because the node of the last report can have set.
  void push_answer(const scheduler::UserState& user, const LedgerEntry& entry);
  void start_serving(const Proposal& proposal);
  void stop_serving(UserId user);
  Answer make_answer(const LedgerEntry& entry);

  Environment& environment_;
  scheduler::Planner& planner_;
  LoadRegistry& loads_;
  LoadRecovery& recovery_;
  BorderLockTable& border_locks_;
  ProposalQueue& proposals_;
  DownlinkQueue& downlinks_;
  TransferService& transfers_;
  Random random_;
  ChangeService changes_{environment_, planner_, loads_, proposals_};
  LocationRecorder locations_{environment_, planner_, loads_, proposals_, transfers_};
  Epoch epoch_ = 0;
  std::deque<UserId> unregistered_users_;
  NewcomerQueue increases_;  ///< Of admitted users, which precede the `newcomers_`.
  NewcomerQueue newcomers_;
  /// The entries of earlier terms that await the first commit, once a report has needed them.
  std::optional<Ledger> unapplied_entries_;
  /// The users that are served from those entries.
  std::set<UserId> early_users_;
  /// The latest request of each user that arrived while a move was being committed.
  std::map<UserId, std::pair<AdmissionRequest, RequestOrigin>> blocked_requests_;
  AcknowledgementQueue acknowledgements_{
      planner_, [this](UserId user, AccessNodeId node) {
        downlinks_.add_answer(node, make_answer(*environment_.ledger.find_entry(user)));
      }};
  std::deque<Departure> departures_;
};

}  // namespace skylease::controller
