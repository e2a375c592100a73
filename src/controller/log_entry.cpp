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
  if (!bytes.starts_with(change_list_marker)) return {{}, bytes};
  const auto list = storage::RecordReader(bytes.substr(1)).parse_record<wire::ChangeList>().value();
  return {list, bytes.substr(1 + storage::record_header_bytes + list.ByteSizeLong())};
}

std::string encode_change_list(const wire::ChangeList& list) {
  std::string bytes(1, change_list_marker);
  storage::append_record(bytes, list.SerializeAsString());
  return bytes;
}

}  // namespace skylease::controller
