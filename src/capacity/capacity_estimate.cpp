#include "capacity/capacity_estimate.hpp"

#include <fmt/format.h>

#include <set>
#include <utility>

#include "capacity/admission_replay.hpp"
#include "controller/change_service.hpp"
#include "core/errors.hpp"
#include "deployment/nodes.hpp"
#include "forecast/borders.hpp"
#include "forecast/cells.hpp"
#include "scenario/survey.hpp"
#include "scenario/terms_schedule.hpp"
#include "topology/backhaul.hpp"
#include "world/booked_routes.hpp"

namespace skylease::capacity {
namespace {

/// Each peak costs a replay of the requests before it.
constexpr std::size_t max_peak_count = 8;
constexpr std::size_t max_class_count = 200;
/// Several beam diameters of the default payload, and over two of the largest cell.
constexpr double min_influence_km = 3000;

/// A tile is exhausted once it has less than this fraction of its spare capacity left.
constexpr double exhausted_fraction = 0.02;
/// The forecast scans an orbit for each contended area in which it evaluates requests. A
/// worldwide population has dozens of such areas, and only the tightest determines the headroom.
constexpr std::size_t max_evaluated_tile_count = 128;
/// The tiles are ranked again when the population has grown by at least this fraction.
constexpr double min_step_fraction = 0.125;
/// Limits how far the decline of spare capacity is extrapolated.
constexpr double max_step_per_copy = 4;

Scenario merge_regions(Scenario scenario) {
  scenario.tunables.region_user_count = std::numeric_limits<std::uint32_t>::max();
  scenario.changes.clear();
  return scenario;
}

bool requests_minimum(std::span<const TimedTerms> schedule) {
  return std::ranges::any_of(schedule,
                             [](const TimedTerms& entry) { return entry.terms.min_rate_bps > 0; });
}

bool has_minimums(const World& world, const Population& population) {
  for (std::uint32_t offset = 0; offset < population.spec.count; ++offset) {
    if (requests_minimum(
            list_requested_terms(world, to_id<UserId>(population.first_user + offset))))
      return true;
  }
  return false;
}

std::size_t find_population(const World& world, std::string_view name) {
  std::vector<std::string_view> names;
  for (const Population& population : world.get_populations()) {
    if (population.spec.name != name) {
      names.push_back(population.spec.name);
    } else if (!has_minimums(world, population)) {
      throw InputError(fmt::format("population \"{}\" has no minimums: min_rate_share = {}", name,
                                   population.spec.min_rate_share));
    } else {
      return names.size();
    }
  }
  throw InputError(
      fmt::format("unknown population \"{}\"; expected one of {}", name, fmt::join(names, ", ")));
}

/// Removes the changes after `time` that need nothing more.
void remove_reductions(Request& request, Time time) {
  std::vector<TimedTerms> changes = std::exchange(request.changes, {});
  for (const TimedTerms& change : changes) {
    const ServiceTerms& current = request.get_last_terms();
    if (change.time <= time || is_increase(current, change.terms))
      request.changes.push_back(change);
  }
}

/// The studied population must fit at its peak. Its own reductions are therefore
/// ignored, as are those of others after its last request.
void remove_irrelevant_reductions(std::span<Request> requests) {
  Time last_time{};
  for (Request& request : requests) {
    if (!request.is_studied) continue;
    remove_reductions(request, Time{});
    last_time = std::max(last_time,
                         request.changes.empty() ? request.arrival : request.changes.back().time);
  }
  for (Request& request : requests) remove_reductions(request, last_time);
}

/// Returns the users that ever request a minimum, in order of arrival. Best effort never displaces
/// a minimum.
std::vector<Request> list_requests(const World& world, const Network& network,
                                   std::size_t population_index, const ForecastHorizon& horizon) {
  forecast::CellLocator cells(network, horizon);
  std::vector<Request> requests;
  for (std::uint32_t index = 0; index < world.get_user_count(); ++index) {
    const auto user = to_id<UserId>(index);
    const std::vector<TimedTerms> schedule = list_requested_terms(world, user);
    if (!requests_minimum(schedule)) continue;
    const UserProfile profile = world.get_user(user);
    const Vec3 position = world.get_position(user, get_epoch(profile.arrival));
    const AdmissionLoad load =
        make_user_load(network, profile, get_tile(position), schedule.front().terms);
    requests.push_back({.arrival = profile.arrival,
                        .user = user,
                        .is_studied = profile.population_index == population_index,
                        .load = cells.assign_cell(load, to_lat_lon(position)),
                        .changes = {schedule.begin() + 1, schedule.end()}});
    Request& request = requests.back();
    request.refusing_tile = load.tile;
    for (const TimedTerms& entry : schedule) {
      request.peak_rate_bps = std::max(request.peak_rate_bps, entry.terms.min_rate_bps);
      const ContractRates rates = entry.terms.get_rates();
      request.peak_minimums = {std::max(request.peak_minimums.downlink_bps, rates.min_downlink_bps),
                               std::max(request.peak_minimums.uplink_bps, rates.min_uplink_bps)};
    }
  }
  // Identifiers are in spatial order, so ties are broken at random.
  std::ranges::sort(requests, {}, [](const Request& request) {
    return std::pair(request.arrival, mix_bits(to_index(request.user)));
  });
  remove_irrelevant_reductions(requests);
  return requests;
}

/// Sets the routes of the users with `book_route`, up to `end_epoch`.
void add_routes(const World& world, Epoch end_epoch, std::span<Request> requests) {
  const std::shared_ptr<const RouteTable> routes = make_route_table(world);
  if (!routes) return;
  for (Request& request : requests) {
    const EpochRange epochs{get_epoch(request.arrival),
                            std::min(end_epoch, routes->get_end_epoch(request.user))};
    if (epochs.start < epochs.end)
      request.route = std::make_shared<Itinerary>(routes->make_itinerary(request.user, epochs));
  }
}

/// Returns the tile groups of the position of `request`, or of points along its route.
std::vector<std::uint32_t> list_tile_groups(const Request& request) {
  if (!request.route) return {get_tile_group(request.load.tile)};
  std::vector<std::uint32_t> groups;
  for (const Waypoint& waypoint : request.route->get_waypoints())
    groups.push_back(get_tile_group(get_tile(waypoint.position)));
  return groups;
}

/// Removes the requests that cannot affect the studied ones. Limited gateways are shared worldwide.
void remove_distant_requests(const Network& network, std::vector<Request>& requests) {
  if (has_gateway_limits(network)) return;
  // A neighbour's neighbour can push the neighbour onto the population's beams.
  const double influence_km =
      std::max(min_influence_km,
               2 * (forecast::BeamReach(network).get_reach_km() + max_tile_group_radius_km));
  std::set<std::uint32_t> own_groups;
  for (const Request& request : requests) {
    if (request.is_studied)
      std::ranges::copy(list_tile_groups(request), std::inserter(own_groups, own_groups.end()));
  }
  std::vector<bool> is_near(tile_count / tiles_per_group);
  for (std::uint32_t group = 0; group < is_near.size(); ++group) {
    const Vec3 centre = get_tile_group_centre(group);
    is_near[group] = std::ranges::any_of(own_groups, [&](std::uint32_t own_group) {
      return get_length(get_tile_group_centre(own_group) - centre) <= influence_km;
    });
  }
  std::erase_if(requests, [&](const Request& request) {
    return std::ranges::none_of(list_tile_groups(request),
                                [&](std::uint32_t group) { return is_near[group]; });
  });
}

/// Returns the rate for which `terms` can need capacity that `previous` does not.
std::uint64_t compute_increase_bps(const ServiceTerms& previous, const ServiceTerms& terms) {
  if (!is_increase(previous, terms)) return 0;
  ServiceTerms rate_change = previous;
  rate_change.min_rate_bps = terms.min_rate_bps;
  rate_change.uplink = terms.uplink;
  return terms.min_rate_bps <= previous.min_rate_bps || is_increase(rate_change, terms)
             ? terms.min_rate_bps
             : terms.min_rate_bps - previous.min_rate_bps;
}

/// The sums of the increases and of the reductions that were requested before `time`.
struct DemandTotals {
  Time time{};
  std::uint64_t increase_bps = 0;
  std::uint64_t reduction_bps = 0;
};

/// Returns the totals wherever the demand can have a local maximum after `start`: at each change
/// that releases capacity, if a request has needed more since the previous one, and at the end.
std::vector<DemandTotals> list_demand_peaks(std::span<const Request> requests, Time start) {
  std::map<Time, std::pair<std::uint64_t, std::uint64_t>> steps_bps;
  for (const Request& request : requests) {
    steps_bps[request.arrival].first += request.load.terms.min_rate_bps;
    ServiceTerms previous = request.load.terms;
    for (const auto& [time, terms] : request.changes) {
      auto& [increase_bps, reduction_bps] = steps_bps[time];
      increase_bps += compute_increase_bps(previous, terms);
      reduction_bps += compute_increase_bps(terms, previous);
      previous = terms;
    }
  }
  std::vector<DemandTotals> peaks;
  DemandTotals totals{infinite_time};
  for (const auto& [time, step_bps] : steps_bps) {
    const auto [increase_bps, reduction_bps] = step_bps;
    if (time > start && reduction_bps > 0 &&
        (peaks.empty() || peaks.back().increase_bps < totals.increase_bps))
      peaks.push_back({time, totals.increase_bps, totals.reduction_bps});
    totals.increase_bps += increase_bps;
    totals.reduction_bps += reduction_bps;
  }
  peaks.push_back(totals);
  return peaks;
}

/// Returns the times of at most `max_peak_count` peaks before the end, in order. In any area, a
/// peak exceeds a later one by at most the reductions between them, and an earlier one by at most
/// the increases. Each step selects the peak that can exceed those already selected the most.
std::vector<Time> list_peak_times(std::span<const Request> requests, Time start) {
  const std::vector<DemandTotals> peaks = list_demand_peaks(requests, start);
  std::vector<std::uint64_t> excess_bps(peaks.size(), std::numeric_limits<std::uint64_t>::max());
  std::vector<Time> times;
  for (std::size_t selected_index = peaks.size() - 1; times.size() < max_peak_count;) {
    const DemandTotals& selected = peaks[selected_index];
    for (std::size_t index = 0; index < peaks.size(); ++index) {
      excess_bps[index] =
          std::min(excess_bps[index], index < selected_index
                                          ? selected.reduction_bps - peaks[index].reduction_bps
                                          : peaks[index].increase_bps - selected.increase_bps);
    }
    selected_index = std::ranges::max_element(excess_bps) - excess_bps.begin();
    if (excess_bps[selected_index] == 0) break;
    times.push_back(peaks[selected_index].time);
  }
  std::ranges::sort(times);
  return times;
}

/// Removes the arrivals and changes at or after `end`, and then the users without a minimum.
std::vector<Request> truncate_requests(std::vector<Request> requests, Time end) {
  for (Request& request : requests)
    std::erase_if(request.changes, [&](const TimedTerms& change) { return change.time >= end; });
  std::erase_if(requests, [&](const Request& request) {
    return request.arrival >= end ||
           (request.load.terms.min_rate_bps == 0 && !requests_minimum(request.changes));
  });
  return requests;
}

/// Tiles that share beams fill up together, so it is chance which of them refuses first. Returns
/// the one that had the least spare capacity to begin with.
TileId find_tightest_tile(TileId refusing_tile, const SpareRates& initial,
                          const SpareRates& remaining) {
  TileId tightest = refusing_tile;
  for (const auto& [tile, rate_kbps] : initial) {
    if (rate_kbps < initial.at(tightest) && remaining.at(tile) < exhausted_fraction * rate_kbps)
      tightest = tile;
  }
  return tightest;
}

/// Up to `end_count` copies, those in other tiles than `evaluated_tiles` are assumed to fit.
struct HeadroomStep {
  std::set<TileId> evaluated_tiles;
  std::uint64_t end_count = std::numeric_limits<std::uint64_t>::max();
};

HeadroomStep plan_first_step(const SpareRates& initial, std::size_t load_count) {
  HeadroomStep step;
  for (const auto& [tile, rate_kbps] : initial) step.evaluated_tiles.insert(tile);
  if (initial.size() > max_evaluated_tile_count) step.end_count = min_step_fraction * load_count;
  return step;
}

/// Selects the tiles that lost the greatest fraction of their spare capacity to `copy_count`
/// copies. The step ends when the first of them is expected to have lost half of the remainder.
HeadroomStep plan_next_step(const SpareRates& initial, const SpareRates& remaining,
                            std::size_t load_count, std::uint64_t copy_count) {
  std::vector<std::pair<double, TileId>> used_fractions;
  for (const auto& [tile, rate_kbps] : initial) {
    used_fractions.emplace_back(rate_kbps > 0 ? 1 - remaining.at(tile) / rate_kbps : 1, tile);
  }
  std::ranges::sort(used_fractions, std::greater());
  HeadroomStep step;
  for (const auto& [fraction, tile] : std::span(used_fractions).first(max_evaluated_tile_count)) {
    step.evaluated_tiles.insert(tile);
  }
  const double used = used_fractions.front().first;
  const double step_per_copy =
      used > 0 ? std::min(max_step_per_copy, (1 - used) / used / 2) : max_step_per_copy;
  step.end_count = copy_count + std::max(step_per_copy * copy_count,
                                         min_step_fraction * (load_count + copy_count));
  return step;
}

/// Submits copies of `loads`, in turn, until one is refused.
void measure_headroom(std::span<const AdmissionLoad> loads, AdmissionReplay& replay,
                      CapacityEstimate& estimate) {
  const SpareRates initial_rates_kbps = replay.compute_spare_rates_kbps(loads);
  HeadroomStep step = plan_first_step(initial_rates_kbps, loads.size());
  for (;; ++estimate.headroom_count) {
    if (estimate.headroom_count == step.end_count) {
      step = plan_next_step(initial_rates_kbps, replay.compute_spare_rates_kbps(loads),
                            loads.size(), estimate.headroom_count);
    }
    Request copy{.load = loads[estimate.headroom_count % loads.size()]};
    if (!step.evaluated_tiles.contains(copy.load.tile)) {
      replay.add_load(copy.load);
      continue;
    }
    replay.submit_requests({&copy, 1});
    if (copy.verdict.admitted) continue;
    estimate.tightest =
        replay.describe_tile(find_tightest_tile(copy.load.tile, initial_rates_kbps,
                                                replay.compute_spare_rates_kbps(loads)),
                             copy.verdict.bottleneck);
    return;
  }
}

/// The same for `requests` that book their routes. Every copy is tested along its route.
void measure_booked_headroom(std::span<const Request* const> requests, AdmissionReplay& replay,
                             CapacityEstimate& estimate) {
  for (;; ++estimate.headroom_count) {
    const Request& original = *requests[estimate.headroom_count % requests.size()];
    Request copy{.load = original.load, .route = original.route};
    replay.submit_requests({&copy, 1});
    if (copy.verdict.admitted) continue;
    estimate.tightest = replay.describe_tile(copy.refusing_tile, copy.verdict.bottleneck);
    return;
  }
}

/// Replays the requests of the users below `existing_user_count`, and then the others. Evaluates
/// the final state for the studied population, and adds its users that lack capacity to
/// `refused_users`. Those already in it count as refused.
CapacityEstimate evaluate_requests(AdmissionReplay& replay, std::vector<Request> requests,
                                   std::uint32_t existing_user_count,
                                   std::set<UserId>& refused_users) {
  const auto new_requests = std::ranges::stable_partition(requests, [&](const Request& request) {
    return to_index(request.user) < existing_user_count;
  });
  replay.submit_requests({requests.begin(), new_requests.begin()});
  replay.submit_requests(requests, new_requests.begin() - requests.begin());
  CapacityEstimate estimate;
  std::vector<AdmissionLoad> admitted_loads;
  std::vector<const Request*> booked_requests;
  std::map<TileId, std::pair<std::uint64_t, Bottleneck>> refusals_by_tile;
  for (Request& request : requests) {
    if (!request.is_studied) continue;
    ++estimate.requested_count;
    const auto [downlink_bps, uplink_bps] = request.peak_minimums;
    estimate.requested_rate_bps += downlink_bps;
    estimate.requested_uplink_bps += uplink_bps;
    estimate.has_equal_minimums &=
        estimate.requested_rate_bps == downlink_bps * estimate.requested_count &&
        estimate.requested_uplink_bps == uplink_bps * estimate.requested_count;
    if (request.has_refused_change || refused_users.contains(request.user))
      request.verdict = {false, AdmissionReason::no_capacity, request.bottleneck};
    if (request.verdict.admitted) {
      admitted_loads.push_back(request.load);
      if (request.route) booked_requests.push_back(&request);
      estimate.unprotected_count += request.verdict.reason == AdmissionReason::unprotected;
      continue;
    }
    ++estimate.refused_counts[request.verdict.reason];
    if (!request.lacks_capacity()) continue;
    auto& [refusal_count, bottleneck] = refusals_by_tile[request.refusing_tile];
    ++refusal_count;
    if (request.bottleneck.kind != BottleneckKind::none) bottleneck = request.bottleneck;
    refused_users.insert(request.user);
  }
  estimate.admitted_count = admitted_loads.size();
  if (!refusals_by_tile.empty()) {
    const auto& [tile, refusals] = *std::ranges::max_element(
        refusals_by_tile, {}, [](const auto& entry) { return entry.second.first; });
    estimate.tightest = replay.describe_tile(tile, refusals.second);
  } else if (!booked_requests.empty()) {
    measure_booked_headroom(booked_requests, replay, estimate);
  } else if (!admitted_loads.empty()) {
    measure_headroom(admitted_loads, replay, estimate);
  }
  return estimate;
}

}  // namespace

CapacityStudy::CapacityStudy(Scenario scenario, std::string_view population_name, Duration horizon)
    : scenario_(merge_regions(std::move(scenario))),
      world_(make_world(scenario_)),
      population_index_(find_population(world_, population_name)),
      network_(make_network(scenario_, world_)),
      horizon_(horizon) {}

double CapacityStudy::compute_uncovered_share() const {
  const auto population = std::span(world_.get_populations()).subspan(population_index_, 1);
  return survey_populations(network_, world_, population).front().uncovered_share;
}

CapacityEstimate CapacityStudy::estimate_capacity(ArrivalOrder order,
                                                  double ignored_time_share) const {
  const ForecastHorizon horizon{horizon_, horizon_, ignored_time_share};
  std::vector<Request> requests = list_requests(world_, network_, population_index_, horizon);
  // A shorter horizon stands for a finite run, whose bookings end with it.
  add_routes(world_,
             horizon_ < default_horizon_length
                 ? get_epoch(std::max(horizon_, scenario_.run.duration))
                 : Lifetime::unbounded,
             requests);
  remove_distant_requests(network_, requests);
  const std::uint32_t existing_user_count =
      order == ArrivalOrder::after_existing ? world_.get_populations()[population_index_].first_user
                                            : 0;
  std::set<UserId> refused_users;
  const auto evaluate_until = [&](Time end) {
    AdmissionReplay replay(network_, scenario_.tunables, horizon);
    return evaluate_requests(replay, truncate_requests(requests, end), existing_user_count,
                             refused_users);
  };
  const auto first_request = std::ranges::find_if(requests, &Request::is_studied);
  std::vector<CapacityEstimate> peaks;
  for (const Time time : list_peak_times(requests, first_request->arrival))
    peaks.push_back(evaluate_until(time));
  CapacityEstimate estimate = evaluate_until(infinite_time);
  for (const CapacityEstimate& peak : peaks) {
    if (peak.admitted_count == 0) continue;
    // Only a part of a larger population would have arrived by that peak.
    const std::uint64_t headroom_count =
        peak.headroom_count * estimate.admitted_count / peak.admitted_count;
    if (headroom_count >= estimate.headroom_count) continue;
    estimate.headroom_count = headroom_count;
    estimate.tightest = peak.tightest;
  }
  return estimate;
}

bounds::MinimumBound CapacityStudy::compute_optimum() const {
  std::vector<bounds::MinimumClass> classes;
  // Arrival is independent of position, so the first requests are a random sample.
  for (const Request& request : list_requests(world_, network_, population_index_, {})) {
    if (!request.is_studied) continue;
    classes.push_back({world_.get_position(request.user, get_epoch(request.arrival)),
                       request.load.loss_db + scenario_.tunables.fade_margin_db,
                       request.peak_rate_bps});
    if (classes.size() == max_class_count) break;
  }
  return bounds::compute_minimum_bound(network_, classes, horizon_);
}

}  // namespace skylease::capacity
