#pragma once

#include <functional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "scenario/record.hpp"
#include "scenario/text_file.hpp"

namespace skylease::input {

/// A file with more lines or values that are not records is of another format.
inline constexpr std::size_t max_malformed_count = 100'000;

/// Throws an `InputError` at the location of `record` if `count` exceeds `max_count`.
void check_record_count(const Record& record, std::size_t count, std::size_t max_count);

/// Collects what a format reader extracts from one file. Throws `InputError` as soon as the file
/// exceeds a limit, which bounds time and memory.
class RecordList {
 public:
  /// `file` and `skipped` must outlive the list.
  RecordList(const TextFile& file, std::size_t max_record_count,
             std::vector<SkippedRecord>& skipped);

  void add_record(Record record);
  /// Appends to `skipped`, and counts toward `max_malformed_count`.
  void skip_record(SkippedRecord record);
  /// As `skip_record`, for a value that is not meant as a record.
  void skip_annotation(SkippedRecord record);
  /// Calls `skip_record` with the text of `line` as the detail.
  void skip_line(std::size_t line, std::string reason);
  /// As `skip_line`, for a title, comment or other line that is not meant as a record.
  void skip_annotation(std::size_t line, std::string reason);
  /// Returns a record, without adding it, that has the field at `indexes[i]` for `columns[i]`.
  /// `names` has the name of each field, if known, and `get_field` returns the text at an index.
  /// Throws `InputError` if a name states a rate or radius that cannot be used.
  Record select_fields(std::string location, std::span<const Column> columns,
                       std::span<const std::optional<std::size_t>> indexes,
                       std::span<const std::string> names,
                       const std::function<std::string(std::size_t)>& get_field);
  /// Throws `InputError` if `name`, which no column uses, states a value that `columns` could use.
  void check_unused_name(const std::string& location, std::span<const Column> columns,
                         const std::string& name, std::span<const std::string> header = {});

  std::vector<Record>& get_records() { return records_; }
  /// Excludes annotations.
  std::size_t get_malformed_count() const { return malformed_count_; }
  /// Returns the names of the numbers that the first calls of `select_fields` did not select.
  const std::set<std::string>& get_unused_numeric_fields() const { return unused_numeric_fields_; }

 private:
  /// Sets `conversions_` for `names`, and checks those that are unused.
  void resolve_units(const std::string& location, std::span<const Column> columns,
                     std::span<const std::optional<std::size_t>> indexes,
                     std::span<const std::string> names);
  SkippedRecord describe_line(std::size_t line, std::string reason) const;

  const TextFile& file_;
  std::size_t max_record_count_;
  std::vector<SkippedRecord>& skipped_;
  std::size_t first_skipped_index_;
  std::vector<Record> records_;
  std::size_t malformed_count_ = 0;
  std::size_t sampled_record_count_ = 0;
  std::set<std::string> unused_numeric_fields_;
  /// The arguments of the last call of `resolve_units`.
  std::vector<std::string> resolved_names_;
  std::vector<std::optional<std::size_t>> resolved_indexes_;
  decltype(Record::conversions) conversions_;
  std::set<std::string> checked_unused_names_;  ///< JSON objects can differ in every record.
};

}  // namespace skylease::input
