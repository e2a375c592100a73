// Keeps the planner's users and their loads equal to the ledger's, applies their reports, and sends
// them committed answers. See journal/ledger.md.
#pragma once

#include <set>

#include "controller/acknowledgement_queue.hpp"
#include "controller/change_service.hpp"
#include "controller/downlink_queue.hpp"
#include "controller/hold_client.hpp"
#include "controller/load_recovery.hpp"
#include "controller/location_recorder.hpp"

namespace skylease::controller {

/// The parts of a leader that admission uses.
struct AdmissionParts {
  Environment& environment_;
  scheduler::Planner& planner_;
  LoadRegistry& loads_;
  LoadRecovery& recovery_;
  HoldClient& holds_;
  ProposalQueue& proposals_;
  DownlinkQueue& downlinks_;
  TransferService& transfers_;
  ChangeService& changes_;
};

class ServedUsers : private AdmissionParts {
 public:
  explicit ServedUsers(const AdmissionParts& parts) : AdmissionParts(parts) {}

  /// Takes over an entry that an earlier leader decided. A later entry of the user replaces it.
  void load_entry(const LedgerEntry& entry);
  /// Takes over a served user that the planner had before the term began.
  void adopt_user(const LedgerEntry& entry) {
    unregistered_users_.push_back(entry.user);
    recovery_.add_inherited_user(entry);
  }
  /// Returns the user's last entry of those that await the term's first commit, or null.
  const LedgerEntry* find_unapplied_entry(UserId user);
  bool has_unregistered_users() const { return !unregistered_users_.empty(); }
  const std::deque<UserId>& get_unregistered_users() const { return unregistered_users_; }
  /// Passes the load of the next unregistered user to the forecast.
  void register_next_load();

  /// These two start to load what a request or a commit of `user` will look up.
  void prefetch_request(UserId user) const { loads_.prefetch_index(user); }
  void prefetch_commit(UserId user) const { acknowledgements_.prefetch_index(user); }

  void handle_report(const TerminalReport& report, std::uint64_t version, AccessNodeId node);
  /// Passes a report, which can be a request's, to the planner, the forecasts and the ledger.
  /// Requires that the planner has the user.
  void apply_report(const TerminalReport& report, std::uint64_t version, AccessNodeId node);
  void handle_commit(const LedgerEntry& entry, const Proposal& proposal);
  void handle_planned_users(std::span<const UserId> users);
  void begin_epoch(Epoch epoch);

  /// True if `user` is admitted, but must not get its first acknowledgement yet.
  bool awaits_first_lease(UserId user) const;
  /// Sends the committed answer. A first acknowledgement waits for the user's lease.
  void send_committed_answer(const LedgerEntry& entry, AccessNodeId node, bool is_acknowledged);
  /// Answers the request `sequence` with the redirect of the committed `entry`.
  void send_redirect(const LedgerEntry& entry, std::uint32_t sequence, AccessNodeId node);
  void stop_serving(UserId user);
  /// For a user that is not admitted: it can have left and returned within `departure_epochs`.
  void end_departure(UserId user);

 private:
  struct Departure {
    Epoch start_epoch = 0;
    UserId user{};
    std::uint32_t transfer_count = 0;
  };

  /// Serves a user that has reported, if its admission awaits the term's first commit. Only an
  /// acknowledged terminal reports, so an earlier leader has committed that entry.
  void serve_unapplied_admission(UserId user);
  /// Moves a planned user to the location of `entry`, which is newer than the planner's.
  void relocate_user(const LedgerEntry& entry);
  /// Charges a planned user at the planner's location.
  void update_load(UserId id);
  /// Removes the leases of a transferred user when they are due. Returns false until then.
  bool try_end_departure(const Departure& departure);
  /// Repeats the acknowledgement of a served user, unless its entry is about to change.
  void send_token(UserId id);
  /// Sends an unrequested answer over all links, because the node of the last report can have set.
  void push_answer(const scheduler::UserState& user, const LedgerEntry& entry);
  void start_serving(const Proposal& proposal);
  Answer make_answer(const LedgerEntry& entry);

  Random random_{environment_.context.draw_random()};
  LocationRecorder locations_{environment_, planner_, loads_, proposals_, transfers_};
  Epoch epoch_ = 0;
  std::deque<UserId> unregistered_users_;
  /// The entries of earlier terms that await the first commit, once a report has needed them.
  std::optional<Ledger> unapplied_entries_;
  /// The users that are served from those entries.
  std::set<UserId> early_users_;
  AcknowledgementQueue acknowledgements_{
      environment_.network, planner_, [this](UserId user, AccessNodeId node) {
        downlinks_.add_answer(node, make_answer(*environment_.ledger.find_entry(user)));
      }};
  std::deque<Departure> departures_;
};

}  // namespace skylease::controller
