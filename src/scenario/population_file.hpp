#pragma once

#include "scenario/scenario.hpp"
#include "scenario/table_reader.hpp"

namespace skylease::input {

/// Rates are 32-bit counts of bit/s.
inline constexpr Interval rate_range_kbps{0, 4'000'000};

/// Reads the routes, places or users in the file that the `[[populations]]` entry `table` names.
/// `spec.count` is 0 if the entry has no `count`; a file of users sets it. Appends to the skipped
/// records and warnings of `scenario`.
void read_population_file(const TableReader& table, PopulationSpec& spec, Scenario& scenario);

}  // namespace skylease::input
