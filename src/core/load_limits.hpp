// The size and rate limits at which a role delays or skips work. Every node of a cluster has the
// same values. The fault search lowers them, so that small scenarios reach them.
#pragma once

#include <cstddef>

#include "core/token_bucket.hpp"

namespace skylease {

struct LoadLimits {
  // ---- Terminal host ----

  int reviews_per_slice = 1024;
  int rows_per_slice = 560;
  /// With this many unacknowledged rows of a region, no report is repeated early.
  std::size_t max_early_repeat_rows = 1024;
  /// The bounds of a region's congestion window.
  std::size_t min_window_rows = 256;
  std::size_t max_window_rows = 32'768;
  /// The host is congested if this many nodes with a quarter of its links are silent together.
  int widespread_node_count = 4;
  /// A node's lapses are written to the history when it has this many.
  std::size_t max_lapse_count = 256;
  ///< A lower bound of all deadlines.
  /// More missing beacons than this are late or lost, and restores would only add load.
  RateLimit beacon_alarms{3, 2s};
  /// More missing maps than this are late, not lost, and repeating them would delay them further.
  RateLimit map_repeat_requests{100, 5ms};
  /// A node that returns from a silence more often than this is late.
  RateLimit false_alarms_per_node{2, 2s};
  /// Nodes that return from a silence more often than this were late, and have not failed.
  RateLimit false_alarms{8, 250ms};
  /// Recoveries after short gaps of nodes that were late already.
  RateLimit stall_recoveries{4000, 2ms};
  /// Recoveries that start ahead of their schedule.
  RateLimit early_recoveries{512, 200us};
  /// Each report moves a user, needlessly if its access nodes were only late.
  RateLimit loss_reports{512, 2ms};
  /// Best-effort users leave this many loss reports to minimums.
  int reserved_loss_report_count = 128;
  /// Limits the claims that no promise needs.
  RateLimit optional_claims{60'000, 200us};
  /// Beyond this many datagrams outside full slices, a congested host sends once per epoch.
  RateLimit partial_batches{96, 40ms};
  RateLimit uplink_probes{32, 10ms};
  /// The undecided first requests per region, before lateness has been measured.
  int initial_request_window = 256;
  /// This many users of a host cause too little load to be throttled.
  int min_throttled_user_count = 300;

  // ---- Access node ----

  /// Claim requests that wait for the next map. Further ones are dropped.
  std::size_t max_early_request_count = 4096;
  /// The first search probes all gateways only if there are at most this many.
  std::size_t first_search_probe_count = 48;
  /// Uplinks that wait for a leader. Further ones are dropped.
  std::size_t max_queued_uplinks = 64;
  /// The newest uplinks are sent again to a new leader. The old one can have failed after its
  /// receipt.
  std::size_t max_retained_uplinks = 8;
  /// A session with this many unacknowledged segments accepts no plan.
  std::size_t max_backlog_segments = 16'384;
  /// Reports of claims are repeated, so none is queued behind a longer backlog.
  std::size_t max_report_backlog_segments = 256;
  /// See `get_backoff_factor`, which controllers use too.
  std::size_t satellites_per_backoff_step = 1500;

  // ---- Controller ----

  std::size_t commands_per_forecast_batch = 1024;
  /// Keeps the task thread busy during the longest planning pass.
  std::size_t max_forecast_batch_count = 64;
  /// With this many late sessions, a leader attributes missing replies to congestion.
  std::size_t congested_session_count = 12;
  /// A new leader with this many sessions does so too.
  std::size_t large_session_count = 100;
  /// This few users cannot overload the first access node that replies, so they do not wait for
  /// more.
  std::size_t max_unsettled_user_count = 256;
  std::size_t min_review_quota = 2000;
  /// With this many unacknowledged passes, a node gets only periodic plans.
  std::size_t max_pending_pass_count = 8;
  std::size_t large_report_lease_count = 4000;
  std::size_t max_proposal_count = 250'000;
  /// A flush commits as a whole, and applying it must not delay a planning pass.
  std::size_t max_unproposed_count = 4096;
  /// The plans of a small, urgent pass take two paths, so that a failed gateway costs no timeout.
  std::size_t max_duplicated_user_count = 256;
  std::size_t max_unapplied_entry_count = 64;
  std::size_t burst_proposal_count = 20'000;
  int reassigned_users_per_epoch = 4096;
  std::size_t preloaded_entries_per_step = 8192;
  /// The cost of one step of advance fences, in coverage tests.
  int max_fence_step_work = 96;
  /// A congested leader causes Hellos from all access nodes, and a handover needs only some.
  RateLimit hello_replies{200, 5ms};

  // ---- Planner and forecast ----

  RateLimit prompt_reservations{200, 25ms};
  /// A new leader looks for access nodes above this many tiles before its first sweep.
  int initial_tile_count = 1000;
  /// The users of a tile with more passes choose from a sample of them.
  std::size_t max_unsampled_pass_count = 72;
  /// Where all beams are contended, a longer prefix only adds datagrams.
  std::size_t min_sampled_prefix_size = 48;
  /// Above this mean number of satellites in view, capacity varies little over time and between
  /// nearby tiles. The forecast then merges foreign tiles and adds no local samples.
  int dense_sky_satellite_count = 64;

  bool operator==(const LoadLimits&) const = default;
};

inline constexpr LoadLimits default_load_limits;

/// Calls `visit(name, member)` for each member of `limits`. Members are integers or `RateLimit`.
template <typename Visitor>
constexpr void visit_load_limits(LoadLimits& limits, Visitor&& visit) {
  visit("reviews_per_slice", limits.reviews_per_slice);
  visit("rows_per_slice", limits.rows_per_slice);
  visit("max_early_repeat_rows", limits.max_early_repeat_rows);
  visit("min_window_rows", limits.min_window_rows);
  visit("max_window_rows", limits.max_window_rows);
  visit("widespread_node_count", limits.widespread_node_count);
  visit("max_lapse_count", limits.max_lapse_count);
  visit("beacon_alarms", limits.beacon_alarms);
  visit("map_repeat_requests", limits.map_repeat_requests);
  visit("false_alarms_per_node", limits.false_alarms_per_node);
  visit("false_alarms", limits.false_alarms);
  visit("stall_recoveries", limits.stall_recoveries);
  visit("early_recoveries", limits.early_recoveries);
  visit("loss_reports", limits.loss_reports);
  visit("reserved_loss_report_count", limits.reserved_loss_report_count);
  visit("optional_claims", limits.optional_claims);
  visit("partial_batches", limits.partial_batches);
  visit("uplink_probes", limits.uplink_probes);
  visit("max_early_request_count", limits.max_early_request_count);
  visit("first_search_probe_count", limits.first_search_probe_count);
  visit("max_queued_uplinks", limits.max_queued_uplinks);
  visit("max_retained_uplinks", limits.max_retained_uplinks);
  visit("max_backlog_segments", limits.max_backlog_segments);
  visit("max_report_backlog_segments", limits.max_report_backlog_segments);
  visit("satellites_per_backoff_step", limits.satellites_per_backoff_step);
  visit("commands_per_forecast_batch", limits.commands_per_forecast_batch);
  visit("max_forecast_batch_count", limits.max_forecast_batch_count);
  visit("congested_session_count", limits.congested_session_count);
  visit("large_session_count", limits.large_session_count);
  visit("max_unsettled_user_count", limits.max_unsettled_user_count);
  visit("min_review_quota", limits.min_review_quota);
  visit("max_pending_pass_count", limits.max_pending_pass_count);
  visit("large_report_lease_count", limits.large_report_lease_count);
  visit("max_proposal_count", limits.max_proposal_count);
  visit("max_unproposed_count", limits.max_unproposed_count);
  visit("max_duplicated_user_count", limits.max_duplicated_user_count);
  visit("max_unapplied_entry_count", limits.max_unapplied_entry_count);
  visit("burst_proposal_count", limits.burst_proposal_count);
  visit("reassigned_users_per_epoch", limits.reassigned_users_per_epoch);
  visit("preloaded_entries_per_step", limits.preloaded_entries_per_step);
  visit("max_fence_step_work", limits.max_fence_step_work);
  visit("hello_replies", limits.hello_replies);
  visit("prompt_reservations", limits.prompt_reservations);
  visit("initial_tile_count", limits.initial_tile_count);
  visit("max_unsampled_pass_count", limits.max_unsampled_pass_count);
  visit("min_sampled_prefix_size", limits.min_sampled_prefix_size);
  visit("dense_sky_satellite_count", limits.dense_sky_satellite_count);
  visit("initial_request_window", limits.initial_request_window);
  visit("min_throttled_user_count", limits.min_throttled_user_count);
}

}  // namespace skylease
