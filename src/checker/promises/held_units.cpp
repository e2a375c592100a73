#include "checker/promises/held_units.hpp"

#include <boost/container/flat_map.hpp>

#include "checker/promises/needed_units.hpp"

namespace skylease::checker {
namespace {

EpochSpan get_announced_epochs(const RunContext& context, const GrantRecord& grant) {
  if (grant.units.unit_count == 0 || grant.rate_bps == 0) return {};
  return context.epochs.clip_to({grant.start_epoch, grant.end_epoch});
}

void add_first_units(const UserTimeline& user, const std::vector<LinkDrop>& drops,
                     HeldUnitStore::Writer& writer) {
  const EpochSet recovery = find_recovery_epochs(user, drops);
  if (recovery.is_empty()) return;
  boost::container::flat_map<BeamId, EpochSet> epochs_by_beam;
  boost::container::flat_map<BeamId, std::uint32_t> unit_rates_bps;
  for (const GrantRecord& grant : user.records.grants) {
    EpochSet epochs = EpochSet(get_announced_epochs(user.context, grant)) & recovery;
    // A user has one floor per access node, so that of a served minimum is no first unit.
    if (grant.units.unit_count > 1) epochs = epochs - (user.guaranteed & user.served);
    if (epochs.is_empty()) continue;
    epochs_by_beam[get_beam(grant)] |= epochs;
    std::uint32_t& unit_rate_bps = unit_rates_bps[get_beam(grant)];
    unit_rate_bps = std::max(unit_rate_bps, get_granted_unit_rate(grant));
  }
  const Rank rank{.user = user.id, .priority = first_unit_priority};
  for (const auto& [beam, epochs] : epochs_by_beam) {
    for (const EpochSpan span : epochs) {
      add_to_windows(writer, beam.node, span,
                     HeldUnits{span, rank, beam, 1, unit_rates_bps.at(beam)});
    }
  }
}

/// Returns one row for each version, with the units of its ranges up to the minimum. The rows of
/// one minimum are ascending by beam, then by epoch, and have no rank.
std::vector<HeldUnits> sum_ranges(const UserTimeline& user) {
  std::vector<const GrantRecord*> grants;
  for (const GrantRecord& grant : user.records.grants) {
    const bool is_shared_copy = grant.origin == GrantOrigin::protection &&
                                user.profile.terms.protection == Protection::shared &&
                                !user.admission.terms.had_dedicated_protection;
    if (!is_shared_copy && !get_announced_epochs(user.context, grant).is_empty())
      grants.push_back(&grant);
  }
  const auto get_key = [](const GrantRecord* grant) {
    return std::tuple(get_beam(*grant), grant->start_epoch, grant->end_epoch,
                      grant->units.first_unit);
  };
  std::ranges::sort(grants, {}, get_key);
  // A terminal records a version twice if it first discards it and then adopts it.
  grants.erase(std::ranges::unique(grants, {}, get_key).begin(), grants.end());
  std::vector<HeldUnits> rows;
  for (const auto& [rate_epochs, rate_bps] : user.admission.terms.held_rates_bps.get_steps()) {
    for (const GrantRecord* grant : grants) {
      const EpochSpan epochs = get_announced_epochs(user.context, *grant).clip_to(rate_epochs);
      if (rate_bps == 0 || epochs.is_empty()) continue;
      if (rows.empty() || rows.back().beam != get_beam(*grant) || rows.back().epochs != epochs) {
        rows.push_back({.epochs = epochs,
                        .beam = get_beam(*grant),
                        .unit_rate_bps = get_granted_unit_rate(*grant)});
      }
      rows.back().unit_count = std::min(rows.back().unit_count + grant->units.unit_count,
                                        count_units_for_rate(*grant, rate_bps));
    }
  }
  return rows;
}

void add_minimum_units(const UserTimeline& user, HeldUnitStore::Writer& writer) {
  std::vector<HeldUnits> rows = sum_ranges(user);
  for (auto row = rows.begin(); row != rows.end(); ++row) {
    if (const auto next = std::next(row);
        next != rows.end() && next->beam == row->beam && next->epochs.start <= row->epochs.end) {
      if (next->unit_count == row->unit_count && next->unit_rate_bps == row->unit_rate_bps)
        next->epochs.start = row->epochs.start;
      row->epochs.end = next->epochs.start;
    }
    if (row->epochs.is_empty()) continue;
    for (const RankSpan& ranked : find_overlapping(user.admission.ranks, row->epochs)) {
      const EpochSpan epochs = row->epochs.clip_to(ranked.epochs);
      add_to_windows(
          writer, row->beam.node, epochs,
          HeldUnits{epochs, ranked.rank, row->beam, row->unit_count, row->unit_rate_bps});
    }
  }
}

}  // namespace

EpochSet find_recovery_epochs(const UserTimeline& user, const std::vector<LinkDrop>& drops) {
  EpochSet epochs;
  const auto add_loss = [&](Time time) {
    const Epoch epoch = get_epoch(time);
    const Epoch working_epoch =
        std::max(epoch, user.working.find_next_span(epoch).value_or(EpochSpan{}).start);
    epochs.add_span({epoch, working_epoch + restore_timeout_epochs});
  };
  for (const LinkDrop& drop : drops) add_loss(drop.time);
  for (const LinkRecord& link : user.records.links) {
    using enum LinkEndReason;
    if (link.end_reason == no_signal || link.end_reason == map_timeout ||
        link.end_reason == no_gateway) {
      add_loss(link.end);
    }
  }
  return epochs;
}

void add_held_units(const UserTimeline& user, const std::vector<LinkDrop>& drops,
                    HeldUnitStore::Writer& writer) {
  add_first_units(user, drops, writer);
  if (user.has_minimum()) add_minimum_units(user, writer);
}

}  // namespace skylease::checker
