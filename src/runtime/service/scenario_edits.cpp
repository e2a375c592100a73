#include "runtime/service/scenario_edits.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "scenario/network_update.hpp"

namespace skylease::runtime {
namespace {

using Json = nlohmann::json;

Json encode_scenario(const Scenario& scenario) { return Json::parse(serialize_scenario(scenario)); }

/// Removes the gateways that `apply` has added, which the file may list or omit.
void remove_applied_gateways(Scenario& stored, Scenario& loaded) {
  const auto is_applied = [](const GatewayInput& gateway) { return gateway.first_epoch > 0; };
  std::erase_if(loaded.gateways, [&](const GatewayInput& listed) {
    return std::ranges::any_of(stored.gateways, [&](const GatewayInput& gateway) {
      return is_applied(gateway) && listed.name == gateway.name &&
             listed.position == gateway.position &&
             (listed.zone.empty() || listed.zone == gateway.zone);
    });
  });
  std::erase_if(stored.gateways, is_applied);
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

std::optional<std::string> find_scenario_edit(const std::filesystem::path& path, Scenario stored,
                                              std::set<std::string> changed_tunables) {
  const bool has_applied_orbits = std::ranges::any_of(
      stored.satellites, [](const Satellite& satellite) { return !satellite.updates.empty(); });
  Scenario loaded =
      has_applied_orbits ? load_scenario_with_elements(path, stored) : load_scenario(path);
  loaded.run.duration = stored.run.duration;
  if (loaded.faults.empty()) stored.faults.clear();
  remove_applied_gateways(stored, loaded);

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
