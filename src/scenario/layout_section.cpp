#include <algorithm>

#include "core/errors.hpp"
#include "scenario/names.hpp"
#include "scenario/sections.hpp"

namespace skylease::input {
namespace {

/// Indexed by `LayoutAction`.
constexpr std::string_view action_names[] = {"move", "split", "add_host", "retire_host"};

LayoutChange read_layout_change(const TableReader& table) {
  table.require_keys({"at_s", "action"});
  LayoutChange change{*table.read_enum<LayoutAction>("action", action_names),
                      table.read_seconds("at_s")};
  if (change.action == LayoutAction::move) {
    table.check_keys({"at_s", "action", "replica", "host"});
    table.require_keys({"replica"});
  } else if (change.action == LayoutAction::split) {
    table.check_keys({"at_s", "action", "region"});
    table.require_keys({"region"});
  } else {
    table.check_keys(change.action == LayoutAction::add_host
                         ? KeyList{"at_s", "action", "host", "address", "zone"}
                         : KeyList{"at_s", "action", "host"});
    table.require_keys({"host"});
  }
  assign_present(change.replicas, table.read_strings("replica"));
  assign_present(change.region, table.read_integer("region", {0, max_node_count}));
  assign_present(change.host, table.read_string("host"));
  assign_present(change.zone, table.read_string("zone"));
  if (change.action == LayoutAction::add_host)
    change.address = table.read_string("address").value_or(change.host);
  return change;
}

}  // namespace

void read_layout_changes(const Documents& documents, Scenario& scenario) {
  std::vector<TableReader> tables = documents.get_entries("changes");
  if (tables.empty()) return;
  std::ranges::stable_sort(tables, {},
                           [](const TableReader& table) { return table.read_seconds("at_s"); });
  Network network = make_network(scenario, make_world(scenario));
  for (const TableReader& table : tables) {
    LayoutChange change = read_layout_change(table);
    try {
      append_layout_change(std::move(change), scenario, network);
    } catch (const InputError& error) {
      table.reject_key("action", error.what());
    }
  }
}

}  // namespace skylease::input
