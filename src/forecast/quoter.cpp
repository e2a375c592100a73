#include "forecast/quoter.hpp"

#include <ranges>

#include "core/work.hpp"

namespace skylease::forecast {
namespace {

/// The worst geometry of a day changes little within this time.
constexpr Epoch room_lifetime_epochs = 1h / epoch_duration;
/// Added load takes at most this multiple of itself from a neighbour, with its failure headroom.
constexpr double growth_factor = 2;
/// The maximums of an itinerary are those of this many of its fullest tiles.
constexpr std::size_t max_refined_tile_count = 12;
/// A scan, which the maximums do not wait for, can lower the limit of a tile by about this much.
constexpr double unscanned_limit_fraction = 0.98;
/// Refused users repeat their requests, and most of them then cost no survey.
constexpr Epoch refusal_lifetime_epochs = 2s / epoch_duration;
constexpr Epoch area_lifetime_epochs = 10s / epoch_duration;
constexpr std::size_t max_area_surveys_per_call = 8;
constexpr std::uint32_t max_quoted_count = 1'000'000;
constexpr std::uint32_t rate_step_bps = 1000;
constexpr std::uint32_t max_rate_step_count = 4'000'000;

/// Returns the highest value in [low, high] that `fits`, or `low`.
std::uint32_t find_maximum(std::uint32_t low, std::uint32_t high, const auto& fits) {
  return *std::ranges::partition_point(std::views::iota(low + 1, high + 1), fits) - 1;
}

bool contains_epoch(std::span<const EpochRange> ranges, Epoch epoch) {
  return std::ranges::any_of(ranges, [&](EpochRange range) { return range.contains(epoch); });
}

/// The tightest geometry counts at all times, so it binds from the start of a visit.
void move_into_visit(std::span<const EpochRange> ranges, Bottleneck& bottleneck) {
  if (!contains_epoch(ranges, bottleneck.epoch)) bottleneck.epoch = ranges.front().start;
}

/// Keeps the uplink minimum.
AdmissionLoad replace_rate(AdmissionLoad load, std::uint32_t rate_bps) {
  load.terms.set_rates({rate_bps, 0, load.terms.get_min_uplink_bps()},
                       load.terms.get_uplink_ratio());
  return load;
}

/// Returns a load that is refused only where no rate of `load` fits. It needs no search of a tile
/// that is at least half empty.
AdmissionLoad make_screening_load(AdmissionLoad load) {
  load.terms.set_rates({rate_step_bps}, load.terms.get_uplink_ratio());
  return load;
}

}  // namespace

void Quoter::clear() {
  ++restart_count_;
  accounts_.clear();
  rooms_.clear();
}

std::optional<Quote> Quoter::quote_position(const AdmissionLoad& load) {
  TileAccount& account = evaluator_.find_account(load.tile);
  const Efficiency efficiency = account.quota.efficiency;
  std::optional<Quote> quote;
  std::optional<BookedShare> share;
  const BookingScope scope{.exact_share = &share};
  if (const auto verdict = evaluator_.probe_minimum(account, load, scope).verdict) {
    quote = find_maximums(account, load, scope, {*verdict, load.tile});
    Epoch& epoch = quote->verdict.bottleneck.epoch;
    epoch = std::max(epoch, reservations_.get_epoch());
  }
  // The ledgers are rebuilt with the efficiency of the admitted loads.
  if (account.quota.reserved > 0) account.quota.efficiency = efficiency;
  reservations_.expire_quota(account);
  return quote;
}

Quote Quoter::find_maximums(TileAccount& account, const AdmissionLoad& load,
                            const BookingScope& scope, Quote quote) {
  const bool fits = quote.verdict.admitted;
  // The limit depends on the mix of loads, so each search is repeated with that of its result.
  const auto find_value = [&](std::uint32_t initial, std::uint32_t low, std::uint32_t high,
                              const auto& make_request) {
    std::uint32_t value = initial;
    for (int round = 0; round < 2 && value > 0; ++round) {
      const auto [surveyed_load, surveyed_count] = make_request(value);
      evaluator_.update_limit(account, surveyed_load, surveyed_count, scope);
      account.quota.limit -= (1 - unscanned_limit_fraction) *
                             std::max(0.0, account.quota.limit - account.get_required());
      value = find_maximum(low, high, [&](std::uint32_t candidate) {
        const auto [candidate_load, count] = make_request(candidate);
        const auto verdict = evaluator_.test_limit(account, candidate_load, count, scope);
        return verdict && verdict->admitted;
      });
    }
    return value;
  };
  if (fits) {
    quote.max_count = find_value(1, 1, max_quoted_count, [&](std::uint32_t count) {
      return std::pair(load, static_cast<int>(count));
    });
    const int excess_count = static_cast<int>(quote.max_count) + 1;
    if (const auto verdict = evaluator_.test_limit(account, load, excess_count, scope))
      quote.verdict.bottleneck = verdict->bottleneck;
  }
  const std::uint32_t rate_bps = load.terms.get_rates().min_downlink_bps;
  const std::uint32_t requested_count = std::max(1U, rate_bps / rate_step_bps);
  const std::uint32_t step_count = find_value(
      requested_count, fits ? rate_bps / rate_step_bps : 0,
      fits ? max_rate_step_count : requested_count - 1,
      [&](std::uint32_t count) { return std::pair(replace_rate(load, count * rate_step_bps), 1); });
  quote.max_rate_bps = std::max(step_count * rate_step_bps, fits ? rate_bps : 0);
  return quote;
}

std::optional<double> Quoter::find_known_spare_load(const AdmissionLoad& load,
                                                    double required_load) {
  const auto entry = rooms_.find(load.tile);
  if (entry == rooms_.end()) return std::nullopt;
  const TileRoom& room = entry->second;
  const double growth = reservations_.get_booked_loads().sum_growth(load.tile) - room.growth;
  const double spare_load = room.spare_load - required_load - growth_factor * growth;
  return reservations_.get_epoch() < room.expiry_epoch && spare_load >= 0 &&
                 evaluator_.is_protected_by_satellites(room.outlook, load)
             ? std::optional(spare_load)
             : std::nullopt;
}

std::optional<AdmissionVerdict> Quoter::find_recent_refusal(const AdmissionLoad& load,
                                                            const Visit& visit) {
  const auto entry = refusals_.find(visit.tile);
  if (entry == refusals_.end()) return std::nullopt;
  const auto& [verdict, spare_load, expiry_epoch] = entry->second;
  const bool applies = reservations_.get_epoch() < expiry_epoch &&
                       contains_epoch(visit.ranges, verdict.bottleneck.epoch) &&
                       evaluator_.compute_reference_units(load) > spare_load;
  return applies ? std::optional(verdict) : std::nullopt;
}

double Quoter::expire_tile_quota(TileId tile) {
  TileAccount* const account = reservations_.get_accounts().try_find_account(tile);
  if (account == nullptr) return 0;
  reservations_.expire_quota(*account);
  return account->get_required();
}

std::optional<AdmissionVerdict> Quoter::evaluate_visit(AdmissionLoad load, Visit& visit) {
  load.tile = visit.tile;
  const double required_load = evaluator_.compute_reference_units(load);
  // Its unused quota counts as free here.
  visit.tile_load = expire_tile_quota(load.tile);
  if (const std::optional<double> spare_load = find_known_spare_load(load, required_load)) {
    visit.spare_load = *spare_load;
    return AdmissionVerdict{true};
  }
  TileAccount& account = accounts_.copy_account(reservations_.get_accounts(), load.tile);
  Probe probe;
  for (const bool needs_own_search : {false, true}) {
    probe = evaluator_.probe_minimum(account, load, {}, needs_own_search);
    if (!probe.verdict) return std::nullopt;
    if (!needs_own_search && !probe.verdict->admitted) continue;
    visit.spare_load =
        probe.spare_load - (needs_own_search ? 0
                                             : (1 - unsearched_capacity_fraction) *
                                                   account.outlook.surviving_capacity);
    // An open-ended request can use the unused quota of the tile without a survey.
    rooms_[load.tile] = {account.outlook,
                         visit.spare_load + required_load -
                             std::max(0.0, account.quota.reserved - account.get_required()),
                         reservations_.get_booked_loads().sum_growth(load.tile),
                         reservations_.get_epoch() + room_lifetime_epochs};
    if (probe.verdict->admitted && visit.spare_load >= 0) break;
  }
  if (probe.verdict->reason == AdmissionReason::no_capacity && probe.has_booked_share) {
    probe = evaluator_.probe_minimum(account, load, {visit.ranges}, /*needs_own_search=*/true);
    if (!probe.verdict) return std::nullopt;
    visit.spare_load = probe.spare_load;
  }
  if (!probe.verdict->admitted) move_into_visit(visit.ranges, probe.verdict->bottleneck);
  if (probe.verdict->reason == AdmissionReason::no_capacity && probe.spare_load < 0 &&
      probe.has_booked_share) {
    refusals_[load.tile] = {*probe.verdict, probe.spare_load + required_load,
                            reservations_.get_epoch() + refusal_lifetime_epochs};
  }
  if (!probe.verdict->admitted || account.outlook.min_path_count >= 2) return probe.verdict;
  // The terminal would use a cell there, with its booked rank, and no cell's capacity is booked.
  const std::optional<AccessNodeId> cell = evaluator_.find_cell_near(load.tile);
  if (!cell) return probe.verdict;
  return AdmissionVerdict{
      false, AdmissionReason::no_capacity,
      Bottleneck{BottleneckKind::cell, visit.ranges.front().start, to_index(*cell)}};
}

void Quoter::start_quote(const BookedLoad& booking, QuoteProgress& progress) {
  progress = {progress.needs_maximums, progress.period, restart_count_};
  const Epoch end = progress.period.end;
  for (auto& [tile, ranges] : booking.itinerary.list_visits(progress.period.start)) {
    std::erase_if(ranges, [&](EpochRange range) { return range.start >= end; });
    if (ranges.empty()) continue;
    ranges.back().end = std::min(ranges.back().end, end);
    const auto room = rooms_.find(tile);
    progress.visits.push_back({.tile = tile,
                               .ranges = std::move(ranges),
                               .spare_load = room == rooms_.end()
                                                 ? std::numeric_limits<double>::max()
                                                 : room->second.spare_load});
  }
  // The tile that was fullest is the most likely to refuse.
  std::ranges::stable_sort(progress.visits, {}, &Visit::spare_load);
  progress.quote = {{true}, progress.visits.empty() ? TileId{} : progress.visits.front().tile};
}

void Quoter::discard_outdated_verdicts(std::span<Visit> visits) {
  for (Visit& visit : visits) {
    if (!visit.verdict) continue;
    const double growth = reservations_.get_booked_loads().sum_growth(visit.tile);
    const double tile_load = expire_tile_quota(visit.tile);
    const double added_load = growth_factor * (growth - std::exchange(visit.growth, growth)) +
                              std::max(0.0, tile_load - std::exchange(visit.tile_load, tile_load));
    visit.spare_load -= added_load;
    if (added_load > 0 && visit.spare_load < 0) visit.verdict.reset();
  }
}

void Quoter::exclude_growth(QuoteProgress& progress) {
  if (progress.needs_maximums) return;
  for (Visit& visit : progress.visits) {
    if (visit.verdict) visit.growth = reservations_.get_booked_loads().sum_growth(visit.tile);
  }
}

bool Quoter::test_visits(const AdmissionLoad& load, QuoteProgress& progress,
                         std::chrono::nanoseconds work_deadline) {
  Quote& quote = progress.quote;
  const AdmissionLoad screening_load = make_screening_load(load);
  bool has_progress = false;
  for (Visit& visit : progress.visits) {
    if (!quote.verdict.admitted && !progress.needs_maximums) break;
    if (visit.verdict) continue;
    if (std::exchange(has_progress, true) && get_charged_time() >= work_deadline) return false;
    // After a refusal, the other tiles are only ranked for the highest rate.
    const bool is_screened = !quote.verdict.admitted;
    visit.verdict = evaluate_visit(is_screened ? screening_load : load, visit);
    if (!visit.verdict) return false;
    if (is_screened) visit.spare_load -= evaluator_.compute_reference_units(load);
    if (!visit.verdict->admitted) visit.spare_load = std::numeric_limits<double>::lowest();
    if (quote.verdict.admitted && visit.verdict->reason != AdmissionReason::none)
      quote = {*visit.verdict, visit.tile};
    if (!progress.needs_maximums)
      visit.growth = reservations_.get_booked_loads().sum_growth(visit.tile);
  }
  return true;
}

bool Quoter::refine_maximums(AdmissionLoad load, QuoteProgress& progress,
                             std::chrono::nanoseconds work_deadline) {
  Quote& quote = progress.quote;
  std::vector<Visit>& visits = progress.visits;
  if (!progress.refined_count) {
    std::ranges::stable_sort(visits, {}, &Visit::spare_load);
    visits.resize(std::min(visits.size(), max_refined_tile_count));
  }
  std::size_t& count = progress.refined_count.emplace(progress.refined_count.value_or(0));
  for (const std::size_t first_count = count; count < visits.size(); ++count) {
    if (count > first_count && get_charged_time() >= work_deadline) return false;
    const Visit& visit = visits[count];
    load.tile = visit.tile;
    std::optional<BookedShare> share;
    const Quote part =
        find_maximums(accounts_.copy_account(reservations_.get_accounts(), visit.tile), load,
                      {visit.ranges, &share}, quote);
    if (quote.verdict.admitted && (count == 0 || part.max_count < quote.max_count)) {
      quote.tile = visit.tile;
      quote.verdict.bottleneck = part.verdict.bottleneck;
      move_into_visit(visit.ranges, quote.verdict.bottleneck);
      quote.max_count = part.max_count;
    }
    if (count == 0 || part.max_rate_bps < quote.max_rate_bps)
      quote.max_rate_bps = part.max_rate_bps;
  }
  if (!quote.verdict.admitted && quote.verdict.bottleneck.kind == BottleneckKind::cell)
    quote.max_rate_bps = 0;
  return true;
}

std::optional<Quote> Quoter::continue_quote(const BookedLoad& booking, QuoteProgress& progress,
                                            std::chrono::nanoseconds work_deadline) {
  if (progress.restart_count != restart_count_) {
    start_quote(booking, progress);
    if (progress.needs_maximums) forget_refusals();  // The next booking gets the same verdict.
    for (const Visit& visit : progress.visits) {
      if (const auto verdict = find_recent_refusal(booking.load, visit))
        return progress.quote = {*verdict, visit.tile};
    }
  }
  if (progress.visits.empty()) return progress.quote;
  if (!progress.refined_count) {
    // A booking reserves capacity, so all of its verdicts must hold in the call that accepts it.
    if (!progress.needs_maximums) discard_outdated_verdicts(progress.visits);
    if (const EpochRange range = booking.itinerary.get_epochs();
        progress.quote.verdict.admitted && !evaluator_.fits_gateways(booking.load, {{&range, 1}})) {
      const Visit& visit = progress.visits.front();
      progress.quote = {{false,
                         AdmissionReason::no_capacity,
                         {BottleneckKind::gateway, visit.ranges.front().start}},
                        visit.tile};
    }
    if (!test_visits(booking.load, progress, work_deadline)) return std::nullopt;
  }
  if (progress.needs_maximums && !refine_maximums(booking.load, progress, work_deadline))
    return std::nullopt;
  return progress.quote;
}

std::optional<AreaCapacity> Quoter::survey_area(TileId tile) {
  // Its own account keeps the results of searches for longer than a copy.
  TileAccount& account = evaluator_.find_account(tile);
  const Quota quota = account.quota;
  std::optional<BookedShare> share;
  reservations_.refresh_limit(account, {.exact_share = &share}, /*needs_own_search=*/false);
  const double spare_load = std::max(0.0, account.quota.limit - account.get_required());
  account.quota = quota;
  const double capacity = account.outlook.surviving_capacity;
  if (capacity <= 0) return std::nullopt;
  return AreaCapacity{tile, reference_unit_rate_kbps * spare_load,
                      std::max(0.0, 1 - spare_load / capacity)};
}

std::optional<std::vector<AreaCapacity>> Quoter::list_fullest_areas(std::size_t max_count) {
  std::map<TileId, double> loads = reservations_.get_booked_loads().get_stop_loads();
  for (const TileAccount& account : reservations_.get_accounts()) {
    if (const double load = account.get_required(); load > 0) loads[account.tile] += load;
  }
  struct Candidate {
    double group_load = 0;
    double tile_load = 0;
    TileId tile{};
  };
  std::vector<Candidate> candidates;
  for (const auto& [tile, load] : loads) {
    if (candidates.empty() || get_tile_group(candidates.back().tile) != get_tile_group(tile))
      candidates.emplace_back();
    Candidate& candidate = candidates.back();
    candidate.group_load += load;
    if (load > candidate.tile_load) candidate = {candidate.group_load, load, tile};
  }
  std::ranges::stable_sort(candidates, std::greater(), &Candidate::group_load);
  const Epoch epoch = reservations_.get_epoch();
  boost::unordered::erase_if(areas_,
                             [&](const auto& entry) { return entry.second.first <= epoch; });
  std::vector<AreaCapacity> areas;
  std::size_t surveyed_count = 0;
  for (const Candidate& candidate : std::views::take(candidates, max_count)) {
    if (!areas_.contains(candidate.tile)) {
      if (surveyed_count++ == max_area_surveys_per_call) return std::nullopt;
      areas_[candidate.tile] = {epoch + area_lifetime_epochs, survey_area(candidate.tile)};
    }
    if (const auto& area = areas_.at(candidate.tile).second) areas.push_back(*area);
  }
  std::ranges::stable_sort(areas, std::greater(), &AreaCapacity::used_share);
  return areas;
}

}  // namespace skylease::forecast
