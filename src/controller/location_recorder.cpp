#include "controller/location_recorder.hpp"

namespace skylease::controller {

TerminalReport make_location_report(const scheduler::UserState& user) {
  return {.user = user.id,
          .tile = user.tile,
          .lat_deg = user.lat_deg,
          .lon_deg = user.lon_deg,
          .satellite_loss_db = user.satellite_loss_db,
          .cell_loss_db = user.cell_loss_db,
          .moving = user.moving};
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
  } else if (report.tile != committed->tile || report.moving != committed->moving) {
    Proposal proposal{.entry = *committed, .is_location_update = true};
    proposal.entry.set_report(report);
    proposals_.submit_proposal(proposal);
  }
  return true;
}

}  // namespace skylease::controller
