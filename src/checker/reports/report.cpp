#include "checker/reports/report.hpp"

#include <fmt/format.h>

#include <cmath>

#include "checker/reports/backhaul_report.hpp"
#include "history/enum_names.hpp"
#include "radio/link_budget.hpp"

namespace skylease::checker {
namespace {

constexpr double bps_per_gbps = 1e9;
/// The availability of a tile with fewer user-epochs is too coarse to compare.
constexpr std::uint64_t min_tile_epochs = 10'000;

double to_milliseconds(Duration duration) { return static_cast<double>(duration.count()) / 1000; }

double divide_or_zero(double numerator, double denominator) {
  return denominator > 0 ? numerator / denominator : 0;
}

/// Percentiles are nearest-rank, and 0 without samples.
Report make_distribution(const DurationHistogram& samples) {
  const std::vector<Duration> percentiles = samples.find_percentiles({500, 990, 999, 1000});
  return {{"count", samples.count_samples()},
          {"p50", to_milliseconds(percentiles[0])},
          {"p99", to_milliseconds(percentiles[1])},
          {"p999", to_milliseconds(percentiles[2])},
          {"max", to_milliseconds(percentiles[3])}};
}

template <typename SampleMap>
DurationHistogram get_samples(const SampleMap& samples, typename SampleMap::key_type key) {
  const auto entry = samples.find(key);
  return entry == samples.end() ? DurationHistogram() : entry->second;
}

/// Samples of `infinite_time` are counted apart, as `never`.
Report make_recovery_distribution(DurationHistogram times) {
  const std::uint64_t never_count = times.remove_samples(infinite_time);
  Report distribution = make_distribution(times);
  distribution["never"] = never_count;
  return distribution;
}

Report make_restore_times(const ServiceMeasures& service, TrafficClass traffic_class) {
  const auto make_entry = [&](DropKind kind) {
    return make_recovery_distribution(get_samples(service.restore_times, {traffic_class, kind}));
  };
  return {
      {"planned", make_entry(DropKind::planned)},
      {"unplanned", make_entry(DropKind::unplanned)},
      {"unplanned_with_controller_fault", make_entry(DropKind::unplanned_with_controller_fault)}};
}

Report make_unplanned_restore_times(const ServiceMeasures& service, TrafficClass traffic_class) {
  const auto make_entry = [&](DropCause cause) {
    return make_recovery_distribution(
        get_samples(service.unplanned_restore_times, {traffic_class, cause}));
  };
  return {{"kill_or_pause", make_entry(DropCause::kill_or_pause)},
          {"cut", make_entry(DropCause::cut)},
          {"signal", make_entry(DropCause::signal)}};
}

void add_run(const RunContext& context, const Findings& findings, Report& report) {
  const RunSummary& summary = context.history.summary;
  const RunSpec& run = context.scenario.run;
  const Report generator_lag = make_distribution(findings.generator_lags);
  std::vector<std::string> invalid_reasons = summary.invalid_reasons;
  if (const double lag_ms = generator_lag["p999"];
      run.max_generator_lag_ms && lag_ms > *run.max_generator_lag_ms) {
    invalid_reasons.push_back(
        fmt::format("the load generator's p99.9 lag of {} ms exceeds run.max_generator_lag_ms = {}",
                    lag_ms, *run.max_generator_lag_ms));
  }
  for (const RecordFile* const file : context.host_files) {
    for (const FaultRecord* const fault : context.connectivity.get_faults(file->node)) {
      // A machine's segment, and so its faults, can extend beyond the window.
      if (fault->action != "pause" || fault->start >= summary.end || fault->end <= summary.start)
        continue;
      invalid_reasons.push_back(
          fmt::format("{} was paused with its machine from {:.1f} to {:.1f} s, so its users are "
                      "not checked then",
                      fault->node_name, to_seconds(fault->start),
                      to_seconds(std::min(fault->end, summary.end))));
    }
  }
  if (const std::vector<AccessNodeId>& nodes = findings.unrecorded_access_nodes; !nodes.empty()) {
    invalid_reasons.push_back(fmt::format(
        "{} and {} other access nodes granted units in a period for which they have no record file",
        context.describe_access_node(nodes.front()), nodes.size() - 1));
  }
  if (const std::uint64_t count = findings.violations.get_count(Exemption::unrecorded_users)) {
    invalid_reasons.push_back(fmt::format(
        "{} losses of a minimum are violations unless missing history explains them", count));
  }
  report.update(
      Report{{"valid", invalid_reasons.empty()},
             {"invalid_reasons", invalid_reasons},
             {"unrecorded_terminal_hosts", context.unrecorded_hosts},
             {"scenario", context.scenario.name},
             {"seed", run.seed},
             {"policy", summary.policy},
             {"simulated", summary.simulated},
             {"start_s", to_seconds(get_epoch_start(context.epochs.start))},
             {"duration_s", to_seconds(context.epochs.get_length() * epoch_duration)},
             {"warmup_s", to_seconds(run.warmup)},
             {"user_count", context.world.count_terminals()},
             {"satellite_count", context.network.satellites.size()},
             {"process_count", summary.process_count},
             {"fault_count", summary.faults.size()},
             {"reference_block_rate_kbps", reference_block_rate_kbps},
             {"generator_lag_ms", generator_lag},
             {"warmup_generator_lag_ms", make_distribution(findings.warmup_generator_lags)},
             {"cpu_cores",
              {{"controllers", summary.cpu_cores.controllers},
               {"access_nodes", summary.cpu_cores.access_nodes},
               {"gateways", summary.cpu_cores.gateways},
               {"terminal_hosts", summary.cpu_cores.terminal_hosts}}},
             {"clock_error_ms", summary.clock_error_ms},
             {"peak_memory_mib", summary.peak_memory_mib}});
}

void add_violations(const RunContext& context, const ViolationLog& log, Report& report) {
  Report examples = Report::array();
  for (std::size_t index = 0; index < violation_names.size(); ++index) {
    const auto kind = to_id<ViolationKind>(index);
    report["violations"][violation_names[index]] = log.get_count(kind);
    for (const Violation& violation : log.get_examples(kind)) {
      Report example = {{"kind", violation_names[index]},
                        {"time_ms", to_milliseconds(violation.time)}};
      if (violation.user) example["user"] = *violation.user;
      if (violation.access_node) {
        example["access_node"] = *violation.access_node;
        example["access_node_name"] = context.network.get_access_node_name(*violation.access_node);
      }
      example["explanation"] = violation.explanation;
      examples.push_back(std::move(example));
    }
  }
  report["violation_examples"] = std::move(examples);
  for (std::size_t index = 0; index < exemption_names.size(); ++index) {
    report["excused"][exemption_names[index]] = log.get_count(to_id<Exemption>(index));
  }
}

template <typename Enumeration>
Report make_counts(const std::map<Enumeration, std::uint64_t>& counts) {
  Report object = Report::object();
  for (const auto& [key, count] : counts) object[history::get_name(key)] = count;
  return object;
}

Report make_admission_counts(const PopulationMeasures& measures) {
  std::uint64_t refused_count = 0;
  for (const auto& [reason, count] : measures.refused_by_reason) refused_count += count;
  return {{"requested", measures.requested},
          {"admitted", measures.admitted},
          {"unprotected", measures.unprotected},
          {"refused", refused_count},
          {"refused_by_reason", make_counts(measures.refused_by_reason)},
          {"accepted_changes", measures.accepted_changes},
          {"refused_changes", measures.refused_changes},
          {"admitted_minimums", measures.admitted_minimums},
          {"mean_min_rate_kbps",
           divide_or_zero(measures.admitted_min_rate_bps, measures.admitted_minimums) / 1000}};
}

void add_admissions(const RunContext& context, const ServiceMeasures& service, Report& report) {
  Report admissions = make_admission_counts(service.sum_populations());
  admissions["answer_ms"] = make_distribution(service.answer_times);
  admissions["repeat_answer_ms"] = make_distribution(service.repeat_answer_times);
  admissions["max_requests_per_answer"] = service.max_requests_per_answer;
  report["admissions"] = std::move(admissions);
  for (std::size_t index = 0; index < service.populations.size(); ++index) {
    Report population = make_admission_counts(service.populations[index]);
    population["min_rate_availability"] = service.populations[index].get_availability();
    population["service_availability"] = service.populations[index].get_service_availability();
    population["mean_rate_kbps"] = divide_or_zero(service.populations[index].active_rate_sum_bps,
                                                  service.populations[index].active_epochs) /
                                   1000;
    report["populations"][context.world.get_populations()[index].spec.name] = std::move(population);
  }
}

void add_worst_tile(const ServiceMeasures& service, Report& report) {
  report["worst_tile_availability"] = service.sum_populations().get_availability();
  report["worst_tile"] = nullptr;
  std::optional<double> lowest_availability;
  for (const auto& [tile, measures] : service.tiles) {
    if (measures.min_rate_epochs < min_tile_epochs ||
        (lowest_availability && measures.get_availability() >= *lowest_availability))
      continue;
    lowest_availability = measures.get_availability();
    const LatLon centre = to_lat_lon(get_tile_centre(tile));
    report["worst_tile_availability"] = *lowest_availability;
    report["worst_tile"] = {{"tile", tile},
                            {"lat_deg", centre.lat_deg},
                            {"lon_deg", centre.lon_deg},
                            {"min_rate_user_epochs", measures.min_rate_epochs},
                            {"admitted_share", divide_or_zero(measures.admitted_minimums,
                                                              measures.requested_minimums)}};
  }
}

void add_availability(const RunContext& context, const ServiceMeasures& service, Report& report) {
  const PopulationMeasures total = service.sum_populations();
  std::vector<std::pair<std::uint64_t, OutageCause>> losses;
  losses.reserve(service.lost_epochs_by_cause.size());
  for (const auto& [cause, count] : service.lost_epochs_by_cause) losses.emplace_back(count, cause);
  std::ranges::sort(losses, std::greater());
  Report by_cause = Report::object();
  for (const auto& [count, cause] : losses)
    by_cause[outage_cause_texts[to_index(cause)].name] = count;
  report["min_rate_availability"] = total.get_availability();
  add_worst_tile(service, report);
  report["service_availability"] = total.get_service_availability();
  report["uncovered_share"] = divide_or_zero(service.uncovered_epochs, service.terminal_epochs);
  report["min_rate_user_epochs"] = {{"total", total.min_rate_epochs},
                                    {"lost", total.lost_min_rate_epochs},
                                    {"uncovered", total.uncovered_min_rate_epochs},
                                    {"lost_by_cause", std::move(by_cause)}};
  std::vector<AreaMeasures> regions(context.network.regions.size());
  for (const auto& [tile, measures] : service.tiles) {
    regions[to_index(context.network.get_tile_region(tile))].merge_measures(measures);
  }
  const auto describe_minimums = [](const AreaMeasures& measures) -> Report {
    return {{"min_rate_availability", measures.get_availability()},
            {"min_rate_user_epochs",
             {{"total", measures.min_rate_epochs}, {"lost", measures.lost_min_rate_epochs}}}};
  };
  for (const AreaMeasures& region : regions) report["regions"].push_back(describe_minimums(region));
  report["priorities"] = Report::object();
  for (const auto& [priority, measures] : service.priorities)
    report["priorities"][std::to_string(priority)] = describe_minimums(measures);
  report["unserved_users_at_end"] = service.unserved_users_at_end;
}

void add_restores(const ServiceMeasures& service, Report& report) {
  report["restore_ms"] = {{"min_rate", make_restore_times(service, TrafficClass::min_rate)},
                          {"best_effort", make_restore_times(service, TrafficClass::best_effort)}};
  report["unplanned_restore_ms"] = {
      {"min_rate", make_unplanned_restore_times(service, TrafficClass::min_rate)},
      {"best_effort", make_unplanned_restore_times(service, TrafficClass::best_effort)}};
  DurationHistogram handovers =
      get_samples(service.restore_times, {TrafficClass::min_rate, DropKind::planned});
  const std::uint64_t handover_count = handovers.count_samples();
  const std::uint64_t gap_count = handover_count - handovers.remove_samples(Duration(0));
  report["min_rate_handovers"] = {{"count", handover_count},
                                  {"with_gap", gap_count},
                                  {"gapless_share", 1 - divide_or_zero(gap_count, handover_count)}};
  report["interrupted_min_rate_handovers"] = service.interrupted_handovers;
  report["drops_without_alternative"] = service.drops_without_alternative;
  report["best_effort_wait_ms"] = make_distribution(service.best_effort_waits);
}

Report make_storm(const RunContext& context, const Storm& storm, const StormMeasures& measures) {
  Report entry = {{"users", measures.user_count},
                  {"late_users", measures.late_user_count},
                  {"satellite", context.network.get_access_node_name(storm.satellite)},
                  {"time_ms", to_milliseconds(storm.time)}};
  if (!storm.by_setting) {
    entry["recovery_ms"] = make_recovery_distribution(measures.recovery_times);
  }
  return entry;
}

Report make_largest_storm(const RunContext& context, const ServiceMeasures& service,
                          bool by_setting) {
  Report largest = {{"users", 0}, {"late_users", 0}};
  std::uint64_t largest_size = 0;
  for (const auto& [storm, measures] : service.storms) {
    if (storm.by_setting != by_setting || measures.user_count <= largest_size) continue;
    largest_size = measures.user_count;
    largest = make_storm(context, storm, measures);
  }
  return largest;
}

void add_storms(const RunContext& context, const ServiceMeasures& service, Report& report) {
  const Report failure = make_largest_storm(context, service, false);
  const Report setting = make_largest_storm(context, service, true);
  report["largest_storm_users"] =
      std::max(failure["users"].get<std::uint64_t>(), setting["users"].get<std::uint64_t>());
  report["largest_storms"] = {{"failure", failure}, {"setting", setting}};
  report["failure_storms"] = Report::array();
  std::uint64_t late_failure_count = 0;
  std::uint64_t late_setting_count = 0;
  for (const auto& [storm, measures] : service.storms) {
    (storm.by_setting ? late_setting_count : late_failure_count) += measures.late_user_count;
    if (!storm.by_setting) report["failure_storms"].push_back(make_storm(context, storm, measures));
  }
  report["late_storm_users"] = {{"failure", late_failure_count}, {"setting", late_setting_count}};
}

void add_control_plane(const RunContext& context, const ControlPlaneMeasures& measures,
                       Report& report) {
  report["failover_ms"] = make_recovery_distribution(measures.failover_times);
  report["epoch_compute_ms"] = make_distribution(measures.compute_times);
  report["missed_epochs"] = measures.missed_epochs;
  report["deferred_user_epochs"] = measures.deferred_user_epochs;
  report["settling_epochs"] = measures.settling_epochs;
  report["stale_plans_rejected"] = measures.stale_plans_rejected;
  Report no_quorum = Report::array();
  for (std::size_t region = 0; region < context.no_quorum_times.size(); ++region) {
    for (const auto [start, end] :
         context.no_quorum_times[region] - TimeSpan{Time(0), context.history.summary.start}) {
      no_quorum.push_back({{"region", region},
                           {"start_ms", to_milliseconds(start)},
                           {"end_ms", to_milliseconds(end)}});
    }
  }
  report["no_quorum"] = std::move(no_quorum);
}

void add_traffic(const RunContext& context, const ServiceMeasures& service, Report& report) {
  const EpochSpan measured = context.measured_epochs;
  report["leased_blocks_per_epoch"] = service.leased_units.get_mean(measured) / slots_per_epoch;
  report["traffic"] = {{"offered_gbps", service.offered_bps.get_mean(measured) / bps_per_gbps},
                       {"delivered_gbps", service.delivered_bps.get_mean(measured) / bps_per_gbps}};
  report["traffic"]["planned_unit_share"] =
      1 -
      divide_or_zero(service.traffic_units - service.planned_traffic_units, service.traffic_units);
  report["interfered_grant_epochs"] = service.interfered_grant_epochs;
  report["link_changes_per_user_minute"] =
      divide_or_zero(service.added_links * 60 * epochs_per_second, service.admitted_epochs);
  report["links_ended_by_reason"] = make_counts(service.ended_links);
}

void add_user_rates(std::vector<std::uint32_t> rates_bps, Report& report) {
  // One unserved user would otherwise make the geometric mean 0.
  constexpr double min_rate_kbps = 1;
  std::ranges::sort(rates_bps);
  double log_sum = 0;
  for (const double rate_bps : rates_bps)
    log_sum += std::log(std::max(rate_bps / 1000, min_rate_kbps));
  const std::size_t count = rates_bps.size();
  report["user_rate_kbps"] = {{"count", count},
                              {"p5", count > 0 ? rates_bps[(count - 1) / 20] / 1000.0 : 0},
                              {"geometric_mean", count > 0 ? std::exp(log_sum / count) : 0}};
}

void add_traffic_bound(const std::optional<RunBounds>& bounds, TrafficBound RunBounds::*direction,
                       Report& traffic) {
  const auto [bound_bps, delivered_bps] = bounds ? *bounds.*direction : TrafficBound{};
  const auto make_value = [&](double value) { return bounds ? Report(value) : Report(); };
  traffic["bound_gbps"] = make_value(bound_bps / bps_per_gbps);
  traffic["sampled_delivered_gbps"] = make_value(delivered_bps / bps_per_gbps);
  traffic["share_of_bound"] = make_value(divide_or_zero(delivered_bps, bound_bps));
}

void add_bounds(const std::optional<RunBounds>& bounds, Report& report) {
  add_traffic_bound(bounds, &RunBounds::downlink, report["traffic"]);
  report["forced_link_changes_per_user_minute"] =
      bounds ? Report(bounds->forced_link_changes_per_user_minute) : Report();
}

void add_directions(const RunContext& context, const Findings& findings, Report& report) {
  const DirectionMeasures& measures = findings.service.directions;
  if (!measures.has_uplink) return;
  const auto make_direction = [&](const DirectionEpochs& minimums, const EpochSeries& offered_bps,
                                  const EpochSeries& delivered_bps,
                                  TrafficBound RunBounds::*bound) {
    Report direction = {
        {"min_rate_availability", 1 - divide_or_zero(minimums.lost_count, minimums.total_count)},
        {"min_rate_user_epochs", {{"total", minimums.total_count}, {"lost", minimums.lost_count}}},
        {"offered_gbps", offered_bps.get_mean(context.measured_epochs) / bps_per_gbps},
        {"delivered_gbps", delivered_bps.get_mean(context.measured_epochs) / bps_per_gbps}};
    add_traffic_bound(findings.bounds, bound, direction);
    return direction;
  };
  report["directions"] = {
      {"downlink", make_direction(measures.downlink_minimums, findings.service.offered_bps,
                                  findings.service.delivered_bps, &RunBounds::downlink)},
      {"uplink", make_direction(measures.uplink_minimums, measures.offered_uplink_bps,
                                measures.delivered_uplink_bps, &RunBounds::uplink)}};
}

}  // namespace

Report make_report(const RunContext& context, const Findings& findings) {
  Report report = {{"version", report_version}};
  add_run(context, findings, report);
  add_violations(context, findings.violations, report);
  report["audited_region_count"] = findings.audited_region_count;
  add_admissions(context, findings.service, report);
  add_availability(context, findings.service, report);
  add_restores(findings.service, report);
  add_storms(context, findings.service, report);
  add_control_plane(context, findings.control_plane, report);
  add_traffic(context, findings.service, report);
  add_user_rates(findings.service.user_rates_bps, report);
  add_bounds(findings.bounds, report);
  add_directions(context, findings, report);
  if (Report backhaul = make_backhaul_report(context); !backhaul.is_null()) {
    backhaul["restore_ms"] = make_recovery_distribution(findings.service.lease_restore_times);
    report["backhaul"] = std::move(backhaul);
  }
  return report;
}

std::string serialize_report(const Report& report) {
  return report.dump(2, ' ', false, Report::error_handler_t::replace) + "\n";
}

}  // namespace skylease::checker
