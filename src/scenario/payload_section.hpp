#pragma once

#include "scenario/documents.hpp"
#include "scenario/scenario.hpp"

namespace skylease::input {

/// Converts a validated `capacity_gbps` or `feeder_gbps`.
std::optional<std::uint64_t> to_limit_bps(std::optional<double> limit_gbps);

/// Adds the entries of `[[payloads]]`. One can repeat a payload that `scenario` already has.
void read_payloads(const Documents& documents, Scenario& scenario);

/// The same for `[[terminal_types]]`.
void read_terminal_types(const Documents& documents, Scenario& scenario);

/// Returns the number of the terminal type that the key `terminal_type` of `table` names, if any.
std::optional<std::uint8_t> read_terminal_type_number(const TableReader& table,
                                                      const Scenario& scenario);

/// Throws `InputError` if the payloads, terminal types and satellites of `updated` would change the
/// planned SINRs or the charges of the running cluster `current`.
void check_radio_update(const Scenario& current, const Scenario& updated);

/// Returns the `Satellite::payload_number` that the key `payload` of `table` names.
std::uint16_t read_payload_number(const TableReader& table, const Scenario& scenario);

/// Returns the payload that a satellite gets if `apply` adds it from an element file: that of the
/// satellites from element files. Throws `InputError` if they have several.
std::uint16_t get_element_payload_number(const Scenario& scenario);

}  // namespace skylease::input
