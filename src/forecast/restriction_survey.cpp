#include "forecast/restriction_survey.hpp"

#include <ranges>

namespace skylease::forecast {
namespace {

constexpr double infinity = std::numeric_limits<double>::infinity();

std::optional<SnrBin> find_lowest_link_bin(const Survey& survey) {
  std::optional<SnrBin> lowest_bin;
  for (const auto& [sample, links] : survey.instants) {
    for (const TileLink& link : links) {
      const auto bin = static_cast<SnrBin>(link.snr_bin);
      if (!sample->is_local) lowest_bin = std::min(bin, lowest_bin.value_or(bin));
    }
  }
  return lowest_bin;
}

void find_capacity(const Survey& survey, Restriction& restriction) {
  LinkFilter filter;
  restriction.capacity = infinity;
  const auto merge_instant = [&](Epoch epoch, TileLinks links, double derating) {
    if (links.empty()) return;
    const TileLinks usable_links = filter.select_links(links, restriction.placement.min_bin);
    const Efficiency& efficiency = restriction.efficiency;
    const double capacity = survives_failures(usable_links, links)
                                ? get_empty_capacity(usable_links, efficiency, Constraint::minimums)
                                : 0;
    if (capacity / derating >= restriction.capacity) return;
    restriction.capacity = capacity / derating;
    restriction.bottleneck = {BottleneckKind::downlink};
    if (capacity > 0) {
      restriction.bottleneck = BeamLedger(Constraint::minimums)
                                   .find_bottleneck(usable_links, efficiency, 1.01 * capacity);
    }
    restriction.bottleneck.epoch = epoch;
  };
  for (const auto& [sample, links] : survey.instants) merge_instant(sample->epoch, links, 1);
  // The derating of the efficiency applies to samples only.
  const double derating = survey.account->quota.efficiency[reference_bin];
  for (const TightInstants* instants : survey.searched_instants) {
    for (const TightInstants::Instant& instant : instants->covered)
      merge_instant(instant.epoch, instant.get_links(), derating);
  }
}

bool has_few_usable_links(const Survey& survey, SnrBin min_bin) {
  return std::ranges::any_of(survey.instants, [&](const Survey::Instant& instant) {
    const auto usable_count = static_cast<std::size_t>(std::ranges::count_if(
        instant.links, [&](const TileLink& link) { return link.snr_bin >= min_bin; }));
    return usable_count <= sparse_path_count && usable_count < instant.links.size();
  });
}

}  // namespace

void survey_restrictions(Survey& survey) {
  TileAccount& account = *survey.account;
  RestrictedQuota& quota = account.quota.restricted;
  quota.restrictions.clear();
  // It stays constant, so that an admitted minimum does not become restricted later.
  if (!quota.lowest_link_bin) quota.lowest_link_bin = find_lowest_link_bin(survey);
  if (!account.is_covered || quota.get_highest_min_bin(account.demand) == 0) return;
  SignalClass total;
  for (const auto& [limit, signal_class] :
       account.demand.get_signal_classes() | std::views::reverse) {
    if (!quota.is_restricted(limit)) continue;
    total.add_class(signal_class);
    Restriction restriction{limit, make_efficiency(total.units, total.reference_units, total.rates,
                                                   account.quota.efficiency[reference_bin])};
    find_capacity(survey, restriction);
    quota.restrictions.insert(quota.restrictions.begin(), restriction);
    survey.work += survey.regular_links.get_link_count();
  }
}

bool update_restriction_limits(const Survey& survey) {
  TileAccount& account = *survey.account;
  RestrictedQuota& quota = account.quota.restricted;
  if (quota.restrictions.empty()) return false;
  for (Restriction& restriction : quota.restrictions) restriction.limit = restriction.capacity;
  Restriction& first = quota.restrictions.front();
  LinkFilter filter;
  for (const auto& [sample, links] : survey.instants) {
    const TileLinks usable_links = filter.select_links(links, first.placement.min_bin);
    if (usable_links.empty()) continue;
    const BeamLedger& ledger = sample->restricted_ledger;
    const double free_capacity = ledger.get_free_capacity(usable_links, first.efficiency);
    if (quota.reserved + free_capacity >= first.limit) continue;
    first.limit = quota.reserved + free_capacity;
    first.bottleneck =
        ledger.find_bottleneck(usable_links, first.efficiency, 1.01 * std::max(free_capacity, 1.0));
    first.bottleneck.epoch = sample->epoch;
  }
  const auto is_contended = [&](const Restriction& restriction) {
    return restriction.limit - account.get_restricted_load(restriction.placement) <
           (1 - contended_fraction) * restriction.capacity;
  };
  return std::ranges::any_of(quota.restrictions, is_contended) ||
         has_few_usable_links(survey, quota.restrictions.back().placement.min_bin);
}

void grow_restricted_quota(const Survey& survey) {
  TileAccount& account = *survey.account;
  RestrictedQuota& quota = account.quota.restricted;
  const double load = account.get_restricted_load();
  if (load <= quota.reserved) return;
  if (quota.restrictions.empty()) {  // No satellite covers the tile any more.
    quota.reserved = load;
    return;
  }
  const Restriction& first = quota.restrictions.front();
  double target = load;
  if (account.quota.is_verified) {
    if (load > first.limit) return;
    // A chunk that holds no further minimum would only keep other tiles from using the capacity.
    const double chunk = get_target_quota(load, first.limit) - load;
    if (chunk * quota.count_minimums(account.demand, {}) >= load) target += chunk;
  }
  LinkFilter filter;
  for (const auto& [sample, links] : survey.instants) {
    sample->restricted_ledger.reserve_load(filter.select_links(links, first.placement.min_bin),
                                           first.efficiency, target - quota.reserved);
  }
  for (const auto& [area, links] : survey.areas) area->is_changed = true;
  quota.reserved = target;
  quota.reserved_restriction = std::make_shared<const Restriction>(first);
}

}  // namespace skylease::forecast
