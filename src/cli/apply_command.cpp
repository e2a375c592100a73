#include <memory>
#include <set>
#include <thread>

#include "cli/commands.hpp"
#include "cli/operator_options.hpp"
#include "core/timing.hpp"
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

/// Returns the network of `deployment` without the access nodes of the machines `host_names`.
Network remove_host_nodes(const Deployment& deployment, std::span<const std::string> host_names,
                          Epoch epoch) {
  Scenario scenario = deployment.scenario;
  const Network& network = deployment.network;
  for (const NodeAddress node : deployment.nodes) {
    if (node.role != Role::access_node ||
        std::ranges::count(host_names, scenario.hosts[deployment.get_host_index(node)].name) == 0)
      continue;
    const auto id = to_id<AccessNodeId>(node.index);
    Lifetime& lifetime =
        network.is_satellite(id)
            ? scenario.satellites[&network.get_satellite(id) - network.satellites.data()].lifetime
            : scenario.ground_cells[&network.get_cell(id) - network.cells.data()].lifetime;
    lifetime = {.end_epoch = std::min(lifetime.end_epoch, epoch)};
  }
  return Deployment(std::move(scenario)).network;
}

/// Throws InputError if the change from `present` to `next` costs minimums their coverage or
/// capacity for as long as the machines `host_names` are down.
void check_without_hosts(const Deployment& present, const Deployment& next,
                         std::span<const std::string> host_names,
                         const operations::ClusterMinimums& sold, Epoch epoch) {
  const Epoch removal_epoch = epoch - settling_epochs;
  forecast::ChangeImpact impact = forecast::assess_network_change(
      remove_host_nodes(present, host_names, removal_epoch),
      remove_host_nodes(next, host_names, removal_epoch), present.scenario.tunables, sold.minimums,
      sold.bookings, epoch);
  impact.protection_losses.clear();
  if (impact.is_empty()) return;
  throw InputError(fmt::format(
      "host {} does not answer. Without its nodes, after this change,\n{}Nothing was changed. "
      "Start "
      "or replace that machine, or use --force",
      fmt::join(host_names, ", "), render_losses(describe_losses(impact, present.network.start))));
}

/// An update, computed at `time` from the network of `present`.
struct PreparedUpdate {
  PreparedUpdate(const ApplyArguments& arguments, const Deployment& deployment, Time now)
      : present(deployment), time(now), update(arguments.update), scenario(deployment.scenario) {
    update.first_epoch = choose_epoch(arguments, scenario.run.start, now);
    changes = update_scenario(scenario, present.network, update, now);
  }

  Epoch get_settled_epoch() const { return update.first_epoch + settling_epochs; }
  bool removes_paths() const {
    return !changes.retired_satellites.empty() || !changes.retired_cells.empty() ||
           !changes.moved_gateways.empty() ||
           (!update.shell_file.empty() && !changes.updated_satellites.empty());
  }
  bool has_site_or_shell_file() const {
    return !update.shell_file.empty() || !update.cell_file.empty() || !update.gateway_file.empty();
  }

  const Deployment& present;
  Time time;
  NetworkUpdate update;
  Scenario scenario;  ///< After the update.
  NetworkChanges changes;
};

struct Losses {
  Json all;
  Json planned;  ///< Without those that new orbital elements cause.
};

/// Returns `settled_epoch`, and that of each later change that `network` has pending. A forecast
/// covers only 24 hours, and two changes can together cause a loss that neither causes alone.
std::vector<Epoch> list_forecast_epochs(const Network& network, Epoch settled_epoch) {
  std::set<Epoch, std::greater<>> change_epochs;
  for (const Satellite& satellite : network.satellites) {
    change_epochs.insert(satellite.lifetime.end_epoch);
    for (const OrbitUpdate& update : satellite.updates) change_epochs.insert(update.first_epoch);
  }
  for (const GroundCell& cell : network.cells) change_epochs.insert(cell.lifetime.end_epoch);
  for (const GatewaySite& gateway : network.gateways) {
    for (const GatewayMove& move : gateway.moves) change_epochs.insert(move.first_epoch);
  }
  change_epochs.erase(Lifetime::unbounded);
  std::vector<Epoch> epochs;
  for (const Epoch change_epoch : change_epochs) {
    // The last change of a series stands for those that precede it by under an hour.
    const Epoch epoch = change_epoch + settling_epochs;
    if (change_epoch > settled_epoch &&
        (epochs.empty() || epochs.back() - epoch >= 1h / epoch_duration))
      epochs.push_back(epoch);
  }
  epochs.push_back(settled_epoch);
  std::ranges::reverse(epochs);
  return epochs;
}

Losses forecast_losses(const PreparedUpdate& prepared, const Network& next,
                       const operations::ClusterMinimums& sold) {
  const Deployment& present = prepared.present;
  const auto find_losses = [&](const Network& previous) {
    for (const Epoch epoch : list_forecast_epochs(next, prepared.get_settled_epoch())) {
      const forecast::ChangeImpact impact = forecast::assess_network_change(
          previous, next, present.scenario.tunables, sold.minimums, sold.bookings, epoch);
      if (!impact.is_empty()) return describe_losses(impact, next.start);
    }
    return Json::array();
  };
  const Json losses = find_losses(present.network);
  if (losses.empty() || prepared.changes.updated_satellites.empty()) return {losses, losses};
  return {losses, find_losses(apply_elements(present.scenario, present.network, prepared.update,
                                             prepared.time))};
}

[[noreturn]] void refuse_update(const NetworkUpdate& update, const Json& losses) {
  throw InputError(fmt::format(
      "after this change,\n{}Nothing was changed. --force applies it anyway{}",
      render_losses(losses),
      update.element_files.empty() ? "" : ", and --elements without other options always applies"));
}

/// Returns what the admitted minimums and the bookings lose by `prepared`. Throws InputError if
/// anything but new orbital elements causes a loss, unless the update is forced.
Json check_update(const PreparedUpdate& prepared, bool is_forced,
                  const operations::ClusterClient& client,
                  const operations::SilentHosts& silent_hosts) {
  const Deployment& present = prepared.present;
  const Deployment next(prepared.scenario);
  const auto list_nodes = [](const Network& network) {
    return std::tie(network.satellites, network.cells, network.gateways);
  };
  if (list_nodes(next.network) == list_nodes(present.network)) return Json::array();

  const NetworkUpdate& update = prepared.update;
  const bool has_only_new_orbits =
      !prepared.has_site_or_shell_file() && update.retired_nodes.empty() && !update.adds_satellites;
  if (!silent_hosts.possibly_serving_name.empty() && !has_only_new_orbits && !is_forced) {
    throw InputError(fmt::format(
        "host {} does not answer, and without bundles its nodes can still serve with the old "
        "network; start or retire it, or use --force",
        silent_hosts.possibly_serving_name));
  }
  const Epoch epoch = prepared.get_settled_epoch();
  const operations::ClusterMinimums sold = operations::read_minimums(client, present, epoch);
  const bool needs_full_check = !is_forced && prepared.removes_paths();
  for (const std::string& problem : sold.problems) {
    if (needs_full_check) throw InputError(problem + "; repeat the command, or use --force");
    fmt::print(stderr, "warning: {}\n", problem);
  }
  const Losses losses = forecast_losses(prepared, next.network, sold);
  if (!losses.planned.empty() && !is_forced) refuse_update(update, losses.planned);
  if (needs_full_check && !silent_hosts.names.empty() && !present.scenario.hosts.empty())
    check_without_hosts(present, next, silent_hosts.names, sold, epoch);
  return losses.all;
}

/// As `check_update` for an update that all machines have loaded. It includes the requests that
/// the registry had tested against the previous network, and that no ledger had yet.
Json check_committed_update(const PreparedUpdate& prepared,
                            const operations::ClusterClient& client) {
  std::this_thread::sleep_for(answer_deadline);
  operations::ClusterMinimums sold;
  client.wait_for([&]() -> std::optional<std::string> {
    sold = operations::read_minimums(client, prepared.present, prepared.get_settled_epoch());
    if (sold.problems.empty()) return std::nullopt;
    return sold.problems.front() + " again (the change is committed)";
  });
  const Losses losses = forecast_losses(prepared, Deployment(prepared.scenario).network, sold);
  if (losses.planned.empty()) return losses.all;
  // Later admissions can depend on any other kind of change.
  const bool has_only_retirements =
      !prepared.has_site_or_shell_file() && prepared.update.element_files.empty();
  if (has_only_retirements && get_epoch(client.get_time()) < prepared.update.first_epoch) {
    operations::cancel_retirements(client, prepared.present.scenario, prepared.scenario);
    refuse_update(prepared.update, losses.planned);
  }
  throw std::runtime_error(fmt::format(
      "the change is committed for epoch {}, but with the minimums that were admitted during this "
      "command,\n{}Release some of them, or undo the change with another `apply`",
      prepared.update.first_epoch, render_losses(losses.planned)));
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
  const operations::SilentHosts silent_hosts = operations::wait_for_current_network(client);
  const Deployment present(client.read_scenario());
  const auto try_commit = [&](const Scenario& scenario, Epoch epoch,
                              const NetworkChanges& changes) {
    return operations::try_update_network(
        client, scenario,
        scenario.revision != present.scenario.revision ? std::optional(epoch) : std::nullopt,
        runtime::encode_element_files(changes.element_files));
  };
  const Time now = client.get_time();
  NetworkUpdate update = arguments.update;
  update.first_epoch = choose_epoch(arguments, present.scenario.run.start, now);
  if (const auto changes = find_repetition(present.scenario, present.network, update, now)) {
    if (!try_commit(present.scenario, update.first_epoch, *changes)) return false;
    print_changes(arguments, present.scenario.update_epoch, *changes, Json::array());
    return true;
  }
  Json losses = check_update({arguments, present, client.get_time()}, arguments.is_forced, client,
                             silent_hosts);
  // The check can take seconds, so the default epoch is chosen again.
  const PreparedUpdate prepared(arguments, present, client.get_time());
  if (!try_commit(prepared.scenario, prepared.update.first_epoch, prepared.changes)) return false;
  if (prepared.removes_paths() && !arguments.is_forced)
    losses = check_committed_update(prepared, client);
  print_changes(arguments, prepared.update.first_epoch, prepared.changes, losses);
  return true;
}

void run_apply(const ApplyArguments& arguments) {
  const NetworkUpdate& update = arguments.update;
  if (update.element_files.empty() && update.shell_file.empty() && update.cell_file.empty() &&
      update.gateway_file.empty() && update.retired_nodes.empty()) {
    throw InputError("expected --elements, --shells, --cells, --gateways or --retire");
  }
  operations::ClusterClient client = arguments.make_client();
  client.run_operation([&] {
    client.wait_for([&]() -> std::optional<std::string> {
      if (try_apply(arguments, client)) return std::nullopt;
      return runtime::conflict_message;
    });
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
