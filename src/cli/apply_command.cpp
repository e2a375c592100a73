#include <memory>

#include "cli/commands.hpp"
#include "cli/operator_options.hpp"
#include "deployment/deployment.hpp"
#include "operations/change_check.hpp"
#include "operations/network_update.hpp"
#include "operations/shortfalls.hpp"
#include "runtime/service/change_conflict.hpp"
#include "runtime/service/element_catalog.hpp"
#include "scenario/network_update.hpp"
#include "scenario/utc_time.hpp"
#include "topology/avoidance.hpp"

namespace skylease {
namespace {

constexpr Duration default_lead = 30s;
constexpr std::size_t skipped_example_count = 3;
constexpr std::size_t max_printed_loss_count = 20;
/// This long after the first epoch of an update, all of its retirements are in force.
constexpr Epoch settling_epochs = avoidance_interval_epochs + 2 * replacement_overlap_epochs;

using Json = nlohmann::ordered_json;

struct ApplyArguments : OperatorOptions {
  NetworkUpdate update;
  std::optional<Epoch> epoch;
  std::optional<std::string> at;
  bool is_forced = false;
};

Epoch choose_epoch(const ApplyArguments& arguments, UtcTime start, Time now) {
  if (!arguments.at) return arguments.epoch.value_or(get_epoch(now + default_lead));
  if (const std::optional<Time> time = parse_relative_time(*arguments.at, start))
    return get_epoch(*time);
  throw InputError(fmt::format("--at {}: expected an RFC 3339 time or seconds", *arguments.at));
}

/// Returns one object per area and kind of loss.
Json describe_losses(const forecast::ChangeImpact& impact, UtcTime start) {
  Json losses = Json::array();
  for (const auto& [kind, shortfalls] : {std::pair("capacity", &impact.capacity_losses),
                                         std::pair("protection", &impact.protection_losses),
                                         std::pair("coverage", &impact.coverage_losses)}) {
    for (const Shortfall& shortfall : *shortfalls) {
      losses.push_back(operations::describe_shortfall(shortfall, start));
      losses.back()["kind"] = kind;
    }
  }
  return losses;
}

std::string render_losses(const Json& losses) {
  std::string text;
  for (std::size_t index = 0; index < std::min(losses.size(), max_printed_loss_count); ++index) {
    const std::string kind = losses[index]["kind"];
    text += "  " +
            operations::render_shortfall(losses[index],
                                         kind == "capacity" ? "do not fit" : "lose their " + kind) +
            "\n";
  }
  if (losses.size() > max_printed_loss_count)
    text += fmt::format("  and {} more areas\n", losses.size() - max_printed_loss_count);
  return text;
}

/// Returns `network` with only the new orbits of `update`.
Network apply_elements(Scenario scenario, const Network& network, const NetworkUpdate& update,
                       Time now) {
  if (update.element_files.empty()) return network;
  update_scenario(scenario, network,
                  {update.first_epoch, update.element_files, update.max_age_days}, now);
  return Deployment(std::move(scenario)).network;
}

/// Returns what the admitted minimums and the bookings lose by `update`. Throws InputError if
/// anything but new orbital elements causes a loss, unless the update is forced.
Json check_update(const ApplyArguments& arguments, const operations::ClusterClient& client,
                  const Deployment& deployment) {
  const Scenario& scenario = deployment.scenario;
  const Network& network = deployment.network;
  const Time now = client.get_time();
  NetworkUpdate update = arguments.update;
  update.first_epoch = choose_epoch(arguments, scenario.run.start, now);
  Scenario updated = scenario;
  const NetworkChanges changes = update_scenario(updated, network, update, now);
  const Network next = Deployment(std::move(updated)).network;
  if (std::tie(next.satellites, next.cells, next.gateways) ==
      std::tie(network.satellites, network.cells, network.gateways))
    return Json::array();

  const Epoch epoch = update.first_epoch + settling_epochs;
  const operations::ClusterMinimums sold = operations::read_minimums(client, deployment, epoch);
  const bool removes_paths = !update.retired_nodes.empty() || !changes.moved_gateways.empty() ||
                             (!update.shell_file.empty() && !changes.updated_satellites.empty());
  for (const std::string& problem : sold.problems) {
    if (!arguments.is_forced && removes_paths)
      throw InputError(problem + "; repeat the command, or use --force");
    fmt::print(stderr, "warning: {}\n", problem);
  }
  const auto find_losses = [&](const Network& previous) {
    return describe_losses(forecast::assess_network_change(previous, next, scenario.tunables,
                                                           sold.minimums, sold.bookings, epoch),
                           network.start);
  };
  Json losses = find_losses(network);
  if (losses.empty() || arguments.is_forced) return losses;
  const Json planned_losses = changes.updated_satellites.empty()
                                  ? losses
                                  : find_losses(apply_elements(scenario, network, update, now));
  if (planned_losses.empty()) return losses;
  throw InputError(fmt::format(
      "after this change,\n{}Nothing was changed. --force applies it anyway{}",
      render_losses(planned_losses),
      update.element_files.empty() ? "" : ", and --elements without other options always applies"));
}

void print_changes(const ApplyArguments& arguments, Epoch epoch, const NetworkChanges& changes,
                   const Json& losses) {
  if (!losses.empty()) fmt::print(stderr, "warning: after this change,\n{}", render_losses(losses));
  Json skipped = Json::array();
  for (const auto& [location, name, reason, detail] : changes.skipped_records) {
    skipped.push_back(
        {{"location", location}, {"name", name}, {"reason", reason}, {"detail", detail}});
  }
  Json result = {{"epoch", epoch},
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
  result["losses"] = losses;
  arguments.print_result(
      result,
      fmt::format("{}\nSkipped records: {}\n{}", text, changes.skipped_records.size(),
                  summarize_skipped_records(changes.skipped_records, skipped_example_count)));
}

/// Returns false, without effect, if another change of the cluster commits first.
bool try_apply(const ApplyArguments& arguments, const operations::ClusterClient& client) {
  NetworkUpdate update = arguments.update;
  operations::wait_for_current_network(client);
  Scenario scenario = client.read_scenario();
  const Deployment deployment(scenario);
  const Network& network = deployment.network;
  Time now = client.get_time();
  update.first_epoch = choose_epoch(arguments, scenario.run.start, now);
  std::optional<NetworkChanges> changes = find_repetition(scenario, network, update, now);
  const Json losses = changes ? Json::array() : check_update(arguments, client, deployment);
  if (!changes) {
    // The check can take seconds, so the default epoch is chosen again.
    now = client.get_time();
    update.first_epoch = choose_epoch(arguments, scenario.run.start, now);
    changes = update_scenario(scenario, network, update, now);
  }
  const bool is_committed = operations::try_update_network(
      client, scenario,
      scenario.revision != network.revision ? std::optional(update.first_epoch) : std::nullopt,
      runtime::encode_element_files(changes->element_files));
  if (is_committed) print_changes(arguments, update.first_epoch, *changes, losses);
  return is_committed;
}

void run_apply(const ApplyArguments& arguments) {
  const NetworkUpdate& update = arguments.update;
  if (update.element_files.empty() && update.shell_file.empty() && update.cell_file.empty() &&
      update.gateway_file.empty() && update.retired_nodes.empty()) {
    throw InputError("expected --elements, --shells, --cells, --gateways or --retire");
  }
  operations::ClusterClient client = arguments.make_client();
  client.lock_operations();
  client.wait_for([&]() -> std::optional<std::string> {
    if (try_apply(arguments, client)) return std::nullopt;
    return runtime::conflict_message;
  });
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
  command.add_flag(
      "--force", arguments->is_forced,
      "Proceed even if admitted minimums or bookings stop fitting or lose their protection");
  add_timeout_option(command, *arguments);
  command.footer("Example:\n  skylease apply --state state --elements oneweb.tle --epoch 36000");
  command.callback([arguments] { run_apply(*arguments); });
}

}  // namespace skylease
