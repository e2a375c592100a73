// Owns the persistent state, writes it in the background and tracks how much of it is synced.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "raft/host.hpp"
#include "raft/log.hpp"

namespace skylease::raft {

/// Changes take effect in memory at once, so a slow or full disk delays only this replica's votes
/// and acknowledgements. One write is in flight at a time and carries all changes before it.
class Storage {
 public:
  Storage(const DiskImage& disk, bool first_start, Host& host, Time now);

  const PersistentState& get_state() const { return state_; }
  /// The log in memory is on disk through this index.
  Index get_durable_index() const { return durable_.last_index; }
  bool is_term_durable() const { return durable_.term == state_.term; }
  /// Stays true until the effect of `clear_data_lost` is synced.
  bool is_data_lost() const { return state_.data_lost || durable_.data_lost; }
  /// True from a failed write until the file has been replaced.
  bool is_failing() const { return failing_; }
  /// True during a write that has lasted `stalled_write_duration`, or closely follows such a write.
  bool is_stalled(Time now) const;

  void set_term(Term term) { state_.term = term; }
  void clear_data_lost() { state_.data_lost = false; }
  /// The commit index causes no write of its own; a stored one only shortens a restart.
  void raise_commit_index(Index index);
  void append_entry(Entry entry) { state_.log.append_entry(std::move(entry)); }
  void truncate_after(Index index);
  /// Stores a snapshot of this log, and keeps the entries after `discard_index` in memory.
  void compact_log(Snapshot snapshot, Index discard_index);
  /// Replaces the whole log with a leader's snapshot.
  void install_snapshot(Snapshot snapshot);
  /// Keeps only the term, and marks the log as lost.
  void discard_log();

  /// Submits a write if `get_next_timer()` is due.
  void flush_changes(Time now);
  Time get_next_timer() const;
  void handle_write_result(std::uint64_t write_id, bool succeeded, Time now);

 private:
  /// The part of the state that a write makes durable.
  struct Watermark {
    Term term = 0;
    Index last_index = 0;
    bool data_lost = false;

    bool operator==(const Watermark&) const = default;
  };

  Watermark get_watermark() const;
  void limit_durable_index(Index index);

  Host& host_;
  PersistentState state_;
  Watermark durable_;
  std::optional<Watermark> in_flight_;
  std::uint64_t write_id_ = 0;
  Time write_time_{};  ///< Of `in_flight_`.
  Time stall_end_ = Time::min();
  Time next_write_time_;
  bool needs_replacement_ = false;
  bool needs_probe_ = false;
  bool failing_ = false;
};

}  // namespace skylease::raft
