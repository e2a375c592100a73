// What a replica does while it leads one term: commitment, confirmation, promotion, transfer and
// the replacement of members.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "raft/local_member.hpp"
#include "raft/replication_stream.hpp"

namespace skylease::raft {

/// Outlives each term, so that a round number is never reused.
struct ConfirmationRounds {
  std::uint64_t requested = 0;
  std::uint64_t confirmed = 0;
};

class Leader {
 public:
  /// Appends the barrier that starts the term. `voter_incarnations` elected this member.
  Leader(LocalMember& member, ConfirmationRounds& rounds, Time now, Duration contact_grace,
         std::vector<std::uint64_t> voter_incarnations = {});

  Index get_term_start_index() const { return term_start_index_; }
  bool is_transferring() const { return transfer_.has_value(); }
  /// False once no quorum has answered within `check_quorum_timeout`.
  bool has_quorum_contact(Time now) const;
  /// See `Replica::has_spare_voter`.
  bool has_spare_voter(Time now) const;
  /// Responsive followers need no entry up to this index.
  Index get_retention_index(Time now) const;

  std::uint64_t request_confirmation();
  /// Followers that still hear this leader then need not wait for their election timeout.
  void announce_step_down(Time now);
  bool start_transfer(std::size_t member_index, Time now);
  /// Transfers to the member in the lowest slot that can take over. One that declines leadership is
  /// chosen only if `is_required` and no other can.
  void resign_leadership(bool is_required, Time now);
  /// Requires that the term's first entry is committed. Otherwise a learner could get a newer log
  /// than a candidate that needs its vote, without being able to campaign itself.
  void request_replacement(Replacement replacement, Time now);
  void handle_acknowledgement(std::size_t member_index, const MemberStatus& status,
                              const wire::Acknowledgement& acknowledgement, Time now);
  /// Evaluates the quorums and sends what is due.
  void handle_timer(Time now);
  Time get_next_timer() const;

 private:
  /// What is known about one incarnation of a follower.
  struct Peer {
    std::size_t member_index;
    ReplicationStream stream;
    Time contact_time;
    MemberStatus status;
    /// The first entry appended after this incarnation was seen. No earlier one can have it.
    Index barrier_index = 0;
    Index durable_index = 0;
    std::uint64_t round = 0;
    Time newest_send_time = Time::min();  ///< Of the datagrams that it has acknowledged.
    bool declines_leadership = false;
    Index failed_transfer_index = 0;  ///< The last index when a transfer to it was abandoned.
    bool has_slow_syncs = false;      ///< See `check_syncs`.

    bool can_succeed(Time now) const { return now < contact_time + leader_contact_timeout; }
    bool is_responsive(Time now) const { return now < contact_time + check_quorum_timeout; }
  };

  struct Transfer {
    std::size_t member_index;
    Time deadline;
    bool is_announced = false;  ///< The successor has been told to start its vote.
  };

  Peer* find_peer(std::size_t member_index);
  Peer& get_peer(std::size_t member_index) { return *find_peer(member_index); }
  /// Makes `peers_` the other members and the learners.
  void update_peers(Time now, Time contact_time);
  void advance_membership(Time now);
  void append_membership(Membership membership, Time now);
  void adopt_incarnation(Peer& peer, const MemberStatus& status, Index matched_index, Time now);
  /// Records which members have not synced the entries that became overdue. Such a member has slow
  /// syncs until it syncs a later entry in time, so an idle group appends an empty one.
  void check_syncs(Time now);
  bool needs_barrier() const;
  bool is_caught_up(Index durable_index, Index barrier_index) const;
  bool has_synced_log(const Peer& peer) const;
  bool is_ready_successor(const Peer& peer) const;
  void advance_commit_index();
  void advance_confirmed_round();
  void send_append(const Peer& peer, wire::Append append, Time now);

  LocalMember& member_;
  ConfirmationRounds& rounds_;
  Time start_time_;
  Index term_start_index_;
  /// The first entry appended after all current incarnations were seen.
  Index newest_barrier_index_;
  std::vector<std::uint64_t> voter_incarnations_;
  /// The first round requested after all current incarnations had voted or been seen.
  std::uint64_t min_unanimous_round_ = 0;
  std::vector<Peer> peers_;
  /// By slot: a replica that receives the log, but counts toward no quorum yet.
  std::map<std::size_t, std::size_t> learners_;
  Time last_heartbeat_time_;
  Time next_heartbeat_time_;
  std::optional<Transfer> transfer_;
  Time next_sync_check_time_ = Time::min();
  Time slow_majority_probe_time_ = Time::min();
  Index checked_index_ = 0;      ///< The last index at the latest sync check.
  Index overdue_index_ = 0;      ///< The last index at the sync check before it.
  bool has_slow_syncs_ = false;  ///< As `Peer::has_slow_syncs`, for this member.
};

}  // namespace skylease::raft
