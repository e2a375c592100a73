// Ledger entries that the leader has decided on and Raft has not committed. A user has at most one,
// so each decision starts from the user's committed entry.
#pragma once

#include "controller/environment.hpp"
#include "controller/user_table.hpp"
#include "core/timing.hpp"

namespace skylease::controller {

struct Proposal {
  LedgerEntry entry;
  /// The access node that delivered the request, if a request caused the entry.
  std::optional<AccessNodeId> uplink_node;
  TerminalReport report;
  std::uint64_t report_version = 0;
  /// If positive, `entry` is unchanged, and its commit redirects the request with this number.
  std::uint32_t redirected_sequence = 0;
  bool is_released = false;         ///< The terminal has sent a release since this request.
  bool is_change = false;           ///< An admitted user has requested other terms.
  bool extends_floor = false;       ///< A single link reserves only its added rate.
  bool is_arrival = false;          ///< Another region transfers the user.
  bool is_location_update = false;  ///< `entry` differs from the committed one only in its report.
};

class ProposalQueue {
 public:
  explicit ProposalQueue(const Environment& environment) : environment_(environment) {}

  std::size_t size() const { return proposals_.size(); }
  bool contains(UserId user) const { return proposals_.contains(user); }
  void prefetch_index(UserId user) const { proposals_.prefetch_index(user); }
  void prefetch_proposal(UserId user) const { proposals_.prefetch_value(user); }
  /// True if no further new user may wait for a decision.
  bool is_full() const { return !has_room(1); }
  bool has_room(std::size_t count) const {
    return size() + count <= environment_.get_limits().max_proposal_count;
  }

  /// Blocks other decisions on the user until `release_proposal`.
  void hold_proposal(const Proposal& proposal) {
    proposals_.insert_value(proposal.entry.user, proposal);
  }
  Proposal& get_proposal(UserId user) { return proposals_.get_value(user); }
  void release_proposal(UserId user) { unproposed_.push_back(get_proposal(user).entry); }
  void submit_proposal(const Proposal& proposal) {
    hold_proposal(proposal);
    unproposed_.push_back(proposal.entry);
  }

  /// Passes the released entries to Raft.
  void flush_proposals() {
    const Time now = environment_.get_time();
    const bool is_due = now >= next_flush_time_ ||
                        unproposed_.size() >= environment_.get_limits().max_unproposed_count;
    if (unproposed_.empty() || !is_due || !environment_.replica.can_propose()) {
      return;
    }
    next_flush_time_ = now + min_flush_interval;
    for (std::string& batch : encode_ledger_batches(unproposed_)) {
      environment_.replica.propose_entry(std::move(batch), now);
    }
    unproposed_.clear();
  }

  /// Removes and returns the proposal whose entry has been committed.
  Proposal take_proposal(UserId user) { return proposals_.take_value(user); }

 private:
  const Environment& environment_;
  UserTable<Proposal> proposals_;
  std::vector<LedgerEntry> unproposed_;
  Time next_flush_time_ = Time::min();
};

}  // namespace skylease::controller
