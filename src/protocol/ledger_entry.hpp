// The last answer that a region gave one user. journal/ledger.md describes the row.
#pragma once

#include "protocol/rows.hpp"

namespace skylease {

enum class LedgerState : std::uint8_t {
  admitted,
  refused,
  released,
  transferring,  ///< Still served here, until `destination` has committed it.
  transferred,
};

struct LedgerEntry {
  UserId user{};
  std::uint32_t sequence = 0;
  std::uint32_t transfer_count = 0;
  LedgerState state = LedgerState::admitted;
  AdmissionReason reason = AdmissionReason::none;
  RegionId destination{};
  ServiceTerms terms;
  /// From the user's report at that time. A new leader plans with these until the next report.
  TileId tile{};
  float lat_deg = 0;
  float lon_deg = 0;
  float loss_db = 0;
  float rain_loss_db = 0;  ///< The further loss on satellite links. It counts only for a minimum.
  bool moving = false;
  UplinkLoss uplink_loss{};
  /// Why the request `sequence` did not replace `terms`, or `none`.
  AdmissionReason change_refusal = AdmissionReason::none;
  /// When a leader admitted the user, or last raised its minimum. In a history, 0 means unknown.
  std::uint32_t admission_epoch = 0;
  /// With `transferred`: the highest later sequence number that the region has redirected.
  std::uint32_t redirected_sequence = 0;

  bool is_served() const {
    return state == LedgerState::admitted || state == LedgerState::transferring;
  }
  /// Orders the entries of one user across regions.
  auto get_version() const { return std::pair(sequence, transfer_count); }
  void set_admission_epoch(Epoch epoch) { admission_epoch = std::max<Epoch>(epoch, 1); }
  void set_report(const TerminalReport& report);
  TerminalReport make_report() const;
  bool operator==(const LedgerEntry&) const = default;
};

SKYLEASE_DECLARE_ROW_CODEC(LedgerEntry, 24);

template <>
struct RowTail<LedgerEntry> : RowTail<AdmissionRequest> {};

}  // namespace skylease
