// Feeds committed entries and snapshots to the host, and compacts the log behind them.
#pragma once

#include "raft/local_member.hpp"

namespace skylease::raft {

class Applier {
 public:
  explicit Applier(LocalMember& member) : member_(member) {}

  Index get_applied_index() const { return applied_index_; }
  void apply_committed_entries();
  /// Returns the host to its initial state.
  void reset_state();
  bool is_compaction_due() const;
  /// Takes a snapshot. Entries after `retention_index` stay in memory for followers.
  void compact_log(Index retention_index);

 private:
  LocalMember& member_;
  Index applied_index_ = 0;
  std::size_t bytes_since_snapshot_ = 0;
};

}  // namespace skylease::raft
