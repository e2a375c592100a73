#include "raft/replica.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/errors.hpp"
#include "raft/applier.hpp"
#include "raft/election.hpp"
#include "raft/follower.hpp"
#include "raft/group_view.hpp"
#include "raft/leader.hpp"

namespace skylease::raft {

/// Routes events to the roles and switches between them. At most one of `leader` and `follower` is
/// set, and neither outlives its term.
struct Replica::State {
  State(const Options& options, const DiskImage& disk, Host& host, Time now)
      : member(options, disk, host, now),
        election(member, now),
        applier(member),
        last_event_time(now) {
    if (member.voting && options.member_index == 0) {
      leader.emplace(member, rounds, now, first_contact_grace);
    }
  }

  bool is_peer(std::size_t member_index) const {
    return member_index <= max_member_index && member_index != member.options.member_index;
  }

  void raise_term(Term term, Time now);
  void dispatch_message(std::size_t sender_index, const wire::Message& message, Time now);
  void handle_append(std::size_t sender_index, const wire::Message& message, Time now);
  void advance_roles(Time now);
  void finish_event(Time now);

  LocalMember member;
  Election election;
  Applier applier;
  GroupView group_view;
  ConfirmationRounds rounds;
  std::optional<Leader> leader;
  std::optional<Follower> follower;
  Time last_event_time;
  /// Its leader has stepped down, so its reordered heartbeats must not delay the election.
  std::optional<Term> abandoned_term;
};

void Replica::State::raise_term(Term term, Time now) {
  if (term <= member.get_term()) return;
  member.storage.set_term(term);
  leader.reset();
  follower.reset();
  election.handle_new_term(now);
}

void Replica::State::dispatch_message(std::size_t sender_index, const wire::Message& message,
                                      Time now) {
  const MemberStatus status = get_sender_status(message);
  group_view.record_status(sender_index, status, now);
  // A follower hears only one member, so losses explain a longer silence for it.
  std::optional<Duration> min_silence;
  if (message.has_append()) min_silence = election_timeout;
  if (leader) min_silence = leader_contact_timeout;
  member.timeouts.handle_message(min_silence, now);
  raise_term(message.term(), now);
  if (message.has_append()) {
    handle_append(sender_index, message, now);
  } else if (message.has_vote_request()) {
    election.handle_request(sender_index, message, now);
  } else if (message.has_vote_response()) {
    election.handle_response(sender_index, status, message.vote_response(), now);
  } else if (message.has_acknowledgement() && leader && message.term() == member.get_term()) {
    leader->handle_acknowledgement(sender_index, status, message.acknowledgement(), now);
  }
}

void Replica::State::handle_append(std::size_t sender_index, const wire::Message& message,
                                   Time now) {
  if (message.term() < member.get_term()) {
    wire::Message reply;
    reply.mutable_stale_term();
    member.send_message(sender_index, std::move(reply));
    return;
  }
  // A term has one leader, so only a malformed message can name a second.
  if (leader || (follower && follower->get_leader_index() != sender_index)) return;
  if (message.term() == abandoned_term) return;
  if (message.append().stepped_down()) {
    abandoned_term = message.term();
    follower.reset();
    return election.handle_step_down(sender_index, now);
  }
  if (std::exchange(member.replaces_founding_members, false)) member.forced_term = 0;
  if (!follower) follower.emplace(member, sender_index, now);
  if (follower->contradicts_committed_log(message.append())) {
    spdlog::warn(
        "the log through index {} contradicts that of term {}, which follows a recovery; "
        "discarding it",
        member.get_commit_index(), message.term());
    member.discard_log();
    applier.reset_state();
    follower.emplace(member, sender_index, now);
  }
  member.timeouts.handle_leader_extension(1ms * message.append().timeout_extension_ms(), now);
  election.handle_leader_contact(sender_index, now);
  follower->handle_append(message.append());
  if (message.append().transfer_leadership() && member.voting && member.find_own_slot()) {
    follower.reset();
    election.start_vote(now);
  }
}

void Replica::State::advance_roles(Time now) {
  if (leader && !leader->has_quorum_contact(now) && !member.timeouts.has_just_stalled(now)) {
    leader->announce_step_down(now);
    leader.reset();
  }
  if (!leader) {
    const Term previous_term = member.get_term();
    election.handle_timer(now);
    if (member.get_term() != previous_term) follower.reset();
    if (election.is_won()) {
      leader.emplace(member, rounds, now, election.get_contact_grace(now),
                     election.list_voter_incarnations());
    }
  }
  if (leader) {
    election.handle_leader_contact(member.options.member_index, now);
    leader->handle_timer(now);
  }
  if (follower) follower->handle_timer(now);
}

void Replica::State::finish_event(Time now) {
  last_event_time = now;
  member.timeouts.begin_step(member.find_own_slot().has_value(), now);
  const Duration extension = member.timeouts.get_extension(now);
  if (std::exchange(member.overload_extension, extension) == 0ms && extension > 0ms)
    spdlog::info("this replica or its leader is overloaded; elections wait {} ms longer",
                 extension / 1ms);
  advance_roles(now);
  applier.apply_committed_entries();
  if (applier.is_compaction_due() && member.host.prepare_snapshot()) {
    applier.compact_log(leader ? leader->get_retention_index(now) : applier.get_applied_index());
  }
  member.storage.flush_changes(now);
  group_view.record_status(member.options.member_index, member.get_status(), now);
}

Replica::Replica(Options options, const DiskImage& disk, Host& host, Time now)
    : state_(std::make_unique<State>(options, disk, host, now)) {}

Replica::~Replica() = default;

bool Replica::handle_message(std::size_t member_index, std::string_view payload, Time now) {
  const auto message = parse_message(payload);
  if (!message || !state_->is_peer(member_index) ||
      !has_slot_count(*message, state_->member.options.member_count))
    return false;
  state_->dispatch_message(member_index, *message, now);
  state_->finish_event(now);
  return true;
}

void Replica::handle_timer(Time now) { state_->finish_event(now); }

Time Replica::get_next_timer() const {
  const State& state = *state_;
  if (state.applier.get_applied_index() < state.member.get_commit_index()) {
    return state.last_event_time;
  }
  const Time timer =
      std::min({state.member.storage.get_next_timer(), state.member.timeouts.get_next_timer(),
                state.leader ? state.leader->get_next_timer()
                             : state.election.get_next_timer(state.last_event_time),
                state.follower ? state.follower->get_next_timer() : infinite_time});
  return std::max(timer, state.last_event_time);
}

void Replica::handle_write_result(std::uint64_t write_id, bool succeeded, Time now) {
  state_->member.storage.handle_write_result(write_id, succeeded, now);
  state_->finish_event(now);
}

bool Replica::is_leader() const { return state_->leader.has_value(); }

bool Replica::is_ready() const {
  return is_leader() &&
         state_->applier.get_applied_index() >= state_->leader->get_term_start_index();
}

bool Replica::is_candidate() const {
  return state_->election.expects_to_win(state_->last_event_time);
}

bool Replica::has_applied_earlier_terms() const {
  if (!is_leader()) return false;
  for (Index index = state_->applier.get_applied_index() + 1;
       index < state_->leader->get_term_start_index(); ++index) {
    if (!state_->member.get_log().get_entry(index).data.empty()) return false;
  }
  return true;
}

std::vector<std::string_view> Replica::list_unapplied_entries() const {
  std::vector<std::string_view> entries;
  const Log& log = state_->member.get_log();
  for (Index index = state_->applier.get_applied_index() + 1; index <= log.get_last_index();
       ++index) {
    if (!log.get_entry(index).data.empty()) entries.emplace_back(log.get_entry(index).data);
  }
  return entries;
}

bool Replica::is_voting() const { return state_->member.voting; }

bool Replica::has_spare_voter() const {
  return is_leader() && state_->leader->has_spare_voter(state_->last_event_time);
}

Duration Replica::get_timeout_extension() const { return state_->member.get_timeout_extension(); }

Term Replica::get_term() const { return state_->member.get_term(); }

std::optional<std::size_t> Replica::get_leader() const {
  if (is_leader()) return state_->member.options.member_index;
  if (!state_->follower || state_->member.replaced ||
      state_->election.is_campaigning(state_->last_event_time) ||
      state_->election.has_timed_out_without_slot(state_->last_event_time))
    return std::nullopt;
  return state_->follower->get_leader_index();
}

std::optional<std::size_t> Replica::get_replaced_leader() const {
  return state_->election.get_replaced_leader(state_->last_event_time);
}

bool Replica::can_propose() const {
  const LocalMember& member = state_->member;
  return is_ready() && !state_->leader->is_transferring() &&
         member.get_log().get_last_index() - member.get_commit_index() < max_backlog_entry_count;
}

void Replica::propose_entry(std::string entry, Time now) {
  SKYLEASE_ASSERT(is_leader() && !entry.empty() && entry.size() <= max_entry_bytes);
  state_->last_event_time = now;
  state_->member.storage.append_entry({get_term(), std::move(entry)});
}

std::uint64_t Replica::request_confirmation(Time now) {
  SKYLEASE_ASSERT(is_leader());
  state_->last_event_time = now;
  return state_->leader->request_confirmation();
}

std::uint64_t Replica::get_confirmed_round() const { return state_->rounds.confirmed; }

bool Replica::transfer_leadership(std::size_t member_index, Time now) {
  return is_leader() && state_->leader->start_transfer(member_index, now);
}

void Replica::resign_leadership(Time now) {
  if (is_leader()) state_->leader->resign_leadership(/*is_required=*/false, now);
}

void Replica::request_replacement(Replacement replacement, Time now) {
  if (is_ready()) state_->leader->request_replacement(replacement, now);
}

// A candidate is an initial member, and so is in every earlier membership. The first commit needs
// all members, and none of them then votes for an empty log, so only one membership commits.
void Replica::set_founding_membership(const Membership& membership) {
  LocalMember& member = state_->member;
  const std::size_t own_index = member.options.member_index;
  if (!member.options.is_group_unused || member.forced_term > initial_term ||
      own_index >= member.options.member_count || !membership.contains(own_index))
    return;
  member.forced_membership = membership;
  member.forced_term = initial_term;
}

// A candidate that is not voting needs every member, and those that it keeps are a majority of the
// membership in its log. A leader's message ends this, before the replica can become voting.
void Replica::replace_founding_members(const Membership& membership) {
  LocalMember& member = state_->member;
  const LogPosition position = member.get_log().get_last_position();
  if (member.voting || get_leader() || position.index == 0 ||
      (position.term < member.forced_term && !member.replaces_founding_members))
    return;
  const Membership& logged = member.get_membership(position.index);
  const auto kept_count = std::ranges::count_if(
      logged.slots, [&](std::size_t index) { return membership.contains(index); });
  // An outdated caller can lack a replacement that the log has.
  const bool is_later =
      std::ranges::equal(logged.slots, membership.slots, std::less_equal()) &&
      (!logged.joining || logged.joining->member_index <= membership.slots[logged.joining->slot]);
  if (logged == membership || !is_later || !membership.contains(member.options.member_index) ||
      std::cmp_less(kept_count, get_majority_count(logged.slots.size())))
    return;
  member.forced_membership = membership;
  member.forced_term = position.term + 1;
  member.replaces_founding_members = true;
}

bool Replica::is_member() const { return state_->member.find_own_slot().has_value(); }

const Membership& Replica::get_membership() const { return state_->member.get_membership(); }

const Membership& Replica::get_committed_membership() const {
  return state_->member.get_committed_membership();
}

void Replica::set_candidacy_delay(Duration delay) {
  state_->election.set_candidacy_delay(delay);
  state_->member.declines_leadership = delay > Duration::zero();
}

void Replica::force_recovery(Term min_term, bool is_voting, const Membership& membership,
                             Time now) {
  LocalMember& member = state_->member;
  SKYLEASE_ASSERT(membership.slots.size() == member.options.member_count);
  member.forced_membership = membership;
  member.forced_term = min_term;
  member.replaces_founding_members = false;
  member.replaced = false;
  member.voting = is_voting;
  member.storage.clear_data_lost();
  state_->raise_term(min_term, now);
  state_->finish_event(now);
}

void Replica::raise_term(Term min_term, Time now) {
  state_->raise_term(min_term, now);
  state_->finish_event(now);
}

std::pair<Term, std::uint64_t> Replica::get_last_position() const {
  const LogPosition position = state_->member.get_log().get_last_position();
  return {position.term, position.index};
}

bool Replica::is_disk_failing() const { return state_->member.storage.is_failing(); }

bool Replica::is_disk_stalled() const {
  return state_->member.storage.is_stalled(state_->last_event_time);
}

bool Replica::is_data_lost() const { return state_->member.storage.is_data_lost(); }

void Replica::step_down(Time now) {
  if (!is_leader()) return;
  state_->leader->announce_step_down(now);
  state_->leader.reset();
  state_->election.handle_step_down(state_->member.options.member_index, now);
}

std::string Replica::describe_status() const {
  const LocalMember& member = state_->member;
  if (member.replaced) return "replaced by another member";
  const auto leader_index = get_leader();
  std::string role = is_leader() ? "leader" : "no leader";
  if (leader_index && !is_leader()) role = fmt::format("follower of member {}", *leader_index);
  std::string status = fmt::format("{} in term {}, last index {}, synced {}, committed {}", role,
                                   get_term(), member.get_log().get_last_index(),
                                   member.storage.get_durable_index(), member.get_commit_index());
  if (member.storage.is_data_lost()) status += "; log was missing or corrupt";
  if (member.storage.is_failing()) status += "; disk writes are failing";
  if (!member.voting) status += "; not voting until caught up";
  if (is_leader() && !is_ready()) status += "; waiting for a quorum to sync the term's first entry";
  if (!is_member()) return status + "; not a member yet";
  if (!leader_index)
    status +=
        "; " + state_->group_view.describe_wait(member.get_membership(), state_->last_event_time);
  return status;
}

}  // namespace skylease::raft
