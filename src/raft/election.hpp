// Both sides of an election: the candidate's pre-vote and vote, and the voter's answers.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "raft/limits.hpp"
#include "raft/local_member.hpp"

namespace skylease::raft {

class Election {
 public:
  Election(LocalMember& member, Time now);

  /// Call after the member adopted a higher term from a message.
  void handle_new_term(Time now);
  /// Call for each message from the leader of the current term, and at each step of a leader.
  void handle_leader_contact(std::size_t leader_index, Time now);
  /// Call when the leader of the current term says that it has stepped down.
  void handle_step_down(std::size_t leader_index, Time now);
  /// A replica without a slot never campaigns, so only this shows that its leader is silent.
  bool has_timed_out_without_slot(Time now) const {
    return !member_.find_own_slot() && now >= deadline_;
  }
  void set_candidacy_delay(Duration delay) { candidacy_delay_ = delay; }
  void handle_request(std::size_t member_index, const wire::Message& message, Time now);
  void handle_response(std::size_t member_index, const MemberStatus& status,
                       const wire::VoteResponse& response, Time now);
  /// Moves to a new term and requests votes, with or without a preceding pre-vote.
  void start_vote(Time now);

  /// Advances the ballots and sends what is due. Not for a leader. Only a member campaigns.
  void handle_timer(Time now);
  Time get_next_timer(Time now) const;
  bool is_campaigning(Time now) const { return (pre_vote_ && now >= deadline_) || vote_; }
  /// True from the start of this member's vote until it ends or is overdue.
  bool expects_to_win(Time now) const {
    return vote_ && now < vote_->start_time + expected_vote_duration + member_.overload_extension;
  }
  /// True once this member may lead the current term.
  bool is_won() const;
  /// Requires `is_won()`.
  std::vector<std::uint64_t> list_voter_incarnations() const;
  /// Returns how much longer than usual the winner waits for its first acknowledgements.
  Duration get_contact_grace(Time now) const;
  std::optional<std::size_t> get_replaced_leader(Time now) const {
    return now < leader_change_time_ + failed_leader_timeout ? previous_leader_index_
                                                             : std::nullopt;
  }

 private:
  using Grants = std::map<std::size_t, MemberStatus>;

  struct Ballot {
    std::uint64_t id;
    Time start_time;
    Time next_request_time;
    Grants grants;
    Time first_response_time = infinite_time;
  };

  /// This member's vote for another, which is sent once the term is synced.
  struct CastVote {
    std::size_t candidate_index;
    std::uint64_t ballot_id;
    bool sent;
  };

  Ballot make_ballot(Time now);
  std::optional<std::size_t> find_order(std::optional<std::size_t> member_index) const;
  int get_rank(Time now) const;
  /// Returns the earliest start of a vote that follows a pre-vote.
  Time get_vote_time() const;
  /// Returns `interval`, lengthened by the factor by which overload lengthens `election_timeout`.
  Duration scale_interval(Duration interval) const;
  void restart_timeout(Time now);
  void yield_to_candidate(std::size_t candidate_index, Time now);
  bool is_disk_ready() const;
  bool has_quorum(const Grants& grants, const Grants& earlier_grants) const;
  void send_cast_vote(Time now);
  void send_requests(Ballot& ballot, bool pre_vote, Time now);
  /// `is_behind` says that the candidate's log is older than this member's.
  void send_response(std::size_t member_index, std::uint64_t ballot_id, bool granted,
                     bool is_behind);

  LocalMember& member_;
  std::optional<std::size_t> last_leader_index_;
  std::optional<std::size_t> previous_leader_index_;
  Time leader_change_time_ = Time::min();
  Duration candidacy_delay_{};
  Time contact_time_ = Time::min();
  Time deadline_;  ///< The end of the election timeout.
  bool yielded_ = false;
  /// False in the stored term, in which an earlier incarnation may have voted.
  bool vote_available_ = false;
  std::optional<CastVote> cast_vote_;
  /// A vote stays open during the next pre-vote, so it succeeds however slow the disks are.
  std::optional<Ballot> pre_vote_;
  std::optional<Ballot> vote_;
  /// The grants of the pre-vote that preceded `vote_`.
  Grants pre_vote_grants_;
};

}  // namespace skylease::raft
