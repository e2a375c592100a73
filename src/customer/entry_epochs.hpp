// When a terminal last arrived, along its itinerary or by leaving a booking. The registry sums up
// the past in `journey_summary` at each change of a row, and the time since then follows from the
// row. See journal/bugs/takeover-restores-an-old-rank.md.
#pragma once

#include "customer/follower.hpp"

namespace skylease::customer {

inline bool has_journey(const wire::Customer& row) {
  return row.has_itinerary() || row.has_booking_list();
}

/// False if a release without summaries made the last change of `row`.
inline bool has_current_summary(const wire::Customer& row) {
  return row.has_journey_summary() && row.journey_summary().revision() == row.revision();
}

/// Returns the rank epoch of the booking that the terminal of `row` is within, or 0.
std::uint32_t find_booked_epoch(const wire::Customer& row, Epoch epoch);
/// Whether a terminal ranks as an arrival when its booked epoch changes between these values.
constexpr bool leaves_booking(std::uint32_t previous_epoch, std::uint32_t booked_epoch) {
  return previous_epoch > 0 && (booked_epoch == 0 || booked_epoch > previous_epoch);
}

/// Returns the last entry or exit from a booking up to `epoch`, or 0. It omits the entries along
/// the itinerary of `row`, which depend on the network.
Epoch find_last_entry_epoch(const wire::Customer& row, Epoch epoch);
/// Returns the last of those entries up to `epoch`, or 0.
Epoch find_last_itinerary_entry(const Network& network, const wire::Customer& row, Epoch epoch);

/// The results of the registry's leader for a change of the position.
struct Move {
  bool crosses_edge = false;
  Epoch itinerary_entry_epoch = 0;  ///< `find_last_itinerary_entry` of the previous row.
};

/// Sets the summary of `row`, which has its new revision and replaces `previous` from `epoch` on.
void update_journey_summary(const wire::Customer& previous, wire::Customer& row, Epoch epoch,
                            const std::optional<Move>& move);

}  // namespace skylease::customer
