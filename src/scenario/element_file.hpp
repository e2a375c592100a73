// Orbital elements from TLE files, and from OMM files in KVN, JSON, CSV or XML.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "orbit/sgp4.hpp"
#include "scenario/skipped_record.hpp"

namespace skylease {

struct ElementRecord {
  std::string location;
  std::string name;  ///< Empty if the file has none.
  ElementSet elements;
  bool is_debris = false;             ///< Its name or its object type says debris or rocket body.
  std::optional<UtcTime> decay_time;  ///< Absent unless the catalogue lists it as decayed.
};

/// Recognises the format from the content. Appends malformed sets, sets that are not for SGP4 and
/// other text to `skipped`. Throws `InputError` if no set remains.
std::vector<ElementRecord> read_element_file(const std::filesystem::path& path,
                                             std::vector<SkippedRecord>& skipped);

}  // namespace skylease
