#include "protocol/ledger_entry.hpp"

namespace skylease {

// A ledger row is a request row followed by the outcome.
auto RowCodec<LedgerEntry>::encode_row(const LedgerEntry& row) -> Values {
  return join_values(
      RowCodec<AdmissionRequest>::encode_row({row.make_report(), row.sequence, false, row.terms}),
      std::array{row.transfer_count, to_index(row.state), to_index(row.reason),
                 to_index(row.destination), row.admission_epoch, row.redirected_sequence,
                 to_index(row.change_refusal)});
}

std::optional<LedgerEntry> RowCodec<LedgerEntry>::decode_row(const Values& values) {
  const auto [head, tail] = split_values<7>(values);
  const auto request = RowCodec<AdmissionRequest>::decode_row(head);
  const auto [transfer_count, state, reason, destination, admission_epoch, redirected_sequence,
              change_refusal] = tail;
  if (!request || state > to_index(LedgerState::transferred) ||
      std::max(reason, change_refusal) > to_index(AdmissionReason::commit_timeout)) {
    return std::nullopt;
  }
  LedgerEntry entry{request->report.user,
                    request->sequence,
                    transfer_count,
                    to_id<LedgerState>(state),
                    to_id<AdmissionReason>(reason),
                    to_id<RegionId>(destination),
                    request->terms};
  entry.set_report(request->report);
  entry.admission_epoch = admission_epoch;
  entry.redirected_sequence = redirected_sequence;
  entry.change_refusal = to_id<AdmissionReason>(change_refusal);
  return entry;
}

void LedgerEntry::set_report(const TerminalReport& report) {
  tile = report.tile;
  lat_deg = report.lat_deg;
  lon_deg = report.lon_deg;
  // Rain affects satellite links only, so this is the lasting part of the loss.
  loss_db = std::min(report.satellite_loss_db, report.cell_loss_db);
  rain_loss_db = report.satellite_loss_db - loss_db;
  moving = report.moving;
  uplink_loss = report.uplink_loss;
}

TerminalReport LedgerEntry::make_report() const {
  // A best-effort user in clear sky need not report to a new leader, so its rain would never end.
  return {.user = user,
          .tile = tile,
          .lat_deg = lat_deg,
          .lon_deg = lon_deg,
          .satellite_loss_db = loss_db + (terms.min_rate_bps > 0 ? rain_loss_db : 0),
          .cell_loss_db = loss_db,
          .moving = moving,
          .uplink_loss = uplink_loss};
}

}  // namespace skylease
