// Ledger entries that the leader has decided on and Raft has not committed. A user has at most one,
// so each decision starts from the user's committed entry.
#pragma once

#include "controller/environment.hpp"
#include "controller/user_table.hpp"
#include "core/timing.hpp"

namespace skylease::controller {

struct Proposal {
  enum class Kind : std::uint8_t {
    decision,         ///< On a request or a release, or a step of a transfer to another region.
    change,           ///< An admitted user has requested other terms.
    arrival,          ///< Another region transfers the user.
    location_update,  ///< `entry` differs from the committed one only in its report.
  };

  /// A later request cancels a proposal in any stage before `committing`.
  enum class Stage : std::uint8_t {
    queued,
    evaluating,       ///< It awaits the verdict of the region's forecast, or a hold.
    reserving,        ///< It awaits the access nodes.
    extending_floor,  ///< Likewise, but a single link reserves only its added rate.
    committing,
    outdated,  ///< It is being committed, and the terminal has sent a release since.
  };

  bool is_change() const { return kind == Kind::change; }
  bool is_decided() const { return stage >= Stage::committing; }
  /// Returns the admission epoch of a decision in `epoch`.
  Epoch get_decision_epoch(Epoch epoch) const {
    if (booked_epoch > 0) return booked_epoch;
    return confirmed_epoch > 0 ? confirmed_epoch : epoch;
  }

  LedgerEntry entry;
  /// The access node that delivered the request, if a request caused the entry.
  std::optional<AccessNodeId> uplink_node;
  TerminalReport report;
  std::uint64_t report_version = 0;
  /// If positive, the commit of `entry` redirects the request with this number.
  std::uint32_t redirected_sequence = 0;
  /// The rank epoch of the booking that grants the request, or 0.
  std::uint32_t booked_epoch = 0;
  /// The admission epoch of an earlier decision on the request, which the ledger has lost, or 0.
  std::uint32_t confirmed_epoch = 0;
  Kind kind = Kind::decision;
  Stage stage = Stage::queued;
  std::uint64_t serial = 0;          ///< Tells the held proposals of one user apart.
  std::optional<Epoch> start_epoch;  ///< When it was first evaluated.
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
  void hold_proposal(Proposal proposal) {
    proposal.serial = ++last_serial_;
    proposals_.insert_value(proposal.entry.user, proposal);
  }
  Proposal& get_proposal(UserId user) { return proposals_.get_value(user); }
  Proposal* find_proposal(UserId user) { return proposals_.find_value(user); }
  void release_proposal(UserId user) {
    Proposal& proposal = get_proposal(user);
    proposal.stage = Proposal::Stage::committing;
    unproposed_.push_back(proposal.entry);
  }
  void submit_proposal(const Proposal& proposal) {
    hold_proposal(proposal);
    release_proposal(proposal.entry.user);
  }

  /// Passes the released entries to Raft.
  void flush_proposals() {
    const Time now = environment_.get_time();
    const bool is_due = now >= next_flush_time_ ||
                        unproposed_.size() >= environment_.get_limits().max_unproposed_count;
    if (unproposed_.empty() || !is_due || !environment_.replica.can_propose()) {
      return;
    }
    // The syncs of an overloaded group would take the CPU time that its leader lacks.
    next_flush_time_ = now + min_flush_interval +
                       std::min(environment_.replica.get_timeout_extension() / 4, epoch_duration);
    for (std::string& batch : encode_ledger_batches(unproposed_)) {
      environment_.replica.propose_entry(std::move(batch), now);
    }
    unproposed_.clear();
  }

  /// Removes and returns the proposal whose entry has been committed, or was never released.
  Proposal take_proposal(UserId user) { return proposals_.take_value(user); }

 private:
  const Environment& environment_;
  UserTable<Proposal> proposals_;
  std::vector<LedgerEntry> unproposed_;
  std::uint64_t last_serial_ = 0;
  Time next_flush_time_ = Time::min();
};

}  // namespace skylease::controller
