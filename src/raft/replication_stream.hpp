// The sending side of replication, from a leader to one follower.
#pragma once

#include <memory>
#include <optional>

#include "raft/limits.hpp"
#include "raft/log.hpp"
#include "raft/window.hpp"

namespace skylease::raft {

wire::Append make_append(LogPosition previous);

/// Chooses which entries or snapshot chunks to send, and when.
class ReplicationStream {
 public:
  /// Starts after `matched_index`. `state` is the leader's and must outlive the stream.
  ReplicationStream(const PersistentState& state, Index matched_index, Time now);

  void handle_acknowledgement(const wire::Acknowledgement& acknowledgement, Time newest_send_time);
  /// Returns when the next datagram is due, or `infinite_time` if there is nothing to send.
  Time get_next_timer() const;
  /// Returns the position and the data of one datagram. Requires that `get_next_timer()` is due.
  wire::Append take_append(Time now);
  /// The follower needs the entries after this index, now or after its snapshot transfer.
  Index get_retention_index() const;

 private:
  struct OutgoingSnapshot {
    std::shared_ptr<const Snapshot> snapshot;
    SendWindow chunks;

    std::uint32_t get_chunk_count() const;
  };

  bool needs_snapshot() const;
  std::optional<std::uint64_t> find_next_item() const;
  wire::Append take_entries(Index first_index, Time now);
  wire::Append take_chunk(std::uint64_t number, Time now);

  const PersistentState* state_;
  SendWindow entries_;
  std::optional<OutgoingSnapshot> outgoing_;
  Time burst_start_;
  std::size_t burst_size_ = burst_datagram_count;
  std::size_t burst_sent_count_ = 0;
};

}  // namespace skylease::raft
