#include "registry/importer.hpp"

#include <spdlog/spdlog.h>

#include "customer/decisions.hpp"
#include "customer/positions.hpp"
#include "registry/settings_merge.hpp"

namespace skylease::registry {
namespace {

constexpr std::size_t max_pending_row_count = 4000;

/// Orders the entries of one user in different regions. A redirect has the sequence number of the
/// decision that follows it.
auto get_entry_order(const wire::Decision& decision) {
  const AnswerKind kind = customer::get_kind(decision);
  return std::tuple(decision.sequence(), kind != AnswerKind::redirected,
                    kind == AnswerKind::admitted);
}

/// For a user of which only a ledger entry remains.
wire::LegacyTerminal rebuild_terminal(UserId user, const wire::Decision& decision,
                                      const wire::TerminalPosition& position) {
  wire::LegacyTerminal terminal;
  wire::ExternalTerminal& settings = *terminal.mutable_settings();
  settings.set_user(to_index(user));
  *settings.mutable_position() = position;
  *settings.mutable_terms() = decision.terms();
  const AnswerKind kind = customer::get_kind(decision);
  settings.set_requests_admission(kind == AnswerKind::admitted || kind == AnswerKind::redirected);
  return terminal;
}

}  // namespace

Importer::~Importer() {
  for (const auto& [host, import] : imports_) {
    if (import.call_id) environment_.endpoint.cancel_call(*import.call_id);
  }
}

void Importer::start_import(TerminalHostId host, std::vector<wire::IdentifierRange> ranges) {
  imports_.try_emplace(host, Import{std::move(ranges)});
}

std::size_t Importer::count_unfinished_imports() const {
  return std::ranges::count_if(imports_,
                               [](const auto& entry) { return !entry.second.is_finished; });
}

wire::IdentifierRange* Importer::Import::find_range(std::uint32_t user) {
  const auto found = std::ranges::find_if(ranges, [user](const wire::IdentifierRange& range) {
    return range.first_user() <= user && user < range.end_user();
  });
  return found == ranges.end() ? nullptr : &*found;
}

void Importer::Import::add_terminal(const wire::LegacyTerminal& terminal, bool is_from_host) {
  if (!find_range(terminal.settings().user())) return;
  std::optional<wire::LegacyTerminal>& merged =
      sources[to_id<UserId>(terminal.settings().user())].terminal;
  if (!merged) {
    merged = terminal;
    return;
  }
  // At equal revisions the host's version holds, because it also reflects the last answer.
  wire::ExternalTerminal other = terminal.settings();
  if (is_from_host) other = std::exchange(*merged, terminal).settings();
  merge_settings(*merged->mutable_settings(), std::move(other));
}

void Importer::Import::add_entry(RegionId region, const wire::ScannedEntry& entry) {
  if (!find_range(entry.user())) return;
  Sources& user_sources = sources[to_id<UserId>(entry.user())];
  if (user_sources.entry &&
      get_entry_order(user_sources.entry->decision) >= get_entry_order(entry.decision()))
    return;
  user_sources.entry = {region, entry.decision()};
  user_sources.entry_position = entry.position();
}

void Importer::read_host(TerminalHostId host, Import& import) {
  if (import.call_id || !import.next_user) return;
  wire::HostCall call;
  call.set_first_legacy_user(*import.next_user);
  import.call_id = environment_.endpoint.start_call(
      to_address(host), call.SerializeAsString(), [&import](const auto& reply) {
        import.call_id.reset();
        const auto page = rpc::parse_reply<wire::LegacyPage>(reply);
        if (!page) return;
        for (const wire::LegacyTerminal& terminal : page->terminals())
          import.add_terminal(terminal, /*is_from_host=*/true);
        import.next_user = page->has_next_user() ? std::optional(page->next_user()) : std::nullopt;
      });
}

bool Importer::read_region(RegionId region, Import& import) {
  RegionProgress& progress =
      import.regions.try_emplace(region, RegionProgress{{regions_, region}}).first->second;
  if (!progress.has_entries) {
    wire::LedgerScan scan = make_ledger_scan(import.ranges);
    scan.set_is_import(true);
    progress.scanner.read_next_page(
        std::move(scan), [&import, &progress, region](const wire::RegionReply& page, bool is_last) {
          for (const wire::ScannedEntry& entry : page.entries()) import.add_entry(region, entry);
          progress.has_entries = is_last;
        });
  }
  if (progress.next_user && !progress.is_reading_terminals && regions_.has_leader(region)) {
    wire::RegionCall call;
    wire::UserInterval& interval = *call.mutable_list_legacy_terminals();
    interval.set_first_user(std::max(*progress.next_user, import.ranges.front().first_user()));
    interval.set_end_user(import.ranges.back().end_user());
    progress.is_reading_terminals = true;
    regions_.start_call(region, call, [&import, &progress](const auto& page) {
      progress.is_reading_terminals = false;
      if (!page) return;
      wire::LegacyTerminal terminal;
      for (const wire::ExternalTerminal& settings : page->legacy_terminals()) {
        *terminal.mutable_settings() = settings;
        import.add_terminal(terminal, /*is_from_host=*/false);
      }
      progress.next_user =
          page->has_continuation() ? std::optional(page->continuation()) : std::nullopt;
    });
  }
  return progress.has_entries && !progress.next_user;
}

void Importer::propose_rows(Import& import) {
  while (!import.sources.empty() && proposals_.size() < max_pending_row_count) {
    const auto node = import.sources.extract(import.sources.begin());
    const auto& [stored, entry, entry_position] = node.mapped();
    const wire::LegacyTerminal terminal =
        stored ? *stored : rebuild_terminal(node.key(), entry->decision, entry_position);
    wire::IdentifierRange& range = *import.find_range(to_index(node.key()));
    range.set_next_user(std::max(range.next_user(), to_index(node.key()) + 1));
    wire::RegistryOperation operation;
    *operation.mutable_imported_row() = customer::make_imported_row(
        terminal, entry,
        environment_.get_tile_region(customer::get_position_tile(terminal.settings().position())));
    proposals_.propose_operation(std::move(operation));
  }
  if (!import.sources.empty()) return;
  import.is_finished = true;
  for (const wire::IdentifierRange& range : import.ranges) {
    spdlog::info("imported the users from {} to {}", range.first_user(), range.next_user());
    wire::RegistryOperation operation;
    *operation.mutable_range() = range;
    proposals_.propose_operation(std::move(operation));
  }
}

void Importer::handle_timer() {
  for (auto& [host, import] : imports_) {
    if (import.is_finished) continue;
    read_host(host, import);
    bool is_read = !import.next_user;
    for (const RegionId region : regions_.list_regions()) is_read &= read_region(region, import);
    if (is_read) propose_rows(import);
  }
}

}  // namespace skylease::registry
