// The columns of rates and radii, whose headings state their units.
#pragma once

#include "scenario/record.hpp"

namespace skylease::input {

struct Unit {
  std::string_view suffix;  ///< Of a key, as in `min_rate_kbps`.
  std::string_view symbol;
  double size = 1;                     ///< In bit/s or metres.
  std::vector<std::string> spellings;  ///< In lower case, without punctuation.
};

/// Returns the column `key`, such as `radius_km`, whose heading is one of `names` with any unit.
Column make_quantity_column(const std::string& key, std::vector<std::string> names);

/// The words that name a minimum or a maximum rate.
struct BoundWords {
  std::string abbreviation;  ///< Such as `min`.
  std::string adjective;     ///< Such as `minimum`.
  std::string acronym;       ///< Such as `cir`.
};

/// Returns a rate column whose heading names no direction, or the downlink.
Column make_downlink_column(const std::string& key, const BoundWords& words);
/// Returns a rate column whose heading names the uplink.
Column make_uplink_column(const std::string& key, const BoundWords& words);

/// Returns the keys of `columns` that select `column`: its own with each unit of its dimension.
std::vector<std::pair<std::string, const Unit*>> list_unit_keys(const Column& column);

/// Returns the unit in which the table states `column` under `heading`. Throws an `InputError` at
/// `location` if that is unknown, or contradicts the key that selected the column.
const Unit& find_column_unit(const Column& column, const std::string& heading,
                             std::string_view location);

/// Throws an `InputError` at `location` if `label`, which another row has for the rate or radius
/// `column`, states another unit or direction than `heading`. A label that `is_inherited` from a
/// field to its left only gives a direction to a heading without one.
void check_column_label(const Column& column, const std::string& heading, const std::string& label,
                        bool is_inherited, std::string_view location);

/// Whether a word of `heading` names a rate or its unit.
bool states_rate(const std::string& heading);
/// Whether a word of `heading` names the uplink.
bool states_uplink(const std::string& heading);

/// Throws an `InputError` at `location` if `heading` of `header`, which no column uses, can have a
/// part of the coordinate `column`.
void check_unused_angle_heading(const Column& column, const std::string& heading,
                                std::span<const std::string> header, std::string_view location);

/// Throws an `InputError` at `location` if `heading`, which no column uses, states a value of the
/// dimension of `column`.
void check_unused_heading(const Column& column, const std::string& heading,
                          std::string_view location);

}  // namespace skylease::input
