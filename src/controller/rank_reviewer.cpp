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

/// Returns the epoch in which the user entered, or will enter, the destination tile of `report`.
Epoch get_arrival_epoch(const TerminalReport& report, Epoch epoch) {
  if (report.move_epoch == 0)
    return report.moving ? epoch + (report.next_tile ? next_tile_epochs : 0) : 0;
  // The second term allows for the difference between clocks.
  const Epoch latest_epoch = epoch + next_tile_epochs + next_tile_epochs;
  return latest_epoch -
         static_cast<std::uint32_t>(latest_epoch - report.move_epoch) % move_epoch_modulus;
}

}  // namespace

void RankReviewer::handle_report(const TerminalReport& report) {
  const LedgerEntry* entry =
      report.needs_token ? environment_.ledger.find_entry(report.user) : nullptr;
  if (!entry) return;
  const TileId tile = get_destination_tile(report);
  // A review commits its tile, so any leader can tell whether a move has had one. The move
  // can precede the admission epoch, because a request states the position of its transmission.
  const bool is_unreviewed = tile != entry->admission_tile;
  // The ledger does not record the cells of a review, so each such report has one.
  const bool can_change_cells = report.moving && loads_.has_cells(tile);
  if (is_unreviewed || can_change_cells ||
      loads_.find_tile(report.user).value_or(entry->tile) != tile)
    queue_review(report);
}

bool RankReviewer::may_lack_review(const scheduler::UserState& user, const TerminalReport& report) {
  if (!user.has_minimum() || !report.moving || report.needs_token ||
      !transfers_.owns_tile(report.tile))
    return false;
  const bool is_first_report = user.report_version == 0;
  // The ledger does not record the cells of a review.
  if (loads_.has_cells(report.tile) &&
      (is_first_report || !loads_.have_same_cells(make_location_report(user), report)))
    return true;
  if (!is_first_report && report.tile == user.tile) return false;
  const LedgerEntry* entry = environment_.ledger.find_entry(user.id);
  return contains(user.id) || proposals_.contains(user.id) ||
         (entry && entry->admission_tile != get_destination_tile(report));
}

void RankReviewer::queue_protection_review(const scheduler::UserState& user) {
  if (contains(user.id)) return;
  TerminalReport report = make_location_report(user);
  if (user.next_tile != user.tile) report.next_tile = user.next_tile;
  report.move_epoch = 1;  // It states no move.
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
  const bool has_minimum =
      entry && entry->state == LedgerState::admitted && entry->terms.min_rate_bps > 0;
  return has_minimum && !proposals_.contains(user) ? entry : nullptr;
}

std::optional<UserId> RankReviewer::start_next_review() {
  const TerminalReport report = reports_.extract(queue_.front()).mapped();
  queue_.pop_front();
  const UserId user = report.user;
  const LedgerEntry* committed = find_stable_entry(user);
  defer_review(report);
  // Only the owner of a tile knows its load. It reviews the move after the transfer.
  if (!committed || !transfers_.owns_tile(report.tile)) return user;
  TerminalReport destination = report;
  destination.tile = get_destination_tile(report);
  loads_.update_user(destination);
  if (!loads_.request_review(destination)) return user;
  started_reviews_.push_back({report, committed->admission_epoch});
  reviewed_users_.insert(user);
  return std::nullopt;
}

UserId RankReviewer::finish_review(const AdmissionVerdict& verdict, Epoch epoch) {
  const auto [report, admission_epoch] = started_reviews_.front();
  started_reviews_.pop_front();
  const UserId user = report.user;
  reviewed_users_.extract(user);
  const LedgerEntry* committed = find_stable_entry(user);
  if (!deferred_reports_.contains(user)) defer_review(report);
  if (!committed || committed->admission_epoch != admission_epoch) return user;
  const TileId tile = get_destination_tile(report);
  const Epoch arrival_epoch = get_arrival_epoch(report, epoch);
  LedgerEntry entry = *committed;
  if (verdict.admitted && tile != entry.admission_tile) {
    entry.reason = verdict.reason;
    entry.admission_tile = tile;
  } else if (!is_in_admission_area(entry, tile) && arrival_epoch > admission_epoch) {
    entry.reason = AdmissionReason::no_capacity;
    // The new rank is below that of every user who is in `tile` when this one enters it.
    entry.set_admission(arrival_epoch, tile);
    ++environment_.counters.lowered_ranks;
  } else if (entry.reason != AdmissionReason::no_capacity && entry.reason != verdict.reason) {
    entry.reason = verdict.reason;
  } else {
    return user;
  }
  proposals_.submit_proposal({entry, std::nullopt, report});
  return user;
}

}  // namespace skylease::controller
