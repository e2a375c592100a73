#include "raft/leader.hpp"

#include <algorithm>
#include <utility>

namespace skylease::raft {

Leader::Leader(LocalMember& member, ConfirmationRounds& rounds, Time now, Duration contact_grace,
               std::vector<std::uint64_t> voter_incarnations)
    : member_(member),
      rounds_(rounds),
      start_time_(now),
      term_start_index_(member.get_log().get_last_index() + 1),
      newest_barrier_index_(term_start_index_),
      voter_incarnations_(std::move(voter_incarnations)),
      last_heartbeat_time_(now),
      next_heartbeat_time_(now) {
  update_peers(now, now + contact_grace);
  const bool is_forced = member.get_membership() != member.get_membership(term_start_index_ - 1);
  member.storage.append_entry(
      {member.get_term(),
       {},
       is_forced ? std::make_shared<Membership>(member.get_membership()) : nullptr});
}

bool Leader::has_quorum_contact(Time now) const {
  Tally tally(member_.get_membership());
  tally.add_member(member_.options.member_index, member_.get_status());
  for (const Peer& peer : peers_) {
    if (peer.is_responsive(now - member_.get_timeout_extension()))
      tally.add_member(peer.member_index, peer.status);
  }
  return tally.has_quorum();
}

bool Leader::has_spare_voter(Time now) const {
  const Membership& membership = member_.get_membership();
  return std::ranges::all_of(membership.list_members(), [&](std::size_t failed_index) {
    Tally tally(membership);
    const auto add_voter = [&](std::size_t index, const MemberStatus& status, bool has_slow_syncs) {
      if (index != failed_index && !has_slow_syncs) tally.add_member(index, status);
    };
    add_voter(member_.options.member_index, member_.get_status(), has_slow_syncs_);
    for (const Peer& peer : peers_) {
      if (peer.is_responsive(now) && peer.durable_index >= overdue_index_)
        add_voter(peer.member_index, peer.status, peer.has_slow_syncs);
    }
    return tally.get_majority_value() > 0;
  });
}

Index Leader::get_retention_index(Time now) const {
  Index index = member_.get_log().get_last_index();
  for (const Peer& peer : peers_) {
    if (now < peer.contact_time + retention_timeout) {
      index = std::min(index, peer.stream.get_retention_index());
    }
  }
  return index;
}

std::uint64_t Leader::request_confirmation() {
  next_heartbeat_time_ = std::min(next_heartbeat_time_, last_heartbeat_time_ + batch_interval);
  return ++rounds_.requested;
}

bool Leader::start_transfer(std::size_t member_index, Time now) {
  const Membership& membership = member_.get_membership();
  const std::optional<std::size_t> slot = membership.find_slot(member_index);
  if (!slot || !find_peer(member_index) || membership.is_joint_slot(*slot)) return false;
  const Peer& peer = get_peer(member_index);
  // A successor with a slow or full disk must not block one that is ready.
  const bool is_preferred =
      !transfer_ || (has_synced_log(peer) && !has_synced_log(get_peer(transfer_->member_index)));
  if (!is_preferred || !peer.status.voting || !peer.can_succeed(now)) return false;
  transfer_ = {member_index, now + transfer_timeout};
  next_heartbeat_time_ = now;
  return true;
}

void Leader::resign_leadership(bool is_required, Time now) {
  for (const bool accepts_declining : {false, true}) {
    for (const std::size_t index : member_.get_membership().slots) {
      // A transfer blocks proposals, so it is not repeated to a member whose disk makes no
      // progress.
      const Peer* const peer = find_peer(index);
      if (peer && (accepts_declining || !peer->declines_leadership) &&
          peer->durable_index >= peer->failed_transfer_index)
        start_transfer(index, now);
    }
    if (transfer_ || !is_required) return;
  }
}

void Leader::request_replacement(Replacement replacement, Time now) {
  const auto [slot, member_index] = replacement;
  const Membership& membership = member_.get_membership();
  const bool is_joint = membership.is_joint_slot(slot);
  if (member_index <= (is_joint ? membership.joining->member_index : membership.slots.at(slot)))
    return;
  learners_[slot] = std::max(learners_[slot], member_index);
  update_peers(now, now);
}

void Leader::announce_step_down(Time now) {
  wire::Append append = make_append(member_.get_log().get_last_position());
  append.set_stepped_down(true);
  for (const Peer& peer : peers_) send_append(peer, append, now);
}

void Leader::handle_acknowledgement(std::size_t member_index, const MemberStatus& status,
                                    const wire::Acknowledgement& acknowledgement, Time now) {
  const Index last_index = member_.get_log().get_last_index();
  const Index matched_index = acknowledgement.entries().contiguous();
  const Time send_time = start_time_ + Duration(acknowledgement.timestamp_us());
  if (matched_index > last_index || acknowledgement.round() > rounds_.requested ||
      send_time > now || !find_peer(member_index)) {
    return;
  }

  Peer& peer = get_peer(member_index);
  if (status.incarnation != peer.status.incarnation) {
    // Incarnations have no order, but only the running one keeps answering newer datagrams.
    if (send_time <= peer.newest_send_time) return;
    adopt_incarnation(peer, status, matched_index, now);
  }
  if (send_time > peer.newest_send_time) {
    peer.newest_send_time = send_time;
    peer.contact_time = now;
    peer.declines_leadership = acknowledgement.declines_leadership();
  }
  // Each field is monotonic within an incarnation, so the order of arrival does not matter.
  peer.status.voting |= status.voting;
  peer.status.data_lost &= status.data_lost;
  peer.durable_index = std::max(peer.durable_index, acknowledgement.durable_index());
  peer.round = std::max(peer.round, acknowledgement.round());
  peer.stream.handle_acknowledgement(acknowledgement, send_time);
}

void Leader::handle_timer(Time now) {
  if (transfer_ &&
      (now >= transfer_->deadline || !get_peer(transfer_->member_index).can_succeed(now))) {
    get_peer(transfer_->member_index).failed_transfer_index = member_.get_log().get_last_index();
    transfer_.reset();
  }
  // A successor that lacks the last entry would not get this member's vote.
  if (needs_barrier() && !transfer_) member_.storage.append_entry({member_.get_term(), {}});
  advance_commit_index();
  if (is_caught_up(member_.storage.get_durable_index(), term_start_index_)) {
    member_.accept_promotion();
  }
  advance_confirmed_round();
  if (!transfer_) advance_membership(now);
  if (now >= next_sync_check_time_) check_syncs(now);

  const bool heartbeat_due = now >= next_heartbeat_time_;
  if (heartbeat_due) {
    last_heartbeat_time_ = now;
    next_heartbeat_time_ = now + heartbeat_interval;
  }
  for (Peer& peer : peers_) {
    if (heartbeat_due && now < peer.stream.get_next_timer()) {
      send_append(peer, make_append(member_.get_log().get_last_position()), now);
    }
    while (now >= peer.stream.get_next_timer()) {
      send_append(peer, peer.stream.take_append(now), now);
    }
  }
}

Time Leader::get_next_timer() const {
  Time timer = next_heartbeat_time_;
  for (const Peer& peer : peers_) timer = std::min(timer, peer.stream.get_next_timer());
  return timer;
}

Leader::Peer* Leader::find_peer(std::size_t member_index) {
  const auto found = std::ranges::find(peers_, member_index, &Peer::member_index);
  return found == peers_.end() ? nullptr : &*found;
}

void Leader::check_syncs(Time now) {
  const Index last_index = member_.get_log().get_last_index();
  bool needs_probe = false;
  std::size_t timely_count = 0;
  const auto check_member = [&](bool& has_slow_syncs, Index durable_index) {
    if (checked_index_ > overdue_index_) has_slow_syncs = durable_index < checked_index_;
    needs_probe |= has_slow_syncs && durable_index == last_index;
    timely_count += !has_slow_syncs;
  };
  check_member(has_slow_syncs_, member_.storage.get_durable_index());
  for (Peer& peer : peers_) {
    if (peer.is_responsive(now)) check_member(peer.has_slow_syncs, peer.durable_index);
  }
  const bool is_idle = last_index == checked_index_;
  if (!is_idle) slow_majority_probe_time_ = now + slow_majority_probe_interval;
  if (needs_probe && is_idle && !transfer_ &&
      (2 * timely_count > peers_.size() + 1 || now >= slow_majority_probe_time_))
    member_.storage.append_entry({member_.get_term(), {}});
  overdue_index_ = std::exchange(checked_index_, member_.get_log().get_last_index());
  next_sync_check_time_ = now + sync_check_interval;
}

void Leader::update_peers(Time now, Time contact_time) {
  MemberIndexes indexes = member_.get_membership().list_members();
  for (const auto& [slot, index] : learners_) indexes.push_back(index);
  std::erase_if(peers_, [&](const Peer& peer) {
    return std::count(indexes.begin(), indexes.end(), peer.member_index) == 0;
  });
  for (const std::size_t index : indexes) {
    if (index == member_.options.member_index || find_peer(index)) continue;
    // Until a follower answers, assume that it has all entries of earlier terms.
    peers_.push_back(
        {index, {member_.storage.get_state(), term_start_index_ - 1, now}, contact_time});
  }
}

// Each step waits until the previous one, and an entry of this term, are committed.
void Leader::advance_membership(Time now) {
  const Membership& current = member_.get_membership();
  if ((!current.joining && learners_.empty()) || member_.get_commit_index() < term_start_index_ ||
      current != member_.get_committed_membership()) {
    return;
  }
  if (current.joining) {
    Membership next{current.slots};
    const std::size_t replaced_index =
        std::exchange(next.slots[current.joining->slot], current.joining->member_index);
    if (replaced_index == member_.options.member_index)
      return resign_leadership(/*is_required=*/true, now);
    return append_membership(std::move(next), now);
  }
  for (auto [slot, index] : learners_) {
    const Peer& peer = get_peer(index);
    if (!peer.status.voting || !peer.can_succeed(now) ||
        peer.durable_index + max_backlog_entry_count < member_.get_commit_index()) {
      continue;
    }
    learners_.erase(slot);
    return append_membership({current.slots, Replacement{slot, index}}, now);
  }
}

// A replaced member never receives the entry that removes it. With the newer log it would refuse
// its vote to candidates that still need it, and could not campaign itself.
void Leader::append_membership(Membership membership, Time now) {
  member_.storage.append_entry(
      {member_.get_term(), {}, std::make_shared<Membership>(std::move(membership))});
  update_peers(now, now);
}

void Leader::adopt_incarnation(Peer& peer, const MemberStatus& status, Index matched_index,
                               Time now) {
  // A first answer that bears out the initial assumption leaves the entries in flight valid.
  if (peer.status.incarnation != 0 || matched_index < term_start_index_ - 1) {
    peer.stream = ReplicationStream(member_.storage.get_state(), matched_index, now);
  }
  peer.status = status;
  peer.durable_index = 0;
  peer.round = 0;
  // The term's first entry was appended after this member had seen the incarnations of its voters.
  if (std::ranges::count(voter_incarnations_, status.incarnation) > 0) {
    peer.barrier_index = term_start_index_;
    return;
  }
  peer.barrier_index = newest_barrier_index_ = member_.get_log().get_last_index() + 1;
  min_unanimous_round_ = rounds_.requested + 1;
  // Without a voting majority, only a later round can confirm those that are pending.
  if (rounds_.confirmed < rounds_.requested) request_confirmation();
}

// Any entry can serve as a barrier, but a restarted member must also rejoin an idle group.
bool Leader::needs_barrier() const {
  const auto is_recovering = [](const Peer& peer) {
    return peer.status.incarnation != 0 && !peer.status.voting;
  };
  return member_.get_log().get_last_index() < newest_barrier_index_ &&
         (!member_.voting || std::ranges::any_of(peers_, is_recovering));
}

// While a member is not voting, only a majority without it or the whole group can commit its
// barrier. No candidate that holds its forgotten vote has that entry, so none of them can win.
bool Leader::is_caught_up(Index durable_index, Index barrier_index) const {
  return std::min(durable_index, member_.get_commit_index()) >= barrier_index;
}

bool Leader::has_synced_log(const Peer& peer) const {
  return peer.durable_index == member_.get_log().get_last_index();
}

bool Leader::is_ready_successor(const Peer& peer) const {
  return transfer_ && transfer_->member_index == peer.member_index && has_synced_log(peer);
}

void Leader::advance_commit_index() {
  // The leader is one member among others, so followers can commit without its disk.
  Tally tally(member_.get_membership());
  tally.add_member(member_.options.member_index, member_.get_status(),
                   member_.storage.get_durable_index());
  for (const Peer& peer : peers_)
    tally.add_member(peer.member_index, peer.status, peer.durable_index);

  // An entry of an earlier term can be overwritten even when a majority stores it.
  if (const Index index = tally.get_majority_value(); index >= term_start_index_) {
    member_.storage.raise_commit_index(index);
  }
  if (const Index index = tally.get_unanimous_value(); index >= newest_barrier_index_) {
    member_.storage.raise_commit_index(index);
  }
}

void Leader::advance_confirmed_round() {
  if (rounds_.confirmed == rounds_.requested) return;
  Tally tally(member_.get_membership());
  tally.add_member(member_.options.member_index, member_.get_status(), rounds_.requested);
  for (const Peer& peer : peers_) tally.add_member(peer.member_index, peer.status, peer.round);
  rounds_.confirmed = std::max(rounds_.confirmed, tally.get_majority_value());
  if (const std::uint64_t round = tally.get_unanimous_value(); round >= min_unanimous_round_) {
    rounds_.confirmed = std::max(rounds_.confirmed, round);
  }
}

void Leader::send_append(const Peer& peer, wire::Append append, Time now) {
  append.set_timestamp_us((now - start_time_).count());
  append.set_round(rounds_.requested);
  append.set_commit_index(member_.get_commit_index());
  append.set_timeout_extension_ms(member_.timeouts.get_own_extension(now) / 1ms);
  if (!peer.status.voting && is_caught_up(peer.durable_index, peer.barrier_index)) {
    append.set_promoted_incarnation(peer.status.incarnation);
  }
  append.set_transfer_leadership(is_ready_successor(peer));
  // An entry that this leader appended before the vote request arrives would void the vote.
  if (append.transfer_leadership() && !std::exchange(transfer_->is_announced, true))
    transfer_->deadline = std::max(transfer_->deadline, now + expected_vote_duration);
  const bool is_keepalive = peer.status.voting && peer.can_succeed(now) && has_synced_log(peer) &&
                            peer.round == rounds_.requested && !transfer_ && !append.stepped_down();
  wire::Message message;
  *message.mutable_append() = std::move(append);
  member_.send_message(peer.member_index, std::move(message), is_keepalive);
}

}  // namespace skylease::raft
