#include "scenario/row_readings.hpp"

#include <algorithm>
#include <cstdint>

#include "scenario/coordinates.hpp"

namespace skylease::input {
namespace {

/// Of one used column. It bounds the time for a row.
constexpr std::size_t max_joined_field_count = 8;

/// The kinds of reading of the columns so far, for each number of fields that they consume.
using Readings = std::vector<std::uint8_t>;
/// Every used column has the value of the field with its index.
constexpr std::uint8_t aligned = 1;
constexpr std::uint8_t shifted = 2;

bool is_possible_value(const Column& column, std::string_view value) {
  const bool is_coordinate = column.is_small_number || column.is_position;
  if (value.empty()) return !column.needs_value && !(column.is_required && is_coordinate);
  if (column.is_position) return !column.is_required || is_position_text(value);
  if (column.is_small_number) return is_number_or_angle(value);
  return !column.is_number || parse_formatted_number(value, false) ||
         parse_formatted_number(value, true);
}

/// Passes unused columns, which together consume from `min_count` to `max_count` fields.
Readings skip_columns(const Readings& readings, std::size_t min_count, std::size_t max_count) {
  Readings next(readings.size());
  for (const std::uint8_t kind : {aligned, shifted}) {
    std::optional<std::size_t> start;
    for (std::size_t end = min_count; end < next.size(); ++end) {
      if (readings[end - min_count] & kind) start = end - min_count;
      if (start && end - *start <= max_count) next[end] |= kind;
    }
  }
  return next;
}

}  // namespace

RowReadings::RowReadings(std::span<const Column> columns,
                         std::span<const std::optional<std::size_t>> indexes,
                         std::size_t column_count, char delimiter)
    : column_count_(column_count), delimiter_(delimiter) {
  for (std::size_t column = 0; column < columns.size(); ++column) {
    if (indexes[column] && *indexes[column] < column_count)
      used_columns_.emplace(*indexes[column], &columns[column]);
  }
}

bool RowReadings::is_unambiguous(std::span<const std::string> fields) const {
  const bool is_short = fields.size() < column_count_;
  Readings readings(fields.size() + 1);
  readings[0] = aligned;
  std::size_t next_index = 0;
  const auto skip_to_index = [&](std::size_t index) {
    if (const std::size_t count = index - next_index; count > 0)
      readings =
          is_short ? skip_columns(readings, 0, count) : skip_columns(readings, count, SIZE_MAX);
    next_index = index + 1;
  };
  for (auto entry = used_columns_.begin(); entry != used_columns_.end();) {
    const std::size_t index = entry->first;
    const auto columns = std::ranges::subrange(entry, used_columns_.upper_bound(index));
    entry = columns.end();
    skip_to_index(index);
    const std::string_view aligned_value =
        index < fields.size() ? fields[index] : std::string_view();
    Readings next(readings.size());
    const auto add_value = [&](std::size_t start, std::size_t end, std::string_view value) {
      const auto accepts = [&](const auto& each) { return is_possible_value(*each.second, value); };
      // The checks of the record name a bad value in its own column.
      if (value == aligned_value) {
        next[end] |= readings[start];
      } else if (std::ranges::all_of(columns, accepts)) {
        next[end] |= shifted;
      }
    };
    for (std::size_t start = 0; start < readings.size(); ++start) {
      if (readings[start] == 0) continue;
      if (is_short) add_value(start, start, "");
      const std::size_t max_end =
          std::min(fields.size(), start + (is_short ? 1 : max_joined_field_count));
      std::string value;
      for (std::size_t end = start + 1; end <= max_end; ++end, value += delimiter_) {
        value += fields[end - 1];
        if (end == start + 1 || !fields[end - 1].empty()) add_value(start, end, value);
      }
    }
    readings = std::move(next);
  }
  skip_to_index(column_count_);
  return (is_short ? readings : skip_columns(readings, 0, SIZE_MAX)).back() == aligned;
}

}  // namespace skylease::input
