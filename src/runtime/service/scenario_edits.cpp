#include "runtime/service/scenario_edits.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "history/file_io.hpp"
#include "runtime/network/keys.hpp"
#include "runtime/service/element_catalog.hpp"
#include "scenario/customers.hpp"
#include "scenario/documents.hpp"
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

/// Returns the records of the scenario file's `[[element_files]]` by satellite name.
std::map<std::string, std::vector<ElementRecord>> read_element_records(
    const std::filesystem::path& path) {
  std::map<std::string, std::vector<ElementRecord>> records;
  std::vector<SkippedRecord> skipped;
  for (const std::filesystem::path& file : list_element_files(path)) {
    for (const ElementRecord& record : read_element_file(file, skipped))
      records[std::to_string(record.elements.catalog_id)].push_back(record);
  }
  return records;
}

bool has_orbit(const std::vector<ElementRecord>& records, const Orbit& orbit) {
  const auto* const elements = std::get_if<ElementSet>(&orbit);
  return elements && std::ranges::count(records, *elements, &ElementRecord::elements) > 0;
}

/// Returns the last epoch from which `apply` gave `satellite` one of `records`, or 0.
Epoch find_applied_epoch(const std::vector<ElementRecord>& records, const Satellite& satellite) {
  Epoch epoch = has_orbit(records, satellite.orbit) ? satellite.lifetime.first_epoch : 0;
  for (const OrbitUpdate& update : satellite.updates) {
    if (has_orbit(records, update.orbit)) epoch = update.first_epoch;
  }
  return std::max<Epoch>(epoch, 0);
}

/// After an `apply`, the element files can be the first ones or any that it has read. It skips
/// unknown and unusable records, keeps absent satellites, and discards superseded orbits.
std::optional<std::string> find_element_edit(const std::filesystem::path& path,
                                             const Scenario& stored) {
  auto records = read_element_records(path);
  Epoch applied_epoch = 0;
  bool has_updates = false;
  std::set<std::string> stored_names;
  std::set<std::string> matched_names;
  for (const Satellite& satellite : stored.satellites) {
    const std::vector<ElementRecord>& listed = records[satellite.name];
    const Epoch epoch = find_applied_epoch(listed, satellite);
    const auto* const oldest = std::get_if<ElementSet>(&satellite.orbit);
    const bool is_superseded = oldest && !satellite.updates.empty() && !listed.empty() &&
                               listed.front().elements.epoch < oldest->epoch;
    if (epoch > 0 || is_superseded || has_orbit(listed, satellite.orbit))
      matched_names.insert(satellite.name);
    stored_names.insert(satellite.name);
    applied_epoch = std::max(applied_epoch, epoch);
    has_updates |= !satellite.updates.empty();
  }
  const bool can_be_applied_files = applied_epoch > 0 || has_updates;
  const auto is_skipped = [&](const ElementRecord& record) {
    return find_skip_reason(record, {}, stored.run.start + get_epoch_start(applied_epoch))
        .has_value();
  };
  for (const Satellite& satellite : stored.satellites) {
    if (!std::holds_alternative<ElementSet>(satellite.orbit) ||
        matched_names.contains(satellite.name) ||
        satellite.lifetime.end_epoch != Lifetime::unbounded)
      continue;
    const std::vector<ElementRecord>& listed = records[satellite.name];
    if ((can_be_applied_files || satellite.lifetime != Lifetime{}) &&
        std::ranges::all_of(listed, is_skipped))
      continue;
    return fmt::format("satellite {} has {} element set", satellite.name,
                       listed.empty() ? "no" : "another");
  }
  if (can_be_applied_files) return std::nullopt;
  for (const Satellite& satellite : load_scenario(path, stored.run.start).satellites) {
    if (!stored_names.contains(satellite.name))
      return fmt::format("satellite {} is new", satellite.name);
  }
  return std::nullopt;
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

std::map<std::string, std::string> compute_part_digests(const std::filesystem::path& path) {
  const input::Documents documents(input::read_text_file(path), path.parent_path());
  const auto compute_part_digest = [&](std::initializer_list<const char*> sections) {
    std::ostringstream inputs;
    for (const std::filesystem::path& file : documents.get_included_paths())
      inputs << compute_digest(history::read_file(file));
    for (const char* section : sections) {
      inputs << section << toml::node_view(documents.get_root().get_node(section));
      if (std::string_view(section) == "population_defaults") continue;  // It has no entries.
      for (const input::TableReader& table : documents.get_entries(section)) {
        if (const auto name = table.read_string("path"))
          inputs << compute_digest(history::read_file(table.resolve_path(*name)));
      }
    }
    return compute_digest(inputs.str());
  };
  return {{"satellites", compute_part_digest({"shells", "element_files"})},
          {"gateways", compute_part_digest({"gateways"})},
          {"ground_cells", compute_part_digest({"ground_cells"})},
          {"populations",
           compute_part_digest({"population_defaults", "populations", "service_changes"})}};
}

std::optional<std::string> find_scenario_edit(const std::filesystem::path& path, Scenario stored,
                                              std::set<std::string> changed_tunables,
                                              const std::set<std::string>& unchanged_parts) {
  const bool has_applied_orbits =
      std::ranges::any_of(stored.satellites, [](const Satellite& satellite) {
        return !satellite.updates.empty() || satellite.lifetime != Lifetime{};
      });
  Scenario loaded = has_applied_orbits ? load_scenario_with_elements(path, stored)
                                       : load_scenario(path, stored.run.start);
  std::optional<std::string> element_edit;
  if (has_applied_orbits && !unchanged_parts.contains("satellites"))
    element_edit = find_element_edit(path, stored);
  loaded.revision = stored.revision;
  loaded.update_epoch = stored.update_epoch;
  loaded.network_version = stored.network_version;
  loaded.layout_version = stored.layout_version;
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
  if (stored.revision > 0) {
    // `apply` appends payloads and terminal types, which the file need not contain.
    stored.payloads.resize(std::min(stored.payloads.size(), loaded.payloads.size()));
    stored.terminal_types.resize(
        std::min(stored.terminal_types.size(), loaded.terminal_types.size()));
  }
  remove_applied_gateways(stored, loaded);
  remove_applied_nodes(stored.satellites, loaded.satellites);
  remove_applied_nodes(stored.ground_cells, loaded.ground_cells);
  copy_applied_orbits(stored, loaded);

  const Json expected = encode_scenario(stored);
  Json actual = encode_scenario(loaded);
  for (const std::string& part : unchanged_parts) actual[part] = expected.at(part);
  changed_tunables.merge(list_changed_tunables(loaded.tunables));
  for (const auto& [key, value] : expected.at("tunables").items()) {
    if (!changed_tunables.contains(key)) actual["tunables"][key] = value;
  }
  const Json patch = Json::diff(expected, actual);
  if (!patch.empty()) return describe_edit(expected, patch.front());
  return element_edit;
}

}  // namespace skylease::runtime
