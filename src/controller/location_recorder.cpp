#include "controller/location_recorder.hpp"

namespace skylease::controller {
namespace {

constexpr int max_rain_updates_per_epoch = 1024;

}  // namespace

bool LocationRecorder::has_moved(const TerminalReport& previous, const TerminalReport& current) {
  return current.tile != previous.tile || current.moving != previous.moving ||
         !loads_.have_same_cells(previous, current);
}

bool LocationRecorder::changes_charged_rain(const TerminalReport& previous,
                                            const scheduler::UserState& user) const {
  const double max_rain_loss_db = std::max(previous.satellite_loss_db - previous.cell_loss_db,
                                           user.satellite_loss_db - user.cell_loss_db);
  return user.has_minimum() && user.satellite_loss_db != previous.satellite_loss_db &&
         max_rain_loss_db > environment_.options.tunables.fade_margin_db;
}

void LocationRecorder::handle_change(const TerminalReport& previous,
                                     const scheduler::UserState& user) {
  if (has_moved(previous, make_location_report(user))) {
    moved_users_.insert(user.id);
  } else if (changes_charged_rain(previous, user) && faded_users_.insert(user.id).second) {
    faded_user_queue_.push_back(user.id);
  }
}

void LocationRecorder::propose_locations() {
  if (!environment_.replica.has_applied_earlier_terms()) return;
  // A storm changes the loss of many users at once, and must not delay their plans.
  for (int count = 0; count < max_rain_updates_per_epoch && !faded_user_queue_.empty(); ++count) {
    moved_users_.insert(faded_user_queue_.front());
    faded_users_.erase(faded_user_queue_.front());
    faded_user_queue_.pop_front();
  }
  std::erase_if(moved_users_, [this](UserId user) { return try_propose_location(user); });
}

bool LocationRecorder::try_propose_location(UserId id) {
  if (proposals_.contains(id) || proposals_.is_full()) return false;
  const scheduler::UserState* user = planner_.find_user(id);
  const LedgerEntry* committed = environment_.ledger.find_entry(id);
  if (!user || !committed || committed->state != LedgerState::admitted) return true;
  const TerminalReport report = make_location_report(*user);
  if (!transfers_.owns_tile(report.tile)) {
    transfers_.handle_report(report);
  } else if (const TerminalReport previous = committed->make_report();
             has_moved(previous, report) || changes_charged_rain(previous, *user)) {
    Proposal proposal{.entry = *committed, .kind = Proposal::Kind::location_update};
    proposal.entry.set_report(report);
    proposals_.submit_proposal(proposal);
  }
  return true;
}

}  // namespace skylease::controller
