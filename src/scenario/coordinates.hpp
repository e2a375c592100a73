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

/// Returns true for a number of any size, and for a coordinate of either axis.
bool is_number_or_angle(std::string_view text);

/// Returns true if `text` has the form of a position, whatever its range and order of axes.
bool is_position_text(std::string_view text);

/// Reads the fields `lat` and `lon`, or else `position`. Throws `RecordError`, or `InputError` for
/// the whole file if uncertain axes contradict `position`.
LatLon read_position(const Record& record);

/// Returns the angles that `read_position` uses, without checking the range of the latitude.
std::optional<LatLon> find_unchecked_position(const Record& record);

/// Returns whether the coordinates and required columns of `records` have a decimal comma, or
/// nothing if they do not tell.
std::optional<bool> infer_decimal_comma(std::span<const Column> columns,
                                        std::span<const Record> records);

}  // namespace skylease::input
