#include "terminal_host/position_verifier.hpp"

#include "terminal_host/ledger_writer.hpp"

namespace skylease::terminal_host {
namespace {

/// The entries of this many users fit in one answer.
constexpr std::uint32_t users_per_scan = 24;

}  // namespace

void PositionVerifier::add_terminal(UserId user, RegionId region, TileId tile, Epoch entry_epoch) {
  terminals_.defer_reports(user);
  // A minimum asks for a token after each move, and stores it within an epoch.
  const std::optional<AdmissionToken> token = terminals_.get_terminal(user).get_token();
  if (token && token->expiry_epoch - token_lifetime / epoch_duration < entry_epoch)
    unanswered_moves_.insert(user);
  regions_[region].tiles[user] = tile;
}

void PositionVerifier::append_due_scans(Time now, DueScans& scans) {
  for (auto& [region, state] : regions_) {
    if (now < state.next_scan_time) continue;
    const std::size_t max_size =
        std::min(scans.size() + max_queries_per_region, max_scans_per_exchange);
    for (auto next = state.tiles.begin(); next != state.tiles.end() && scans.size() < max_size;) {
      if (!terminals_.are_reports_deferred(next->first)) {
        next = state.tiles.erase(next);
        continue;
      }
      state.next_scan_time = now + scan_timeout;
      wire::LedgerScan& scan = scans.emplace_back(region, wire::LedgerScan()).second;
      scan.set_first_user(to_index(next->first));
      scan.set_end_user(scan.first_user() + users_per_scan);
      scan.set_includes_entries(true);
      next = state.tiles.lower_bound(to_id<UserId>(scan.end_user()));
    }
  }
}

void PositionVerifier::handle_answer(const wire::LedgerAnswer& answer,
                                     const std::vector<Answer>& entries) {
  if (!answer.scan().includes_entries()) return;
  const auto region = to_id<RegionId>(answer.region());
  RegionState& state = regions_[region];
  auto next = state.tiles.lower_bound(to_id<UserId>(answer.scan().first_user()));
  while (next != state.tiles.end() && to_index(next->first) < answer.next_user()) {
    const auto [user, tile] = *next;
    next = state.tiles.erase(next);
    state.next_scan_time = Time::min();
    const auto entry = std::ranges::find(entries, user, &Answer::user);
    const AnswerKind kind = entry == entries.end() ? AnswerKind::unknown : entry->kind;
    // The ledger has lost an acknowledged request, so its terms are not the newer ones.
    if (kind == AnswerKind::admitted &&
        entry->sequence < terminals_.get_terminal(user).admission.token.sequence)
      terminals_.confirm_terms(user);
    if (kind == AnswerKind::redirected && followed_redirects_.emplace(user, region).second) {
      regions_[entry->region].tiles[user] = tile;
    } else if (kind != AnswerKind::admitted ||
               answer.tiles(static_cast<int>(entry - entries.begin())) == to_index(tile)) {
      terminals_.resume_reports(user);
    } else if (entry->terms.min_rate_bps == 0 || unanswered_moves_.contains(user)) {
      resumable_users_.push_back(user);
    }
  }
}

void PositionVerifier::resume_overdue_reports(const std::function<bool(UserId)>& is_overdue) {
  for (const UserId user : std::exchange(resumable_users_, {})) {
    if (is_overdue(user)) terminals_.resume_reports(user);
  }
}

}  // namespace skylease::terminal_host
