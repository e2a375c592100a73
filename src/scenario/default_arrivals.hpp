#pragma once

#include <filesystem>

namespace skylease {

/// Returns true if the entry of the population `population_index` has no `arrival_s`, which a
/// `PopulationSpec` does not distinguish from 0. `path` is a scenario that `load_scenario` accepts.
bool has_default_arrival(const std::filesystem::path& path, std::size_t population_index);

}  // namespace skylease
