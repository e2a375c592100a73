#pragma once

#include "controller/admission_service.hpp"
#include "controller/terminal_copy_table.hpp"
#include "controller/transfer_service.hpp"

namespace skylease::controller {

/// Answers the queries with which terminal hosts reconcile their terminals with the ledger. An
/// answer has only committed state, so a host repeats a write until an answer shows it.
struct LedgerQueryService {
  /// Requires a ready leader that has loaded its users.
  wire::LedgerAnswer answer_query(const wire::LedgerQuery& query) const;

  Environment& environment;
  const TerminalCopyTable& copies;
  const ProposalQueue& proposals;
  AdmissionService& admissions;
  TransferService& transfers;
};

}  // namespace skylease::controller
