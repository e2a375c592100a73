#include "raft/election.hpp"

#include <algorithm>
#include <utility>

#include "raft/limits.hpp"

namespace skylease::raft {
namespace {

/// Concurrent candidates get different terms, so votes cannot split. The best rank gets the
/// highest, except that a joining member skips a round, because it shares its slot.
Term get_candidate_term(Term current_term, const LocalMember& member) {
  const Term count = member.options.member_count;
  const std::size_t slot = member.find_own_slot().value();
  const bool is_joining = member.get_membership().slots[slot] != member.options.member_index;
  return (current_term / count + (is_joining ? 2 : 1)) * count + (count - 1 - slot);
}

}  // namespace

Election::Election(LocalMember& member, Time now) : member_(member) {
  restart_timeout(now);
  if (member.voting) deadline_ += first_contact_grace;
}

void Election::handle_new_term(Time now) {
  vote_available_ = true;
  cast_vote_.reset();
  vote_.reset();
  restart_timeout(now);
}

void Election::handle_leader_contact(std::size_t leader_index, Time now) {
  if (last_leader_index_ != leader_index) {
    previous_leader_index_ = std::exchange(last_leader_index_, leader_index);
    leader_change_time_ = now;
  }
  yielded_ = false;
  contact_time_ = now;
  vote_available_ = false;
  cast_vote_.reset();
  vote_.reset();
  restart_timeout(now);
}

void Election::handle_step_down(std::size_t leader_index, Time now) {
  handle_leader_contact(leader_index, now - election_timeout - member_.overload_extension);
}

void Election::handle_request(std::size_t member_index, const wire::Message& message, Time now) {
  const wire::VoteRequest& request = message.vote_request();
  const LogPosition candidate_position{request.last_term(), request.last_index()};
  const bool has_leader =
      now < contact_time_ + leader_contact_timeout + member_.overload_extension ||
      expects_to_win(now);
  const bool is_behind = candidate_position < member_.get_log().get_last_position();
  bool granted = false;
  if (message.term() < member_.get_term() || (request.pre_vote() && has_leader)) {
    // The refusal still tells the candidate this member's term and status.
  } else if (is_behind) {
    // The candidate may be unable to win, so waiting for it by rank would only add delay.
    if (request.pre_vote() && !vote_) {
      deadline_ =
          std::min(deadline_, std::max(now, contact_time_ + election_timeout) - candidacy_delay_);
    }
  } else if (request.pre_vote()) {
    granted = is_disk_ready();
    if (message.voting() && request.disk_ready()) yield_to_candidate(member_index, now);
  } else if (vote_available_) {
    vote_available_ = false;
    cast_vote_ = {member_index, request.ballot_id(), false};
    return;
  } else {
    granted = cast_vote_ && cast_vote_->sent && cast_vote_->ballot_id == request.ballot_id();
  }
  send_response(member_index, request.ballot_id(), granted, is_behind);
}

void Election::handle_response(std::size_t member_index, const MemberStatus& status,
                               const wire::VoteResponse& response, Time now) {
  if (vote_ && vote_->id == response.ballot_id())
    vote_->first_response_time = std::min(vote_->first_response_time, now);
  // The answer to an earlier ballot can have a membership that a forced recovery has lost.
  const bool is_current = (pre_vote_ && pre_vote_->id == response.ballot_id()) ||
                          (vote_ && vote_->id == response.ballot_id());
  if (const auto slot = member_.find_own_slot(); slot && is_current && response.has_membership()) {
    member_.replaced = response.membership().slots(*slot) > member_.options.member_index;
  }
  if (!response.granted()) return;
  if (pre_vote_ && pre_vote_->id == response.ballot_id()) pre_vote_->grants[member_index] = status;
  if (vote_ && vote_->id == response.ballot_id()) vote_->grants.try_emplace(member_index, status);
}

void Election::start_vote(Time now) {
  pre_vote_grants_ = pre_vote_ ? std::move(pre_vote_->grants) : Grants();
  member_.storage.set_term(get_candidate_term(member_.get_term(), member_));
  vote_available_ = false;
  cast_vote_.reset();
  vote_ = make_ballot(now);
  contact_time_ = now;
  restart_timeout(now);
}

void Election::handle_timer(Time now) {
  const std::size_t own_index = member_.options.member_index;
  send_cast_vote(now);
  if (!member_.find_own_slot()) return vote_.reset();
  if (pre_vote_ ? now >= pre_vote_->start_time + pre_vote_timeout + member_.overload_extension
                : now >= get_vote_time() - pre_vote_lead) {
    pre_vote_ = make_ballot(now);
  }
  if (vote_ && member_.storage.is_term_durable()) vote_->grants[own_index] = member_.get_status();
  if (is_won()) return;
  if (pre_vote_ && is_disk_ready()) {
    pre_vote_->grants[own_index] = member_.get_status();
    if (now >= get_vote_time() && has_quorum(pre_vote_->grants, pre_vote_->grants)) start_vote(now);
  }
  if (pre_vote_) send_requests(*pre_vote_, true, now);
  if (vote_) send_requests(*vote_, false, now);
}

Time Election::get_next_timer(Time now) const {
  if (!member_.find_own_slot()) return now < deadline_ ? deadline_ : infinite_time;
  const Time vote_time = get_vote_time();
  return std::min({pre_vote_ ? pre_vote_->next_request_time : vote_time - pre_vote_lead,
                   now < vote_time ? vote_time : infinite_time,
                   vote_ ? vote_->next_request_time : infinite_time});
}

Time Election::get_vote_time() const {
  const auto is_voter = [](const auto& grant) { return grant.second.voting; };
  const bool yields_to_voters =
      !member_.voting && pre_vote_ &&
      std::cmp_greater_equal(std::ranges::count_if(pre_vote_->grants, is_voter),
                             get_majority_count(member_.options.member_count));
  return deadline_ + candidacy_delay_ + member_.get_timeout_extension() +
         (yields_to_voters ? non_voting_candidacy_delay : 0ms);
}

bool Election::is_won() const { return vote_ && has_quorum(vote_->grants, pre_vote_grants_); }

std::vector<std::uint64_t> Election::list_voter_incarnations() const {
  std::vector<std::uint64_t> incarnations;
  for (const auto& [index, status] : vote_->grants) incarnations.push_back(status.incarnation);
  return incarnations;
}

// The vote has measured a round trip. A fixed grace would delay the step-down of a leader that
// receives no acknowledgement.
Duration Election::get_contact_grace(Time now) const {
  constexpr int round_trip_count = 3;
  return std::clamp<Duration>(
      round_trip_count * (std::min(now, vote_->first_response_time) - vote_->start_time) -
          check_quorum_timeout,
      0ms, first_contact_grace);
}

Election::Ballot Election::make_ballot(Time now) {
  return {member_.random.draw_bits(), now, now, {}};
}

// The members of a joint slot come last, the joining one first.
std::optional<std::size_t> Election::find_order(std::optional<std::size_t> member_index) const {
  const Membership& membership = member_.get_membership();
  const auto slot = member_index ? membership.find_slot(*member_index) : std::nullopt;
  if (!slot || !membership.is_joint_slot(*slot)) return slot;
  return membership.slots.size() + (membership.slots[*slot] == member_index ? 1 : 0);
}

int Election::get_rank(Time now) const {
  const std::size_t own_order = find_order(member_.options.member_index).value_or(0);
  std::size_t rank = own_order;
  if (find_order(last_leader_index_).value_or(own_order) < own_order) --rank;
  if (const std::optional<std::size_t> order = find_order(get_replaced_leader(now))) {
    if (*order < own_order) --rank;
    if (*order == own_order) rank = std::max(rank, member_.options.member_count - 2);
  }
  return static_cast<int>(rank);
}

Duration Election::scale_interval(Duration interval) const {
  return interval + interval * member_.overload_extension.count() / election_timeout.count();
}

void Election::restart_timeout(Time now) {
  deadline_ = now + election_timeout + get_rank(now) * scale_interval(rank_delay);
  pre_vote_.reset();
}

// If this member won first, the better-ranked candidate's higher term would depose it. Yielding
// only once keeps a candidate that sends but cannot receive from blocking the election.
void Election::yield_to_candidate(std::size_t candidate_index, Time now) {
  if (yielded_ || find_order(candidate_index) > find_order(member_.options.member_index) ||
      candidate_index == last_leader_index_) {
    return;
  }
  yielded_ = true;
  pre_vote_.reset();
  deadline_ = now + election_timeout;
}

bool Election::is_disk_ready() const {
  return member_.storage.is_term_durable() && !member_.storage.is_failing();
}

// Equal incarnations in `earlier_grants` and `grants` were all running between the two ballots,
// which a unanimous quorum requires.
bool Election::has_quorum(const Grants& grants, const Grants& earlier_grants) const {
  Tally tally(member_.get_membership());
  for (const auto& [index, status] : grants) tally.add_member(index, status);
  if (member_.voting && tally.get_majority_value() > 0) return true;
  const auto get_incarnation = [](const auto& grant) { return grant.second.incarnation; };
  return tally.get_unanimous_value() > 0 &&
         std::ranges::equal(grants, earlier_grants, {}, get_incarnation, get_incarnation);
}

void Election::send_cast_vote(Time now) {
  if (!cast_vote_ || cast_vote_->sent || !member_.storage.is_term_durable()) return;
  cast_vote_->sent = true;
  contact_time_ = now;
  restart_timeout(now);
  send_response(cast_vote_->candidate_index, cast_vote_->ballot_id, true, /*is_behind=*/false);
}

void Election::send_requests(Ballot& ballot, bool pre_vote, Time now) {
  if (now < ballot.next_request_time) return;
  ballot.next_request_time = now + scale_interval(vote_retransmit_interval);
  const LogPosition position = member_.get_log().get_last_position();
  wire::Message message;
  wire::VoteRequest& request = *message.mutable_vote_request();
  request.set_ballot_id(ballot.id);
  request.set_pre_vote(pre_vote);
  request.set_disk_ready(is_disk_ready());
  request.set_last_index(position.index);
  request.set_last_term(position.term);
  for (const std::size_t index : member_.get_membership().list_members()) {
    if (index != member_.options.member_index && !ballot.grants.contains(index)) {
      member_.send_message(index, message);
    }
  }
}

void Election::send_response(std::size_t member_index, std::uint64_t ballot_id, bool granted,
                             bool is_behind) {
  wire::Message message;
  message.mutable_vote_response()->set_ballot_id(ballot_id);
  message.mutable_vote_response()->set_granted(granted);
  // A replaced member lacks the entry that removed it. A newer log follows a forced recovery.
  if (const Membership& committed = member_.get_committed_membership();
      is_behind && !committed.contains(member_index)) {
    *message.mutable_vote_response()->mutable_membership() = encode_membership(committed);
  }
  member_.send_message(member_index, std::move(message));
}

}  // namespace skylease::raft
