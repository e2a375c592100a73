#include <memory>

#include "cli/commands.hpp"
#include "cli/operator_options.hpp"
#include "runtime/directories/cluster_directory.hpp"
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
  nlohmann::ordered_json skipped = nlohmann::ordered_json::array();
  for (const auto& [location, name, reason, detail] : changes.skipped_records) {
    skipped.push_back(
        {{"location", location}, {"name", name}, {"reason", reason}, {"detail", detail}});
  }
  arguments.print_result(
      {{"epoch", epoch},
       {"updated_satellites", changes.updated_satellites},
       {"max_displacement_km", changes.max_displacement_km},
       {"added_gateways", changes.added_gateways},
       {"skipped_records", skipped}},
      fmt::format("From epoch {}: {} element sets updated (largest displacement {:.1f} km), {} "
                  "gateways added\nSkipped records: {}\n{}",
                  epoch, changes.updated_satellites.size(), changes.max_displacement_km,
                  changes.added_gateways.size(), changes.skipped_records.size(),
                  summarize_skipped_records(changes.skipped_records, skipped_example_count)));
}

void run_apply(const ApplyArguments& arguments) {
  NetworkUpdate update = arguments.update;
  if (update.element_files.empty() && update.gateway_file.empty()) {
    throw InputError("expected --elements, --gateways or both");
  }
  operations::ClusterClient client = arguments.make_client();
  client.lock_operations();
  const runtime::ClusterDirectory directory(arguments.state_directory);
  Scenario scenario = deserialize_scenario(directory.read_serialized_scenario());
  const Time now = client.get_time();
  update.first_epoch = choose_epoch(arguments, scenario.run.start, now);
  const NetworkChanges changes = update_scenario(scenario, directory.read_network(), update, now);
  if (!changes.updated_satellites.empty() || !changes.added_gateways.empty()) {
    fmt::print(stderr, "reloading the network in all nodes\n");
    client.update_network(scenario, update.first_epoch);
  }
  print_changes(arguments, update.first_epoch, changes);
}

}  // namespace

void add_apply_command(CLI::App& app) {
  const auto arguments = std::make_shared<ApplyArguments>();
  NetworkUpdate& update = arguments->update;
  CLI::App& command = add_operator_command(
      app, "apply", "Give a running cluster new element sets or gateways from an epoch on",
      *arguments);
  command.add_option("--elements", update.element_files, "TLE or OMM files")->type_name("FILE");
  command.add_option("--max-age-days", update.max_age_days, "Older element sets are skipped")
      ->check(CLI::Range(0.0, 1e6))
      ->capture_default_str();
  command
      .add_option("--gateways", update.gateway_file, "CSV, TSV or GeoJSON file of gateways to add")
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
