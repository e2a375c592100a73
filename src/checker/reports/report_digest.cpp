#include "checker/reports/report_digest.hpp"

#include <fmt/format.h>

namespace skylease::checker {
namespace {

using Figures = std::vector<std::pair<std::string, std::string>>;

double get_number(const Report& value) { return value.get<double>(); }
std::uint64_t get_count(const Report& value) { return value.get<std::uint64_t>(); }
std::string get_string(const Report& value) { return value.get<std::string>(); }

std::string format_example(const Report& example) {
  std::string text = fmt::format("{} at {:.3f} s", get_string(example["kind"]),
                                 get_number(example["time_ms"]) / 1000);
  if (example.contains("user")) text += fmt::format(", user {}", get_count(example["user"]));
  if (example.contains("access_node")) {
    text += fmt::format(", access node {} ({})", get_count(example["access_node"]),
                        get_string(example["access_node_name"]));
  }
  return text + ": " + get_string(example["explanation"]);
}

std::string format_counts(const Report& counts) {
  std::vector<std::string> parts;
  for (const auto& [name, count] : counts.items()) {
    parts.push_back(fmt::format("{} {}", name, get_count(count)));
  }
  return fmt::to_string(fmt::join(parts, ", "));
}

std::string format_exemptions(const Report& counts) {
  Report used_counts = Report::object();
  for (const auto& [name, count] : counts.items()) {
    if (get_count(count) > 0) used_counts[name] = count;
  }
  return used_counts.empty() ? "none" : format_counts(used_counts);
}

/// Returns an empty string unless lack of coverage costs at least 1%, and more than all outages.
std::string format_dominant_coverage_gap(const Report& report) {
  const double share = get_number(report["uncovered_share"]);
  const double outage_share = (1 - share) * (1 - get_number(report["min_rate_availability"]));
  if (share < std::max(0.01, outage_share)) return "";
  return fmt::format("users had no usable access node for {:.1f}% of the time", 100 * share);
}

std::string format_worst_tile(const Report& report) {
  const Report& tile = report["worst_tile"];
  if (tile.is_null()) return "no tile has enough user-epochs";
  return fmt::format("{:.5f}% (at {:.2f}, {:.2f}; {:.1f}% of its minimums admitted)",
                     100 * get_number(report["worst_tile_availability"]),
                     get_number(tile["lat_deg"]), get_number(tile["lon_deg"]),
                     100 * get_number(tile["admitted_share"]));
}

PromiseVerdict evaluate_promise(const Report& report, std::string title,
                                std::initializer_list<ViolationKind> kinds) {
  PromiseVerdict promise{.title = std::move(title)};
  Report counts;
  for (const ViolationKind kind : kinds) {
    const std::string_view name = violation_names[to_index(kind)];
    counts[name] = report["violations"][name];
    promise.kept = promise.kept && get_count(counts[name]) == 0;
  }
  promise.counters = format_counts(counts);
  for (const Report& example : report["violation_examples"]) {
    if (counts.contains(get_string(example["kind"]))) {
      promise.examples.push_back(format_example(example));
    }
  }
  return promise;
}

/// Returns an empty string without samples.
std::string format_distribution(const Report& distribution) {
  const std::uint64_t never_count = distribution.value("never", std::uint64_t{0});
  if (get_count(distribution["count"]) + never_count == 0) return "";
  return fmt::format("p50 {:.1f}, p99 {:.1f}, p99.9 {:.1f}, max {:.1f} ms (n = {}{})",
                     get_number(distribution["p50"]), get_number(distribution["p99"]),
                     get_number(distribution["p999"]), get_number(distribution["max"]),
                     get_count(distribution["count"]),
                     never_count > 0 ? fmt::format("; {} never", never_count) : "");
}

std::string format_backhaul(const Report& report) {
  if (!report.contains("backhaul")) return "";
  const Report& backhaul = report["backhaul"];
  return fmt::format(
      "{} of {} limited gateways and {} feeder links were full; {:.3f} Gbit/s dropped",
      get_count(backhaul["full_gateway_count"]), backhaul["gateways"].size(),
      get_count(backhaul["full_feeder_count"]), get_number(backhaul["dropped_gbps"]));
}

std::string format_traffic_bound(const Report& traffic) {
  if (traffic["bound_gbps"].is_null()) return "";
  return fmt::format("{:.3f} Gbit/s on sampled epochs, {:.1f}% delivered",
                     get_number(traffic["bound_gbps"]),
                     100 * get_number(traffic["share_of_bound"]));
}

std::string format_direction(const Report& report, const char* name) {
  if (!report.contains("directions")) return "";
  const Report& direction = report["directions"][name];
  std::string text =
      fmt::format("minimums {:.5f}% available; {:.3f} of {:.3f} Gbit/s delivered",
                  100 * get_number(direction["min_rate_availability"]),
                  get_number(direction["delivered_gbps"]), get_number(direction["offered_gbps"]));
  if (!direction["bound_gbps"].is_null())
    text += fmt::format(", {:.1f}% of the bound", 100 * get_number(direction["share_of_bound"]));
  return text;
}

std::string format_link_changes(const Report& report) {
  const Report& forced = report["forced_link_changes_per_user_minute"];
  return fmt::format(
      "{:.2f} per user-minute{}", get_number(report["link_changes_per_user_minute"]),
      forced.is_null() ? ""
                       : fmt::format("; orbits force {:.2f} in the long run", get_number(forced)));
}

/// Returns an empty text unless the minimums have several priorities.
std::string format_priorities(const Report& report) {
  const Report priorities = report.value("priorities", Report::object());
  std::vector<std::string> parts;
  for (const auto& item : priorities.items()) {
    parts.push_back(fmt::format("{}: {:.5f}%", item.key(),
                                100 * get_number(item.value()["min_rate_availability"])));
  }
  return parts.size() > 1 ? fmt::to_string(fmt::join(parts, ", ")) : "";
}

std::string format_changes(const Report& admissions) {
  const auto accepted_count = admissions.value<std::uint64_t>("accepted_changes", 0);
  const auto refused_count = admissions.value<std::uint64_t>("refused_changes", 0);
  if (accepted_count + refused_count == 0) return "";
  return fmt::format("{} accepted, {} refused", accepted_count, refused_count);
}

Figures list_service_figures(const Report& report) {
  const Report& admissions = report["admissions"];
  const Report& handovers = report["min_rate_handovers"];
  return {
      {"Lack of coverage", format_dominant_coverage_gap(report)},
      {"Minimum-rate availability", fmt::format("{:.5f}% ({} minimums, mean {:.0f} kbit/s)",
                                                100 * get_number(report["min_rate_availability"]),
                                                get_count(admissions["admitted_minimums"]),
                                                get_number(admissions["mean_min_rate_kbps"]))},
      {"Availability by priority", format_priorities(report)},
      {"Worst-tile availability", format_worst_tile(report)},
      {"Service availability", fmt::format("{:.5f}% (time without coverage counts as lost)",
                                           100 * get_number(report["service_availability"]))},
      {"Exemptions used", format_exemptions(report["excused"])},
      {"Lost user-epochs", format_counts(report["min_rate_user_epochs"]["lost_by_cause"])},
      {"Users",
       fmt::format("{} requested, {} admitted, {} refused", get_count(admissions["requested"]),
                   get_count(admissions["admitted"]), get_count(admissions["refused"]))},
      {"Refusals", format_counts(admissions["refused_by_reason"])},
      {"Changes of terms", format_changes(admissions)},
      {"Answer time", format_distribution(admissions["answer_ms"])},
      {"Answer time, repeated requests", format_distribution(admissions["repeat_answer_ms"])},
      {"Handovers of minimums",
       fmt::format("{}, {} with a gap ({} during an unplanned drop)", get_count(handovers["count"]),
                   get_count(handovers["with_gap"]),
                   get_count(report["interrupted_min_rate_handovers"]))},
  };
}

Figures list_restore_figures(const Report& report, const std::string& traffic_class,
                             const std::string& label) {
  const Report& kinds = report["restore_ms"][traffic_class];
  const Report& causes = report["unplanned_restore_ms"][traffic_class];
  return {
      {label + ", planned", format_distribution(kinds["planned"])},
      {label + ", unplanned", format_distribution(kinds["unplanned"])},
      {label + ", controller fault", format_distribution(kinds["unplanned_with_controller_fault"])},
      {label + ", kills and pauses", format_distribution(causes["kill_or_pause"])},
      {label + ", cuts", format_distribution(causes["cut"])},
      {label + ", signal loss", format_distribution(causes["signal"])},
  };
}

std::string format_late_users(const Report& storm, std::string_view condition) {
  if (get_count(storm["users"]) == 0) return "";
  const std::uint64_t late_count = get_count(storm["late_users"]);
  return late_count == 0 ? fmt::format("all {}", condition)
                         : fmt::format("{} not {}", late_count, condition);
}

Figures list_storm_figures(const Report& report) {
  const Report& failure = report["largest_storms"]["failure"];
  const Report& setting = report["largest_storms"]["setting"];
  return {
      {"Largest storm", fmt::format("{} users by a failure, {} by a setting",
                                    get_count(failure["users"]), get_count(setting["users"]))},
      {"Recovery from that failure",
       failure.contains("recovery_ms") ? format_distribution(failure["recovery_ms"]) : ""},
      {"Users of that failure", format_late_users(failure, "served again within 2 epochs")},
      {"Users of that setting", format_late_users(setting, "moved before it")},
      {"Late users of all storms", fmt::format("{} after failures, {} at settings",
                                               get_count(report["late_storm_users"]["failure"]),
                                               get_count(report["late_storm_users"]["setting"]))},
  };
}

Figures list_traffic_figures(const Report& report) {
  return {
      {"Best-effort wait", format_distribution(report["best_effort_wait_ms"])},
      {"Traffic", fmt::format("{:.3f} of {:.3f} Gbit/s delivered, {:.0f} blocks leased per epoch",
                              get_number(report["traffic"]["delivered_gbps"]),
                              get_number(report["traffic"]["offered_gbps"]),
                              get_number(report["leased_blocks_per_epoch"]))},
      {"Traffic bound", format_traffic_bound(report["traffic"])},
      {"Downlink", format_direction(report, "downlink")},
      {"Uplink", format_direction(report, "uplink")},
      {"Backhaul", format_backhaul(report)},
      {"Restore after a lost lease",
       report.contains("backhaul") ? format_distribution(report["backhaul"]["restore_ms"]) : ""},
      {"Units with traffic from plans",
       fmt::format("{:.3f}%", 100 * get_number(report["traffic"]["planned_unit_share"]))},
      {"Rate of active users", fmt::format("geometric mean {:.1f}, 5th percentile {:.1f} kbit/s",
                                           get_number(report["user_rate_kbps"]["geometric_mean"]),
                                           get_number(report["user_rate_kbps"]["p5"]))},
      {"Grants lost to interference",
       fmt::format("{} grant-epochs", get_count(report["interfered_grant_epochs"]))},
      {"Link changes", format_link_changes(report)},
      {"Links ended", format_counts(report["links_ended_by_reason"])},
  };
}

std::string format_no_quorum(const Report& periods) {
  if (periods.empty()) return "";
  double total_ms = 0;
  for (const Report& period : periods) {
    total_ms += get_number(period["end_ms"]) - get_number(period["start_ms"]);
  }
  return fmt::format("{:.1f} region-seconds (n = {}); deadlines ran from each end", total_ms / 1000,
                     periods.size());
}

std::string format_resources(const Report& report) {
  const Report& cores = report["cpu_cores"];
  return fmt::format(
      "controllers {:.2f}, access nodes {:.2f}, gateways {:.2f}, terminal hosts {:.2f}; {:.0f} MiB",
      get_number(cores["controllers"]), get_number(cores["access_nodes"]),
      get_number(cores["gateways"]), get_number(cores["terminal_hosts"]),
      get_number(report["peak_memory_mib"]));
}

Figures list_control_figures(const Report& report) {
  return {
      {"Plans",
       fmt::format(
           "{} missed epochs, {} settling epochs, {} deferred user-epochs, {} stale plans rejected",
           get_count(report["missed_epochs"]), get_count(report["settling_epochs"]),
           get_count(report["deferred_user_epochs"]), get_count(report["stale_plans_rejected"]))},
      {"Failover", format_distribution(report["failover_ms"])},
      {"No quorum", format_no_quorum(report["no_quorum"])},
  };
}

/// These are 0 in a simulation that charges no work.
Figures list_cost_figures(const Report& report) {
  if (report["simulated"].get<bool>() && report["cpu_cores"]["controllers"] == 0) return {};
  return {
      {"Planning time", format_distribution(report["epoch_compute_ms"])},
      {"Load generator lag", format_distribution(report["generator_lag_ms"])},
      {"Load generator lag, warm-up", format_distribution(report["warmup_generator_lag_ms"])},
      {"CPU cores; peak memory", format_resources(report)},
  };
}

std::vector<PromiseVerdict> evaluate_promises(const Report& report) {
  using enum ViolationKind;
  return {
      evaluate_promise(report, "No unit is granted twice", {double_grant, stale_term}),
      evaluate_promise(report, "Admitted minimums survive",
                       {lost_admission, unserved_minimum, displaced_minimum, uncaused_suspension}),
      evaluate_promise(report, "Grant versions only move forward", {version_regression}),
      evaluate_promise(report, "A working grant 2 s after a drop", {slow_restore, unadopted_claim}),
      evaluate_promise(report, "Explicit refusals, no overcommit",
                       {unanswered_request, overcommit, link_limit, leaked_lease})};
}

}  // namespace

ReportDigest make_digest(const Report& report) {
  ReportDigest digest;
  digest.title = fmt::format(
      "{}, seed {}: {} users, {} satellites, {} faults; {:g} s {}, measured from {:.9g} s",
      get_string(report["scenario"]), get_count(report["seed"]), get_count(report["user_count"]),
      get_count(report["satellite_count"]), get_count(report["fault_count"]),
      get_number(report["duration_s"]),
      report["simulated"].get<bool>()
          ? "simulated"
          : fmt::format("on {} processes", get_count(report["process_count"])),
      std::max(get_number(report["start_s"]), get_number(report["warmup_s"])));
  digest.invalid_reasons = report["invalid_reasons"].get<std::vector<std::string>>();
  digest.promises = evaluate_promises(report);
  for (const Figures& figures :
       {list_service_figures(report), list_restore_figures(report, "min_rate", "Minimum restore"),
        list_restore_figures(report, "best_effort", "Best-effort restore"),
        list_storm_figures(report), list_traffic_figures(report), list_control_figures(report),
        list_cost_figures(report)}) {
    std::ranges::copy(figures, std::back_inserter(digest.figures));
  }
  std::erase_if(digest.figures, [](const auto& figure) { return figure.second.empty(); });

  const auto hosts = report.value("unrecorded_terminal_hosts", std::vector<std::uint32_t>());
  if (const auto broken_count = std::ranges::count(digest.promises, false, &PromiseVerdict::kept)) {
    digest.exit_status = ExitStatus::promise_broken;
    digest.conclusion = fmt::format("FAILED: {} of the 5 promises broken", broken_count);
  } else if (!digest.invalid_reasons.empty()) {
    digest.exit_status = ExitStatus::invalid_run;
    digest.conclusion = "INVALID: no promise was broken, but the run did not follow its scenario";
  } else if (!hosts.empty()) {
    digest.exit_status = ExitStatus::invalid_run;
    digest.conclusion = "INCOMPLETE: no promise was broken for a recorded user";
  } else {
    digest.conclusion = "PASSED: all 5 promises kept";
  }
  if (const std::string gap = format_dominant_coverage_gap(report); !gap.empty()) {
    digest.warnings.push_back(gap);
  }
  if (!hosts.empty()) {
    digest.warnings.push_back(
        fmt::format("not checked: the users of terminal hosts {}, which have no history",
                    fmt::join(hosts, ", ")));
  }
  for (const std::string& warning : digest.warnings) digest.conclusion += "; " + warning;
  return digest;
}

std::string render_text(const ReportDigest& digest) {
  std::string text = digest.title + "\n\n";
  for (const auto& [label, value] : digest.figures) {
    text += fmt::format("  {:<40} {}\n", label, value);
  }
  text += "\n";
  for (const PromiseVerdict& promise : digest.promises) {
    text += fmt::format("  {:<6} {:<33} {}\n", promise.kept ? "kept" : "BROKEN", promise.title,
                        promise.counters);
    for (const std::string& example : promise.examples) text += "         - " + example + "\n";
  }
  text += "\n";
  for (const std::string& reason : digest.invalid_reasons) text += "Invalid run: " + reason + "\n";
  return text + digest.conclusion + "\n";
}

}  // namespace skylease::checker
