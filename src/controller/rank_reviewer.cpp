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
  // The ledger can lack a recent move. Without `needs_token`, a predecessor has reviewed it.
  if (report.needs_token && loads_.find_tile(report.user) != get_destination_tile(report))
    queue_review(report);
}

void RankReviewer::handle_arrival(Epoch epoch, const TerminalReport& report) {
  // The users that a split brings have not moved, and both regions count them for some seconds.
  const Region& region = environment_.network.get_region(environment_.region);
  if (!region.parent || epoch > region.first_epoch + 2 * split_pass_duration / epoch_duration)
    queue_review(report);
}

void RankReviewer::queue_review(const TerminalReport& report) {
  if (reports_.insert_or_assign(report.user, report).second) queue_.push_back(report.user);
}

void RankReviewer::defer_review(const TerminalReport& report) {
  if (proposals_.contains(report.user)) deferred_reports_.insert_or_assign(report.user, report);
}

void RankReviewer::handle_commit(UserId user) {
  const auto deferred = deferred_reports_.extract(user);
  if (deferred && !reports_.contains(user)) queue_review(deferred.mapped());
}

const LedgerEntry* RankReviewer::find_stable_entry(UserId user) const {
  const LedgerEntry* entry = environment_.ledger.find_entry(user);
  return entry && entry->state == LedgerState::admitted && !proposals_.contains(user) ? entry
                                                                                      : nullptr;
}

std::optional<UserId> RankReviewer::start_next_review() {
  const TerminalReport report = reports_.extract(queue_.front()).mapped();
  queue_.pop_front();
  const UserId user = report.user;
  const TileId tile = get_destination_tile(report);
  const LedgerEntry* committed = find_stable_entry(user);
  defer_review(report);
  if (!committed) return user;
  loads_.update_user(user, tile, report.satellite_loss_db);
  if (is_in_admission_area(*committed, tile) || !loads_.request_review(user)) return user;
  started_reviews_.push_back({report, committed->admission_epoch});
  reviewed_users_.insert(user);
  return std::nullopt;
}

UserId RankReviewer::finish_review(bool fits, Epoch epoch) {
  const auto [report, admission_epoch] = started_reviews_.front();
  started_reviews_.pop_front();
  const UserId user = report.user;
  reviewed_users_.extract(user);
  const LedgerEntry* committed = find_stable_entry(user);
  if (!fits && !deferred_reports_.contains(user)) defer_review(report);
  if (fits || !committed || committed->admission_epoch != admission_epoch) return user;
  const TileId tile = get_destination_tile(report);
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
