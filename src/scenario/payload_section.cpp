#include "scenario/payload_section.hpp"

#include <fmt/format.h>

#include <cmath>
#include <set>

#include "core/errors.hpp"
#include "scenario/names.hpp"
#include "topology/uplink.hpp"

namespace skylease::input {
namespace {

constexpr Interval feeder_range_gbps{0.001, 1e6};
constexpr std::size_t max_payload_count = 1000;

std::optional<Bandwidth> read_bandwidth(const TableReader& table, std::string_view key) {
  const std::optional<double> bandwidth_mhz =
      table.read_number(key, {min_bandwidth_mhz, max_bandwidth_mhz});
  if (!bandwidth_mhz) return std::nullopt;
  const Bandwidth bandwidth = Bandwidth::from_mhz(*bandwidth_mhz);
  if (std::abs(bandwidth.get_mhz() - *bandwidth_mhz) > 1e-6)
    table.reject_key(key, "expected a multiple of 0.1");
  return bandwidth;
}

Payload read_payload(const TableReader& table, NameRegistry& names) {
  table.check_keys({"name", "beam_columns", "beam_rows", "bandwidth_mhz", "zenith_snr_db",
                    "uplink_bandwidth_mhz", "uplink_zenith_snr_db", "feeder_gbps",
                    "inter_satellite_links"});
  table.require_keys({"name"});
  Payload payload{names.read_name(table, ""),
                  to_limit_bps(table.read_number("feeder_gbps", feeder_range_gbps))};
  assign_present(payload.has_inter_satellite_links, table.read_bool("inter_satellite_links"));
  assign_present(payload.beam_columns, table.read_integer("beam_columns", {1, max_beams_per_node}));
  assign_present(payload.beam_rows, table.read_integer("beam_rows", {1, max_beams_per_node}));
  if (payload.get_beam_count() > max_beams_per_node) {
    table.reject_key(
        table.has_key("beam_rows") ? "beam_rows" : "beam_columns",
        fmt::format("{} columns of {} rows are {} beams; expected at most {}", payload.beam_columns,
                    payload.beam_rows, payload.get_beam_count(), max_beams_per_node));
  }
  assign_present(payload.bandwidth, read_bandwidth(table, "bandwidth_mhz"));
  assign_present(payload.zenith_snr_db,
                 table.read_number("zenith_snr_db", {min_zenith_snr_db, max_zenith_snr_db}));
  assign_present(payload.uplink_bandwidth, read_bandwidth(table, "uplink_bandwidth_mhz"));
  assign_present(
      payload.uplink_zenith_snr_db,
      table.read_number("uplink_zenith_snr_db", {min_uplink_zenith_snr_db, max_zenith_snr_db}));
  return payload;
}

TerminalType read_terminal_type(const TableReader& table, NameRegistry& names) {
  table.check_keys({"name", "receive_gain_db", "transmit_gain_db", "diameter_wavelengths"});
  table.require_keys({"name"});
  TerminalType type{names.read_name(table, "")};
  assign_present(
      type.receive_gain_db,
      table.read_number("receive_gain_db", {min_terminal_gain_db, max_terminal_gain_db}));
  assign_present(
      type.transmit_gain_db,
      table.read_number("transmit_gain_db", {min_terminal_gain_db, max_terminal_gain_db}));
  assign_present(type.diameter_wavelengths,
                 table.read_number("diameter_wavelengths",
                                   {min_diameter_wavelengths, max_diameter_wavelengths}));
  return type;
}

/// Appends `entry`, which `table` defines, unless `entries` has it. `kind` names it in messages.
template <typename Entry>
void add_entry(const TableReader& table, Entry entry, std::string_view kind, std::size_t max_count,
               std::vector<Entry>& entries) {
  const auto known = std::ranges::find(entries, entry.name, &Entry::name);
  if (known == entries.end()) {
    entries.push_back(std::move(entry));
  } else if (*known != entry) {
    table.reject_key("name",
                     fmt::format("the running cluster has a different {} with this name", kind));
  }
  if (entries.size() > max_count)
    table.reject_key("name", fmt::format("expected at most {} {}s", max_count, kind));
}

/// Returns 1 plus the index of the entry of `section` that `key` names.
template <typename Entry>
std::optional<std::size_t> read_entry_number(const TableReader& table, std::string_view key,
                                             std::string_view section,
                                             const std::vector<Entry>& entries) {
  const std::optional<std::string> name = table.read_string(key);
  if (!name) return std::nullopt;
  if (entries.empty()) table.reject_key(key, fmt::format("the scenario has no [[{}]]", section));
  std::vector<std::string_view> names(entries.size());
  std::ranges::transform(entries, names.begin(), &Entry::name);
  return 1 + table.find_name(key, *name, names);
}

void check_uplink_update(const Scenario& current, const Scenario& updated) {
  const std::vector<ReturnCarrier> carriers =
      list_return_carriers(current.payloads, current.satellites);
  for (const Payload& payload : updated.payloads) {
    const ReturnCarrier carrier = get_return_carrier(payload);
    const auto is_no_better = [&](const ReturnCarrier& known) {
      return known.forward_bandwidth == carrier.forward_bandwidth &&
             known.bandwidth_ratio >= carrier.bandwidth_ratio &&
             known.snr_offset_db <= carrier.snr_offset_db;
    };
    if (std::ranges::any_of(carriers, is_no_better)) continue;
    throw InputError(fmt::format(
        "payload {}: uplink_bandwidth_mhz = {}, uplink_zenith_snr_db = {}; the running cluster has "
        "no payload with so weak an uplink, and its minimums are not charged for it",
        payload.name, payload.uplink_bandwidth.get_mhz(), payload.uplink_zenith_snr_db));
  }
}

}  // namespace

std::optional<std::uint64_t> to_limit_bps(std::optional<double> limit_gbps) {
  if (!limit_gbps) return std::nullopt;
  return std::llround(*limit_gbps * 1e9);
}

void read_payloads(const Documents& documents, Scenario& scenario) {
  NameRegistry names;
  for (const TableReader& table : documents.get_entries("payloads"))
    add_entry(table, read_payload(table, names), "payload", max_payload_count, scenario.payloads);
}

void read_terminal_types(const Documents& documents, Scenario& scenario) {
  NameRegistry names;
  for (const TableReader& table : documents.get_entries("terminal_types")) {
    add_entry(table, read_terminal_type(table, names), "terminal type", max_terminal_type_count,
              scenario.terminal_types);
  }
}

std::uint16_t read_payload_number(const TableReader& table, const Scenario& scenario) {
  return read_entry_number(table, "payload", "payloads", scenario.payloads).value_or(0);
}

std::optional<std::uint8_t> read_terminal_type_number(const TableReader& table,
                                                      const Scenario& scenario) {
  return read_entry_number(table, "terminal_type", "terminal_types", scenario.terminal_types);
}

void check_radio_update(const Scenario& current, const Scenario& updated) {
  const std::vector<Bandwidth> bandwidths = list_bandwidths(current.payloads, current.satellites);
  for (const Bandwidth bandwidth : list_bandwidths(updated.payloads, updated.satellites)) {
    if (std::ranges::binary_search(bandwidths, bandwidth)) continue;
    throw InputError(
        fmt::format("bandwidth_mhz = {}: the running cluster has no payload with this bandwidth, "
                    "and its minimums are not charged for it",
                    bandwidth.get_mhz()));
  }
  const double max_snr_db = get_max_zenith_snr_db(current.payloads);
  for (const Payload& payload : updated.payloads) {
    if (payload.zenith_snr_db <= max_snr_db) continue;
    throw InputError(fmt::format(
        "payload {}: zenith_snr_db = {}; the running cluster plans interference for at most {}",
        payload.name, payload.zenith_snr_db, max_snr_db));
  }
  check_uplink_update(current, updated);
  for (const TerminalType& type : updated.terminal_types) {
    const auto covers_type = [&](const TerminalType& known) {
      return type.receive_gain_db <= known.receive_gain_db &&
             type.diameter_wavelengths >= known.diameter_wavelengths;
    };
    if (covers_type({}) || std::ranges::any_of(current.terminal_types, covers_type)) continue;
    throw InputError(
        fmt::format("terminal type {}: the running cluster plans interference for no type with "
                    "receive_gain_db of at least {} and diameter_wavelengths of at most {}",
                    type.name, type.receive_gain_db, type.diameter_wavelengths));
  }
}

std::uint16_t get_element_payload_number(const Scenario& scenario) {
  std::set<std::uint16_t> numbers;
  for (const Satellite& satellite : scenario.satellites) {
    if (std::holds_alternative<ElementSet>(satellite.orbit))
      numbers.insert(satellite.payload_number);
  }
  if (numbers.size() > 1) {
    throw InputError(fmt::format(
        "the satellites from element files have {} payloads, so that of a new one is ambiguous",
        numbers.size()));
  }
  return numbers.empty() ? 0 : *numbers.begin();
}

}  // namespace skylease::input
