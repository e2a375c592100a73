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
/// No terminal waits longer for a silent region that can have only a fallback copy of it.
constexpr Duration fallback_region_timeout = 1500ms;
/// One scan reads the entries of outdated terminals that are at most this far apart.
constexpr std::uint32_t max_entry_scan_gap = 24;
constexpr std::size_t max_rebuilds_per_exchange = 256;

/// Orders the entries of one user in different regions. A redirect has the sequence number of the
/// decision that follows it.
auto get_entry_order(const Answer& entry) {
  return std::tuple(entry.sequence, entry.kind != AnswerKind::redirected,
                    entry.kind == AnswerKind::admitted);
}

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
  detect_silent_regions(now);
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
                                     const std::vector<Answer>& entries, Time now) {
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
  first_answer_time_ = first_answer_time_.value_or(now);
  answer_times_[region] = now;
  silent_regions_.erase(region);
  // The halves of the remainder are read in parallel.
  const std::uint32_t middle_user = std::midpoint(answer.next_user(), end_user);
  if (answer.next_user() < middle_user) scans[answer.next_user()] = {middle_user, includes_entries};
  if (middle_user < end_user) scans[middle_user] = {end_user, includes_entries};

  for (const wire::TerminalCopy& copy : answer.copies()) handle_copy(copy);
  for (int index = 0; index < std::ssize(entries); ++index) {
    Finding& finding = findings_[entries[index].user];
    if (finding.entry && get_entry_order(*finding.entry) >= get_entry_order(entries[index]))
      continue;
    finding.entry = entries[index];
    finding.region = region;
    finding.position = {answer.lat_deg(index), answer.lon_deg(index)};
  }
  verify_compared_terminals(answer.scan().first_user(), answer.next_user());
  if (!has_scans()) start_entry_scans();
  return true;
}

void TerminalRecovery::handle_copy(const wire::TerminalCopy& copy) {
  const auto user = to_id<UserId>(copy.user());
  const wire::ExternalTerminal* const settings = external_terminals_.find_settings(user);
  if (settings != nullptr && settings->revision() == copy.revision()) return;
  std::optional<wire::ExternalTerminal> decoded = decode_copy(copy);
  if (!decoded || !external_terminals_.lacks_change(*decoded)) return;
  std::vector<wire::ExternalTerminal>& copies = findings_[user].copies;
  if (copies.empty() && settings != nullptr) {
    outdated_users_.push_back(user);
    unverified_users_.insert(user);  // A fallback region can answer after the verification.
  }
  if (std::ranges::count(copies, copy.revision(), &wire::ExternalTerminal::revision) == 0)
    copies.push_back(std::move(*decoded));
}

bool TerminalRecovery::has_newer_copy(UserId user) const {
  const auto found = findings_.find(user);
  return found != findings_.end() && !found->second.copies.empty();
}

bool TerminalRecovery::includes_user(const Scans& scans, std::uint32_t user) {
  const auto next = scans.upper_bound(user);
  return next != scans.begin() && user < std::prev(next)->second.end_user;
}

bool TerminalRecovery::awaits_scan(std::uint32_t user) const {
  return std::ranges::any_of(scans_, [&](const auto& entry) {
    const auto& [region, scans] = entry;
    return includes_user(scans, user) &&
           (!silent_regions_.contains(region) || region == get_copy_region(network_, user));
  });
}

bool TerminalRecovery::can_overwrite_copy(RegionId region, UserId user) const {
  const auto found = scans_.find(region);
  return !has_newer_copy(user) &&
         (found == scans_.end() || !includes_user(found->second, to_index(user)));
}

void TerminalRecovery::verify_compared_terminals(std::uint32_t first_user, std::uint32_t end_user) {
  for (const wire::ExternalTerminal& settings :
       external_terminals_.list_settings(first_user, end_user)) {
    const auto user = to_id<UserId>(settings.user());
    if (unverified_users_.contains(user) && !has_newer_copy(user) && !awaits_scan(settings.user()))
      verify_terminal(user);
  }
}

void TerminalRecovery::detect_silent_regions(Time now) {
  if (!first_answer_time_) return;
  const std::size_t initial_count = silent_regions_.size();
  for (const auto& [region, scans] : scans_) {
    const auto found = answer_times_.find(region);
    const Time time = found == answer_times_.end() ? *first_answer_time_ : found->second;
    if (!scans.empty() && now >= time + fallback_region_timeout) silent_regions_.insert(region);
  }
  if (silent_regions_.size() > initial_count) verify_compared_terminals(0, UINT32_MAX);
}

void TerminalRecovery::start_entry_scans() {
  std::ranges::sort(outdated_users_);
  Scans entry_scans;
  for (const UserId user : std::exchange(outdated_users_, {})) {
    if (entry_scans.empty() ||
        to_index(user) > entry_scans.rbegin()->second.end_user + max_entry_scan_gap)
      entry_scans[to_index(user)].includes_entries = true;
    entry_scans.rbegin()->second.end_user = to_index(user) + 1;
  }
  for (auto& [region, scans] : scans_) scans = entry_scans;
}

void TerminalRecovery::verify_terminal(UserId user) {
  if (unverified_users_.erase(user) == 0) return;
  terminals_.resume_request(user);
  terminals_.resume_reports(user);
  terminals_.confirm_terms(user);
  const auto stored = stored_terms_.extract(user);
  const terminal::Terminal& terminal = terminals_.get_terminal(user);
  if (stored && terminal.is_admitted() && terminal.admission.terms != stored.mapped())
    terminals_.request_admission(user, stored.mapped());
}

void TerminalRecovery::resume_overdue_requests(Time now) {
  if (!first_answer_time_ || now < *first_answer_time_ + max_request_deferral) return;
  const auto is_overdue = [this](UserId user) {
    return !answer_times_.contains(get_copy_region(network_, to_index(user))) &&
           !has_newer_copy(user);
  };
  positions_.resume_overdue_reports(is_overdue);
  if (std::exchange(has_resumed_requests_, true)) return;
  for (const UserId user : unverified_users_) {
    const terminal::Terminal& terminal = terminals_.get_terminal(user);
    if (!terminal.is_active() || !is_overdue(user)) continue;
    if (terminal.is_admitted() && !terminal.admission.is_changing)
      stored_terms_[user] = terminal.admission.terms;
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
        external_terminals_.recover_copies(finding.copies, finding.entry, recover_admission);
    if (is_rebuilt) stored_terms_.erase(node.key());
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
