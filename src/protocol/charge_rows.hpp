// The rows of charge_calls.proto. A *charge* is a ledger entry whose minimum the registry counts.
#pragma once

#include "protocol/ledger_entry.hpp"

namespace skylease {

/// Bounds each list of a call or a reply.
inline constexpr std::size_t max_charge_rows_per_call = 1000;
/// A region's leader has at most this many unanswered calls.
inline constexpr std::size_t max_charge_call_count = 6;

/// Of an encoded `LedgerEntry`.
inline constexpr std::size_t typical_ledger_row_bytes = 36;

struct HoldVerdict {
  UserId user{};
  std::uint32_t call_number = 0;
  bool is_admitted = false;
  AdmissionReason reason = AdmissionReason::none;
  /// The rank epoch of the booking that grants the request, or 0. It is not in the row.
  std::uint32_t booked_epoch = 0;
};

SKYLEASE_DECLARE_ROW_CODEC(HoldVerdict, 4);

/// False if `entry` ends the charge of its user.
inline bool is_charge(const LedgerEntry& entry) {
  return entry.terms.min_rate_bps > 0 &&
         (entry.is_served() || entry.state == LedgerState::transferred);
}

/// Returns the charge of the hold `request`. It also covers the user's `current` entry, which can
/// be null, and which stays in force if the region refuses the request.
LedgerEntry make_hold(LedgerEntry request, const LedgerEntry* current);

}  // namespace skylease
