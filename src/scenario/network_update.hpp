// Changes the orbits and gateways of a scenario that is running.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "scenario/element_selection.hpp"
#include "scenario/scenario.hpp"

namespace skylease {

/// Nodes keep satellite positions for less than this far ahead.
inline constexpr Duration orbit_cache_horizon = 13s;
/// Leaves time for all nodes to reload.
inline constexpr Duration min_update_lead = orbit_cache_horizon + 5s;

struct NetworkUpdate {
  Epoch first_epoch = 0;
  std::vector<std::filesystem::path> element_files;
  double max_age_days = default_max_age_days;
  std::filesystem::path gateway_file;  ///< Empty: none.
};

struct NetworkChanges {
  std::vector<std::string> updated_satellites;
  /// The greatest distance between a satellite's old and new position at the first epoch.
  double max_displacement_km = 0;
  std::vector<std::string> added_gateways;
  std::vector<SkippedRecord> skipped_records;
};

/// Throws InputError unless `first_epoch` is at least `min_update_lead`, and at most a year, ahead.
void check_update_epoch(Epoch first_epoch, Time now);

/// Reads the files of `update` into `scenario`, whose network is `network`. The result differs
/// from the original only from `first_epoch` on, and more than an hour before `now`.
NetworkChanges update_scenario(Scenario& scenario, const Network& network,
                               const NetworkUpdate& update, Time now);

/// As `load_scenario`, but reads no element file: it takes the element sets from `element_source`,
/// and `run.start` too if that depends on them.
Scenario load_scenario_with_elements(const std::filesystem::path& path,
                                     const Scenario& element_source);

}  // namespace skylease
