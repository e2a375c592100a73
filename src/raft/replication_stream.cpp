#include "raft/replication_stream.hpp"

#include "raft/message.hpp"

namespace skylease::raft {

wire::Append make_append(LogPosition previous) {
  wire::Append append;
  append.set_previous_index(previous.index);
  append.set_previous_term(previous.term);
  return append;
}

ReplicationStream::ReplicationStream(const PersistentState& state, Index matched_index, Time now)
    : state_(&state), entries_(matched_index), burst_start_(now) {}

void ReplicationStream::handle_acknowledgement(const wire::Acknowledgement& acknowledgement,
                                               Time newest_send_time) {
  entries_.handle_receipt(acknowledgement.entries(), newest_send_time);
  // Only an acknowledgement starts a transfer, so none is sent to a dead follower.
  if (!needs_snapshot()) {
    outgoing_.reset();
  } else if (get_retention_index() < state_->log.get_base_index()) {
    outgoing_ = {state_->snapshot, SendWindow()};
  } else if (acknowledgement.snapshot_index() == outgoing_->snapshot->position.index) {
    outgoing_->chunks.handle_receipt(acknowledgement.chunks(), newest_send_time);
  } else {
    outgoing_->chunks.handle_receipt(wire::Receipt(), newest_send_time);
  }
}

Time ReplicationStream::get_next_timer() const {
  if (!find_next_item()) return infinite_time;
  return burst_sent_count_ < burst_size_ ? burst_start_ : burst_start_ + batch_interval;
}

wire::Append ReplicationStream::take_append(Time now) {
  if (now >= burst_start_ + batch_interval) {
    // A busy host calls late, and must not lose the bursts that a backlog has missed meanwhile.
    const bool had_backlog = burst_sent_count_ == burst_size_;
    burst_size_ = burst_datagram_count *
                  (had_backlog ? std::min<std::size_t>((now - burst_start_) / batch_interval,
                                                       max_merged_burst_count)
                               : 1);
    burst_start_ = now;
    burst_sent_count_ = 0;
  }
  ++burst_sent_count_;
  const std::uint64_t number = find_next_item().value();
  return needs_snapshot() ? take_chunk(number, now) : take_entries(number, now);
}

Index ReplicationStream::get_retention_index() const {
  return outgoing_ ? outgoing_->snapshot->position.index : entries_.get_contiguous();
}

std::uint32_t ReplicationStream::OutgoingSnapshot::get_chunk_count() const {
  return static_cast<std::uint32_t>(snapshot->data.size() / snapshot_chunk_bytes + 1);
}

bool ReplicationStream::needs_snapshot() const {
  return entries_.get_contiguous() < state_->log.get_base_index();
}

std::optional<std::uint64_t> ReplicationStream::find_next_item() const {
  if (!needs_snapshot()) return entries_.find_next_item(state_->log.get_last_index());
  if (!outgoing_) return std::nullopt;
  return outgoing_->chunks.find_next_item(outgoing_->get_chunk_count());
}

wire::Append ReplicationStream::take_entries(Index first_index, Time now) {
  wire::Append append = make_append(state_->log.get_position(first_index - 1));
  std::size_t message_bytes = message_overhead_bytes;
  for (Index index = first_index; find_next_item() == index; ++index) {
    const Entry& entry = state_->log.get_entry(index);
    message_bytes += get_encoded_bytes(entry);
    if (message_bytes > max_message_bytes) break;
    *append.add_entries() = encode_entry(entry);
    entries_.mark_sent(index, now);
  }
  return append;
}

wire::Append ReplicationStream::take_chunk(std::uint64_t number, Time now) {
  const Snapshot& snapshot = *outgoing_->snapshot;
  wire::Append append = make_append(snapshot.position);
  wire::SnapshotChunk& chunk = *append.mutable_chunk();
  chunk.set_number(static_cast<std::uint32_t>(number));
  chunk.set_chunk_count(outgoing_->get_chunk_count());
  if (snapshot.membership) *chunk.mutable_membership() = encode_membership(*snapshot.membership);
  chunk.set_data(snapshot.data.substr((number - 1) * snapshot_chunk_bytes, snapshot_chunk_bytes));
  outgoing_->chunks.mark_sent(number, now);
  return append;
}

}  // namespace skylease::raft
