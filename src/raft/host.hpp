// What a replica needs from the node that contains it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "core/node.hpp"

namespace skylease::raft {

/// The largest payload given to `Host::send_to_member`. The rest of a datagram is the host's.
inline constexpr std::size_t max_message_bytes = max_payload_bytes - 16;
/// The largest entry that `Replica::propose_entry` accepts.
inline constexpr std::size_t max_entry_bytes = 1200;

/// No method may call a non-const method of the replica.
class Host {
 public:
  virtual ~Host() = default;

  /// Sends one datagram, which can be lost, duplicated, delayed or reordered.
  virtual void send_to_member(std::size_t member_index, std::string_view payload) = 0;
  /// The same for a heartbeat or its acknowledgement that only shows that the sender is alive. The
  /// receiver may read it up to a `heartbeat_interval` late, if it then uses the time of arrival.
  virtual void send_keepalive(std::size_t member_index, std::string_view payload) {
    send_to_member(member_index, payload);
  }
  /// The result goes to `Replica::handle_write_result`. File names start with `raft.`.
  virtual void submit_write(DiskWrite write) = 0;
  /// Receives committed entries in log order. Entries internal to the protocol are left out.
  virtual void apply_entry(std::string_view entry) = 0;
  /// Does a bounded part of the work of `save_snapshot`, and returns true if little remains. While
  /// a snapshot is due, it is called after each event; entries are applied between the calls.
  virtual bool prepare_snapshot() { return true; }
  /// Returns about the size that a snapshot would have now, or less. Takes constant time.
  virtual std::size_t estimate_snapshot_bytes() const { return 0; }
  /// Serialises the state that results from the entries applied so far.
  virtual std::string save_snapshot() = 0;
  /// Replaces all state. An empty `snapshot` is the initial state. Never called on a leader.
  virtual void load_snapshot(std::string_view snapshot) = 0;
};

struct Options {
  /// The members below `member_count` start in the slot of that index. The others are replacements.
  std::size_t member_index = 0;
  std::size_t member_count = 1;  ///< The number of slots. Lower slots are preferred as leader.
  /// True only when the group is created, never for a restart, even one with an empty disk.
  bool first_start = false;
  /// Must differ between restarts, because it determines the incarnation.
  std::uint64_t random_seed = 0;
  /// The log is compacted once it exceeds both this size and the size of the last snapshot, unless
  /// the new snapshot would be large and save less than half of the file.
  std::size_t snapshot_threshold_bytes = std::size_t{16} << 20;
  /// Nothing depends on the group's log yet, so a missing file counts as an old one. This creates a
  /// group without a first start, once all members run.
  bool is_group_unused = false;
  /// Added to the silence after which a follower campaigns, and a leader steps down. Overload can
  /// raise it; see `AdaptiveTimeouts`.
  Duration timeout_extension{};
};

}  // namespace skylease::raft
