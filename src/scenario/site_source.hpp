// The keys with which `[[gateways]]`, `[[ground_cells]]` and `[[populations]]` refer to a file.
#pragma once

#include <cstdint>
#include <vector>

#include "scenario/site_file.hpp"
#include "scenario/table_reader.hpp"

namespace skylease::input {

enum class FeatureUse : std::uint8_t {
  gateways,  ///< Points, whatever their weight.
  cells,     ///< Likewise.
  users,     ///< Valid lines if the file has lines, otherwise points with a positive weight.
};

/// Checks that `table` has only `entry_keys` and the keys that refer to a file.
void check_site_keys(const TableReader& table, KeyList entry_keys);

/// Throws the `InputError` for a file of `table` whose records are all in `skipped`.
[[noreturn]] void reject_unusable_file(const TableReader& table,
                                       std::span<const SkippedRecord> skipped);

struct SiteSource {
  SiteFile file;
  /// True if each point is one user with its own terms, and no place.
  bool has_service_terms = false;
};

/// Reads the file that `table` names, applies its `filter`, and appends every record that is not
/// in the result to `skipped`. The result has a feature. `default_user_weight` applies to a user
/// whose `weight` is empty.
SiteSource read_site_source(const TableReader& table, FeatureUse use,
                            std::vector<SkippedRecord>& skipped, double default_user_weight = 1);

}  // namespace skylease::input
