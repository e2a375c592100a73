#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <sstream>

#include "core/errors.hpp"
#include "scenario/element_selection.hpp"
#include "scenario/names.hpp"
#include "scenario/payload_section.hpp"
#include "scenario/sections.hpp"
#include "scenario/utc_time.hpp"

namespace skylease::input {
namespace {

/// Walker shells are defined relative to the start, so without element files it is only a label.
constexpr UtcTime default_start = std::chrono::sys_days(std::chrono::year(2025) / 1 / 1);
constexpr Interval offset_range_deg{-360, 360};

struct ElementSource {
  TableReader table;
  ElementFilter filter;
  std::vector<ElementRecord> records;
};

/// Returns the greatest divisor of `satellite_count` that is at most its square root.
int get_default_plane_count(int satellite_count) {
  int plane_count = static_cast<int>(std::sqrt(satellite_count));
  while (satellite_count % plane_count != 0) --plane_count;
  return plane_count;
}

WalkerShell read_shell(const TableReader& table) {
  table.check_keys({"name", "satellites", "planes", "phasing", "altitude_km", "inclination_deg",
                    "raan_span_deg", "raan_offset_deg", "anomaly_offset_deg", "payload"});
  table.require_keys({"satellites"});
  WalkerShell shell;
  assign_present(shell.satellite_count, table.read_integer("satellites", {1, max_node_count}));
  shell.plane_count = get_default_plane_count(shell.satellite_count);
  assign_present(shell.plane_count, table.read_integer("planes", {1, max_node_count}));
  if (shell.satellite_count % shell.plane_count != 0) {
    table.reject_key("planes",
                     fmt::format("expected a divisor of satellites = {}", shell.satellite_count));
  }
  assign_present(shell.phasing, table.read_integer("phasing", {0, max_node_count}));
  assign_present(shell.altitude_km, table.read_number("altitude_km", {160, 5000}));
  assign_present(shell.inclination_deg, table.read_number("inclination_deg", {0, 180}));
  assign_present(shell.raan_span_deg, table.read_number("raan_span_deg", {0, 360}));
  assign_present(shell.raan_offset_deg, table.read_number("raan_offset_deg", offset_range_deg));
  assign_present(shell.anomaly_offset_deg,
                 table.read_number("anomaly_offset_deg", offset_range_deg));
  return shell;
}

ElementSource read_element_source(const TableReader& table, std::vector<SkippedRecord>& skipped) {
  table.check_keys({"path", "name", "altitude_km", "max_age_days", "payload"});
  table.require_keys({"path"});
  ElementSource source{table};
  assign_present(source.filter.name, table.read_string("name"));
  assign_present(source.filter.altitude_km, table.read_interval("altitude_km", {0, 1e6}));
  assign_present(source.filter.max_age_days, table.read_number("max_age_days", {0, 1e6}));
  const std::filesystem::path path = table.resolve_path(*table.read_string("path"));
  try {
    source.records = read_element_file(path, skipped);
  } catch (const InputError& error) {
    table.reject_key("path", error.what());
  }
  return source;
}

UtcTime get_median_epoch(std::span<const ElementSource> sources) {
  std::vector<UtcTime> epochs;
  for (const ElementSource& source : sources) {
    for (const ElementRecord& record : source.records) epochs.push_back(record.elements.epoch);
  }
  const auto median = epochs.begin() + std::ssize(epochs) / 2;
  std::ranges::nth_element(epochs, median);
  return *median;
}

/// Returns nothing for `start = "now"`.
std::optional<UtcTime> read_start(const Documents& documents,
                                  std::span<const ElementSource> sources,
                                  const Scenario* element_source) {
  std::optional<UtcTime> start;
  bool starts_now = false;
  for (const TableReader& table : documents.get_sections("run")) {
    const toml::node* node = table.get_node("start");
    if (node == nullptr) continue;
    std::ostringstream stream;
    if (node->is_date_time() || node->is_date()) stream << toml::toml_formatter(*node);
    const std::string text = node->value_exact<std::string>().value_or(stream.str());
    start = parse_utc_time(text);
    starts_now = text == "now";
    if (starts_now) continue;
    if (!start && text != "elements")
      table.reject_key("start",
                       "expected a time such as 2024-11-18T12:00:00Z, \"now\" or \"elements\"");
    if (!start && sources.empty())
      table.reject_key("start", "the scenario has no [[element_files]]");
  }
  if (start || starts_now) return start;
  if (sources.empty()) return default_start;
  return element_source ? element_source->run.start : get_median_epoch(sources);
}

std::vector<ElementRecord> select_records(const ElementSource& source, const SetSelector& selector,
                                          Scenario& scenario) {
  std::vector<SkippedRecord> skipped;
  std::vector<ElementRecord> selected =
      selector.select_sets(source.records, source.filter, skipped);
  if (selected.empty())
    source.table.reject_key("path",
                            "no element set is usable:\n" + summarize_skipped_records(skipped, 1));
  std::ranges::move(skipped, std::back_inserter(scenario.skipped_records));
  return selected;
}

void check_satellite_count(const TableReader& table, std::string_view key,
                           const Scenario& scenario) {
  if (scenario.satellites.size() > max_node_count) {
    table.reject_key(key, fmt::format("the total of {} satellites exceeds the limit of {}",
                                      scenario.satellites.size(), max_node_count));
  }
}

}  // namespace

void read_shells(const Documents& documents, Scenario& scenario) {
  NameRegistry shell_names;
  for (const TableReader& table : documents.get_entries("shells")) {
    const WalkerShell shell = read_shell(table);
    const std::uint16_t payload_number = read_payload_number(table, scenario);
    for (Satellite& satellite :
         make_walker_satellites(shell_names.read_name(table, "main"), shell)) {
      satellite.payload_number = payload_number;
      scenario.satellites.push_back(std::move(satellite));
    }
    check_satellite_count(table, "satellites", scenario);
  }
}

void read_element_files(const Documents& documents, Scenario& scenario, std::optional<UtcTime> now,
                        const Scenario* element_source) {
  std::vector<ElementSource> sources;
  for (const TableReader& table : documents.get_entries("element_files")) {
    sources.push_back(element_source ? ElementSource{table}
                                     : read_element_source(table, scenario.skipped_records));
  }
  const std::optional<UtcTime> start = read_start(documents, sources, element_source);
  scenario.run.starts_now = !start;
  scenario.run.start = start.value_or(
      now.value_or(std::chrono::ceil<std::chrono::seconds>(std::chrono::system_clock::now())));
  if (element_source && !sources.empty()) {
    std::ranges::copy_if(
        element_source->satellites, std::back_inserter(scenario.satellites),
        [](const Satellite& each) { return std::holds_alternative<ElementSet>(each.orbit); });
    return;
  }
  SetSelector selector(scenario.run.start);
  for (const ElementSource& source : sources) selector.add_sets(source.records);
  std::vector<ElementRecord> records;
  std::map<std::uint64_t, std::uint16_t> payload_numbers;
  for (const ElementSource& source : sources) {
    const std::uint16_t payload_number = read_payload_number(source.table, scenario);
    for (ElementRecord& record : select_records(source, selector, scenario)) {
      const std::uint64_t id = record.elements.catalog_id;
      if (payload_numbers.try_emplace(id, payload_number).first->second != payload_number) {
        source.table.reject_key(
            source.table.has_key("payload") ? "payload" : "path",
            fmt::format("an earlier entry selects catalogue number {} with another payload", id));
      }
      records.push_back(std::move(record));
    }
  }
  for (const ElementRecord& record :
       remove_duplicate_sets(records, scenario.run.start, scenario.skipped_records)) {
    scenario.satellites.push_back({std::to_string(record.elements.catalog_id), record.elements});
    scenario.satellites.back().payload_number = payload_numbers.at(record.elements.catalog_id);
  }
  if (!sources.empty()) check_satellite_count(sources.back().table, "path", scenario);
}

}  // namespace skylease::input
