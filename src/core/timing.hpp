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
