#include "raft/follower.hpp"

#include <algorithm>
#include <utility>

namespace skylease::raft {

// Committed entries match every later leader's, so no search for the common prefix is needed. The
// exception is a forced recovery; see `contradicts_committed_log`.
Follower::Follower(LocalMember& member, std::size_t leader_index, Time now)
    : member_(member),
      leader_index_(leader_index),
      entries_(member.get_commit_index()),
      next_acknowledgement_time_(now) {}

bool Follower::contradicts_committed_log(const wire::Append& append) const {
  const Log& log = member_.get_log();
  const LogPosition base = log.get_position(log.get_base_index());
  const auto is_contradiction = [&](LogPosition position) {
    if (position.index < base.index) return position.term > base.term;
    return position.index <= member_.get_commit_index() && !log.contains_position(position);
  };
  Index index = append.previous_index();
  if (is_contradiction({append.previous_term(), index})) return true;
  for (const wire::Entry& entry : append.entries()) {
    if (is_contradiction({entry.term(), ++index})) return true;
  }
  return false;
}

void Follower::handle_append(const wire::Append& append) {
  acknowledgement_pending_ = true;
  has_progress_ |= append.round() > round_ || append.entries_size() > 0 || append.has_chunk();
  timestamp_us_ = std::max(timestamp_us_, append.timestamp_us());
  round_ = std::max(round_, append.round());
  leader_commit_index_ = std::max(leader_commit_index_, append.commit_index());

  const LogPosition previous{append.previous_term(), append.previous_index()};
  match_position(previous);
  if (append.has_chunk()) receive_chunk(previous, append.chunk());
  Index index = previous.index;
  for (const wire::Entry& entry : append.entries()) {
    entries_.insert_item(++index, decode_entry(entry));
    if (index <= member_.get_commit_index()) match_position({entry.term(), index});
  }
  store_contiguous_entries();

  const Index matched_index = entries_.get_contiguous();
  if (incoming_ && incoming_->snapshot.position.index <= matched_index) incoming_.reset();
  member_.storage.raise_commit_index(std::min(leader_commit_index_, matched_index));
  if (append.promoted_incarnation() == member_.incarnation) member_.accept_promotion();
}

void Follower::handle_timer(Time now) {
  // A sync is reported at once, because a commit waits for it.
  if (now < get_next_timer() && get_durable_index() == acknowledged_index_) return;
  acknowledgement_pending_ = false;
  next_acknowledgement_time_ = now + batch_interval;
  const bool is_keepalive = !std::exchange(has_progress_, false) && member_.voting &&
                            acknowledged_index_ == get_durable_index();
  acknowledged_index_ = get_durable_index();

  wire::Message message;
  wire::Acknowledgement& acknowledgement = *message.mutable_acknowledgement();
  acknowledgement.set_timestamp_us(timestamp_us_);
  acknowledgement.set_round(round_);
  acknowledgement.set_declines_leadership(member_.declines_leadership);
  acknowledgement.set_durable_index(acknowledged_index_);
  if (incoming_) {
    // A datagram has room for one bitmap.
    acknowledgement.mutable_entries()->set_contiguous(entries_.get_contiguous());
    acknowledgement.set_snapshot_index(incoming_->snapshot.position.index);
    *acknowledgement.mutable_chunks() = incoming_->chunks.make_receipt();
  } else {
    *acknowledgement.mutable_entries() = entries_.make_receipt();
  }
  member_.send_message(leader_index_, std::move(message), is_keepalive);
}

Time Follower::get_next_timer() const {
  return acknowledgement_pending_ ? next_acknowledgement_time_ : infinite_time;
}

void Follower::match_position(LogPosition position) {
  if (!member_.get_log().contains_position(position)) return;
  entries_.skip_through(position.index);
  is_match_verified_ |= position.index == entries_.get_contiguous();
}

void Follower::receive_chunk(LogPosition position, const wire::SnapshotChunk& chunk) {
  if (position.index <= entries_.get_contiguous()) return;
  if (!incoming_ || incoming_->snapshot.position < position) {
    incoming_ = {
        {position, {}, read_membership(chunk)}, chunk.chunk_count(), ReceiveWindow<std::string>()};
  }
  if (incoming_->snapshot.position != position) return;

  incoming_->chunks.insert_item(chunk.number(), chunk.data());
  while (const auto data = incoming_->chunks.pop_item()) incoming_->snapshot.data += *data;
  if (incoming_->chunks.get_contiguous() == incoming_->chunk_count) {
    member_.storage.install_snapshot(std::move(incoming_->snapshot));
    incoming_.reset();
    match_position(position);
  }
}

void Follower::store_contiguous_entries() {
  while (auto entry = entries_.pop_item()) {
    const Index index = entries_.get_contiguous();
    if (member_.get_log().contains_position({entry->term, index})) continue;
    member_.storage.truncate_after(index - 1);
    member_.storage.append_entry(std::move(*entry));
  }
}

Index Follower::get_durable_index() const {
  if (!is_match_verified_) return 0;
  return std::min(entries_.get_contiguous(), member_.storage.get_durable_index());
}

}  // namespace skylease::raft
