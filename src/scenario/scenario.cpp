#include "scenario/scenario.hpp"

#include <fmt/format.h>

#include "scenario/customers.hpp"
#include "scenario/network_update.hpp"
#include "scenario/payload_section.hpp"
#include "scenario/sections.hpp"

namespace skylease {
namespace {

using namespace input;

Scenario read_scenario(const TextFile& file, const std::filesystem::path& directory,
                       std::optional<UtcTime> now = {}, const Scenario* element_source = nullptr) {
  const Documents documents(file, directory);
  Scenario scenario{.name = std::filesystem::path(file.get_name()).stem()};
  read_settings(documents, scenario);
  read_payloads(documents, scenario);
  read_terminal_types(documents, scenario);
  read_shells(documents, scenario);
  read_element_files(documents, scenario, now, element_source);
  read_gateways(documents, scenario);
  read_ground_cells(documents, scenario);
  read_populations(documents, scenario);
  read_service_changes(documents, scenario);
  read_fades(documents, scenario);

  const auto require_entry = [&](const auto& entries, const std::string& section) {
    if (entries.empty())
      reject_input(file.format_location(1), "expected at least one entry in " + section);
  };
  require_entry(scenario.satellites, "[[shells]] or [[element_files]]");
  require_entry(scenario.gateways, "[[gateways]]");
  require_entry(scenario.populations, "[[populations]]");
  read_deployment(documents, scenario);
  return scenario;
}

}  // namespace

Scenario load_scenario(const std::filesystem::path& path, std::optional<UtcTime> now) {
  return read_scenario(read_text_file(path), path.parent_path(), now);
}

std::vector<std::filesystem::path> list_input_files(const std::filesystem::path& path) {
  const Documents documents(read_text_file(path), path.parent_path());
  std::vector paths{path};
  std::ranges::copy(documents.get_included_paths(), std::back_inserter(paths));
  for (const char* section : {"element_files", "gateways", "ground_cells", "populations"}) {
    for (const TableReader& table : documents.get_entries(section)) {
      if (const auto name = table.read_string("path")) paths.push_back(table.resolve_path(*name));
    }
  }
  return paths;
}

Scenario load_scenario_with_elements(const std::filesystem::path& path,
                                     const Scenario& element_source) {
  return read_scenario(read_text_file(path), path.parent_path(), element_source.run.start,
                       &element_source);
}

Scenario parse_scenario(std::string_view text, const std::filesystem::path& base_directory) {
  return read_scenario(TextFile("scenario", std::string(text)), base_directory);
}

void print_input_notices(const Scenario& scenario) {
  for (const std::string& warning : scenario.warnings) fmt::print(stderr, "warning: {}\n", warning);
  if (scenario.skipped_records.empty()) return;
  fmt::print(stderr, "Skipped records: {} (`skylease validate --all-skipped` lists each)\n{}\n",
             scenario.skipped_records.size(),
             summarize_skipped_records(scenario.skipped_records, 1));
}

FaultSpec parse_fault(std::string_view text, const Scenario& scenario, const Network& network) {
  return read_injected_fault(parse_toml(TextFile("fault", std::string(text))), scenario, network);
}

FaultSpec parse_scheduled_fault(std::string_view text, const Scenario& scenario,
                                const Network& network) {
  return read_scheduled_fault(parse_toml(TextFile("fault", std::string(text))), scenario, network);
}

World make_world(const Scenario& scenario) {
  return {scenario.populations, scenario.fades, scenario.run.seed};
}

Network make_network(const Scenario& scenario, const World& world) {
  Network network = build_network({.start = scenario.run.start,
                                   .elevation_mask_deg = scenario.radio.elevation_mask_deg,
                                   .gso_avoidance_deg = scenario.radio.gso_avoidance_deg,
                                   .frequency_plan = scenario.radio.frequency_plan,
                                   .payloads = scenario.payloads,
                                   .terminal_types = scenario.terminal_types,
                                   .satellites = scenario.satellites,
                                   .cells = scenario.ground_cells,
                                   .gateways = scenario.gateways,
                                   .subscribers = world.count_subscribers(),
                                   .max_users_per_host = scenario.run.users_per_host,
                                   .revision = scenario.revision,
                                   .customer_host_count = get_customer_host_count(scenario),
                                   .api_agent_count = get_api_agent_count(scenario),
                                   .standby_count = get_standby_count(scenario)},
                                  scenario.tunables);
  for (std::size_t index = 0; index < scenario.changes.size(); ++index) {
    apply_layout_change(scenario, index, network);
  }
  return network;
}

}  // namespace skylease
