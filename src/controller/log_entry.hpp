// The parts of a Raft entry or snapshot. Every reader of the log uses `parse_log_entry`.
#pragma once

#include "controller/ledger.hpp"
#include "membership/layout.pb.h"

namespace skylease::controller {

struct LogEntry {
  wire::ChangeList layout_changes;
  std::string_view ledger_batch;  ///< Empty if the entry has only layout changes.

  std::vector<LedgerEntry> decode_ledger_entries() const;
};

/// The result refers to `bytes`.
LogEntry parse_log_entry(std::string_view bytes);
/// Returns a Raft entry, or the prefix of a snapshot.
std::string encode_change_list(const wire::ChangeList& list);

}  // namespace skylease::controller
