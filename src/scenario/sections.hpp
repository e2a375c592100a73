// Each function reads some sections of a scenario, and relies on those declared before it.
#pragma once

#include "scenario/documents.hpp"
#include "scenario/scenario.hpp"

namespace skylease::input {

/// Reads `[run]` except `start`, `[radio]` and `[scheduler]`.
void read_settings(const Documents& documents, Scenario& scenario);
void read_shells(const Documents& documents, Scenario& scenario);
/// Reads `[[element_files]]` and `run.start`, which can depend on them. See
/// `load_scenario_with_elements` for `element_source`, which can be null.
void read_element_files(const Documents& documents, Scenario& scenario, std::optional<UtcTime> now,
                        const Scenario* element_source);
void read_gateways(const Documents& documents, Scenario& scenario);
void read_ground_cells(const Documents& documents, Scenario& scenario);
void read_populations(const Documents& documents, Scenario& scenario);
void read_service_changes(const Documents& documents, Scenario& scenario);
void read_fades(const Documents& documents, Scenario& scenario);
/// Reads `[[changes]]`, once `scenario` has its hosts.
void read_layout_changes(const Documents& documents, Scenario& scenario);
/// Reads `[[hosts]]`, `[[changes]]`, `[[faults]]` and `[[relay]]`, which refer to nodes by name.
void read_deployment(const Documents& documents, Scenario& scenario);

/// Implements `parse_fault`.
FaultSpec read_injected_fault(toml::table keys, const Scenario& scenario, const Network& network);

/// Implements `parse_scheduled_fault`.
FaultSpec read_scheduled_fault(toml::table keys, const Scenario& scenario, const Network& network);

}  // namespace skylease::input
