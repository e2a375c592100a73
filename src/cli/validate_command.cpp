#include <fmt/format.h>

#include <cmath>
#include <memory>
#include <nlohmann/json.hpp>

#include "capacity/gateway_capacity.hpp"
#include "cli/commands.hpp"
#include "deployment/deployment.hpp"
#include "scenario/payload_capacity.hpp"
#include "scenario/survey.hpp"
#include "scenario/utc_time.hpp"

namespace skylease {
namespace {

using nlohmann::ordered_json;

/// Fitted to the mean CPU use and the peak memory in docs/scaling.md.
constexpr double cores_per_process = 0.004;
constexpr double cores_per_user = 2.2e-6;
constexpr double memory_per_process_mib = 2.2;
constexpr double memory_per_process_and_satellite_mib = 0.00025;
constexpr double memory_per_user_mib = 0.0015;

constexpr std::size_t default_example_count = 10;

struct ValidateOptions {
  std::string path;
  bool prints_json = false;
  bool lists_all_skipped = false;
};

struct Validation {
  explicit Validation(const std::string& path)
      : deployment(load_scenario(path)),
        survey(survey_coverage(deployment.network, deployment.world)),
        failures(find_unsurvivable_failures(deployment.network, deployment.world, survey)) {
    std::ranges::move(
        find_gateway_shortages(deployment.network, deployment.world, deployment.scenario.tunables),
        std::back_inserter(failures));
    // Throws if `[[hosts]]` leaves a node without a machine.
    for (const NodeAddress node : deployment.nodes) deployment.get_host_index(node);
  }

  int estimate_total(double per_process, double per_user) const {
    return static_cast<int>(std::ceil(per_process * deployment.nodes.size() +
                                      per_user * deployment.network.user_count));
  }
  int estimate_cores() const { return estimate_total(cores_per_process, cores_per_user); }
  int estimate_memory_mib() const {
    const double network_mib =
        memory_per_process_and_satellite_mib * deployment.network.satellites.size();
    return estimate_total(memory_per_process_mib + network_mib, memory_per_user_mib);
  }

  Deployment deployment;
  CoverageSurvey survey;
  std::vector<std::string> failures;
};

std::uint32_t count_min_rate_users(const World& world) {
  std::uint32_t count = 0;
  for (const Population& population : world.get_populations())
    count += population.min_rate_user_count;
  return count;
}

ordered_json describe_populations(const Validation& validation) {
  ordered_json populations = ordered_json::object();
  for (const Population& population : validation.deployment.world.get_populations()) {
    const PopulationCoverage& coverage = validation.survey.populations[populations.size()];
    populations[population.spec.name] = {
        {"kind", user_kind_names[to_index(population.spec.kind)]},
        {"user_count", population.spec.count},
        {"min_rate_user_count", population.min_rate_user_count},
        {"place_count", population.spec.places.size()},
        {"route_count", population.spec.routes.size()},
        {"mean_access_node_count", coverage.mean_access_node_count},
        {"uncovered_share", coverage.uncovered_share},
        {"single_node_share", coverage.single_node_share}};
  }
  return populations;
}

ordered_json describe_payloads(const Network& network) {
  ordered_json payloads = ordered_json::object();
  for (const auto& [satellite_count, rate_bps] : estimate_payload_capacities(network)) {
    const Payload& payload = network.payloads[payloads.size()];
    payloads[payload.name] = {{"satellite_count", satellite_count},
                              {"beam_count", payload.get_beam_count()},
                              {"capacity_gbps", rate_bps / 1e9}};
  }
  return payloads;
}

void print_payloads(const Network& network) {
  auto payload = network.payloads.begin();
  for (const auto& [satellite_count, rate_bps] : estimate_payload_capacities(network)) {
    if (satellite_count > 0) {
      fmt::print("Payload:      {}; satellites: {}; {} beams of {} MHz carry {:.3g} Gbit/s\n",
                 payload->name, satellite_count, payload->get_beam_count(),
                 payload->bandwidth.get_mhz(), rate_bps / 1e9);
    }
    ++payload;
  }
}

void print_json(const Validation& validation) {
  const Deployment& deployment = validation.deployment;
  const Network& network = deployment.network;
  ordered_json skipped = ordered_json::array();
  for (const auto& [location, name, reason, detail] : deployment.scenario.skipped_records) {
    skipped.push_back(
        {{"location", location}, {"name", name}, {"reason", reason}, {"detail", detail}});
  }
  const std::optional<double>& median_pass_s = validation.survey.median_pass_s;
  const ordered_json result = {
      {"start", format_utc_time(network.start)},
      {"duration_s", to_seconds(deployment.scenario.run.duration)},
      {"satellite_count", network.satellites.size()},
      {"cell_count", network.cells.size()},
      {"gateway_count", network.gateways.size()},
      {"zone_count", network.zones.size()},
      {"region_count", network.regions.size()},
      {"controller_count", network.controllers.size()},
      {"user_count", network.user_count},
      {"min_rate_user_count", count_min_rate_users(deployment.world)},
      {"fault_count", deployment.scenario.faults.size()},
      {"process_count", deployment.nodes.size()},
      {"estimated_cores", validation.estimate_cores()},
      {"estimated_memory_mib", validation.estimate_memory_mib()},
      {"median_pass_s", median_pass_s ? ordered_json(*median_pass_s) : ordered_json()},
      {"payloads", describe_payloads(network)},
      {"populations", describe_populations(validation)},
      {"unsurvivable_failures", validation.failures},
      {"warnings", deployment.scenario.warnings},
      {"skipped_records", skipped}};
  fmt::print("{}\n", result.dump(2, ' ', false, ordered_json::error_handler_t::replace));
}

void print_populations(const Validation& validation) {
  fmt::print("\n{:<22}{:>10}{:>10}{:>8}{:>8}{:>15}{:>11}\n", "Population", "Users", "Minimums",
             "Places", "Routes", "Nodes in view", "Uncovered");
  const std::vector<Population>& populations = validation.deployment.world.get_populations();
  for (std::size_t index = 0; index < populations.size(); ++index) {
    const PopulationSpec& spec = populations[index].spec;
    const PopulationCoverage& coverage = validation.survey.populations[index];
    fmt::print("{:<22}{:>10}{:>10}{:>8}{:>8}{:>15.1f}{:>10.1f}%\n", spec.name, spec.count,
               populations[index].min_rate_user_count, spec.places.size(), spec.routes.size(),
               coverage.mean_access_node_count, 100 * coverage.uncovered_share);
  }
}

void print_counts(const Validation& validation) {
  const Deployment& deployment = validation.deployment;
  const Network& network = deployment.network;
  const std::optional<double>& median_pass_s = validation.survey.median_pass_s;
  fmt::print("Run:          {} s from {}; faults: {}\n",
             to_seconds(deployment.scenario.run.duration), format_utc_time(network.start),
             deployment.scenario.faults.size());
  fmt::print("Satellites:   {}; {}\n", network.satellites.size(),
             median_pass_s ? fmt::format("median pass {:.1f} min", *median_pass_s / 60)
                           : "no complete pass in 2 hours");
  print_payloads(network);
  fmt::print("Ground cells: {}\n", network.cells.size());
  fmt::print("Gateways:     {}; zones: {}\n", network.gateways.size(), network.zones.size());
  fmt::print("Controllers:  {}; regions: {}\n", network.controllers.size(), network.regions.size());
  fmt::print("Users:        {}; populated tiles: {}; minimums: {}\n", network.user_count,
             network.subscribers.size(), count_min_rate_users(deployment.world));
  fmt::print("Processes:    {}; estimated cores: {}; estimated memory: {} MiB\n",
             deployment.nodes.size(), validation.estimate_cores(),
             validation.estimate_memory_mib());
}

void print_text(const Validation& validation, bool lists_all_skipped) {
  const Scenario& scenario = validation.deployment.scenario;
  for (std::size_t index = 0; index < scenario.populations.size(); ++index) {
    const double share = validation.survey.populations[index].uncovered_share;
    if (share > 0)
      fmt::print("{}\n", describe_missing_coverage(scenario.populations[index].name, share));
  }
  for (const std::string& warning : scenario.warnings) fmt::print("warning: {}\n", warning);
  print_counts(validation);
  print_populations(validation);
  if (validation.failures.empty()) {
    fmt::print("\nNo single controller, gateway, zone or access node is indispensable.\n");
  } else {
    fmt::print("\nThe network cannot survive these failures:\n  {}\n",
               fmt::join(validation.failures, "\n  "));
  }
  const std::vector<SkippedRecord>& skipped = scenario.skipped_records;
  if (!skipped.empty()) {
    fmt::print("\nSkipped records: {} (--all-skipped lists each)\n{}\n", skipped.size(),
               summarize_skipped_records(
                   skipped, lists_all_skipped ? skipped.size() : default_example_count));
  }
}

}  // namespace

void add_validate_command(CLI::App& app) {
  const auto options = std::make_shared<ValidateOptions>();
  CLI::App* command =
      app.add_subcommand("validate", "Read a scenario and its input files, and describe the run");
  command->add_option("SCENARIO", options->path, "Scenario file (TOML)")->required();
  command->add_flag("--json", options->prints_json, "Print JSON, with every skipped record");
  command->add_flag("--all-skipped", options->lists_all_skipped, "List every skipped record");
  command->footer("Example: skylease validate scenarios/demo.toml");
  command->callback([options] {
    const Validation validation(options->path);
    if (options->prints_json) {
      print_json(validation);
    } else {
      print_text(validation, options->lists_all_skipped);
    }
  });
}

}  // namespace skylease
