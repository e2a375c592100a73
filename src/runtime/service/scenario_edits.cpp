#include "runtime/service/scenario_edits.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "history/file_io.hpp"
#include "runtime/network/keys.hpp"
#include "scenario/customers.hpp"
#include "scenario/network_update.hpp"

namespace skylease::runtime {
namespace {

using Json = nlohmann::json;

Json encode_scenario(const Scenario& scenario) { return Json::parse(serialize_scenario(scenario)); }

/// Undoes the moves and additions of `apply`, which the file may or may not contain.
void remove_applied_gateways(Scenario& stored, Scenario& loaded) {
  for (GatewayInput& gateway : stored.gateways) {
    const std::vector<GatewayMove> moves = std::exchange(gateway.moves, {});
    const auto listed = std::ranges::find(loaded.gateways, gateway.name, &GatewayInput::name);
    if (listed == loaded.gateways.end()) continue;
    if (std::ranges::count(moves, listed->position, &GatewayMove::position) > 0)
      listed->position = gateway.position;
    if (gateway.first_epoch > 0 && listed->position == gateway.position &&
        (listed->zone.empty() || listed->zone == gateway.zone)) {
      loaded.gateways.erase(listed);
    }
  }
  std::erase_if(stored.gateways, [](const GatewayInput& each) { return each.first_epoch > 0; });
}

/// Removes the satellites or cells that `apply` has added or retired from both lists.
template <typename Node>
void remove_applied_nodes(std::vector<Node>& stored, std::vector<Node>& loaded) {
  std::set<std::string> names;
  for (const Node& node : stored) {
    if (node.lifetime != Lifetime{}) names.insert(node.name);
  }
  for (std::vector<Node>* const nodes : {&stored, &loaded}) {
    std::erase_if(*nodes, [&](const Node& node) { return names.contains(node.name); });
  }
}

/// A shell that `apply` has changed no longer has its first orbits.
void copy_applied_orbits(const Scenario& stored, Scenario& loaded) {
  for (std::size_t index = 0; index < std::min(stored.satellites.size(), loaded.satellites.size());
       ++index) {
    if (!stored.satellites[index].updates.empty())
      loaded.satellites[index] = stored.satellites[index];
  }
}

/// `operation` is an entry of the JSON Patch from `stored` to the file.
std::string describe_edit(const Json& stored, const Json& operation) {
  const std::string pointer = operation.at("path");
  if (operation.at("op") != "replace") {
    return fmt::format("{} has {} entries", pointer.substr(1, pointer.rfind('/') - 1),
                       operation.at("op") == "add" ? "more" : "fewer");
  }
  return fmt::format("{} changed from {} to {}", pointer.substr(1),
                     stored.at(Json::json_pointer(pointer)).dump(), operation.at("value").dump());
}

}  // namespace

std::set<std::string> list_changed_tunables(const Tunables& tunables) {
  const Json defaults = encode_scenario({}).at("tunables");
  const Json values = encode_scenario({.tunables = tunables}).at("tunables");
  std::set<std::string> keys;
  for (const auto& [key, value] : values.items()) {
    if (value != defaults.at(key)) keys.insert(key);
  }
  return keys;
}

std::string compute_input_digest(const std::filesystem::path& path) {
  std::string digests;
  for (const std::filesystem::path& file : list_input_files(path))
    digests += compute_digest(history::read_file(file));
  return compute_digest(digests);
}

std::optional<std::string> find_scenario_edit(const std::filesystem::path& path, Scenario stored,
                                              std::set<std::string> changed_tunables) {
  const bool has_applied_orbits =
      std::ranges::any_of(stored.satellites, [](const Satellite& satellite) {
        return !satellite.updates.empty() || satellite.lifetime != Lifetime{};
      });
  Scenario loaded = has_applied_orbits ? load_scenario_with_elements(path, stored)
                                       : load_scenario(path, stored.run.start);
  loaded.revision = stored.revision;
  loaded.run.duration = stored.run.duration;
  set_customer_host_count(loaded, get_customer_host_count(stored));
  // A cluster keeps the frequency plan that was the default at its first start.
  if (loaded.radio.frequency_plan == RadioSpec{}.frequency_plan &&
      !changed_tunables.contains(frequency_plan_key)) {
    loaded.radio.frequency_plan = stored.radio.frequency_plan;
  }
  if (loaded.faults.empty()) stored.faults.clear();
  // Changes at run time follow those of the file.
  stored.changes.resize(std::min(stored.changes.size(), loaded.changes.size()));
  while (stored.hosts.size() > loaded.hosts.size() && stored.hosts.back().roles.empty())
    stored.hosts.pop_back();
  remove_applied_gateways(stored, loaded);
  remove_applied_nodes(stored.satellites, loaded.satellites);
  remove_applied_nodes(stored.ground_cells, loaded.ground_cells);
  copy_applied_orbits(stored, loaded);

  const Json expected = encode_scenario(stored);
  Json actual = encode_scenario(loaded);
  changed_tunables.merge(list_changed_tunables(loaded.tunables));
  for (const auto& [key, value] : expected.at("tunables").items()) {
    if (!changed_tunables.contains(key)) actual["tunables"][key] = value;
  }
  const Json patch = Json::diff(expected, actual);
  if (patch.empty()) return std::nullopt;
  return describe_edit(expected, patch.front());
}

}  // namespace skylease::runtime
