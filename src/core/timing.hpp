// The protocol's timings. Each `static_assert` adds up the path to one deadline after one failure.
#pragma once

#include "core/time.hpp"

namespace skylease::timing {

/// True if `path` leaves 25% of `deadline` unused.
constexpr bool fits_deadline(Duration path, Duration deadline) { return 4 * path <= 3 * deadline; }

// ---- The network that the protocol is designed for ----

/// From a terminal to a controller and back.
inline constexpr Duration max_round_trip = 170ms;
/// The additional delay of a reordered relay datagram.
inline constexpr Duration max_reorder_delay = 500ms;

// ---- Answers ----

inline constexpr Duration answer_deadline = 5s;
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

static_assert(max_round_trip < request_repeat_interval && max_round_trip < downlink_timeout);
// The first overdue transmission is lost with an access node, a gateway or the leader. The next one
// after the detection takes another path, and is reordered.
static_assert(fits_deadline(overdue_request_age + max_request_period + min_receipt_timeout +
                                downlink_timeout + max_request_period + max_round_trip +
                                max_reorder_delay,
                            answer_deadline));

}  // namespace skylease::timing

namespace skylease {

// ---- Claims. See docs/floors.md. ----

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
/// A cut node announces `gateway_overdue` in its third map. A silent one times out sooner.
inline constexpr Duration max_drop_detection_time = 3 * epoch_duration;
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

/// A split transfers its users at a pace that takes this long.
inline constexpr Duration split_pass_duration = 5s;

// With the default renewal of 3 epochs, a preemption takes effect in the third map after its claim.
inline constexpr Duration max_claim_latency = 2 * room_query_interval + 4 * epoch_duration;
inline constexpr Duration restore_deadline = 2s;
static_assert(max_drop_detection_time + recovery_sweep_duration + share_claim_timeout <=
              restore_deadline * 3 / 4);
static_assert(max_drop_detection_time + max_recovery_delay + first_unit_preemption_delay +
                  max_claim_latency <=
              restore_deadline * 3 / 4);
static_assert(max_drop_detection_time + suspension_timeout <= restore_deadline * 3 / 4);
static_assert(host_silence_epochs * epoch_duration + 2 * room_query_interval + 2 * epoch_duration <=
              restore_deadline * 3 / 4);

}  // namespace skylease
