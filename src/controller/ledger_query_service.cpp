#include "controller/ledger_query_service.hpp"

#include "controller/answers.hpp"

namespace skylease::controller {
namespace {

/// Returns the number of bytes that `entry` adds to `answer`.
std::size_t append_entry(const LedgerEntry& entry, wire::LedgerAnswer& answer) {
  Random random(entry.sequence);
  answer.add_lat_deg(entry.lat_deg);
  answer.add_lon_deg(entry.lon_deg);
  answer.add_tiles(to_index(entry.tile));
  return append_row(*answer.mutable_entries(), make_ledger_answer(entry, random)) +
         2 * sizeof(float) + sizeof(std::uint32_t);
}

void scan_users(const Ledger& ledger, const TerminalCopyTable& table, const wire::LedgerScan& scan,
                wire::LedgerAnswer& answer) {
  const auto copies = table.list_copies(scan.first_user(), scan.end_user());
  std::uint64_t digest = 0;
  for (const wire::TerminalCopy& copy : copies) digest += hash_copy(copy.user(), copy.revision());
  answer.set_includes_copies(digest != scan.copy_digest());
  auto copy = answer.includes_copies() ? copies.begin() : copies.end();
  std::uint32_t user = scan.first_user();
  for (std::size_t byte_count = 0; user < scan.end_user() && byte_count < ledger_query_budget_bytes;
       ++user) {
    if (copy != copies.end() && (*copy).user() == user)
      byte_count += (*answer.add_copies() = *copy++).ByteSizeLong();
    if (!scan.includes_entries()) continue;
    if (const LedgerEntry* entry = ledger.find_entry(to_id<UserId>(user)))
      byte_count += append_entry(*entry, answer);
  }
  *answer.mutable_scan() = scan;
  answer.set_next_user(user);
}

void list_minimums(const Ledger& ledger, std::uint32_t user, std::uint32_t end_user,
                   wire::LedgerAnswer& answer) {
  // About 1 ms of the leader's time.
  constexpr std::uint64_t max_user_count = 50'000;
  end_user = std::min<std::uint64_t>(end_user, user + max_user_count);
  for (std::size_t byte_count = 0; user < end_user && byte_count < ledger_query_budget_bytes;
       ++user) {
    const LedgerEntry* const entry = ledger.find_entry(to_id<UserId>(user));
    if (entry && entry->is_served() && entry->terms.min_rate_bps > 0)
      byte_count += append_row(*answer.mutable_minimums(), *entry);
  }
  answer.set_next_user(user);
}

void propose_copies(const Environment& environment, const TerminalCopyTable& table,
                    const wire::LedgerQuery& query, wire::LedgerAnswer& answer) {
  wire::TerminalCopyBatch batch;
  for (const wire::TerminalCopy& copy : query.copies()) {
    if (table.contains(copy)) {
      (*answer.add_committed_copies() = copy).clear_settings();
    } else {
      *batch.add_copies() = copy;
    }
  }
  if (batch.copies().empty() || !environment.replica.can_propose()) return;
  // Concatenated messages parse as one, and an empty ledger supplies the format version.
  std::string entry = Ledger().finish_snapshot() + batch.SerializeAsString();
  if (entry.size() <= raft::max_entry_bytes)
    environment.replica.propose_entry(std::move(entry), environment.get_time());
}

}  // namespace

wire::LedgerAnswer LedgerQueryService::answer_query(const wire::LedgerQuery& query) const {
  wire::LedgerAnswer answer;
  answer.set_region(to_index(environment.region));
  if (query.scan().first_user() < query.scan().end_user())
    scan_users(environment.ledger, copies, query.scan(), answer);
  if (query.has_first_minimum_user())
    list_minimums(environment.ledger, query.first_minimum_user(),
                  environment.network.get_end_user(), answer);
  for (const wire::LedgerRelease& release : query.releases()) {
    if (release.user() >= environment.network.get_end_user()) continue;
    const auto user = to_id<UserId>(release.user());
    const LedgerEntry* const entry =
        proposals.contains(user) ? nullptr : environment.ledger.find_entry(user);
    if (entry) append_entry(*entry, answer);
    if (entry && entry->state == LedgerState::transferred) continue;
    admissions.handle_request(
        {.report = {.user = user}, .sequence = release.sequence(), .release = true}, {});
  }
  if (const auto reports = decode_rows<TerminalReport>(query.departures())) {
    for (const TerminalReport& report : *reports) transfers.handle_report(report);
  }
  propose_copies(environment, copies, query, answer);
  for (const wire::TerminalCopy& copy : query.sent_copies()) {
    if (copies.contains(copy)) *answer.add_committed_copies() = copy;
  }
  return answer;
}

}  // namespace skylease::controller
