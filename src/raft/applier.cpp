#include "raft/applier.hpp"

#include <algorithm>

#include "raft/limits.hpp"

namespace skylease::raft {

void Applier::apply_committed_entries() {
  const PersistentState& state = member_.storage.get_state();
  if (applied_index_ < state.snapshot->position.index) {
    member_.host.load_snapshot(state.snapshot->data);
    applied_index_ = state.snapshot->position.index;
    bytes_since_snapshot_ = 0;
  }
  while (applied_index_ < state.commit_index) {
    const Entry& entry = state.log.get_entry(++applied_index_);
    bytes_since_snapshot_ += get_encoded_bytes(entry);
    if (!entry.data.empty()) member_.host.apply_entry(entry.data);
  }
}

void Applier::reset_state() {
  member_.host.load_snapshot({});
  applied_index_ = 0;
  bytes_since_snapshot_ = 0;
}

// Waiting for as many bytes as the last snapshot had bounds the write amplification. A burst of
// insertions leaves nothing to discard, and all members would rewrite their files at its peak.
bool Applier::is_compaction_due() const {
  const std::size_t previous_bytes = member_.storage.get_state().snapshot->data.size();
  if (bytes_since_snapshot_ <= std::max(member_.options.snapshot_threshold_bytes, previous_bytes))
    return false;
  const std::size_t next_bytes = member_.host.estimate_snapshot_bytes();
  return next_bytes < large_snapshot_bytes ||
         previous_bytes + bytes_since_snapshot_ >= 2 * next_bytes;
}

void Applier::compact_log(Index retention_index) {
  // Any member can become leader, and should then need no snapshot for a slightly slower follower.
  const Index tail_count =
      (applied_index_ - member_.storage.get_state().snapshot->position.index) / 4;
  const Index required_count = applied_index_ - std::min(applied_index_, retention_index);
  const Index retained_count =
      std::min(std::max(tail_count, required_count), Index{max_retained_entry_count});
  member_.storage.compact_log(
      {member_.get_log().get_position(applied_index_), member_.host.save_snapshot(),
       std::make_shared<Membership>(member_.get_membership(applied_index_))},
      applied_index_ - retained_count);
  bytes_since_snapshot_ = 0;
}

}  // namespace skylease::raft
