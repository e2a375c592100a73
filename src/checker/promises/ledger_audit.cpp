#include "checker/promises/ledger_audit.hpp"

#include <fmt/format.h>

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

}  // namespace

LedgerAudit::LedgerAudit(const RunContext& context)
    : final_epochs_{context.epochs.end - answer_timeout / epoch_duration, context.epochs.end} {
  for (std::size_t index = 0; index < context.controller_paths.size(); ++index) {
    const auto region = to_id<RegionId>(index);
    if (std::ranges::count(context.history.summary.audited_regions, region) > 0 &&
        context.controller_paths[index].quorum_epochs.contains_span(final_epochs_)) {
      regions_.push_back(region);
    }
  }
  if (regions_.empty()) return;
  for (const RecordFile& file : context.history.files) {
    if (file.node.role != Role::controller) continue;
    HistoryReader(file).visit_rows<LedgerRecord>([&](const LedgerRecord& row) {
      if (std::ranges::binary_search(regions_, row.region)) rows_.push_back(row);
    });
  }
  std::ranges::sort(rows_, {},
                    [](const LedgerRecord& row) { return std::pair(row.user, row.region); });
}

void LedgerAudit::check_user(const UserTimeline& user, ViolationLog& log) const {
  if (regions_.empty() || !user.connected.contains_span(final_epochs_)) return;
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
