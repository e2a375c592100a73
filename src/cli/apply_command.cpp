#include <memory>

#include "cli/commands.hpp"
#include "cli/operator_options.hpp"
#include "runtime/directories/cluster_directory.hpp"
#include "runtime/service/element_catalog.hpp"
#include "scenario/network_update.hpp"
#include "scenario/utc_time.hpp"

namespace skylease {
namespace {

constexpr Duration default_lead = 30s;
constexpr std::size_t skipped_example_count = 3;

struct ApplyArguments : OperatorOptions {
  NetworkUpdate update;
  std::optional<Epoch> epoch;
  std::optional<std::string> at;
};

Epoch choose_epoch(const ApplyArguments& arguments, UtcTime start, Time now) {
  if (!arguments.at) return arguments.epoch.value_or(get_epoch(now + default_lead));
  if (const std::optional<Time> time = parse_relative_time(*arguments.at, start))
    return get_epoch(*time);
  throw InputError(fmt::format("--at {}: expected an RFC 3339 time or seconds", *arguments.at));
}

void print_changes(const ApplyArguments& arguments, Epoch epoch, const NetworkChanges& changes) {
  for (const std::string& warning : changes.warnings) fmt::print(stderr, "warning: {}\n", warning);
  nlohmann::ordered_json skipped = nlohmann::ordered_json::array();
  for (const auto& [location, name, reason, detail] : changes.skipped_records) {
    skipped.push_back(
        {{"location", location}, {"name", name}, {"reason", reason}, {"detail", detail}});
  }
  nlohmann::ordered_json result = {{"epoch", epoch},
                                   {"updated_satellites", changes.updated_satellites},
                                   {"max_displacement_km", changes.max_displacement_km}};
  std::string text =
      fmt::format("From epoch {}: {} element sets updated (largest displacement {:.1f} km)", epoch,
                  changes.updated_satellites.size(), changes.max_displacement_km);
  const auto add_names = [&](const std::string& action, const std::string& kind,
                             const std::vector<std::string>& names) {
    result[action + "_" + kind] = names;
    if (!names.empty()) text += fmt::format(", {} {} {}", names.size(), kind, action);
  };
  add_names("added", "gateways", changes.added_gateways);
  add_names("moved", "gateways", changes.moved_gateways);
  add_names("added", "satellites", changes.added_satellites);
  add_names("retired", "satellites", changes.retired_satellites);
  add_names("added", "cells", changes.added_cells);
  add_names("retired", "cells", changes.retired_cells);
  result["skipped_records"] = std::move(skipped);
  arguments.print_result(
      result,
      fmt::format("{}\nSkipped records: {}\n{}", text, changes.skipped_records.size(),
                  summarize_skipped_records(changes.skipped_records, skipped_example_count)));
}

void run_apply(const ApplyArguments& arguments) {
  NetworkUpdate update = arguments.update;
  if (update.element_files.empty() && update.shell_file.empty() && update.cell_file.empty() &&
      update.gateway_file.empty() && update.retired_nodes.empty()) {
    throw InputError("expected --elements, --shells, --cells, --gateways or --retire");
  }
  operations::ClusterClient client = arguments.make_client();
  client.lock_operations();
  client.await_rollout();
  const runtime::ClusterDirectory directory(arguments.state_directory);
  Scenario scenario = client.read_scenario();
  const Time now = client.get_time();
  update.first_epoch = choose_epoch(arguments, scenario.run.start, now);
  const Network network = client.read_network();
  const NetworkChanges changes = update_scenario(scenario, network, update, now);
  const std::string element_files = runtime::encode_element_files(changes.element_files);
  const bool changes_network = scenario.revision != network.revision;
  // Other machines keep the epoch, so no failed write may prevent the update of this one. Its
  // launcher then records the files.
  const bool has_deadline = scenario.hosts.size() > 1;
  if (!has_deadline) runtime::extend_element_catalog(directory, element_files);
  if (changes_network) {
    fmt::print(stderr, "reloading the network in all nodes\n");
    client.update_network(scenario, update.first_epoch, element_files);
  }
  if (const std::string error = client.query_write_error(); !error.empty()) {
    throw std::runtime_error(fmt::format(
        "the change is in force but not completely stored; free disk space before `down`{}: {}",
        changes_network ? "" : ", and repeat this command", error));
  }
  if (has_deadline) runtime::extend_element_catalog(directory, element_files);
  print_changes(arguments, update.first_epoch, changes);
}

}  // namespace

void add_apply_command(CLI::App& app) {
  const auto arguments = std::make_shared<ApplyArguments>();
  NetworkUpdate& update = arguments->update;
  CLI::App& command = add_operator_command(
      app, "apply",
      "Change the satellites, cells or gateways of a running cluster from an epoch on", *arguments);
  CLI::Option* const elements =
      command.add_option("--elements", update.element_files, "TLE or OMM files")->type_name("FILE");
  command
      .add_flag("--add-satellites", update.adds_satellites,
                "Add the catalogue numbers of --elements that are not in service")
      ->needs(elements);
  command.add_option("--max-age-days", update.max_age_days, "Older element sets are skipped")
      ->check(CLI::Range(0.0, 1e6))
      ->capture_default_str();
  command.add_option("--shells", update.shell_file, "Scenario file with [[shells]] to add")
      ->type_name("FILE");
  command
      .add_option("--cells", update.cell_file, "CSV, TSV or GeoJSON file of ground cells to add")
      ->type_name("FILE");
  command
      .add_option("--retire", update.retired_nodes,
                  "satellite:NAME or cell:NAME, with * anywhere in the name")
      ->type_name("SELECTOR");
  command
      .add_option("--gateways", update.gateway_file,
                  "CSV, TSV or GeoJSON file of gateways to add or move")
      ->type_name("FILE");
  CLI::Option* const epoch = command.add_option(
      "--epoch", arguments->epoch,
      fmt::format("The first epoch of the change, at least {} s ahead; by default {} s",
                  to_seconds(min_update_lead), to_seconds(default_lead)));
  command
      .add_option("--at", arguments->at, "The same as a time: RFC 3339, or seconds from run.start")
      ->type_name("TIME")
      ->excludes(epoch);
  command.footer("Example:\n  skylease apply --state state --elements oneweb.tle --epoch 36000");
  command.callback([arguments] { run_apply(*arguments); });
}

}  // namespace skylease
