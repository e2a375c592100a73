// `fault`, `drain`, `restart`, `replace` and `recover`.
#include <memory>

#include "cli/commands.hpp"
#include "cli/operator_options.hpp"
#include "operations/cluster_faults.hpp"
#include "operations/host_procedures.hpp"
#include "operations/interruption.hpp"
#include "operations/maintenance.hpp"
#include "operations/replicas.hpp"
#include "runtime/launcher/progress_printer.hpp"
#include "scenario/fault_arguments.hpp"

namespace skylease {
namespace {

using namespace operations;

struct Arguments : OperatorOptions {
  SelectorList selectors;
  std::string action;
  bool undoes_drain = false;
  std::size_t max_busy_count = 64;
  std::uint16_t region = 0;
  bool recovers_registry = false;
  bool accepts_data_loss = false;
};

/// Throws afterwards if a machine was unreachable.
void print_host_result(const Arguments& arguments, nlohmann::ordered_json result,
                       const std::string& text, const HostErrors& host_errors) {
  if (!host_errors.empty()) result["unreachable_hosts"] = host_errors;
  arguments.print_result(result, text);
  if (!host_errors.empty()) throw std::runtime_error(describe_host_errors(host_errors));
}

void print_outcome(const Arguments& arguments, const char* verb, const ProcedureOutcome& outcome) {
  const auto& [nodes, host_errors] = outcome;
  print_host_result(arguments, {{verb, list_names(nodes)}},
                    fmt::format("{} {}\n", verb, nodes.empty() ? "no node" : describe_nodes(nodes)),
                    host_errors);
}

void run_fault(const Arguments& arguments, const ClusterClient& client) {
  const bool heals = arguments.action == "heal";
  const auto [time_s, nodes, host_errors] =
      heals ? heal_nodes(client.get_directory(), arguments.selectors)
            : inject_fault(client.get_directory(),
                           format_fault_keys(arguments.action, arguments.selectors));
  nlohmann::ordered_json result;
  std::string text;
  if (heals) {
    const std::vector<std::string_view> names(nodes.begin(), nodes.end());
    result = {{"healed", nodes}};
    text = fmt::format("healed {}\n", nodes.empty() ? "no node" : runtime::abbreviate_names(names));
  } else {
    result = {{"action", arguments.action}, {"time_s", time_s}, {"targets", nodes}};
    text = fmt::format("{} at {:.2f} s{}{}\n", arguments.action, time_s, nodes.empty() ? "" : ": ",
                       fmt::join(nodes, ", "));
  }
  print_host_result(arguments, std::move(result), text, host_errors);
}

void run_drain(const Arguments& arguments, const ClusterClient& client) {
  const Nodes nodes = client.select_nodes(arguments.selectors);
  if (!arguments.undoes_drain)
    return print_outcome(arguments, "drained", drain_on_hosts(client, nodes));
  print_outcome(arguments, "undrained", end_drains_on_hosts(client, nodes));
}

void run_restart(const Arguments& arguments, const ClusterClient& client) {
  const Nodes nodes = filter_nodes(
      client.select_nodes(arguments.selectors),
      [](const NodeState& node) { return node.get_address().role != Role::terminal_host; });
  const auto restart_part = [&](const ClusterClient& host_client, const Nodes& part) {
    run_rolling_restart(host_client, part, arguments.max_busy_count);
  };
  print_outcome(arguments, "restarted", run_on_hosts(client, nodes, restart_part));
}

void run_replace(const Arguments& arguments, const ClusterClient& client) {
  const Nodes nodes = client.select_nodes(arguments.selectors);
  for (const NodeState& node : nodes) {
    if (is_replica(node.get_address().role)) continue;
    throw InputError(fmt::format(
        "{} is not a controller or registry replica, and has no disk; use `skylease restart`",
        node.name));
  }
  const auto replace_part = [](const ClusterClient& host_client, const Nodes& part) {
    restart_replicas(host_client, part, RestartDisk::empty);
  };
  print_outcome(arguments, "replaced", run_on_hosts(client, nodes, replace_part));
}

void run_recover(const Arguments& arguments, const ClusterClient& client) {
  const GroupId group =
      arguments.recovers_registry ? registry_group : to_id<RegionId>(arguments.region);
  const auto [leader, term, absent_replicas] =
      recover_group(client, group, arguments.accepts_data_loss);
  arguments.print_result(
      {{"region", group ? nlohmann::ordered_json(*group) : nlohmann::ordered_json()},
       {"leader", leader},
       {"term", term},
       {"absent_replicas", absent_replicas}},
      fmt::format("{} leads {} in term {}\n", leader, get_group_name(group), term));
}

void add_selectors(CLI::App& command, Arguments& arguments, const char* description) {
  command.add_option("selector", arguments.selectors, description)->required();
  add_timeout_option(command, arguments);
}

}  // namespace

void add_maintenance_commands(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  const auto add_command = [&](const char* name, auto run_command, const char* description,
                               const char* footer) -> CLI::App& {
    CLI::App& command = add_operator_command(app, name, description, *arguments);
    return *command.footer(footer)->callback([arguments, run_command] {
      ClusterClient client = arguments->make_client();
      // A fault must be possible during another operation.
      if (run_command == run_fault) return run_fault(*arguments, client);
      const auto run_locked = [&] {
        client.run_operation([&] { run_command(*arguments, client); });
      };
      // `recover` cannot undo its steps.
      run_command == run_recover ? run_locked() : run_interruptibly(run_locked);
    });
  };

  CLI::App& fault = add_command(
      "fault", run_fault, "Inject a fault into a running cluster, or end one",
      "Examples:\n  skylease fault --state state kill leader:ferries duration_s=5 disk=empty\n"
      "  skylease fault --state state heal '*'");
  fault
      .add_option("action", arguments->action,
                  fmt::format("{}, or heal", fmt::join(fault_action_names, ", ")))
      ->required();
  fault
      .add_option("argument", arguments->selectors,
                  "Target selectors, and KEY=VALUE as in [[faults]] with times from now")
      ->required();

  CLI::App& drain = add_command("drain", run_drain,
                                "Move all links, paths or leadership off nodes, without a gap",
                                "Example:\n  skylease drain --state state satellite:main.3.7");
  add_selectors(drain, *arguments, "Satellites, cells, gateways, replicas or machines");
  drain.add_flag("--undo", arguments->undoes_drain, "Return the nodes to service");

  CLI::App& restart =
      add_command("restart", run_restart, "Drain and restart nodes in turn, keeping every quorum",
                  "Example:\n  skylease restart --state state 'controller:*'");
  add_selectors(restart, *arguments, "The nodes; * for all");
  restart
      .add_option(
          "--parallel", arguments->max_busy_count,
          "The most access nodes with links that are drained at a time; they never share a user")
      ->check(CLI::Range(1, 1024))
      ->capture_default_str();

  CLI::App& replace = add_command(
      "replace", run_replace, "Restart replicas in turn with an empty disk, and wait for catch-up",
      "Example:\n  skylease replace --state state controller:0.2");
  add_selectors(replace, *arguments, "The controllers or registry replicas");

  CLI::App& recover =
      add_command("recover", run_recover,
                  "Force a region or the registry to continue without a quorum; can lose data",
                  "Without --accept-data-loss it only states the risk.\n\n"
                  "Example:\n  skylease recover --state state --region 0 --accept-data-loss");
  CLI::App& group = *recover.add_option_group("group", "The Raft group")->require_option(1);
  group.add_option("--region", arguments->region, "The region's number in `status`");
  group.add_flag("--registry", arguments->recovers_registry, "The customer registry");
  recover.add_flag("--accept-data-loss", arguments->accepts_data_loss,
                   "Confirm that acknowledged admissions or changes may be lost");
  add_timeout_option(recover, *arguments);
}

}  // namespace skylease
