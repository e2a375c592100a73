#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "core/time.hpp"
#include "orbit/sgp4.hpp"

namespace skylease {

/// Of a date such as 03/04/2025.
enum class DateOrder : std::uint8_t { unknown, day_first, month_first };

/// Returns the order of the date that starts `text`, if it has such a form and a number above 12.
DateOrder find_date_order(std::string_view text);

/// Parses RFC 3339, the CCSDS forms and the spellings in docs/input-files.md. The default offset is
/// UTC, and the default time of day is midnight. Returns nothing for a date that needs an `order`
/// and has none.
std::optional<UtcTime> parse_utc_time(std::string_view text, DateOrder order = DateOrder::unknown);

/// Returns RFC 3339, with a fraction only if it is not 0.
std::string format_utc_time(UtcTime time);

/// Returns the time since `start` that `text` gives in RFC 3339 or as a number of seconds.
std::optional<Time> parse_relative_time(std::string_view text, UtcTime start);

}  // namespace skylease
