#include "terminal_host/terminal_recovery.hpp"

#include <numeric>

#include "terminal_host/ledger_writer.hpp"

namespace skylease::terminal_host {
namespace {

/// These bound the time for which one scan blocks a leader. Most unused identifiers have no entry.
constexpr std::uint32_t used_users_per_scan = 2048;
constexpr std::uint32_t unused_users_per_scan = 32'768;
/// Leaves a request the time to become overdue, and to be answered within 5 s.
constexpr Duration max_request_deferral = 2s;
constexpr std::size_t max_rebuilds_per_exchange = 256;

}  // namespace

TerminalRecovery::TerminalRecovery(const Network& network, terminal::TerminalGroup& terminals,
                                   ExternalTerminals& external_terminals,
                                   const std::vector<terminal::UserRange>& ranges)
    : network_(network), terminals_(terminals), external_terminals_(external_terminals) {
  for (const auto& [first_user, user_count] : ranges) {
    const std::uint32_t end_user = first_user + user_count;
    for (const auto& settings : external_terminals.list_settings(first_user, end_user)) {
      const auto user = to_id<UserId>(settings.user());
      unverified_users_.insert(user);
      const terminal::AdmissionState& admission = terminals.get_terminal(user).admission;
      // Reports wait for the repeat of a request that is in flight, so it must keep its time.
      if (!admission.awaits_answer) terminals.defer_request(user);
      if (settings.is_deleted()) continue;
      const TileId tile = get_position_tile(settings.position());
      positions_.add_terminal(user,
                              admission.is_bound ? admission.region : network.get_tile_region(tile),
                              tile, settings.entry_epoch());
    }
    std::uint32_t unused_user = first_user;
    while (unused_user < end_user && external_terminals.find_settings(to_id<UserId>(unused_user)))
      ++unused_user;
    for (std::uint32_t user = first_user; user < unused_user; user += used_users_per_scan)
      initial_scans_[user] = {std::min(user + used_users_per_scan, unused_user), false};
    for (std::uint32_t user = unused_user; user < end_user; user += unused_users_per_scan)
      initial_scans_[user] = {std::min(user + unused_users_per_scan, end_user), true};
  }
}

bool TerminalRecovery::has_scans() const {
  return std::ranges::any_of(scans_, [](const auto& entry) { return !entry.second.empty(); });
}

DueScans TerminalRecovery::take_due_scans(Time now) {
  resume_overdue_requests(now);
  for (std::size_t index = 0; index < network_.regions.size(); ++index) {
    if (network_.regions[index].first_epoch != Region::inactive)
      scans_.try_emplace(to_id<RegionId>(index), initial_scans_);
  }
  DueScans due_scans;
  for (auto& [region, scans] : scans_) {
    for (auto& [first_user, scan] : scans | std::views::take(max_queries_per_region)) {
      if (now < scan.due_time || due_scans.size() == max_scans_per_exchange) continue;
      scan.due_time = now + scan_timeout;
      wire::LedgerScan& message = due_scans.emplace_back(region, wire::LedgerScan()).second;
      message.set_first_user(first_user);
      message.set_end_user(scan.end_user);
      message.set_includes_entries(scan.includes_entries);
    }
  }
  positions_.append_due_scans(now, due_scans);
  return due_scans;
}

void TerminalRecovery::verify_all_terminals() {
  if (std::exchange(has_completed_, true)) return;
  for (const wire::ExternalTerminal& settings : external_terminals_.list_settings(0, UINT32_MAX))
    verify_terminal(to_id<UserId>(settings.user()));
}

bool TerminalRecovery::handle_answer(const wire::LedgerAnswer& answer,
                                     const std::vector<Answer>& entries) {
  const auto region = to_id<RegionId>(answer.region());
  positions_.handle_answer(answer, entries);
  if (!scans_.contains(region)) return false;
  Scans& scans = scans_[region];
  const auto found = scans.find(answer.scan().first_user());
  const std::uint32_t end_user = answer.scan().end_user();
  const bool includes_entries = answer.scan().includes_entries();
  if (found == scans.end() || found->second.end_user != end_user ||
      found->second.includes_entries != includes_entries) {
    return false;
  }
  scans.erase(found);
  answering_regions_.insert(region);
  // The halves of the remainder are read in parallel.
  const std::uint32_t middle_user = std::midpoint(answer.next_user(), end_user);
  if (answer.next_user() < middle_user) scans[answer.next_user()] = {middle_user, includes_entries};
  if (middle_user < end_user) scans[middle_user] = {end_user, includes_entries};

  for (const wire::TerminalCopy& copy : answer.copies())
    findings_[to_id<UserId>(copy.user())].copy = copy;
  for (int index = 0; index < std::ssize(entries); ++index) {
    Finding& finding = findings_[entries[index].user];
    if (finding.entry && finding.entry->sequence >= entries[index].sequence) continue;
    finding.entry = entries[index];
    finding.region = region;
    finding.position = {answer.lat_deg(index), answer.lon_deg(index)};
  }
  compare_copies(answer);
  if (!has_scans()) {
    for (auto& [scanned_region, region_scans] : scans_) region_scans = entry_scans_;
    entry_scans_.clear();
  }
  return true;
}

void TerminalRecovery::compare_copies(const wire::LedgerAnswer& answer) {
  std::optional<std::uint32_t> first_outdated_user;
  for (const wire::ExternalTerminal& settings :
       external_terminals_.list_settings(answer.scan().first_user(), answer.next_user())) {
    if (to_index(get_copy_region(network_, settings.user())) != answer.region()) continue;
    const auto user = to_id<UserId>(settings.user());
    const auto finding = findings_.find(user);
    if (finding == findings_.end() || !finding->second.copy ||
        finding->second.copy->revision() <= settings.revision()) {
      verify_terminal(user);
    } else if (!answer.scan().includes_entries()) {
      first_outdated_user = first_outdated_user.value_or(settings.user());
      entry_scans_[*first_outdated_user] = {settings.user() + 1, true};
    }
  }
}

void TerminalRecovery::verify_terminal(UserId user) {
  if (unverified_users_.erase(user) == 0) return;
  terminals_.resume_request(user);
  terminals_.resume_reports(user);
  terminals_.confirm_terms(user);
}

void TerminalRecovery::resume_overdue_requests(Time now) {
  if (answering_regions_.empty()) return;
  if (!deferral_end_) deferral_end_ = now + max_request_deferral;
  if (now < *deferral_end_) return;
  const auto is_overdue = [this](UserId user) {
    return !answering_regions_.contains(get_copy_region(network_, to_index(user)));
  };
  positions_.resume_overdue_reports(is_overdue);
  if (std::exchange(has_resumed_requests_, true)) return;
  for (const UserId user : unverified_users_) {
    if (terminals_.get_terminal(user).is_active() && is_overdue(user))
      terminals_.resume_request(user);
  }
}

bool TerminalRecovery::is_verified(UserId user) const {
  return has_completed_ ||
         (external_terminals_.find_settings(user) != nullptr && !unverified_users_.contains(user));
}

bool TerminalRecovery::can_apply_change(const wire::TerminalChange& change) const {
  if (has_completed_) return true;
  // A terminal that is not rebuilt yet can have this identifier, or the new name.
  return is_verified(to_id<UserId>(change.user())) &&
         std::ranges::all_of(change.commands(), [](const wire::HostQuery& command) {
           return command.set_name().empty();
         });
}

std::vector<UserId> TerminalRecovery::rebuild_terminals() {
  std::vector<UserId> users;
  if (has_scans()) return users;
  for (std::size_t count = 0; count < max_rebuilds_per_exchange && !findings_.empty(); ++count) {
    const auto node = findings_.extract(findings_.begin());
    const Finding& finding = node.mapped();
    const auto recover_admission = [&] {
      if (finding.entry)
        external_terminals_.recover_entry(finding.region, *finding.entry, finding.position);
    };
    const bool is_rebuilt =
        finding.copy && external_terminals_.recover_copy(*finding.copy, recover_admission);
    verify_terminal(node.key());
    if (!is_rebuilt) {
      if (!finding.entry || external_terminals_.find_settings(node.key())) continue;
      recover_admission();
    }
    users.push_back(node.key());
  }
  has_completed_ |= findings_.empty();
  return users;
}

}  // namespace skylease::terminal_host
