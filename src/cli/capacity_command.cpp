#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <future>
#include <memory>
#include <nlohmann/json.hpp>

#include "capacity/capacity_estimate.hpp"
#include "cli/commands.hpp"
#include "cli/seed_option.hpp"
#include "history/enum_names.hpp"
#include "scenario/default_arrivals.hpp"
#include "scenario/survey.hpp"
#include "scenario/utc_time.hpp"

namespace skylease {
namespace {

using Json = nlohmann::ordered_json;

constexpr int output_version = 1;
/// Memory and time grow with the horizon, and orbital elements are good for days.
constexpr double max_horizon_h = 7 * 24;
constexpr double ignored_time_share = 0.001;

struct CapacityArguments {
  std::filesystem::path scenario_path;
  std::string population_name;
  std::optional<std::uint64_t> seed;
  double horizon_h = default_horizon_length / 1h;
  bool computes_optimum = false;
  bool json = false;
};

void add_time(Epoch epoch, UtcTime start, Json& result) {
  const Time time = get_epoch_start(epoch);
  result["time"] = format_utc_time(start + time);
  result["time_s"] = to_seconds(time);
}

Json describe_tile(const capacity::TightestTile& tightest, UtcTime start) {
  const LatLon centre = to_lat_lon(get_tile_centre(tightest.tile));
  Json result = {{"tile", tightest.tile}, {"lat_deg", centre.lat_deg}, {"lon_deg", centre.lon_deg}};
  if (tightest.instant) {
    add_time(tightest.instant->epoch, start, result);
    result["satellites_in_view"] = tightest.instant->satellite_count;
  }
  return result;
}

Json describe_bottleneck(const Network& network, const Bottleneck& bottleneck) {
  if (bottleneck.kind == BottleneckKind::none) return {};
  const std::optional<std::string> node = find_bottleneck_node(network, bottleneck);
  Json result = {{"kind", get_bottleneck_name(bottleneck.kind)},
                 {"node", node ? Json(*node) : Json()}};
  // The forecast starts before the run.
  add_time(std::max<Epoch>(bottleneck.epoch, 0), network.start, result);
  return result;
}

capacity::ArrivalOrder select_arrival_order(const CapacityArguments& arguments,
                                            std::size_t population_index) {
  if (population_index == 0 || !has_default_arrival(arguments.scenario_path, population_index))
    return capacity::ArrivalOrder::as_scheduled;
  fmt::print(stderr,
             "population \"{}\" has no arrival_s, so it arrives after the populations before it\n",
             arguments.population_name);
  return capacity::ArrivalOrder::after_existing;
}

Json study_capacity(const CapacityArguments& arguments) {
  Scenario scenario = load_scenario(arguments.scenario_path);
  print_input_notices(scenario);
  scenario.run.seed = arguments.seed.value_or(scenario.run.seed);
  const capacity::CapacityStudy study(scenario, arguments.population_name,
                                      from_seconds(3600 * arguments.horizon_h));
  const capacity::ArrivalOrder order =
      select_arrival_order(arguments, study.get_population_index());
  fmt::print(stderr, "forecasting {} h, and at least one orbit\n", arguments.horizon_h);
  auto relaxed_estimate = std::async(
      std::launch::async, [&] { return study.estimate_capacity(order, ignored_time_share); });
  const capacity::CapacityEstimate estimate = study.estimate_capacity(order);
  Json refusals = Json::object();
  for (const auto& [reason, count] : estimate.refused_counts)
    refusals[history::get_name(reason)] = count;
  Json result = {
      {"version", output_version},
      {"population", study.get_population().name},
      {"uncovered_share", study.compute_uncovered_share()},
      {"min_rate_kbps", estimate.requested_rate_bps / (1000.0 * estimate.requested_count)},
      {"min_uplink_kbps", estimate.requested_uplink_bps / (1000.0 * estimate.requested_count)},
      {"has_equal_minimums", estimate.has_equal_minimums},
      {"requested", estimate.requested_count},
      {"admitted", estimate.admitted_count},
      {"unprotected", estimate.unprotected_count},
      {"refused_by_reason", refusals},
      {"headroom", estimate.headroom_count},
      {"capacity", estimate.get_capacity()},
      {"capacity_999", std::max(estimate.get_capacity(), relaxed_estimate.get().get_capacity())},
      {"horizon_h", arguments.horizon_h},
      {"tightest",
       estimate.tightest ? describe_tile(*estimate.tightest, scenario.run.start) : Json()},
      {"bottleneck", estimate.tightest
                         ? describe_bottleneck(study.get_network(), estimate.tightest->bottleneck)
                         : Json()},
      {"skipped_record_count", scenario.skipped_records.size()}};
  if (arguments.computes_optimum) {
    fmt::print(stderr, "solving the linear programs\n");
    const bounds::MinimumBound optimum = study.compute_optimum();
    result["optimum"] = {{"same_distribution", std::llround(optimum.same_ratio_count)},
                         {"any_distribution", std::llround(optimum.any_ratio_count)}};
  }
  return result;
}

void print_result(const Json& result) {
  const std::string name = result["population"];
  const double uncovered_share = result["uncovered_share"];
  if (uncovered_share > 0) fmt::print("{}\n", describe_missing_coverage(name, uncovered_share));
  const std::string_view condition = uncovered_share > 0 ? ", only while covered" : "";
  const double uplink_kbps = result["min_uplink_kbps"];
  fmt::print("{}: {} of {} minimums of {:.7g} kbit/s{}{} fit{}\n\n", name,
             result["admitted"].dump(), result["requested"].dump(),
             result["min_rate_kbps"].get<double>(),
             uplink_kbps > 0 ? fmt::format(" down and {:.7g} up", uplink_kbps) : "",
             result["has_equal_minimums"].get<bool>() ? "" : " on average", condition);
  fmt::print("  Capacity        {} minimums{}\n", result["capacity"].dump(), condition);
  fmt::print("  99.9% of time   {} minimums\n", result["capacity_999"].dump());
  fmt::print("  Headroom        {} more\n", result["headroom"].dump());
  if (result["unprotected"] != 0)
    fmt::print("  Unprotected     {}\n", result["unprotected"].dump());
  for (const auto& [reason, count] : result["refused_by_reason"].items()) {
    fmt::print("  Refused         {} for {}\n", count.dump(), reason);
  }
  if (const Json& bottleneck = result["bottleneck"]; !bottleneck.is_null()) {
    fmt::print("  Bottleneck      {} at {}\n",
               bottleneck[bottleneck["node"].is_null() ? "kind" : "node"].get<std::string>(),
               bottleneck["time"].get<std::string>());
  }
  const Json& tightest = result["tightest"];
  if (!tightest.is_null()) {
    fmt::print("  Tightest place  latitude {:.2f}, longitude {:.2f} (tile {})\n",
               tightest["lat_deg"].get<double>(), tightest["lon_deg"].get<double>(),
               tightest["tile"].dump());
  }
  if (tightest.contains("time")) {
    fmt::print("  Tightest time   {} ({} s), with {} satellites in view\n",
               tightest["time"].get<std::string>(), tightest["time_s"].get<double>(),
               tightest["satellites_in_view"].dump());
  }
  if (result.contains("optimum")) {
    fmt::print("  Optimum         {} for this population alone; {} in any distribution\n",
               result["optimum"]["same_distribution"].dump(),
               result["optimum"]["any_distribution"].dump());
  }
}

}  // namespace

void add_capacity_command(CLI::App& app) {
  const auto arguments = std::make_shared<CapacityArguments>();
  CLI::App* command = app.add_subcommand(
      "capacity",
      "Print how many minimums of a population fit, what limits them, and where and when");
  command->footer("Example: skylease capacity scenarios/ferries.toml --population ferries");
  command->add_option("scenario", arguments->scenario_path, "Scenario file")->required();
  command->add_option("--population", arguments->population_name, "Name of a [[populations]] entry")
      ->required();
  add_seed_option(*command, arguments->seed);
  const auto validate_horizon = [](const std::string& text) {
    double hours = 0;
    // CLI::Range accepts NaN.
    return CLI::detail::lexical_cast(text, hours) && hours >= 0 && hours <= max_horizon_h
               ? std::string()
               : fmt::format("{} is not a number from 0 to {}", text, max_horizon_h);
  };
  command
      ->add_option("--horizon-h", arguments->horizon_h,
                   "Minimums must fit for this many hours from run.start, and at least one orbit")
      ->check(validate_horizon)
      ->capture_default_str();
  command->add_flag("--optimum", arguments->computes_optimum,
                    "Also compute what a linear program fits under the same one-failure rule");
  command->add_flag("--json", arguments->json, "Print JSON");
  command->callback([arguments] {
    const Json result = study_capacity(*arguments);
    if (!arguments->json) return print_result(result);
    fmt::print("{}\n", result.dump(2));
  });
}

}  // namespace skylease
