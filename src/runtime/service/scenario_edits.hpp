// Detects edits of a scenario file that a restart would ignore.
#pragma once

#include <map>
#include <set>

#include "scenario/scenario.hpp"

namespace skylease::runtime {

/// Counts as a changed tunable if a cluster starts with another plan than the default.
inline constexpr char frequency_plan_key[] = "frequency_plan";

/// Returns the keys of the `tunables` that differ from this program's defaults.
std::set<std::string> list_changed_tunables(const Tunables& tunables);

/// Returns a hash of the bytes of the scenario file `path` and its input files.
std::string compute_input_digest(const std::filesystem::path& path);

/// Returns the hashes of the inputs from which the scenario file `path` gets its `satellites`,
/// `gateways`, `ground_cells` and `populations`, by these names.
std::map<std::string, std::string> compute_part_digests(const std::filesystem::path& path);

/// Describes the first difference between the scenario file `path` and `stored`. The effects of
/// `apply`, `run.duration_s`, the removal of all faults and a new default of a tunable are no
/// differences. `changed_tunables` is the result of `list_changed_tunables` at the first start.
/// `unchanged_parts` names the parts whose digest is unchanged. They are not compared, because a
/// new program can read the same bytes differently. Throws InputError if the file is invalid.
std::optional<std::string> find_scenario_edit(const std::filesystem::path& path, Scenario stored,
                                              std::set<std::string> changed_tunables,
                                              const std::set<std::string>& unchanged_parts = {});

}  // namespace skylease::runtime
