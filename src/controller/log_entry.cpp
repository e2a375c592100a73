#include "controller/log_entry.hpp"

#include "storage/checksummed_records.hpp"

namespace skylease::controller {
namespace {

/// No protobuf message, and so no ledger batch, starts with this byte.
constexpr char change_list_marker = '\0';

}  // namespace

std::vector<LedgerEntry> LogEntry::decode_ledger_entries() const {
  return ledger_batch.empty() ? std::vector<LedgerEntry>{} : decode_ledger_batch(ledger_batch);
}

LogEntry parse_log_entry(std::string_view bytes) {
  if (!bytes.starts_with(change_list_marker)) return {bytes};
  storage::RecordReader reader(bytes.substr(1));
  reader.read_record().value();
  return {reader.get_remainder()};
}

}  // namespace skylease::controller
