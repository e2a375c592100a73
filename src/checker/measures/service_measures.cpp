#include "checker/measures/service_measures.hpp"

#include <boost/range/join.hpp>
#include <set>
#include <utility>

namespace skylease::checker {
namespace {

/// A minimum is restored from the first of this many served epochs in a row.
constexpr Epoch stable_epochs = 5;
/// A user of a storm is late if it loses more epochs than this, that of the failure included.
constexpr Epoch max_storm_lost_epochs = 2;

template <typename Key>
void merge_counts(const std::map<Key, std::uint64_t>& part, std::map<Key, std::uint64_t>& total) {
  for (const auto& [key, count] : part) total[key] += count;
}

template <typename Sample>
void merge_samples(const std::vector<Sample>& part, std::vector<Sample>& total) {
  total.insert(total.end(), part.begin(), part.end());
}

double compute_availability(std::uint64_t lost_count, std::uint64_t total_count) {
  if (total_count == 0) return 1;
  return 1 - static_cast<double>(lost_count) / static_cast<double>(total_count);
}

bool is_measured(const UserTimeline& user, Time time) {
  return user.context.measured_epochs.contains(get_epoch(time));
}

void measure_admission(const UserTimeline& user, ServiceMeasures& measures) {
  const AdmissionHistory& admission = user.admission;
  PopulationMeasures& population = measures.populations[user.profile.population_index];
  population.requested +=
      !admission.exchanges.empty() || admission.acknowledgement || admission.last_refusal;
  if (admission.acknowledgement) {
    ++population.admitted;
    population.unprotected += admission.acknowledgement->reason == AdmissionReason::unprotected;
    population.admitted_minimums += user.has_minimum();
    population.admitted_min_rate_bps += admission.terms.highest_min_downlink_bps;
    population.accepted_changes += admission.terms.accepted_change_count;
    population.refused_changes += admission.terms.refused_change_count;
  } else if (admission.last_refusal) {
    ++population.refused_by_reason[admission.last_refusal->reason];
  }
  const TimeSet usable_times = to_times(user.usable);
  for (const Exchange& exchange : boost::join(admission.exchanges, admission.unsent_requests)) {
    if (!exchange.answered) continue;
    const Duration answer_time = (usable_times & exchange.get_wait()).get_length();
    measures.answer_times.add_sample(answer_time);
    if (exchange.repeated) measures.repeat_answer_times.add_sample(answer_time);
    measures.max_requests_per_answer =
        std::max(measures.max_requests_per_answer, exchange.transmission_count);
  }
}

/// A terminal without coverage records no request, so this does not depend on the user's rows.
void measure_coverage(const UserTimeline& user, ServiceMeasures& measures) {
  if (!user.context.world.has_terminal(user.id)) return;
  const EpochSet measured = user.context.measured_epochs;
  measures.terminal_epochs += measured.get_length();
  measures.uncovered_epochs += (measured - user.usable).get_length();
}

void count_tile_admissions(const UserTimeline& user, ServiceMeasures& measures) {
  const std::vector<Exchange>& exchanges = user.admission.exchanges;
  if (!user.has_minimum() && (exchanges.empty() || exchanges.front().min_rate_bps == 0)) return;
  std::set<TileId> tiles;
  for (const TileSpan& span : user.channel.get_path().tile_spans) {
    if (!tiles.insert(span.tile).second) continue;
    ++measures.tiles[span.tile].requested_minimums;
    measures.tiles[span.tile].admitted_minimums += user.has_minimum();
  }
}

void measure_availability(const UserTimeline& user, ServiceMeasures& measures) {
  const EpochSpan measured = user.context.measured_epochs;
  PopulationMeasures& population = measures.populations[user.profile.population_index];
  const EpochSet counted = user.guaranteed & user.usable;
  population.min_rate_epochs += (counted & measured).get_length();
  population.uncovered_min_rate_epochs += ((user.guaranteed - user.usable) & measured).get_length();
  const auto count_epochs = [&](EpochSpan epochs, std::uint64_t AreaMeasures::*counter) {
    if (epochs.is_empty()) return;
    for (const TileSpan& span : find_overlapping(user.channel.get_path().tile_spans, epochs)) {
      measures.tiles[span.tile].*counter += epochs.clip_to(span.epochs).get_length();
    }
    for (const RankSpan& span : find_overlapping(user.admission.ranks, epochs)) {
      measures.priorities[span.rank.priority].*counter += epochs.clip_to(span.epochs).get_length();
    }
  };
  for (const EpochSpan epochs : counted) {
    measures.min_rate_users.add_value(epochs, 1);
    count_epochs(epochs.clip_to(measured), &AreaMeasures::min_rate_epochs);
  }
  for (const Outage& outage : find_outages(user, get_lost_minimum_epochs(user))) {
    measures.lost_min_rate_users.add_value(outage.epochs, 1);
    const EpochSpan lost = outage.epochs.clip_to(measured);
    if (lost.is_empty()) continue;
    population.lost_min_rate_epochs += lost.get_length();
    count_epochs(lost, &AreaMeasures::lost_min_rate_epochs);
    measures.lost_epochs_by_cause[outage.cause] += lost.get_length();
  }
}

/// Returns the time from `start` to `length` served epochs in a row that begin before `end_epoch`.
/// Without those, returns `infinite_time`, or nothing if `end_epoch` came before the deadline.
std::optional<Duration> find_time_to_service(const UserTimeline& user, Time start, Epoch length,
                                             Epoch end_epoch) {
  const std::optional<Epoch> served = user.served.find_run(get_epoch(start), length);
  if (served && *served < end_epoch) return std::max(Duration(0), get_epoch_start(*served) - start);
  if (get_epoch(start) + restore_timeout_epochs + length > end_epoch) return std::nullopt;
  return infinite_time;
}

bool coincides_with_controller_fault(const UserTimeline& user, Time time) {
  if (!user.exemptions.quorum_times.contains(time)) return true;
  const Network& network = user.context.network;
  const TileId tile = user.channel.get_path().get_segment(get_epoch(time)).tile;
  for (const ControllerId replica :
       network.get_region(network.get_tile_region(tile, get_epoch(time))).replicas) {
    for (const FaultRecord* fault : user.context.connectivity.get_faults(to_address(replica))) {
      if (is_failure(*fault) && abs(fault->start - time) <= restore_timeout) return true;
    }
  }
  return false;
}

DropKind classify_drop(const UserTimeline& user, const LinkDrop& drop) {
  if (drop.planned) return DropKind::planned;
  return coincides_with_controller_fault(user, drop.time)
             ? DropKind::unplanned_with_controller_fault
             : DropKind::unplanned;
}

DropCause find_drop_cause(const RunContext& context, const LinkDrop& drop) {
  if (context.operating_times[to_index(drop.access_node)].contains(drop.time)) {
    return DropCause::signal;
  }
  return context.connectivity.get_running_times(to_address(drop.access_node)).contains(drop.time)
             ? DropCause::cut
             : DropCause::kill_or_pause;
}

/// True if a link with units dropped, unplanned, during the `restore_time` that began at `start`.
bool is_interrupted(const std::vector<LinkDrop>& drops, Time start, Duration restore_time) {
  // The plan that ends the old link can have left before the leader knew of the drop.
  constexpr Duration control_delay = 500ms;
  return restore_time > 0us && std::ranges::any_of(drops, [&](const LinkDrop& drop) {
           return !drop.planned && drop.carried_units && drop.time >= start - control_delay &&
                  drop.time - start < restore_time;
         });
}

void measure_restores(const UserTimeline& user, const std::vector<LinkDrop>& drops,
                      ServiceMeasures& measures) {
  const auto get_traffic_class = [&](Time time) {
    return user.get_min_rate_bps(get_epoch(time)) > 0 ? TrafficClass::min_rate
                                                      : TrafficClass::best_effort;
  };
  const auto add_restore = [&](Time start, DropKind kind, const EpochSet& entitled) {
    const TrafficClass traffic_class = get_traffic_class(start);
    const bool has_minimum = traffic_class == TrafficClass::min_rate;
    Epoch end_epoch = entitled.find_next_span(get_epoch(start))->end;
    if (const auto span = user.guaranteed.find_span(get_epoch(start)))
      end_epoch = std::min(end_epoch, span->end);
    const std::optional<Duration> time =
        find_time_to_service(user, start, has_minimum ? stable_epochs : 1, end_epoch);
    if (time) measures.restore_times[{traffic_class, kind}].add_sample(*time);
    if (time && kind == DropKind::planned && has_minimum) {
      measures.interrupted_handovers += is_interrupted(drops, start, *time);
    }
    return time;
  };
  for (const LinkDrop& drop : drops) {
    const Epoch epoch = get_epoch(drop.time);
    if (!drop.carried_units || !is_measured(user, drop.time) || !user.admitted.contains(epoch)) {
      continue;
    }
    if (!user.usable.contains(epoch)) {
      ++measures.drops_without_alternative;
      continue;
    }
    const auto time = add_restore(drop.time, classify_drop(user, drop), user.admitted);
    if (!time || drop.planned) continue;
    const DropCause cause = find_drop_cause(user.context, drop);
    measures.unplanned_restore_times[{get_traffic_class(drop.time), cause}].add_sample(*time);
  }
  for (const Epoch epoch : find_handovers(user, drops)) {
    if (user.context.measured_epochs.contains(epoch) && user.usable.contains(epoch)) {
      add_restore(get_epoch_start(epoch), DropKind::planned, user.active & user.usable);
    }
  }
}

void measure_lease_restores(const UserTimeline& user, ServiceMeasures& measures) {
  if (user.context.backhaul.get_leased_rates().empty()) return;
  std::set<Time> loss_times;
  for (const ServiceSpan& span : user.service) {
    for (const GrantRecord* grant : span.grants) {
      for (const Time time : user.context.backhaul.find_traffic(grant->access_node)->lease_losses) {
        if (span.carries_traffic(*grant) && span.epochs.contains(get_epoch(time) - 1))
          loss_times.insert(time);
      }
    }
  }
  for (const Time time : loss_times) {
    const Epoch epoch = get_epoch(time);
    const std::optional<EpochSpan> guaranteed = user.guaranteed.find_span(epoch);
    if (!guaranteed || !is_measured(user, time) || !user.usable.contains(epoch) ||
        !user.served.contains(epoch - 1)) {
      continue;
    }
    if (const auto restore_time = find_time_to_service(user, time, stable_epochs, guaranteed->end))
      measures.lease_restore_times.add_sample(*restore_time);
  }
}

void measure_waits(const UserTimeline& user, ServiceMeasures& measures) {
  const EpochSet entitled = user.active & user.usable;
  std::uint32_t previous_bps = 0;
  for (const DemandRecord& row : user.records.demand) {
    const std::uint32_t rate_bps = std::max(row.demand_bps, row.uplink_demand_bps);
    if (std::exchange(previous_bps, rate_bps) > 0 || rate_bps == 0) continue;
    const Epoch epoch = round_up_to_epoch(row.time);
    if (!is_measured(user, row.time) || !entitled.contains(epoch)) continue;
    const Epoch end_epoch = entitled.find_next_span(epoch)->end;
    if (const auto wait = find_time_to_service(user, row.time, 1, end_epoch)) {
      measures.best_effort_waits.add_sample(std::min(*wait, get_epoch_start(end_epoch) - row.time));
    }
  }
}

/// Returns the time until the user has a working grant or stops needing one, or nothing if it
/// needed none at `start`.
std::optional<Duration> find_recovery_time(const UserTimeline& user, Time start) {
  const Epoch epoch = get_epoch(start);
  const EpochSet entitled = user.active & user.usable;
  if (!entitled.contains(epoch)) return std::nullopt;
  if (user.working.contains(epoch)) return Duration(0);
  const Epoch end_epoch = (entitled - user.working).find_next_span(epoch)->end;
  return end_epoch == user.context.epochs.end ? infinite_time : get_epoch_start(end_epoch) - start;
}

/// A user without a usable access node is late too. So is one that still waits at the end of the
/// run.
bool is_late_after_failure(const UserTimeline& user, Epoch epoch) {
  return (user.active - user.working)
      .contains_span(user.context.epochs.clip_to({epoch, epoch + max_storm_lost_epochs + 1}));
}

void measure_links(const UserTimeline& user, ServiceMeasures& measures) {
  measures.admitted_epochs += (user.admitted & user.context.measured_epochs).get_length();
  for (const LinkRecord& link : user.records.links) {
    measures.added_links += is_measured(user, link.start);
    if (is_measured(user, link.end)) ++measures.ended_links[link.end_reason];
  }
}

void measure_storms(const UserTimeline& user, const std::vector<LinkDrop>& drops,
                    ServiceMeasures& measures) {
  for (const LinkDrop& drop : drops) {
    if (user.context.network.is_satellite(drop.access_node) && is_measured(user, drop.time) &&
        !user.context.operating_times[to_index(drop.access_node)].contains(drop.time)) {
      StormMeasures& storm = measures.storms[{false, drop.access_node, drop.time}];
      ++storm.user_count;
      if (const auto time = find_recovery_time(user, drop.time))
        storm.recovery_times.add_sample(*time);
      storm.late_user_count += is_late_after_failure(user, get_epoch(drop.time));
    }
  }
  for (const Setting& setting : find_settings(user)) {
    if (!user.context.measured_epochs.contains(setting.epoch)) continue;
    const Time time = get_epoch_start(setting.epoch);
    StormMeasures& storm = measures.storms[{true, setting.satellite, time}];
    ++storm.user_count;
    storm.late_user_count += std::ranges::any_of(drops, [&](const LinkDrop& drop) {
      return drop.access_node == setting.satellite && drop.time == time;
    });
  }
}

void count_traffic_units(const ServiceSpan& service, EpochSpan epochs, ServiceMeasures& measures) {
  if (epochs.is_empty()) return;
  for (const GrantRecord* grant : service.grants) {
    if (!service.carries_traffic(*grant)) continue;
    const std::uint64_t unit_count = grant->units.unit_count * epochs.get_length();
    measures.traffic_units += unit_count;
    if (grant->origin == GrantOrigin::plan) measures.planned_traffic_units += unit_count;
  }
}

void measure_traffic(const UserTimeline& user, ServiceMeasures& measures) {
  for (const DemandSpan& demand : user.demand) {
    measures.offered_bps.add_value(demand.epochs, demand.rate_bps);
  }
  const EpochSet rated = user.active & user.usable & user.context.measured_epochs;
  std::int64_t rate_sum_bps = 0;
  auto demand = user.demand.begin();
  auto service = user.service.begin();
  while (demand != user.demand.end() && service != user.service.end()) {
    const EpochSpan epochs = service->epochs.clip_to(demand->epochs);
    const std::int64_t rate_bps = std::min(service->rate_bps, demand->rate_bps);
    count_traffic_units(*service, epochs.clip_to(user.context.measured_epochs), measures);
    measures.delivered_bps.add_value(epochs, rate_bps);
    rate_sum_bps += rate_bps * (EpochSet(epochs) & rated).get_length();
    if (demand->epochs.end < service->epochs.end) {
      ++demand;
    } else {
      ++service;
    }
  }
  PopulationMeasures& population = measures.populations[user.profile.population_index];
  population.active_epochs += rated.get_length();
  population.active_rate_sum_bps += rate_sum_bps;
  if (rated.get_length() >= epochs_per_second) {
    measures.user_rates_bps.push_back(rate_sum_bps / rated.get_length());
  }
  for (const GrantRecord& grant : user.records.grants) {
    if (!grant.adopted || grant.origin == GrantOrigin::protection) continue;
    measures.leased_units.add_value(
        user.context.epochs.clip_to({grant.start_epoch, grant.end_epoch}), grant.units.unit_count);
  }
}

bool is_unserved_at_end(const UserTimeline& user) {
  const EpochSpan final_epochs = user.context.final_epochs;
  if (!user.enforced.contains_span(final_epochs)) return false;
  const std::vector<Exchange>& exchanges = user.admission.exchanges;
  // Without any fault, an admission whose reservation is retried takes over a second.
  const EpochSpan answer_epochs = {final_epochs.start - epochs_per_second, final_epochs.end};
  return (!exchanges.empty() &&
          get_contained_epochs(exchanges.back().pending).contains_span(answer_epochs)) ||
         (get_lost_epochs(user) - user.suspended).contains_span(final_epochs);
}

}  // namespace

void PopulationMeasures::merge_measures(const PopulationMeasures& other) {
  requested += other.requested;
  admitted += other.admitted;
  unprotected += other.unprotected;
  merge_counts(other.refused_by_reason, refused_by_reason);
  admitted_minimums += other.admitted_minimums;
  accepted_changes += other.accepted_changes;
  refused_changes += other.refused_changes;
  active_epochs += other.active_epochs;
  active_rate_sum_bps += other.active_rate_sum_bps;
  admitted_min_rate_bps += other.admitted_min_rate_bps;
  min_rate_epochs += other.min_rate_epochs;
  lost_min_rate_epochs += other.lost_min_rate_epochs;
  uncovered_min_rate_epochs += other.uncovered_min_rate_epochs;
}

double PopulationMeasures::get_availability() const {
  return compute_availability(lost_min_rate_epochs, min_rate_epochs);
}

double PopulationMeasures::get_service_availability() const {
  return compute_availability(lost_min_rate_epochs + uncovered_min_rate_epochs,
                              min_rate_epochs + uncovered_min_rate_epochs);
}

void AreaMeasures::merge_measures(const AreaMeasures& other) {
  min_rate_epochs += other.min_rate_epochs;
  lost_min_rate_epochs += other.lost_min_rate_epochs;
  requested_minimums += other.requested_minimums;
  admitted_minimums += other.admitted_minimums;
}

double AreaMeasures::get_availability() const {
  return compute_availability(lost_min_rate_epochs, min_rate_epochs);
}

ServiceMeasures::ServiceMeasures(const RunContext& context)
    : populations(context.world.get_populations().size()),
      min_rate_users(context.epochs),
      lost_min_rate_users(context.epochs),
      offered_bps(context.epochs),
      delivered_bps(context.epochs),
      leased_units(context.epochs),
      directions(context.epochs) {}

void ServiceMeasures::add_user(const UserTimeline& user, const std::vector<LinkDrop>& drops) {
  measure_admission(user, *this);
  measure_coverage(user, *this);
  count_tile_admissions(user, *this);
  if (user.has_minimum()) {
    measure_availability(user, *this);
    measure_lease_restores(user, *this);
  } else {
    measure_waits(user, *this);
  }
  measure_restores(user, drops, *this);
  measure_links(user, *this);
  measure_storms(user, drops, *this);
  measure_traffic(user, *this);
  directions.add_user(user);
  for (const GrantSpan& span : user.interfered_grants)
    interfered_grant_epochs += span.epochs.get_length();
  unserved_users_at_end += is_unserved_at_end(user);
}

void ServiceMeasures::merge_measures(const ServiceMeasures& other) {
  for (std::size_t index = 0; index < populations.size(); ++index) {
    populations[index].merge_measures(other.populations[index]);
  }
  for (const auto& [tile, part] : other.tiles) tiles[tile].merge_measures(part);
  for (const auto& [priority, part] : other.priorities) priorities[priority].merge_measures(part);
  terminal_epochs += other.terminal_epochs;
  uncovered_epochs += other.uncovered_epochs;
  interfered_grant_epochs += other.interfered_grant_epochs;
  traffic_units += other.traffic_units;
  planned_traffic_units += other.planned_traffic_units;
  for (const auto& [storm, part] : other.storms) {
    StormMeasures& total = storms[storm];
    total.user_count += part.user_count;
    total.late_user_count += part.late_user_count;
    total.recovery_times.merge_histogram(part.recovery_times);
  }
  merge_samples(other.user_rates_bps, user_rates_bps);
  answer_times.merge_histogram(other.answer_times);
  repeat_answer_times.merge_histogram(other.repeat_answer_times);
  max_requests_per_answer = std::max(max_requests_per_answer, other.max_requests_per_answer);
  merge_counts(other.lost_epochs_by_cause, lost_epochs_by_cause);
  for (const auto& [key, times] : other.restore_times) restore_times[key].merge_histogram(times);
  for (const auto& [key, times] : other.unplanned_restore_times) {
    unplanned_restore_times[key].merge_histogram(times);
  }
  lease_restore_times.merge_histogram(other.lease_restore_times);
  interrupted_handovers += other.interrupted_handovers;
  drops_without_alternative += other.drops_without_alternative;
  best_effort_waits.merge_histogram(other.best_effort_waits);
  unserved_users_at_end += other.unserved_users_at_end;
  admitted_epochs += other.admitted_epochs;
  added_links += other.added_links;
  merge_counts(other.ended_links, ended_links);
  min_rate_users.merge_series(other.min_rate_users);
  lost_min_rate_users.merge_series(other.lost_min_rate_users);
  offered_bps.merge_series(other.offered_bps);
  delivered_bps.merge_series(other.delivered_bps);
  leased_units.merge_series(other.leased_units);
  directions.merge_measures(other.directions);
}

PopulationMeasures ServiceMeasures::sum_populations() const {
  PopulationMeasures total;
  for (const PopulationMeasures& population : populations) total.merge_measures(population);
  return total;
}

}  // namespace skylease::checker
