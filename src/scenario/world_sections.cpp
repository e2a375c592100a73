#include <fmt/format.h>

#include "scenario/names.hpp"
#include "scenario/payload_section.hpp"
#include "scenario/population_file.hpp"
#include "scenario/sections.hpp"
#include "scenario/service_section.hpp"
#include "scenario/site_source.hpp"
#include "topology/uplink.hpp"

namespace skylease::input {
namespace {

constexpr std::int64_t max_user_count = 200'000'000;
constexpr std::size_t max_population_count = 4096;
constexpr Interval distance_range_km{0, 100'000};
constexpr Interval speed_range_kmh{0, 2000};
constexpr Interval heading_range_deg{-360, 360};

constexpr std::string_view distribution_names[] = {"fixed", "pareto"};
constexpr std::string_view activity_names[] = {"exponential", "always", "periodic"};
/// Indexed by `UserKind`.
constexpr double default_speeds_kmh[] = {0, 30, 120};

Area read_area(const TableReader& entry) {
  entry.require_keys({"area"});
  const TableReader table = *entry.read_table("area");
  table.check_keys({"lat_deg", "lon_deg", "radius_km"});
  table.require_keys({"radius_km"});
  return {table.read_position(), *table.read_number("radius_km", distance_range_km)};
}

void read_placement(const TableReader& table, PopulationSpec& spec, Scenario& scenario) {
  if (table.has_key("path")) {
    table.forbid_keys({"area", "route"}, "this key conflicts with `path`");
    read_population_file(table, spec, scenario);
  } else if (auto route = table.read_points("route")) {
    table.forbid_keys({"area"}, "this key conflicts with `route`");
    if (const auto problem = normalize_route(*route))
      table.reject_key("route", "the route " + *problem);
    spec.routes.push_back(std::move(*route));
  } else if (table.has_key("area")) {
    spec.area = read_area(table);
  } else {
    table.reject_key("area", "one of `area`, `route` and `path` is required");
  }
  if (spec.places.empty()) table.forbid_keys({"spread_km"}, "this key requires a file of places");
  assign_present(spec.spread_km, table.read_number("spread_km", distance_range_km));
}

void read_movement(const TableReader& table, PopulationSpec& spec) {
  spec.speed_kmh = table.read_number("speed_kmh", speed_range_kmh)
                       .value_or(default_speeds_kmh[to_index(spec.kind)]);
  if (spec.kind == UserKind::fixed && spec.speed_kmh > 0) {
    table.reject_key("speed_kmh", R"(a moving population requires kind = "ship" or "train")");
  }
  if (!spec.routes.empty())
    table.forbid_keys({"heading_deg"}, "vehicles on a route follow the route");
  spec.heading_deg = table.read_number("heading_deg", heading_range_deg);
  assign_present(spec.vehicle_count,
                 table.read_integer("vehicles", {1, static_cast<double>(spec.count)}));
  assign_present(spec.book_route, table.read_bool("book_route"));
  if (spec.book_route && spec.speed_kmh == 0)
    table.reject_key("book_route", "this key requires a population with speed_kmh above 0");
}

void read_uplink_fraction(const TableReader& table, PopulationSpec& spec) {
  assign_present(spec.min_uplink_fraction, table.read_number("min_uplink_fraction", {0, 100}));
}

void read_service(const TableReader& table, PopulationSpec& spec) {
  assign_present(spec.min_rate_kbps, table.read_number("min_rate_kbps", rate_range_kbps));
  assign_present(spec.min_uplink_kbps, read_minimum_kbps(table, uplink_keys));
  if (table.has_key("min_uplink_kbps")) {
    table.forbid_keys({"min_uplink_fraction"}, "this key conflicts with `min_uplink_kbps`");
    spec.min_uplink_fraction = 0;
  }
  read_uplink_fraction(table, spec);
  const bool has_uplink = spec.min_uplink_kbps > 0;
  if (has_uplink && !table.has_key("min_rate_kbps")) spec.min_rate_kbps = 0;
  const bool has_rate = has_uplink || (table.has_key("min_rate_kbps") && spec.min_rate_kbps > 0);
  spec.min_rate_share =
      table.read_number("min_rate_share", probability_range).value_or(has_rate ? 1 : 0);
  if (spec.min_rate_share > 0 && spec.min_rate_kbps < 1 &&
      (!has_uplink || spec.min_rate_kbps > 0)) {
    table.reject_key("min_rate_kbps", "expected at least 1 unless min_rate_share = 0");
  }
}

/// A record without a minimum gets the population's, which must not override the record's limit.
void check_listed_rate_limits(const TableReader& table, const PopulationSpec& spec) {
  for (std::size_t index = 0; index < spec.listed_users.size(); ++index) {
    const ListedUser& user = spec.listed_users[index];
    const auto check_limit = [&](const RateKeys& keys, double min_kbps, double max_kbps) {
      const auto problem = find_rate_limit_problem(keys, min_kbps, max_kbps);
      if (!problem) return;
      const LatLon& position = spec.places[index].position;
      table.reject_key("path", fmt::format("the user \"{}\" at {}, {} has {} = {}: {}, the "
                                           "population's minimum. Give the record its own",
                                           user.name, position.lat_deg, position.lon_deg,
                                           keys.maximum, max_kbps, *problem));
    };
    if (!user.min_rate_kbps)
      check_limit(downlink_keys, spec.min_rate_kbps, user.max_rate_kbps.value_or(0));
    if (!user.min_uplink_kbps)
      check_limit(uplink_keys, spec.min_uplink_kbps, user.max_uplink_kbps.value_or(0));
  }
}

PopulationSpec read_population_defaults(const Documents& documents, const Scenario& scenario) {
  PopulationSpec defaults{.uplink_ratio = get_uplink_ratio(scenario.payloads)};
  for (const TableReader& table : documents.get_sections("population_defaults")) {
    table.check_keys(add_terms_keys({"min_uplink_fraction"}));
    read_uplink_fraction(table, defaults);
    read_terms(table, defaults);
    check_rate_limit(table, downlink_keys, 0, defaults.max_rate_kbps);
    check_rate_limit(table, uplink_keys, 0, defaults.max_uplink_kbps);
  }
  return defaults;
}

void read_traffic(const TableReader& table, PopulationSpec& spec) {
  assign_present(spec.demand_kbps, table.read_number("demand_kbps", rate_range_kbps));
  assign_present(spec.uplink_demand_kbps, table.read_number("uplink_demand_kbps", rate_range_kbps));
  assign_present(spec.demand_distribution,
                 table.read_enum<DemandDistribution>("demand_distribution", distribution_names));
  assign_present(spec.pareto_shape, table.read_number("pareto_shape", {1.1, 100}));
  assign_present(spec.activity, table.read_enum<Activity>("activity", activity_names));
  assign_present(spec.activity_start_s, table.read_number("activity_start_s", time_range_s));
  assign_present(spec.on_s, table.read_number("on_s", positive_time_range_s));
  assign_present(spec.off_s, table.read_number("off_s", time_range_s));
  assign_present(spec.arrival_s, table.read_interval("arrival_s", time_range_s));
  spec.departure_s = table.read_interval("departure_s", time_range_s);
  if (spec.departure_s && spec.departure_s->high < spec.arrival_s.high) {
    table.reject_key(
        "departure_s",
        fmt::format("expected an end at or after the last arrival at {} s", spec.arrival_s.high));
  }
}

void check_population_limits(const TableReader& table, const Scenario& scenario,
                             std::int64_t user_count) {
  const auto limit =
      std::min<std::int64_t>(max_user_count, max_node_count * scenario.run.users_per_host);
  if (user_count > limit) {
    table.reject_key(
        "count", fmt::format("the total of {} users exceeds the limit of {}", user_count, limit));
  }
  if (scenario.populations.size() > max_population_count) {
    table.reject_key(
        "name", fmt::format("a scenario can have at most {} populations", max_population_count));
  }
}

}  // namespace

void read_populations(const Documents& documents, Scenario& scenario) {
  const PopulationSpec defaults = read_population_defaults(documents, scenario);
  NameRegistry names;
  std::int64_t user_count = 0;
  for (const TableReader& table : documents.get_entries("populations")) {
    check_site_keys(table, add_terms_keys({"name",
                                           "kind",
                                           "count",
                                           "external",
                                           "area",
                                           "route",
                                           "spread_km",
                                           "speed_kmh",
                                           "heading_deg",
                                           "vehicles",
                                           "book_route",
                                           "terminal_type",
                                           "min_rate_share",
                                           "min_rate_kbps",
                                           "demand_kbps",
                                           "demand_distribution",
                                           "pareto_shape",
                                           "activity",
                                           "activity_start_s",
                                           "on_s",
                                           "off_s",
                                           "arrival_s",
                                           "min_uplink_kbps",
                                           "min_uplink_fraction",
                                           "uplink_demand_kbps",
                                           "departure_s"}));
    PopulationSpec& spec = scenario.populations.emplace_back(defaults);
    spec.name = names.read_name(table, "users");
    assign_present(spec.kind, table.read_enum<UserKind>("kind", user_kind_names));
    assign_present(spec.count, table.read_integer("count", {1, max_user_count}));
    assign_present(spec.terminal_type_number, read_terminal_type_number(table, scenario));
    assign_present(spec.external, table.read_bool("external"));
    if (spec.external) {
      table.check_keys({"name", "kind", "count", "external", "area", "terminal_type"});
      spec.area = read_area(table);
    } else {
      read_placement(table, spec, scenario);
    }
    if (spec.count == 0) table.require_keys({"count"});
    user_count += spec.count;
    check_population_limits(table, scenario, user_count);
    if (spec.external) continue;
    read_movement(table, spec);
    read_service(table, spec);
    read_terms(table, spec);
    const bool has_minimums = spec.min_rate_share > 0;
    check_rate_limit(table, downlink_keys, has_minimums ? spec.min_rate_kbps : 0,
                     spec.max_rate_kbps);
    check_rate_limit(table, uplink_keys, has_minimums ? spec.min_uplink_kbps : 0,
                     spec.max_uplink_kbps);
    if (has_minimums) check_listed_rate_limits(table, spec);
    read_traffic(table, spec);
  }
}

void read_fades(const Documents& documents, Scenario& scenario) {
  for (const TableReader& table : documents.get_entries("fades")) {
    table.check_keys(
        {"start_s", "end_s", "area", "loss_db", "blocked", "speed_kmh", "heading_deg"});
    FadeSpec fade{.area = read_area(table)};
    assign_present(fade.start, table.read_seconds("start_s"));
    assign_present(fade.end, table.read_seconds("end_s", {to_seconds(fade.start), max_time_s}));
    assign_present(fade.blocked, table.read_bool("blocked"));
    if (!fade.blocked && !table.has_key("loss_db"))
      table.reject_key("loss_db", "this key is required unless blocked = true");
    assign_present(fade.loss_db, table.read_number("loss_db", {0, 200}));
    assign_present(fade.speed_kmh, table.read_number("speed_kmh", speed_range_kmh));
    assign_present(fade.heading_deg, table.read_number("heading_deg", heading_range_deg));
    scenario.fades.push_back(fade);
  }
}

}  // namespace skylease::input
