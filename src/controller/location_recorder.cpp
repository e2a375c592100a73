#include "controller/location_recorder.hpp"

namespace skylease::controller {

bool LocationRecorder::has_moved(const TerminalReport& previous, const TerminalReport& current) {
  return current.tile != previous.tile || current.moving != previous.moving ||
         !loads_.have_same_cells(previous, current);
}

void LocationRecorder::handle_change(const TerminalReport& previous,
                                     const scheduler::UserState& user) {
  if (has_moved(previous, make_location_report(user))) moved_users_.insert(user.id);
}

void LocationRecorder::propose_locations() {
  if (!environment_.replica.has_applied_earlier_terms()) return;
  std::erase_if(moved_users_, [this](UserId user) { return try_propose_location(user); });
}

bool LocationRecorder::try_propose_location(UserId id) {
  if (proposals_.contains(id) || ranks_.contains(id) || proposals_.is_full()) return false;
  const scheduler::UserState* user = planner_.find_user(id);
  const LedgerEntry* committed = environment_.ledger.find_entry(id);
  if (!user || !committed || committed->state != LedgerState::admitted) return true;
  const TerminalReport report = make_location_report(*user);
  if (!transfers_.owns_tile(report.tile)) {
    transfers_.handle_report(report);
  } else if (has_moved(committed->make_report(), report)) {
    Proposal proposal{.entry = *committed, .is_location_update = true};
    proposal.entry.set_report(report);
    proposals_.submit_proposal(proposal);
  }
  return true;
}

}  // namespace skylease::controller
