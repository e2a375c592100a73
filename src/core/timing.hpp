// The protocol's timings. Each `static_assert` adds up the path to one deadline after one failure.
#pragma once

#include <cstddef>
#include <cstdint>

#include "core/time.hpp"

namespace skylease {

/// True if `path` leaves 25% of `deadline` unused.
constexpr bool fits_deadline(Duration path, Duration deadline) { return 4 * path <= 3 * deadline; }

// ---- The network that the protocol is designed for ----

/// From a terminal to a controller and back.
inline constexpr Duration max_round_trip = 170ms;
/// The additional delay of a reordered relay datagram.
inline constexpr Duration max_reorder_delay = 500ms;

// ---- Answers ----

/// An unanswered request or release is due again this long after each transmission.
inline constexpr Duration request_repeat_interval = 250ms;
/// A due request waits for its host's next batch, which leaves once per epoch.
inline constexpr Duration max_request_period = request_repeat_interval + epoch_duration;
/// A host avoids an access node after this time without a receipt, unless receipts are slow.
inline constexpr Duration min_receipt_timeout = 300ms;
/// An access node doubts its path to the leader after this time without a downlink.
inline constexpr Duration downlink_timeout = 250ms;
/// A request of this age is *overdue*: any replica answers it at once, without a commit.
inline constexpr Duration overdue_request_age = 1750ms;

// ---- Claims. See journal/floor-table.md. ----

/// Access nodes send the maps of the next epoch in this part of an epoch, widened by a radio delay.
inline constexpr Duration first_map_offset = 48ms;
inline constexpr Duration last_map_offset = 78ms;

/// Returns the last epoch whose maps have arrived at `time`. A claim changes only later ones.
constexpr Epoch get_last_mapped_epoch(Time time) { return get_epoch(time - last_map_offset) + 1; }

/// True if claims sent at `time` can take effect in different epochs on different access nodes.
constexpr bool is_between_maps(Time time) {
  return get_epoch(time - first_map_offset) != get_epoch(time - last_map_offset);
}

/// Returns the last epoch whose maps can precede a claim that is sent at `time`.
constexpr Epoch get_last_unaffected_epoch(Time time) {
  return get_epoch(time - first_map_offset) + 1;
}

/// Returns the first time after `time` at which all maps of an epoch have arrived.
constexpr Time get_end_of_maps(Time time) {
  return get_epoch_start(get_last_mapped_epoch(time)) + last_map_offset;
}

/// True if half of the time between two rounds of maps remains.
constexpr bool is_soon_after_maps(Time time) {
  return !is_between_maps(time) && time - get_epoch_start(get_last_mapped_epoch(time)) <
                                       (first_map_offset + last_map_offset - epoch_duration) / 2;
}

/// A terminal replaces a floor this long before it stops working, which covers any quarantine.
inline constexpr Epoch claim_lead_epochs = 6;
/// Claims prefer a beam and modulation that work for this long.
inline constexpr Epoch preferred_claim_epochs = 20;
/// A moving terminal reports its next tile this long before it enters it.
inline constexpr Epoch next_tile_epochs = 20;
/// A beam's grants last one epoch until it has not been contended for this long.
inline constexpr Epoch contention_epochs = 20;
/// A beam has waiters for this long after the query of a suspended minimum.
inline constexpr Epoch waiter_memory_epochs = 5;
/// Exceeds a radio round trip, so it is also the timeout of a first answer.
inline constexpr Duration room_query_interval = 20ms;
inline constexpr Duration room_lifetime = 5 * room_query_interval;
inline constexpr Duration min_search_interval = room_query_interval / 4;
inline constexpr Duration claim_result_timeout = 2 * room_query_interval;
/// After this many requests without a reply, a node without punctual maps gets one per epoch.
inline constexpr int max_unanswered_request_count = 4;
/// Maps show a granted floor within the first time, and any other claim within the second.
inline constexpr Duration granted_claim_timeout = (claim_lead_epochs + 1) * epoch_duration;
inline constexpr Duration share_claim_timeout = epoch_duration + claim_result_timeout;
/// Exceeds the clock error of an access node.
inline constexpr Duration max_claim_age = 1s;
/// A minimum that stays unserved for this long is suspended, whatever its claims' results.
inline constexpr Duration suspension_timeout = 300ms;
/// An idle terminal's unit lasts this long, so that an unnoticed cut cannot void all of it.
inline constexpr int recovery_claim_epochs = 6;
/// After a lost link, a terminal whose claim has had no units for this long claims a floor of one
/// unit...
inline constexpr Duration first_unit_delay = 2 * share_claim_timeout;
/// ...which may preempt after this long.
inline constexpr Duration first_unit_preemption_delay = first_unit_delay + epoch_duration;
/// A relay or radio path counts as lossy for this long after a loss.
inline constexpr Duration loss_memory = 10s;
/// A floor that was claimed on a suspicion is kept for this long.
inline constexpr Duration suspicion_duration = 1s;
/// A host spreads the recoveries of idle terminals over the first time after one node fails, and
/// over the second after many do.
inline constexpr Duration max_recovery_delay = 380ms;
inline constexpr Duration recovery_sweep_duration = 800ms;
/// The floors of a host that is silent for this long yield to all others.
inline constexpr int host_silence_epochs = 12;
/// The same while a minimum waits, when every map asks for a reply.
inline constexpr int max_unanswered_map_count = 5;

/// An access node reports a link that has differed from its lease in this many maps. Most shares
/// end sooner, because the terminal's own report makes the leader replace them.
inline constexpr int floor_report_delay_epochs = 2;
inline constexpr int share_report_delay_epochs = 5;
inline constexpr int claim_report_interval_epochs = 2;
/// A leader leaves adopted floors alone for this long, so that the adoption reaches a map.
inline constexpr int adoption_review_epochs = 8;
/// A floor that a plan removes is reported this much later. A report that crossed the terminal's
/// release would make the leader plan the floor again.
inline constexpr int floor_release_epochs = 3;

/// A terminal without an admission revokes the leases that no plan has removed after this time.
inline constexpr Duration revocation_delay = 2s;
/// A revocation lapses unless it is repeated, because the user can have been admitted again.
inline constexpr int revocation_epochs = 10;
/// A terminal repeats the revocation of a modulation this often while its link has it.
inline constexpr Epoch revocation_repeat_epochs = 4;
/// A plan for new demand is in the map of this epoch of the demand, counted from 0.
inline constexpr Epoch new_demand_plan_epochs = 4;
/// A split transfers its users at a pace that takes this long.
inline constexpr Duration split_pass_duration = 5s;

// ---- Clocks, streams and tokens ----

/// A synchronized clock is provably within this distance of cluster time.
inline constexpr Duration max_clock_error = 250ms;
inline constexpr Duration clock_request_timeout = 1s;
inline constexpr Duration clock_source_timeout = 60s;
/// Correct clocks differ by up to this much, because each process reads the wall clock only once.
inline constexpr Duration clock_sample_tolerance = 1ms;
/// With that many fast samples, the midpoint is trusted to this error. That exposes an offset which
/// is below the one-way delay, yet large enough to make grant maps late.
inline constexpr Duration max_midpoint_error = 16ms;
/// Distant peers need this long to answer. Near ones can share the node's wrong wall clock.
inline constexpr Duration clock_settling_time = 250ms;
/// A restarted controller or access node waits this long for a gateway to find a running clock.
inline constexpr Duration synchronized_peer_timeout = 650ms;
/// Calibration lasts this long from the confirmation of a restarted clock.
inline constexpr Duration calibration_duration = 3s;
/// A confirmed clock steps once a majority has contradicted it for this long.
inline constexpr Duration clock_step_delay = 3s;
inline constexpr Duration drift_report_lifetime = 5s;

inline constexpr Duration max_timeout_extension = 1s;
inline constexpr Duration token_lifetime = 30min;
/// While its region has a leader, a terminal's token stays valid for at least this long.
inline constexpr Duration min_token_validity = 15min;

// ---- Access node ----

inline constexpr Duration min_map_lead = 30ms;
inline constexpr Duration max_map_lead = 45ms;
/// Covers the flight of a beacon, its timeout and the flight of a restore before the first maps.
inline constexpr Duration beacon_lead = max_map_lead + 40ms;
/// From the reply to a fence until the first plan arrives.
inline constexpr Duration first_plan_lead = 350ms;
/// A node waits this long for a confirmed peer. An access node then asks all terminal hosts for the
/// time, and a gateway all access nodes.
inline constexpr Duration terminal_time_delay = 500ms;
inline constexpr Duration host_request_interval = 10ms;

/// A session without links is discarded after this many epochs without a reply.
inline constexpr int host_reply_timeout_epochs = 24;
inline constexpr Epoch host_probe_interval_epochs = 2;
/// A younger segment can have crossed the host's `map_overdue` in flight.
inline constexpr Duration min_repeat_age = 15ms;
/// Maps continue after the last removal, so that the host learns of a cut that preceded it.
inline constexpr int linger_epochs = 3;

/// A node with a contended beam detects cuts and pauses from this length, after their end.
inline constexpr Duration min_detected_interruption = 50ms;
inline constexpr Duration shortage_probe_interval = 20ms;
inline constexpr Duration shortage_probe_timeout = 300ms;

inline constexpr Epoch growth_retry_epochs = 10;
inline constexpr Duration gateway_review_interval = 5s;
// Thresholds in epochs without a gateway. Jitter alone often causes one, and seldom two.
inline constexpr Epoch backup_probe_epochs = 1;
inline constexpr Epoch failover_epochs = 2;
inline constexpr Epoch min_disconnect_epochs = 3;
/// The interval between searches grows by one epoch after each silence of this length.
inline constexpr Epoch search_backoff_epochs = 20;
inline constexpr Epoch max_search_interval_epochs = 3;

/// A map that is at most this early has the full renewals. It exceeds a relay's one-way delay.
inline constexpr Duration max_unshortened_earliness = 100ms;
inline constexpr Duration leader_timeout = 450ms;
inline constexpr Duration hello_interval = 200ms;
/// Applies while a terminal without service waits for the leader.
inline constexpr Duration urgent_hello_interval = 100ms;
/// Bounds the traffic that a late leader causes on second paths.
inline constexpr Duration uplink_copy_interval = 45ms;
inline constexpr Duration offer_lifetime = 600ms;
inline constexpr Duration leader_detour_lifetime = 30s;
/// A detour is not probed, so only the leader's messages show that its gateway is alive.
inline constexpr Duration leader_detour_timeout = 300ms;
/// A host has repeated an older uplink through another access node.
inline constexpr Duration uplink_lifetime = 1s;

inline constexpr Duration max_map_advance = 150ms;
/// A faster decrease would leave a gap between two maps that looks like a failure.
inline constexpr Duration max_advance_decrease_per_epoch = 5ms;
inline constexpr Epoch load_lifetime_epochs = 3;
inline constexpr int heartbeat_epochs = 2;
/// A request that takes turns is due after this many epochs without a unit.
inline constexpr std::uint16_t turn_wait_epochs = 3;

// ---- Terminal host ----

/// A slice of reviews or of uplink rows ends after this time, so that maps do not wait for it.
inline constexpr Duration max_slice_duration = 2ms;
/// All hosts send routine messages this long into an epoch, so that one wake-up of an access node
/// serves them all. They then precede its maps, and most reports the leader's next pass.
inline constexpr Duration uplink_offset = 40ms;
/// A host whose timer is later than this is stalled: messages that seem missing can be queued.
inline constexpr Duration host_stall_threshold = 3ms;
/// The maps of one epoch arrive together, so they can wait this long on a host that keeps up.
inline constexpr Duration max_normal_input_delay = 20ms;
/// Reviews and uplinks cause more input, so they get a small share of a host that is behind.
inline constexpr Duration backlog_slice_pause = 10 * max_slice_duration;

/// A terminal without a link still reports that in time for a plan within 5 s.
inline constexpr Duration max_leader_backlog = 2s;
/// A renewal starts this long before the token expires, and up to `renewal_spread` earlier.
inline constexpr Duration min_renewal_lead = min_token_validity + 1min;
inline constexpr Duration renewal_spread = (token_lifetime - min_renewal_lead) / 2;
/// Restored tokens are renewed within this time, because the token key can have been replaced.
inline constexpr Duration restart_renewal_spread = 1min;
inline constexpr Duration min_renewal_backoff = 400ms;
inline constexpr Duration max_renewal_backoff = 15s;

/// A grant is *durable* if it works for this many epochs: the time that a claim without a floor
/// needs.
inline constexpr Epoch durable_epochs = 3;
/// A restore that is sent this long after a beacon was due still precedes every node's next map.
inline constexpr Duration beacon_arrival_tolerance = 15ms;
/// Access nodes send their maps in this part of an epoch.
inline constexpr Duration map_window_start = 50ms;
inline constexpr Duration map_window_end = 90ms;
inline constexpr Duration congestion_duration = 1s;
/// Every access node sends a map within this time.
inline constexpr Duration lateness_duration = 150ms;

/// An access node announces `no_gateway` within this time of a cut.
inline constexpr Duration cut_detection_time = 800ms;
/// A user can hold units for this long after its demand has ended.
inline constexpr Duration recent_demand_duration = 1s;
/// The clock error of an access node is at most 250 ms, so its maps stay within these bounds.
inline constexpr Epoch max_map_lead_epochs = 4;
inline constexpr Epoch max_map_lag_epochs = 3;
inline constexpr Duration map_acknowledgement_interval = 500ms;
/// How long after a map's usual arrival time the host asks for its retransmission.
inline constexpr Duration map_arrival_tolerance = 14ms;
/// A claim that is sent this long into an epoch still precedes every map for the next one.
inline constexpr Duration map_overdue_offset = 20ms;
inline constexpr Duration min_overdue_delay = 40ms;
/// Two maps, and the retransmission that the second one triggers if only the first was lost.
inline constexpr Duration map_timeout = 2 * epoch_duration + 40ms;
inline constexpr Duration extended_map_timeout = 1200ms;
inline constexpr Duration node_lateness_duration = 3s;
/// A node that skips more epochs has not merely waited for a CPU.
inline constexpr Epoch max_stall_epochs = 2;
/// A node announces `gateway_overdue` after this many epochs without a gateway.
inline constexpr Epoch gateway_overdue_epochs = min_disconnect_epochs - 1;
/// While a map is missing, the host asks for its retransmission this often.
inline constexpr Duration map_repeat_interval = 50ms;
/// The links of a node that is silent for this long are forgotten.
inline constexpr Epoch map_session_timeout_epochs = 30;
/// After an interruption, the reviews of the node's terminals are paced.
inline constexpr Duration recovery_interval = 40us;

inline constexpr Duration loss_decrease_delay = 1s;
inline constexpr Duration lost_node_timeout = 1500ms;
/// A leader that failed may not have acted on a report of this age.
inline constexpr Duration recent_report_age = 3s;
inline constexpr Duration underserved_interval = 400ms;

/// A grant carries nothing while its node has no gateway, which can go unnoticed for 3 epochs. Of
/// two grants this far apart, one has worked.
inline constexpr Epoch grant_confirmation_epochs = 4;
/// After a new term, the reviews of idle terminals are this far apart.
inline constexpr Duration idle_review_interval = 10us;
/// The runtime delivers the datagrams that have arrived during this pause.
inline constexpr Duration review_slice_pause = 250us;
/// The cause of a long stall has probably delayed the access nodes too.
inline constexpr Duration max_stall_recovery = 150ms;

inline constexpr Duration failure_penalty_duration = 3s;
/// A receipt shows for this long that a node without maps works.
inline constexpr Duration receipt_lifetime = 2s;
inline constexpr Duration uplink_probe_interval = 280ms;
/// Answers return through the node that carried the request. A power of two.
inline constexpr Epoch uplink_answer_epochs = 8;

inline constexpr Duration recovery_flush_delay = 10ms;
/// 50,000 requests take 90 ms, at 14 datagrams per millisecond.
inline constexpr Duration uplink_slice_interval = 1ms;
inline constexpr Duration max_receipt_timeout = 1500ms;
inline constexpr Duration max_timeout_per_row = 4ms;
inline constexpr Duration signal_search_interval = 200ms;
inline constexpr Duration fast_repeat_interval = 30ms;
inline constexpr Duration early_repeat_interval = 80ms;
inline constexpr Duration uplink_repeat_backoff = 500ms;

// ---- Gateway ----

inline constexpr Duration unsynchronized_request_interval = 20ms;
/// Requests stay frequent for this long, so that a corrected clock has many samples.
inline constexpr Duration gateway_startup_time = 1s;
inline constexpr Duration node_request_interval = 2ms;
/// The sender of an older message has timed out, so forwarding it would only delay newer ones.
inline constexpr Duration max_gateway_input_delay = 400ms;

// ---- Controller ----

/// A minimum is acknowledged this long after its commit, when its first grant has arrived.
inline constexpr Epoch min_rate_answer_delay_epochs = 4;
/// A transferred user keeps its leases this long, so that the new region's begin before they end.
inline constexpr Epoch departure_epochs = 30;
/// A failover has restored service by then.
inline constexpr Duration advance_fence_start_delay = 3s;
inline constexpr Duration advance_fence_step_interval = 20ms;
inline constexpr Duration coverage_test_interval = 30s;
inline constexpr Duration advance_fence_retry_interval = 400ms;
/// A satellite that restarts has lost the term.
inline constexpr Duration advance_fence_refresh_interval = 100s;
inline constexpr Duration advance_fence_horizon = min_token_validity + 2 * coverage_test_interval;

inline constexpr std::uint64_t publish_interval_epochs = 4;
inline constexpr std::uint64_t repair_interval_epochs = 25 * publish_interval_epochs;
inline constexpr Duration clock_sample_interval = 1s;
inline constexpr Duration urgent_clock_sample_interval = 50ms;
inline constexpr Duration status_log_interval = 5s;
inline constexpr Duration preload_interval = 5ms;

inline constexpr Duration gateway_probe_interval = 50ms;
/// Late replies show congestion, not isolation, and a handover would add to it.
inline constexpr Duration max_gateway_probe_age = 10s;
inline constexpr Duration gateway_congestion_lifetime = 200ms;
inline constexpr Duration gateway_search_threshold = 90ms;
inline constexpr Duration gateway_overdue_threshold = 150ms;
/// The search starts within one `gateway_probe_interval`, and its round trip takes up to 160 ms.
inline constexpr Duration gateway_contact_timeout = 300ms;
/// When gateways resume, their replies reach all replicas within this time of each other.
inline constexpr Duration min_stable_duration = 200ms;

inline constexpr Duration load_sample_interval = 1s;
/// Tolerates one lost sample.
inline constexpr Duration sample_lifetime = 5 * load_sample_interval / 2;
inline constexpr Duration min_backoff = 30s;
inline constexpr Duration max_backoff = 30min;

/// The interval of batched proposals, answers, and passes for users that lost a link.
inline constexpr Duration leader_tick_interval = 10ms;
/// The longest that a new leader loads users or leases before it handles messages again.
inline constexpr Duration slice_duration = 16ms;
/// Raft sends one burst of entries per timer call, so a slice must not decide more than fit in it.
inline constexpr Duration admission_slice_duration = 4ms;
/// About twice what one core needs, because a repeated row costs more than a late repeat.
inline constexpr Duration time_per_request = 4us;
inline constexpr Duration time_per_review = 8us;
inline constexpr Duration leader_stall_threshold = 150ms;
/// A leader whose passes take whole epochs still answers requests.
inline constexpr Duration min_slice_duration = 500us;
/// Behind a backlog, receipts and answers wait this long, so that they fill their datagrams.
inline constexpr Duration burst_downlink_interval = 20ms;
inline constexpr Duration max_snapshot_deferral = 10s;

/// A plan is acknowledged within one round trip and one epoch, which is at most 260 ms.
inline constexpr Duration unresponsive_timeout = 330ms;
inline constexpr Duration session_timeout = 2500ms;
/// Slightly less than 2 epochs and 1 s, so that timer jitter never skips a renewal.
inline constexpr Duration renewal_interval = 150ms;
inline constexpr Duration min_idle_renewal_interval = 950ms;
/// The time in which a lost segment of a lease report is repeated.
inline constexpr Duration max_report_gap = 400ms;

/// A plan made in epoch k is for epoch k + 2. Its grant map leaves 155 ms after the start of k at
/// the earliest and the relay takes up to 80 ms, so the plan must leave within 75 ms.
inline constexpr Epoch plan_lead_epochs = 2;
inline constexpr Duration latest_send_offset = 75ms;
/// The periodic pass starts this long after its epoch.
inline constexpr Duration planning_offset = 15ms;

inline constexpr Duration latest_planning_offset = 55ms;
inline constexpr Duration planning_budget = 20ms;
/// The quota covers a whole region in this time. An admitted user is owed a link within 5 s.
inline constexpr std::size_t review_cycle_epochs = 25;

inline constexpr Duration direct_path_lifetime = 200ms;
/// Longer than a round trip through a relay, which has four hops.
inline constexpr Duration peer_detour_lifetime = 500ms;
/// Each flush costs every replica a disk sync, which can take a millisecond of CPU time.
inline constexpr Duration min_flush_interval = 35ms;
/// The leader answers a Hello at once, so a reachable node replies within one round trip.
inline constexpr Duration node_reply_timeout = 250ms;
/// Spans two Hellos. The first went to the leader through two gateways.
inline constexpr Duration min_unserved_duration = 180ms;
/// A handover interrupts the plans of all other nodes, so each of them raises the required
/// evidence.
inline constexpr Duration duration_per_responsive_node = 15ms;
inline constexpr Duration reachability_lifetime = 600ms;
/// By this time after its vote, a new leader has planned the users that waited for it.
inline constexpr Duration first_plans_duration = 500ms;

/// After a failover, planning waits for the leases of all access nodes, so that it does not move
/// every user to the first that replied. Round trips differ by at most 120 ms.
inline constexpr Duration settling_timeout = 160ms;
/// A large report takes several round trips. Planning its users meanwhile would replace their
/// links.
inline constexpr Duration max_report_wait = 1s;
inline constexpr Epoch idle_session_epochs = 50;
inline constexpr Duration congestion_lifetime = 5s;
inline constexpr Duration min_large_tenure = 10s;
inline constexpr Duration min_isolated_tenure = 3s;
inline constexpr Duration recent_reply_age = 700ms;

inline constexpr Epoch split_pass_epochs = split_pass_duration / epoch_duration;
inline constexpr Epoch min_split_pass_epochs = 5;
/// Ranks a replica without gateway contact after all others.
inline constexpr Duration isolated_candidacy_delay = 400ms;
/// An access node that still hears no leader has sent another Hello by then.
inline constexpr Duration deferred_notice_lifetime = 200ms;
inline constexpr Duration max_election_duration = 1s;

/// The destination commits within this time, and answers the next offer with a receipt.
inline constexpr Epoch offer_interval_epochs = 2;
/// The host has repeated the rows of an older batch. This bounds the queue.
inline constexpr Duration batch_lifetime = 2 * max_request_period;
/// Requests wait this long for room among the proposals, before new users are refused.
inline constexpr Duration max_room_wait = 1s;

// ---- Planner ----

/// A user leaves a beam at most this long before the beam stops covering it. Beams overlap by 3 s,
/// so the next beam already covers the user then.
inline constexpr int max_handover_lead_epochs = 28;
/// The validity of a beam that the user is about to leave at an unknown time.
inline constexpr int uncertain_valid_epochs = 3;
/// Makes the planner look for a whole floor again after 1 to 2 s.
inline constexpr int kept_floor_valid_epochs = max_handover_lead_epochs + 10;
/// The users of a beam together are reviewed this often, which bounds the work per beam.
inline constexpr int beam_review_epochs = 3;
inline constexpr int min_review_epochs = 5;
/// A user that is reviewed more often than this also searches more often than `dwell_epochs`.
inline constexpr int full_dwell_review_epochs = 30;

inline constexpr Epoch avoid_epochs = 15;
/// Every populated tile is searched for rising satellites this often, which is well within the
/// lookahead of a view.
inline constexpr Epoch tile_sweep_epochs = 16;
inline constexpr Epoch needed_epochs = 4 * tile_sweep_epochs;

/// The review delay of a user whose state is about to change again.
inline constexpr int retry_epochs = 2;
/// An access node that has not acknowledged a plan after this time is unresponsive.
inline constexpr int confirmation_timeout_epochs = 4;
inline constexpr int max_review_delay_epochs = 600;
/// Handovers are spread from `max_handover_lead_epochs` down to these leads. That of a minimum
/// outlasts a failover.
inline constexpr int min_rate_handover_lead_epochs = 20;
inline constexpr int best_effort_handover_lead_epochs = 8;
inline constexpr Epoch unreported_timeout_epochs = 30;
inline constexpr Epoch reservation_timeout_epochs = 15;
inline constexpr Epoch inherited_state_timeout_epochs = 10;

// ---- Deadlines ----

static_assert(first_map_offset < epoch_duration - max_map_lead &&
              epoch_duration - min_map_lead < last_map_offset);
/// A cut node announces `gateway_overdue` in its third map. A silent one times out sooner.
inline constexpr Duration max_drop_detection_time = (gateway_overdue_epochs + 1) * epoch_duration;
static_assert(map_timeout <= max_drop_detection_time);
// With the default renewal of 3 epochs, a preemption takes effect in the third map after its claim.
inline constexpr Duration max_claim_latency = 2 * room_query_interval + 4 * epoch_duration;
inline constexpr Duration restore_deadline = 2s;
static_assert(fits_deadline(max_drop_detection_time + recovery_sweep_duration + share_claim_timeout,
                            restore_deadline));
static_assert(fits_deadline(max_drop_detection_time + max_recovery_delay +
                                first_unit_preemption_delay + max_claim_latency,
                            restore_deadline));
static_assert(fits_deadline(max_drop_detection_time + shortage_probe_timeout +
                                first_unit_preemption_delay + max_claim_latency,
                            restore_deadline));
static_assert(fits_deadline(max_drop_detection_time + suspension_timeout, restore_deadline));
static_assert(fits_deadline(host_silence_epochs * epoch_duration + 2 * room_query_interval +
                                2 * epoch_duration,
                            restore_deadline));

inline constexpr Duration answer_deadline = 5s;
static_assert(max_round_trip < request_repeat_interval && max_round_trip < downlink_timeout);
// The first overdue transmission is lost with an access node, a gateway or the leader. The next one
// after the detection takes another path, and is reordered.
static_assert(fits_deadline(overdue_request_age + max_request_period + min_receipt_timeout +
                                downlink_timeout + max_request_period + max_round_trip +
                                max_reorder_delay,
                            answer_deadline));

/// From a report to the grant that follows from it, through the leader's next pass.
inline constexpr Duration max_plan_latency =
    max_round_trip + (1 + plan_lead_epochs) * epoch_duration;
inline constexpr Duration adoption_deadline = 2s;
static_assert(fits_deadline(
    (share_report_delay_epochs + claim_report_interval_epochs) * epoch_duration + max_plan_latency,
    adoption_deadline));
inline constexpr Duration first_link_deadline = 5s;
static_assert(fits_deadline(Epoch{review_cycle_epochs} * epoch_duration + max_plan_latency,
                            first_link_deadline));

}  // namespace skylease
