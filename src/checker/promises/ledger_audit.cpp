#include "checker/promises/ledger_audit.hpp"

#include <fmt/format.h>

#include <map>
#include <ranges>

#include "checker/ground_truth/tile_owners.hpp"
#include "history/history_reader.hpp"

namespace skylease::checker {
namespace {

/// Two regions list a user during its transfer. That starts with its entry into another region, and
/// ends with that region's first grant, which a fault can delay. A split transfers users too.
bool is_in_transfer(const UserTimeline& user, EpochSpan epochs) {
  const auto get_region = [&](const TileSpan& span) {
    return user.context.network.get_tile_region(span.tile);
  };
  const auto spans = user.channel.get_path().tile_spans | std::views::reverse;
  if (list_tile_owners(user.context, spans.front().tile, epochs).size() > 1) return true;
  const auto entry = std::ranges::adjacent_find(spans, std::not_equal_to(), get_region);
  if (entry == spans.end()) return false;
  std::optional<Epoch> first_grant_epoch;
  for (const GrantRecord& grant : user.records.grants) {
    if (grant.region == get_region(*entry) && grant.end_epoch >= entry->epochs.start)
      first_grant_epoch =
          std::min(first_grant_epoch.value_or(grant.start_epoch), grant.start_epoch);
  }
  return entry->epochs.start > epochs.start || first_grant_epoch >= epochs.start;
}

std::string describe_rows(std::span<const LedgerRecord> rows) {
  if (rows.empty()) return "no region lists it";
  std::vector<std::string> parts;
  for (const LedgerRecord& row : rows) {
    parts.push_back(fmt::format("region {} has in_ledger = {}, in_planner = {}, in_forecast = {}",
                                to_index(row.region), row.in_ledger, row.in_planner,
                                row.in_forecast));
  }
  return fmt::to_string(fmt::join(parts, "; "));
}

/// Whether the terminal hosts stopped at the end of the history, instead of rotating their files.
bool have_hosts_stopped(const RunContext& context) {
  return std::ranges::all_of(context.instance_files, [](const RecordFile* file) {
    const HistoryReader reader(*file);
    return reader.find_block(history::BlockType::closing_marker) == reader.get_block_count();
  });
}

/// Whether one launcher stopped the writer of `file` and all terminal hosts, however long that
/// took.
bool is_beside_all_hosts(const RunContext& context, const RecordFile& file) {
  return std::ranges::all_of(context.instance_files, [&](const RecordFile* host) {
    const auto& paths = host->continuation_paths;
    return (paths.empty() ? host->path : paths.back()).parent_path() == file.path.parent_path();
  });
}

/// A process records its users if it leads when it is stopped. Returns those of each region's
/// latest leader, if it stopped together with the terminal hosts.
std::vector<LedgerRecord> read_stopped_leaders(const RunContext& context) {
  std::map<RegionId, std::pair<EpochRecord, const RecordFile*>> last_passes;
  for (const RecordFile& file : context.history.files) {
    if (file.node.role != Role::controller) continue;
    HistoryReader(file).visit_rows<EpochRecord>([&](const EpochRecord& pass) {
      auto& [last, leader_file] = last_passes[pass.region];
      if (leader_file != nullptr &&
          std::tie(pass.term, pass.epoch) < std::tie(last.term, last.epoch))
        return;
      last = pass;
      leader_file = &file;
    });
  }
  std::vector<LedgerRecord> rows;
  for (const auto& [region, entry] : last_passes) {
    const Epoch delay = entry.first.epoch - context.epochs.end;
    if (delay < -restore_timeout_epochs ||
        (delay > restore_timeout_epochs && !is_beside_all_hosts(context, *entry.second))) {
      continue;
    }
    HistoryReader(*entry.second).visit_rows<LedgerRecord>([&](const LedgerRecord& row) {
      rows.push_back(row);
    });
  }
  if (!rows.empty() && !have_hosts_stopped(context)) rows.clear();
  return rows;
}

std::vector<LedgerRecord> read_simulated_leaders(const RunContext& context) {
  std::vector<LedgerRecord> rows;
  for (const RecordFile& file : context.history.files) {
    if (file.node.role != Role::controller) continue;
    HistoryReader(file).visit_rows<LedgerRecord>(
        [&](const LedgerRecord& row) { rows.push_back(row); });
  }
  return rows;
}

}  // namespace

LedgerAudit::LedgerAudit(const RunContext& context)
    : final_epochs_{context.epochs.end - answer_timeout / epoch_duration, context.epochs.end} {
  const RunSummary& summary = context.history.summary;
  if (final_epochs_.start < context.epochs.start) return;
  rows_ = summary.simulated ? read_simulated_leaders(context) : read_stopped_leaders(context);
  for (std::size_t index = 0; index < context.controller_paths.size(); ++index) {
    const auto region = to_id<RegionId>(index);
    const bool is_recorded =
        summary.simulated ? std::ranges::count(summary.audited_regions, region) > 0
                          : std::ranges::find(rows_, region, &LedgerRecord::region) != rows_.end();
    if (is_recorded && context.controller_paths[index].quorum_epochs.contains_span(final_epochs_))
      regions_.push_back(region);
  }
  std::erase_if(rows_, [&](const LedgerRecord& row) {
    return !std::ranges::binary_search(regions_, row.region);
  });
  std::ranges::sort(rows_, {},
                    [](const LedgerRecord& row) { return std::pair(row.user, row.region); });
}

void LedgerAudit::check_user(const UserTimeline& user, ViolationLog& log) const {
  if (regions_.empty() || !user.connected.contains_span(final_epochs_)) return;
  // Real processes stop some time after the last epoch, in which the user can request or release.
  const auto is_later_change = [&](const AdmissionRecord& row) {
    return row.time >= get_epoch_start(final_epochs_.end) &&
           (row.event == AdmissionEvent::request || row.event == AdmissionEvent::released);
  };
  if (!user.context.history.summary.simulated &&
      std::ranges::any_of(user.records.admissions, is_later_change)) {
    return;
  }
  const std::span<const LedgerRecord> rows =
      std::ranges::equal_range(rows_, user.id, {}, &LedgerRecord::user);
  const bool is_admitted = user.admitted.contains_span(final_epochs_);
  if (is_admitted) {
    const bool is_listed_once =
        rows.size() == 1 && rows[0].in_ledger && rows[0].in_planner && rows[0].in_forecast;
    const bool may_be_in_other_region =
        rows.empty() && regions_.size() < user.context.network.regions.size();
    if (is_listed_once || may_be_in_other_region ||
        (!rows.empty() && is_in_transfer(user, final_epochs_)))
      return;
  } else {
    const bool is_unentitled =
        user.records.admissions.empty() ||
        get_contained_epochs(user.admission.unentitled_times).contains_span(final_epochs_);
    if (rows.empty() || !is_unentitled) return;
  }
  log.add_violation(ViolationKind::leaked_lease,
                    {get_epoch_start(final_epochs_.end), user.id, std::nullopt,
                     fmt::format("{} throughout epochs [{}, {}), but at the end of the run {}",
                                 is_admitted ? "admitted" : "neither admitted nor requesting",
                                 final_epochs_.start, final_epochs_.end, describe_rows(rows))});
}

}  // namespace skylease::checker
