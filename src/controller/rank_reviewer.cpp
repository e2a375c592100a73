#include "controller/rank_reviewer.hpp"

#include "core/timing.hpp"

namespace skylease::controller {
namespace {

TileId get_destination_tile(const TerminalReport& report) {
  return report.next_tile.value_or(report.tile);
}

/// Adjacent tiles share nearly all beams, so a move between them adds no load to those. A user
/// whose rank was lowered has no reservation on these beams.
bool is_in_admission_area(const LedgerEntry& entry, TileId tile) {
  return tile == entry.admission_tile ||
         (entry.reason != AdmissionReason::no_capacity &&
          std::ranges::count(get_tile_neighbours(entry.admission_tile), tile) > 0);
}

}  // namespace

void RankReviewer::handle_report(const TerminalReport& report) {
  // A new leader knows only the ledger's old tile. Without `needs_token`, a predecessor has
  // reviewed the move.
  if (report.needs_token && loads_.find_tile(report.user) != get_destination_tile(report))
    queue_review(report);
}

void RankReviewer::queue_review(const TerminalReport& report) {
  if (reports_.insert_or_assign(report.user, report).second) queue_.push_back(report.user);
}

UserId RankReviewer::review_next_user(Epoch epoch) {
  const TerminalReport report = reports_.extract(queue_.front()).mapped();
  queue_.pop_front();
  const UserId user = report.user;
  const TileId tile = get_destination_tile(report);
  const LedgerEntry* committed = environment_.ledger.find_entry(user);
  if (!committed || committed->state != LedgerState::admitted || proposals_.contains(user))
    return user;
  loads_.update_user(user, tile, report.satellite_loss_db);
  if (is_in_admission_area(*committed, tile) || loads_.is_admissible(user, epoch)) return user;
  LedgerEntry entry = *committed;
  entry.reason = AdmissionReason::no_capacity;
  // The new rank is below that of every user who is in `tile` when this one enters it.
  const Epoch entry_epoch = epoch + (report.next_tile ? next_tile_epochs : 0);
  // Terminals keep the latest admission epoch, and the clocks of leaders differ.
  entry.set_admission(std::max<Epoch>(entry_epoch, entry.admission_epoch + 1), tile);
  proposals_.submit_proposal({entry, std::nullopt, report});
  ++environment_.counters.lowered_ranks;
  return user;
}

}  // namespace skylease::controller
