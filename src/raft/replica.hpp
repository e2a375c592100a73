// One member of a Raft group, as a state machine without I/O. See journal/consensus.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "raft/host.hpp"
#include "raft/membership.hpp"

namespace skylease::raft {

/// Lets the undrained members of all ranks campaign first. See `Replica::set_candidacy_delay`.
inline constexpr Duration drained_candidacy_delay = 300ms;

/// Every `now` is a reading of the host's monotonic clock. Members' clocks need not agree.
class Replica {
 public:
  /// Does not call `host`, which may still be under construction. A stored snapshot and committed
  /// entries reach it in the first call of a `handle_` method, for which the timer is then due.
  /// Throws `InputError` if `disk` has an unsupported format version.
  Replica(Options options, const DiskImage& disk, Host& host, Time now);
  ~Replica();
  Replica(const Replica&) = delete;
  Replica& operator=(const Replica&) = delete;

  /// Returns false, and changes nothing, for a malformed `payload` or an invalid `member_index`.
  bool handle_message(std::size_t member_index, std::string_view payload, Time now);
  /// May also be called before the timer is due.
  void handle_timer(Time now);
  /// Changes with every non-const call, and can be in the past.
  Time get_next_timer() const;
  void handle_write_result(std::uint64_t write_id, bool succeeded, Time now);

  bool is_leader() const;
  /// True for a leader that has applied an entry of its own term, and so all earlier entries.
  bool is_ready() const;
  /// True for a leader whose log has no unapplied data of an earlier term, so that its first commit
  /// will not change the host's state. It usually precedes `is_ready()` by a round trip and a sync.
  bool has_applied_earlier_terms() const;
  /// In log order. The views are valid until the next event.
  std::vector<std::string_view> list_unapplied_entries() const;
  /// True while this member collects votes for the current term, unless they are overdue.
  bool is_candidate() const;
  /// False from a restart until this replica has caught up.
  bool is_voting() const;
  /// True for a leader that has a majority of voters after the failure of any one member. A voter
  /// counts only while it answers and syncs the log in time. For monitoring only.
  bool has_spare_voter() const;
  /// Returns by how much the timeouts of elections are longer than usual.
  Duration get_timeout_extension() const;
  Term get_term() const;
  std::optional<std::size_t> get_leader() const;
  /// Returns the previous leader if it was replaced within `failed_leader_timeout`.
  std::optional<std::size_t> get_replaced_leader() const;

  /// True for a ready leader that is not transferring leadership and whose backlog has room.
  bool can_propose() const;
  /// Requires `is_leader()` and 1 to `max_entry_bytes` bytes. The entry commits unless leadership
  /// is lost. It is written and sent by the next `handle_timer`, which is due at once, so the
  /// proposals of one instant share one disk write. Does not call the host.
  void propose_entry(std::string entry, Time now);

  /// Requires `is_leader()`. Returns a round number, from 1, that never repeats in this replica.
  std::uint64_t request_confirmation(Time now);
  /// Returns the highest round for which a quorum acknowledged this replica's leadership
  /// after the request. Callers discard their pending rounds when the term changes.
  std::uint64_t get_confirmed_round() const;

  /// Hands leadership to `member_index` once it has the whole log. Abandoned after a timeout.
  /// Returns false, without effect, unless this replica leads and the target is a responsive voter.
  /// During a transfer, the target must also have synced the log before the present one.
  bool transfer_leadership(std::size_t member_index, Time now);
  /// As `transfer_leadership`, to the best-ranked member that can take over and has no candidacy
  /// delay.
  void resign_leadership(Time now);
  /// Starts to replace the member of a slot, unless that is already the same or a later one. Has an
  /// effect only on a ready leader and in its term, so callers repeat it.
  void request_replacement(Replacement replacement, Time now);
  /// With `is_group_unused`, makes `membership` apply while the log is empty, so that the group can
  /// be created without a member that was replaced before it ever ran.
  void set_founding_membership(const Membership& membership);
  /// Makes a replica without a leader campaign with `membership`, so that the creation of a group
  /// survives the loss of a member after its vote. Requires that no other membership can have
  /// committed data that anything depends on.
  void replace_founding_members(const Membership& membership);
  /// False until this replica's log makes it a member, and once it knows that it was replaced.
  bool is_member() const;
  /// Returns the last membership in the log. These references are valid until the next event.
  const Membership& get_membership() const;
  const Membership& get_committed_membership() const;

  /// Adds `delay` to this member's election timeout, so that others are elected in preference.
  void set_candidacy_delay(Duration delay);
  /// Has the effect of a message of `min_term`, and so is always safe.
  void raise_term(Term min_term, Time now);
  /// Lets a group without a quorum continue, at the risk of losing committed entries. The term
  /// becomes at least `min_term`, a lost log counts as an old one, and `is_voting` is taken on
  /// trust. Exactly a majority of `membership` may vote, and it must include the most up-to-date
  /// log.
  void force_recovery(Term min_term, bool is_voting, const Membership& membership, Time now);
  /// Returns the term and the index of the last entry.
  std::pair<Term, std::uint64_t> get_last_position() const;
  /// Whether the log was found missing or corrupt, and this replica has not caught up since.
  bool is_data_lost() const;
  bool is_disk_failing() const;
  /// Whether a write has taken so long that no leader counts this replica as a spare voter.
  bool is_disk_stalled() const;
  /// Stops leading. The group then holds an election, which this replica can win.
  void step_down(Time now);
  /// Returns one line with the role, term and log indexes, and what the replica is waiting for.
  std::string describe_status() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace skylease::raft
