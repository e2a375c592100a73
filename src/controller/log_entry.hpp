// The parts of a Raft entry or snapshot. Every reader of the log uses `parse_log_entry`.
#pragma once

#include "controller/ledger.hpp"

namespace skylease::controller {

struct LogEntry {
  std::string_view ledger_batch;  ///< Can be empty.

  std::vector<LedgerEntry> decode_ledger_entries() const;
};

/// Skips the layout changes that region 0 stored before state format 6. The result refers to
/// `bytes`.
LogEntry parse_log_entry(std::string_view bytes);

}  // namespace skylease::controller
