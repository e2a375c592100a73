#include <fmt/format.h>

#include <algorithm>

#include "scenario/names.hpp"
#include "scenario/sections.hpp"
#include "scenario/selector_checker.hpp"

namespace skylease::input {
namespace {

constexpr std::string_view role_names[] = {"controller", "access-node", "gateway", "terminal-host"};
constexpr std::string_view disk_names[] = {"kept", "empty", "old"};
constexpr std::string_view direction_names[] = {"both", "in", "out"};
constexpr Interval delay_range_ms{0, 60'000};
constexpr double max_time_ms = 1000 * max_time_s;
constexpr double default_reorder_ms = 50;

std::vector<Role> read_roles(const TableReader& table) {
  const auto names = table.read_strings("roles");
  if (!names) return {Role::controller, Role::access_node, Role::gateway, Role::terminal_host};
  std::vector<Role> roles;
  for (std::string name : *names) {
    // Also accepts the spelling of report.json, such as `access_nodes`.
    std::ranges::replace(name, '_', '-');
    if (name.ends_with('s')) name.pop_back();
    roles.push_back(static_cast<Role>(table.find_name("roles", name, role_names)));
  }
  return roles;
}

HostSpec read_host(const TableReader& table, NameRegistry& names, SelectorChecker& checker) {
  table.check_keys({"name", "address", "roles", "zone"});
  table.require_keys({"name"});
  HostSpec host{.name = names.read_name(table, ""), .roles = read_roles(table)};
  host.address = table.read_string("address").value_or(host.name);
  assign_present(host.zone, table.read_string("zone"));
  if (!is_valid_name(host.zone)) table.reject_key("zone", name_requirement);
  if (!host.zone.empty()) {
    if (const auto problem = checker.find_problem("zone:" + host.zone))
      table.reject_key("zone", *problem);
  }
  return host;
}

KeyList get_action_keys(FaultAction action) {
  switch (action) {
    case FaultAction::kill:
      return {"disk", "disk_at_s"};
    case FaultAction::cut:
      return {"peer", "direction"};
    case FaultAction::hold:
      return {"deliver_at_s"};
    case FaultAction::replay:
      return {"window_s"};
    case FaultAction::clock_step:
      return {"offset_ms"};
    case FaultAction::slow_disk:
      return {"sync_ms"};
    case FaultAction::slow_cpu:
      return {"cpu_share"};
    default:
      return {};
  }
}

Duration read_required_milliseconds(const TableReader& table, std::string_view key,
                                    const Interval& range) {
  table.require_keys({key});
  return from_seconds(*table.read_number(key, range) / 1000);
}

void read_action_keys(const TableReader& table, FaultSpec& fault) {
  const Interval before_fault_s{0, to_seconds(fault.at)};
  switch (fault.action) {
    case FaultAction::kill:
      assign_present(fault.disk, table.read_enum<RestartDisk>("disk", disk_names));
      if (fault.disk != RestartDisk::old)
        table.forbid_keys({"disk_at_s"}, "this key requires disk = \"old\"");
      assign_present(fault.disk_at, table.read_seconds("disk_at_s", before_fault_s));
      break;
    case FaultAction::cut:
      assign_present(fault.peer, table.read_strings("peer"));
      assign_present(fault.direction, table.read_enum<CutDirection>("direction", direction_names));
      break;
    case FaultAction::hold:
      table.require_keys({"duration_s"});
      fault.deliver_at = fault.at + *fault.duration;
      assign_present(
          fault.deliver_at,
          table.read_seconds("deliver_at_s", {to_seconds(fault.deliver_at), max_time_s}));
      break;
    case FaultAction::replay: {
      table.require_keys({"window_s"});
      const Interval window_s = *table.read_interval("window_s", before_fault_s);
      fault.window_start = from_seconds(window_s.low);
      fault.window_end = from_seconds(window_s.high);
      break;
    }
    case FaultAction::clock_step:
      fault.clock_offset =
          read_required_milliseconds(table, "offset_ms", {-max_time_ms, max_time_ms});
      break;
    case FaultAction::slow_disk:
      fault.sync_duration = read_required_milliseconds(table, "sync_ms", {0, max_time_ms});
      break;
    case FaultAction::slow_cpu:
      table.require_keys({"cpu_share"});
      assign_present(fault.cpu_share, table.read_number("cpu_share", {1e-4, 1}));
      break;
    default:
      break;
  }
}

FaultSpec read_fault(const TableReader& table, NameRegistry& names) {
  table.require_keys({"action"});
  FaultSpec fault{.action = *table.read_enum<FaultAction>("action", fault_action_names)};
  KeyList keys = {"name",   "at_s",       "action",   "target",
                  "except", "duration_s", "spread_s", "end_spread_s"};
  std::ranges::copy(get_action_keys(fault.action), std::back_inserter(keys));
  table.check_keys(keys);
  table.require_keys({"at_s", "target"});
  if (table.has_key("name")) fault.name = names.read_name(table, "");
  assign_present(fault.at, table.read_seconds("at_s"));
  assign_present(fault.target, table.read_strings("target"));
  assign_present(fault.except, table.read_strings("except"));
  fault.duration = table.read_seconds("duration_s");
  assign_present(fault.spread, table.read_seconds("spread_s"));
  fault.end_spread = table.read_seconds("end_spread_s").value_or(fault.spread);
  if (fault.duration && *fault.duration + fault.end_spread < fault.spread) {
    table.reject_key("end_spread_s",
                     "the fault would end before it starts on its last target; expected at least "
                     "spread_s - duration_s");
  }
  read_action_keys(table, fault);
  return fault;
}

/// Checks the selectors of `key`, which select populations if `expects_population`, else nodes.
void check_selectors(const TableReader& table, std::string_view key, bool expects_population,
                     SelectorChecker& checker, bool accepts_terminal_hosts = false) {
  const std::optional<SelectorList> selectors = table.read_strings(key);
  if (!selectors) return;
  if (selectors->empty() && key != "except")
    table.reject_key(key, "expected at least one selector");
  for (const std::string& text : *selectors) {
    if (const auto problem = checker.find_problem(text)) table.reject_key(key, *problem);
    if (selects_terminal_hosts(text) && !accepts_terminal_hosts) {
      table.reject_key(key,
                       "terminal_host:INDEX can only be the target of a scenario's fault with "
                       "action = \"kill\", disk = \"kept\" and no name, or with action = "
                       "\"slow_cpu\" and no name");
    }
    if (text.starts_with("population:") != expects_population ||
        text.starts_with("host_of:population:")) {
      table.reject_key(key, expects_population ? "expected population:NAME"
                                               : "population:NAME requires action = \"rerequest\"");
    }
  }
}

/// A fault can refer only to faults that start before it; file order breaks ties.
void check_fault_references(const TableReader& table, std::string_view key,
                            std::span<const FaultSpec> faults, std::size_t fault_index) {
  for (const std::string& text : table.read_strings(key).value_or(SelectorList())) {
    Selector selector = *parse_selector(text);
    if (selector.kind == SelectorKind::host_of) selector = *parse_selector(selector.argument);
    if (selector.kind != SelectorKind::fault) continue;
    const std::size_t index =
        std::ranges::find(faults, selector.argument, &FaultSpec::name) - faults.begin();
    if (std::pair(faults[index].at, index) >= std::pair(faults[fault_index].at, fault_index)) {
      table.reject_key(
          key, fmt::format("fault \"{}\" does not start before this one", selector.argument));
    }
  }
}

/// A scenario can shorten one that it includes, and so lose its last faults. In the root file a
/// fault after the end is a mistake.
void remove_late_faults(const Documents& documents, std::span<const TableReader> tables,
                        Scenario& scenario) {
  const auto is_late = [&](const FaultSpec& fault) { return fault.at >= scenario.run.duration; };
  const std::size_t included_count =
      tables.size() - documents.get_root().read_tables("faults").size();
  const std::string limit = fmt::format("run.duration_s = {}", to_seconds(scenario.run.duration));
  for (std::size_t index = 0; index < tables.size(); ++index) {
    const FaultSpec& fault = scenario.faults[index];
    if (!is_late(fault)) continue;
    if (index >= included_count)
      tables[index].reject_key("at_s", "expected a time before " + limit);
    scenario.skipped_records.push_back({tables[index].format_location("at_s"), fault.name,
                                        "is an included fault after " + limit,
                                        fmt::format("at_s = {}", to_seconds(fault.at))});
  }
  std::erase_if(scenario.faults, is_late);
}

void read_faults(const Documents& documents, SelectorChecker& checker, Scenario& scenario) {
  const std::vector<TableReader> tables = documents.get_entries("faults");
  NameRegistry names;
  for (const TableReader& table : tables) scenario.faults.push_back(read_fault(table, names));
  for (std::size_t index = 0; index < tables.size(); ++index) {
    const FaultSpec& fault = scenario.faults[index];
    // A name would let `fault:NAME` apply any other action to a terminal host.
    const bool is_crash = fault.action == FaultAction::kill && fault.disk == RestartDisk::kept;
    const bool accepts_terminal_hosts =
        fault.name.empty() && (is_crash || fault.action == FaultAction::slow_cpu);
    for (const char* key : {"target", "except", "peer"}) {
      check_selectors(tables[index], key, fault.action == FaultAction::rerequest, checker,
                      accepts_terminal_hosts);
      check_fault_references(tables[index], key, scenario.faults, index);
    }
  }
  remove_late_faults(documents, tables, scenario);
}

RelaySpec read_relay(const TableReader& table, SelectorChecker& checker) {
  table.check_keys({"start_s", "end_s", "target", "delay_ms", "loss", "duplicate", "radio_loss",
                    "reorder", "reorder_ms"});
  check_selectors(table, "target", false, checker);
  RelaySpec relay{.delay_ms = table.read_interval("delay_ms", delay_range_ms),
                  .loss = table.read_number("loss", probability_range),
                  .duplicate = table.read_number("duplicate", probability_range),
                  .radio_loss = table.read_number("radio_loss", probability_range),
                  .reorder = table.read_number("reorder", probability_range),
                  .reorder_ms = table.read_number("reorder_ms", delay_range_ms)};
  if (relay.reorder && !relay.reorder_ms) relay.reorder_ms = default_reorder_ms;
  assign_present(relay.target, table.read_strings("target"));
  assign_present(relay.start, table.read_seconds("start_s"));
  assign_present(relay.end, table.read_seconds(
                                "end_s", {to_seconds(std::max(relay.start, Time{})), max_time_s}));
  return relay;
}

}  // namespace

void read_deployment(const Documents& documents, Scenario& scenario) {
  SelectorChecker zone_checker(scenario);
  NameRegistry host_names;
  for (const TableReader& table : documents.get_entries("hosts"))
    scenario.hosts.push_back(read_host(table, host_names, zone_checker));
  read_layout_changes(documents, scenario);
  SelectorChecker checker(scenario);
  read_faults(documents, checker, scenario);
  for (const TableReader& table : documents.get_entries("relay"))
    scenario.relay.push_back(read_relay(table, checker));
}

FaultSpec read_injected_fault(toml::table keys, const Scenario& scenario, const Network& network) {
  constexpr std::string_view problem = "only a scenario's [[faults]] can use this";
  const TableReader table(keys, "", ".");
  table.forbid_keys({"at_s", "name"}, problem);
  if (keys["action"] == "replay") table.reject_key("action", problem);
  if (keys["disk"] == "old") table.reject_key("disk", problem);
  return read_scheduled_fault(std::move(keys), scenario, network);
}

FaultSpec read_scheduled_fault(toml::table keys, const Scenario& scenario, const Network& network) {
  keys.insert("at_s", 0);
  const TableReader table(keys, "", ".");
  NameRegistry names;
  FaultSpec fault = read_fault(table, names);
  if (fault.action == FaultAction::slow_cpu)
    table.reject_key("action", "only `skylease simulate` can limit a node's CPU");
  if (!fault.name.empty() &&
      std::ranges::count(scenario.faults, fault.name, &FaultSpec::name) > 0) {
    table.reject_key("name", "an earlier fault has this name");
  }
  SelectorChecker checker(scenario, network);
  for (const char* key : {"target", "except", "peer"}) {
    check_selectors(table, key, fault.action == FaultAction::rerequest, checker);
  }
  return fault;
}

}  // namespace skylease::input
