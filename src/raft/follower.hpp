// The receiving side of replication, for one leader and term.
#pragma once

#include <optional>
#include <string>

#include "raft/local_member.hpp"
#include "raft/window.hpp"

namespace skylease::raft {

class Follower {
 public:
  Follower(LocalMember& member, std::size_t leader_index, Time now);

  std::size_t get_leader_index() const { return leader_index_; }
  /// Whether the leader has another entry at an index that this member knows as committed. Only a
  /// forced recovery without this member causes that.
  bool contradicts_committed_log(const wire::Append& append) const;
  void handle_append(const wire::Append& append);
  /// Sends an acknowledgement if one is due.
  void handle_timer(Time now);
  Time get_next_timer() const;

 private:
  struct IncomingSnapshot {
    Snapshot snapshot;
    std::uint32_t chunk_count;
    ReceiveWindow<std::string> chunks;
  };

  /// `position` is in the leader's log.
  void match_position(LogPosition position);
  void receive_chunk(LogPosition position, const wire::SnapshotChunk& chunk);
  void store_contiguous_entries();
  Index get_durable_index() const;

  LocalMember& member_;
  std::size_t leader_index_;
  /// Its contiguous prefix is the part of the local log that is known to match the leader's.
  ReceiveWindow<Entry> entries_;
  std::optional<IncomingSnapshot> incoming_;
  Index leader_commit_index_ = 0;
  std::uint64_t timestamp_us_ = 0;
  std::uint64_t round_ = 0;
  Index acknowledged_index_ = 0;
  /// False while `entries_` only assumes that the committed entries match the leader's.
  bool is_match_verified_ = false;
  bool has_progress_ = false;  ///< The next acknowledgement has more than a new timestamp.
  bool acknowledgement_pending_ = false;
  Time next_acknowledgement_time_;
};

}  // namespace skylease::raft
