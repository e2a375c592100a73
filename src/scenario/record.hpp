#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "core/errors.hpp"
#include "scenario/skipped_record.hpp"
#include "scenario/utc_time.hpp"
#include "world/specs.hpp"

namespace skylease::input {

struct Unit;

/// Says which column or property of a file holds the field `key`.
struct Column {
  std::string key;
  std::vector<std::string> names;  ///< Accepted names, best first.
  /// Names that can also mean something else. They apply only if none of `names` does.
  std::vector<std::string> fallback_names;
  /// Lower-case words that can accompany a name, as in `Total population`. `#` stands for a year.
  std::vector<std::string> qualifiers;
  std::optional<std::size_t> index;  ///< From 0; overrides `names`.
  bool is_required = false;
  /// True for a number that is below 1,000, in which a comma can only be a decimal mark.
  bool is_small_number = false;
  bool is_position = false;  ///< True for a latitude and a longitude in one field.
  bool is_number = false;
  bool needs_value = false;  ///< A record without it is unusable, as without a required coordinate.
  /// Of `key`, for a rate or radius that is used. See quantities.hpp.
  const Unit* unit = nullptr;
  const Unit* selected_unit = nullptr;     ///< Of the key of `columns` that selects this column.
  std::vector<std::string> ignored_names;  ///< Headings that never match, and need not be used.
};

/// Returns the index in `header` of the best of `names`, or else of the only name with qualifiers
/// of `column`. Letter case, spaces and punctuation are ignored.
std::optional<std::size_t> find_heading(std::span<const std::string> names, const Column& column,
                                        std::span<const std::string> header);
/// Calls `find_heading` with `column.names`, and then with `column.fallback_names`.
std::optional<std::size_t> find_column(const Column& column, std::span<const std::string> header);

/// A defect that makes one record unusable, but not the rest of its file.
class RecordError : public InputError {
 public:
  /// `reason` must be a string literal. The arguments become those of a `SkippedRecord`.
  RecordError(const char* reason, const std::string& detail)
      : InputError(detail), reason_(reason) {}

  const char* get_reason() const { return reason_; }

 private:
  const char* reason_;
};

/// Throws a `RecordError` with the detail `key = "value": problem`.
[[noreturn]] void reject_record_value(std::string_view key, std::string_view value,
                                      std::string_view problem);

struct UnitConversion {
  std::string_view symbol;  ///< Of the unit in the file.
  double factor = 1;
};

/// One row, object or element set of an input file, as text fields. All formats share its checks.
struct Record {
  std::string location;
  boost::container::flat_map<std::string, std::string, std::less<>> fields;
  std::optional<bool> has_decimal_comma = false;  ///< Absent if the file does not tell.
  /// True if `lat` or `lon` has a fallback name or is in a nested object, and can therefore mean
  /// something other than the record's position.
  bool has_uncertain_axes = false;
  /// True for the headings `NS` and `EW`, which also have other meanings.
  bool has_uncertain_hemispheres = false;
  /// The error message for each field that has several values. `fields` has the first value.
  boost::container::flat_map<std::string, std::string, std::less<>> ambiguities;
  /// Fields whose point is a decimal mark regardless of `has_decimal_comma`.
  boost::container::flat_set<std::string, std::less<>> decimal_point_keys;
  /// The fields whose text has another unit than their key. `get_number` converts them.
  boost::container::flat_map<std::string, UnitConversion, std::less<>> conversions;

  /// Returns the trimmed field, which is empty if `key` is absent. Throws `InputError`, for the
  /// whole file, if `key` is in `ambiguities`.
  std::string_view get_text(std::string_view key) const;
  /// As `get_text`, but returns the first value of an ambiguous field.
  std::string_view get_unchecked_text(std::string_view key) const;
  /// Returns nothing unless the field is a number. Throws `InputError`, for the whole file, if its
  /// value depends on an unknown decimal mark.
  std::optional<double> find_number(std::string_view key) const;
  /// Throws `RecordError` unless the field is a number in `range`.
  double get_number(std::string_view key, const Interval& range) const;
  /// Throws `RecordError`.
  [[noreturn]] void reject_field(std::string_view key, std::string_view problem) const;

  /// The result is named by the fields that identify a site, a route or a satellite.
  SkippedRecord make_skipped(std::string reason, std::string detail = "") const;
  SkippedRecord make_skipped(const RecordError& error) const {
    return make_skipped(error.get_reason(), error.what());
  }
};

/// Returns the order of day and month that the fields `key` imply, unless they imply both or none.
DateOrder infer_date_order(std::span<const Record> records, std::string_view key);

/// Parses a number as a spreadsheet formats it, with optional separators between groups of three
/// digits. `(5)` and `5-` are negative.
std::optional<double> parse_formatted_number(std::string_view text, bool has_decimal_comma);

}  // namespace skylease::input
