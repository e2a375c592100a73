#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "scenario/record.hpp"
#include "scenario/text_file.hpp"

namespace skylease::input {

enum class Axis : std::uint8_t { latitude, longitude };

inline Interval get_range_deg(Axis axis) {
  return axis == Axis::latitude ? latitude_range_deg : longitude_range_deg;
}

/// Parses degrees, with optional minutes and seconds, and with a sign or a hemisphere of `axis`.
/// Returns nothing for a value outside the range of `axis`.
std::optional<double> parse_coordinate(std::string_view text, Axis axis);

/// Reads the fields `lat` and `lon`, or else `position`. Throws `RecordError`.
LatLon read_position(const Record& record);

}  // namespace skylease::input
