// The replicated log and the rest of a replica's persistent state, as held in memory.
#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "core/identifiers.hpp"
#include "raft/membership.hpp"

namespace skylease::raft {

/// Entries are numbered from 1.
using Index = std::uint64_t;

/// Member 0 leads this term without an election, so no election may produce it.
inline constexpr Term initial_term = 1;

/// Of two logs, the one with the greater last position is more up to date.
struct LogPosition {
  Term term = 0;
  Index index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

struct Entry {
  Term term = 0;
  std::string data;  ///< Empty in a barrier and in a change of the membership.
  std::shared_ptr<const Membership> membership;
};

struct Snapshot {
  LogPosition position;  ///< The last entry that `data` reflects.
  std::string data;
  std::shared_ptr<const Membership> membership;  ///< Null for the initial one.
};

/// The entries after a base position. Those up to the base are committed and were discarded.
class Log {
 public:
  Log() = default;
  explicit Log(LogPosition base) : base_(base) {}

  Index get_base_index() const { return base_.index; }
  Index get_last_index() const { return base_.index + entries_.size(); }
  LogPosition get_last_position() const { return get_position(get_last_index()); }
  /// Requires `index` in [base, last].
  LogPosition get_position(Index index) const;
  /// Requires `index` in (base, last].
  const Entry& get_entry(Index index) const;
  bool contains_position(LogPosition position) const;

  /// Returns the membership of the last entry in (base, `index`] that has one, or null.
  const Membership* find_membership(Index index) const;

  void append_entry(Entry entry);
  /// Requires `index` in [base, last].
  void truncate_after(Index index);
  /// Requires `index` of at most the last index.
  void discard_through(Index index);

 private:
  LogPosition base_;
  std::deque<Entry> entries_;
  std::vector<Index> membership_indexes_;  ///< Ascending.
};

/// Invariant: log base <= snapshot index <= `commit_index` <= last log index. No vote is stored,
/// because a restarted replica never votes in its stored term.
struct PersistentState {
  Term term = initial_term;
  /// The disk was found empty or corrupt, and the replica has not caught up since.
  bool data_lost = false;
  Index commit_index = 0;
  /// Shared with transfers in progress, which outlive a compaction.
  std::shared_ptr<const Snapshot> snapshot = std::make_shared<Snapshot>();
  Log log;
};

/// An upper bound on what an entry adds to its data inside a message or a record.
inline constexpr std::size_t entry_overhead_bytes = 17;

inline std::size_t get_encoded_bytes(const Entry& entry) {
  constexpr std::size_t max_membership_bytes = 32;
  return (entry.membership ? max_membership_bytes : entry.data.size()) + entry_overhead_bytes;
}

}  // namespace skylease::raft
