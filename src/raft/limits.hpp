// Timeouts and bounds, sized for a one-way delay of 20 to 80 ms. Safety depends on none of them.
#pragma once

#include <cstddef>

#include "core/time.hpp"
#include "raft/host.hpp"
#include "raft/log.hpp"

namespace skylease::raft {

inline constexpr Duration heartbeat_interval = 50ms;
/// The leader's silence after which the first-ranked successor may start a vote.
inline constexpr Duration election_timeout = 290ms;
/// The pre-vote starts this much earlier, so that its round trip adds nothing to the timeout.
inline constexpr Duration pre_vote_lead = 160ms;
/// A member that is not voting needs every vote, so it leaves a voting majority this much time.
inline constexpr Duration non_voting_candidacy_delay = 500ms;
/// Added to `election_timeout` for each further rank.
inline constexpr Duration rank_delay = 75ms;
/// A replaced leader has probably failed, so it ranks last for this long.
inline constexpr Duration failed_leader_timeout = 2s;
/// A member refuses pre-votes for this long after it heard from a leader or cast a vote.
inline constexpr Duration leader_contact_timeout = 200ms;
inline constexpr Duration vote_retransmit_interval = 25ms;
/// A round trip and a slow sync.
inline constexpr Duration expected_vote_duration = 500ms;
/// The age at which a pre-vote starts again, so that old grants expire.
inline constexpr Duration pre_vote_timeout = 1s;
/// A leader steps down when no quorum has answered for this long.
inline constexpr Duration check_quorum_timeout = 400ms;
/// Extends the timeouts before first contact, because members do not start at the same instant.
inline constexpr Duration first_contact_grace = 600ms;
/// A member runs at least this often, so that a longer gap measures a stall.
inline constexpr Duration max_step_interval = 3 * heartbeat_interval / 2;
inline constexpr Duration transfer_timeout = 1s;
/// A member that takes longer to sync an entry can stop counting as a spare voter.
inline constexpr Duration sync_check_interval = 1s;
/// A proposal waits behind a sync probe if most members are slow, so such a group probes rarely.
inline constexpr Duration slow_majority_probe_interval = 30s;

/// The shortest time between two disk writes, bursts, acknowledgements or confirmation rounds.
inline constexpr Duration batch_interval = 4ms;
/// Datagrams per follower and `batch_interval`.
inline constexpr std::size_t burst_datagram_count = 128;
inline constexpr std::size_t max_merged_burst_count = 4;
/// A datagram counts as lost once another that was sent this much later has arrived.
inline constexpr Duration reorder_tolerance = 70ms;
/// Entries or snapshot chunks that can be in flight to one follower.
inline constexpr std::size_t window_item_count = 8000;
/// Uncommitted entries at which `can_propose` turns false.
inline constexpr std::size_t max_backlog_entry_count = 4096;
inline constexpr std::size_t snapshot_chunk_bytes = max_entry_bytes;
/// An upper bound on a message without its entries, chunk data and receipt bitmap.
inline constexpr std::size_t message_overhead_bytes = 128;

/// Encoding and syncing this much delays commits noticeably.
inline constexpr std::size_t large_snapshot_bytes = std::size_t{4} << 20;
/// Compaction keeps the entries that a follower needs unless it has been silent for this long.
inline constexpr Duration retention_timeout = 2s;
/// The most entries that compaction keeps for followers.
inline constexpr std::size_t max_retained_entry_count = 200'000;

inline constexpr Duration probe_interval = 100ms;
/// Applies when a disk has room for the probe but not for the log file.
inline constexpr Duration replacement_retry_delay = 1s;

static_assert(leader_contact_timeout < election_timeout);
static_assert(max_entry_bytes + entry_overhead_bytes + message_overhead_bytes <= max_message_bytes);
static_assert(window_item_count / 8 + message_overhead_bytes <= max_message_bytes);
static_assert(max_backlog_entry_count < window_item_count, "a lagging follower must catch up");

}  // namespace skylease::raft
