#include "controller/protection_sweeper.hpp"

#include "core/timing.hpp"

namespace skylease::controller {
namespace {

constexpr int max_reviews_per_epoch = 64;
constexpr std::size_t max_retries_per_epoch = 256;
/// Lets the forecast reach a change, and the requests that it evaluated earlier reach the ledger.
constexpr Epoch sweep_delay_epochs = reservation_timeout_epochs + 5;

/// Returns the epochs in which an added, retired or updated access node can change the protection.
std::set<Epoch> list_change_epochs(const Network& network, const ForecastHorizon& horizon) {
  std::set<Epoch> epochs;
  const auto add_lifetime = [&](const Lifetime& lifetime) {
    const auto [first_epoch, end_epoch] = lifetime;
    if (first_epoch != -Lifetime::unbounded) epochs.insert(first_epoch);
    if (end_epoch != Lifetime::unbounded)
      epochs.insert({forecast::get_cell_expiry_epoch(end_epoch, horizon), end_epoch});
  };
  for (const GroundCell& cell : network.cells) add_lifetime(cell.lifetime);
  for (const Satellite& satellite : network.satellites) {
    add_lifetime(satellite.lifetime);
    for (const OrbitUpdate& update : satellite.updates) epochs.insert(update.first_epoch);
  }
  return epochs;
}

}  // namespace

bool ProtectionSweeper::take_network_change(Epoch epoch) {
  const Network& network = environment_.network;
  const bool is_updated = std::exchange(network_revision_, network.revision) != network.revision;
  if (is_updated) change_epochs_ = list_change_epochs(network, {environment_.options.run_end});
  const auto next_change = change_epochs_.upper_bound(epoch);
  const bool has_change =
      next_change != change_epochs_.begin() || (is_updated && network.revision > 0);
  change_epochs_.erase(change_epochs_.begin(), next_change);
  return has_change;
}

void ProtectionSweeper::watch_marked_entry(const LedgerEntry& entry) {
  if (entry.reason == AdmissionReason::unprotected) waiting_users_.try_emplace(entry.user, true);
}

bool ProtectionSweeper::awaits_second_node(UserId user) const {
  const auto waiting = waiting_users_.find(user);
  if (waiting == waiting_users_.end() || !waiting->second) return false;
  const LedgerEntry* entry = environment_.ledger.find_entry(user);
  return entry && entry->reason == AdmissionReason::unprotected;
}

void ProtectionSweeper::request_move_review(const TerminalReport& report) {
  if (!awaits_second_node(report.user) ||
      environment_.ledger.find_entry(report.user)->admission_tile !=
          report.next_tile.value_or(report.tile)) {
    waiting_users_[report.user] = false;
  }
}

bool ProtectionSweeper::try_queue_review(UserId id, bool needs_second_node) {
  const scheduler::UserState* const user = planner_.find_user(id);
  if (!user) return true;
  // A review ends with a token, which needs a link and must not precede the acknowledgement.
  if (awaits_answer_(id)) return false;
  if (!user->has_minimum()) return true;
  if (user->report_version == 0 || user->links.empty() || ranks_.contains(id)) return false;
  if (needs_second_node && !planner_.has_two_responsive_nodes(*user)) return false;
  ranks_.queue_protection_review(*user);
  reviewed_users_.insert(id);
  ++review_count_;
  return true;
}

void ProtectionSweeper::retry_waiting_users() {
  auto entry = waiting_users_.upper_bound(last_retried_user_);
  for (std::size_t count = std::min(waiting_users_.size(), max_retries_per_epoch);
       count > 0 && review_count_ < max_reviews_per_epoch; --count) {
    if (entry == waiting_users_.end()) entry = waiting_users_.begin();
    last_retried_user_ = entry->first;
    entry = try_queue_review(entry->first, entry->second) ? waiting_users_.erase(entry)
                                                          : std::next(entry);
  }
}

void ProtectionSweeper::continue_sweep(Epoch epoch) {
  // The reviews of moves have a deadline, and must find no backlog.
  if (!recovery_.has_all_loads() || !environment_.replica.is_ready() || ranks_.has_due_review())
    return;
  if (take_network_change(epoch)) sweep_start_epoch_ = epoch + sweep_delay_epochs;
  if (sweep_start_epoch_ && epoch >= *sweep_start_epoch_) {
    sweep_start_epoch_.reset();
    remaining_users_ = environment_.ledger.list_users();
  }
  review_count_ = 0;
  for (int count = 0; count < environment_.get_limits().reassigned_users_per_epoch &&
                      review_count_ < max_reviews_per_epoch && !remaining_users_.empty();
       ++count) {
    const UserId user = remaining_users_.back();
    remaining_users_.pop_back();
    if (awaits_second_node(user)) continue;
    if (try_queue_review(user, false)) {
      waiting_users_.erase(user);
    } else {
      waiting_users_[user] = false;
    }
  }
  retry_waiting_users();
}

}  // namespace skylease::controller
