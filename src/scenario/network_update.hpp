// Changes the satellites, cells and gateways of a scenario that is running.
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

/// A retirement takes effect at least this long after an addition, so that users can
/// hold the new links before they lose the old ones.
inline constexpr Epoch replacement_overlap_epochs = 50;

struct NetworkUpdate {
  Epoch first_epoch = 0;
  std::vector<std::filesystem::path> element_files;
  double max_age_days = default_max_age_days;
  bool adds_satellites = false;  ///< Otherwise, unknown catalogue numbers are skipped.
  // An empty path stands for no file.
  std::filesystem::path shell_file;
  std::filesystem::path cell_file;
  std::filesystem::path gateway_file;
  SelectorList retired_nodes;  ///< Patterns of the satellites and cells before the update.
};

using ElementFiles = std::vector<std::vector<ElementRecord>>;

struct NetworkChanges {
  std::vector<std::string> updated_satellites;
  /// The greatest distance between a satellite's old and new position at the first epoch.
  double max_displacement_km = 0;
  std::vector<std::string> added_satellites;
  std::vector<std::string> added_cells;
  std::vector<std::string> added_gateways;
  std::vector<std::string> moved_gateways;
  std::vector<std::string> retired_satellites;
  std::vector<std::string> retired_cells;
  std::vector<SkippedRecord> skipped_records;
  ElementFiles element_files;  ///< Including skipped records.
};

/// Discards the orbits that were superseded more than an hour before `now`.
void discard_superseded_orbits(Satellite& satellite, Time now);

/// Throws InputError unless `first_epoch` is at least `min_update_lead`, and at most a year, ahead.
void check_update_epoch(Epoch first_epoch, Time now);

/// Reads the files of `update` into `scenario`, whose network is `network`. The result differs
/// from the original only from `first_epoch` on, from a cancelled retirement on, and more than an
/// hour before `now`. Any change increments `scenario.revision`.
NetworkChanges update_scenario(Scenario& scenario, const Network& network,
                               const NetworkUpdate& update, Time now);

/// Returns the skipped records if `update` asks only for what the previous update has done, at the
/// same epoch or up to 10 minutes earlier.
std::optional<NetworkChanges> find_repetition(Scenario scenario, const Network& network,
                                              NetworkUpdate update, Time now);

/// As `load_scenario`, but reads no element file: it takes the element sets from `element_source`,
/// and `run.start` too if that depends on them.
Scenario load_scenario_with_elements(const std::filesystem::path& path,
                                     const Scenario& element_source);

}  // namespace skylease
