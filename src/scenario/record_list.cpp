#include "scenario/record_list.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "scenario/quantities.hpp"

namespace skylease::input {

void check_record_count(const Record& record, std::size_t count, std::size_t max_count) {
  if (count <= max_count) return;
  reject_input(record.location, fmt::format("the file exceeds the limit of {} records", max_count));
}

RecordList::RecordList(const TextFile& file, std::size_t max_record_count,
                       std::vector<SkippedRecord>& skipped)
    : file_(file),
      max_record_count_(max_record_count),
      skipped_(skipped),
      first_skipped_index_(skipped.size()) {}

void RecordList::add_record(Record record) {
  check_record_count(record, records_.size() + 1, max_record_count_);
  records_.push_back(std::move(record));
}

void RecordList::skip_record(SkippedRecord record) {
  skip_annotation(std::move(record));
  ++malformed_count_;
}

void RecordList::skip_annotation(SkippedRecord record) {
  const auto earlier = std::span(skipped_).subspan(first_skipped_index_);
  if (earlier.size() >= max_malformed_count) {
    reject_input(record.location,
                 fmt::format("the file exceeds the limit of {} malformed records:\n{}",
                             max_malformed_count, summarize_skipped_records(earlier, 1)));
  }
  skipped_.push_back(std::move(record));
}

void RecordList::skip_line(std::size_t line, std::string reason) {
  skip_record(describe_line(line, std::move(reason)));
}

void RecordList::skip_annotation(std::size_t line, std::string reason) {
  skip_annotation(describe_line(line, std::move(reason)));
}

void RecordList::resolve_units(const std::string& location, std::span<const Column> columns,
                               std::span<const std::optional<std::size_t>> indexes,
                               std::span<const std::string> names) {
  resolved_names_.assign(names.begin(), names.end());
  resolved_indexes_.assign(indexes.begin(), indexes.end());
  conversions_.clear();
  for (std::size_t column_index = 0; column_index < columns.size(); ++column_index) {
    const Column& column = columns[column_index];
    if (column.unit == nullptr) continue;
    if (const auto index = indexes[column_index]) {
      const Unit& unit =
          find_column_unit(column, *index < names.size() ? names[*index] : "", location);
      if (&unit != column.unit)
        conversions_.emplace(column.key,
                             UnitConversion{unit.symbol, unit.size / column.unit->size});
    }
  }
  for (std::size_t index = 0; index < names.size(); ++index) {
    if (std::ranges::count(indexes, std::optional(index)) == 0)
      check_unused_name(location, columns, names[index], names);
  }
}

void RecordList::check_unused_name(const std::string& location, std::span<const Column> columns,
                                   const std::string& name, std::span<const std::string> header) {
  if (!checked_unused_names_.insert(name).second) return;
  for (const Column& column : columns) {
    if (column.unit != nullptr) check_unused_heading(column, name, location);
    if (column.key == "lat" && !header.empty())
      check_unused_angle_heading(column, name, header, location);
  }
}

SkippedRecord RecordList::describe_line(std::size_t line, std::string reason) const {
  return {file_.format_location(line), "", std::move(reason),
          abbreviate_text(trim_text(file_.get_line(line)))};
}

Record RecordList::select_fields(std::string location, std::span<const Column> columns,
                                 std::span<const std::optional<std::size_t>> indexes,
                                 std::span<const std::string> names,
                                 const std::function<std::string(std::size_t)>& get_field) {
  if (!std::ranges::equal(names, resolved_names_) ||
      !std::ranges::equal(indexes, resolved_indexes_))
    resolve_units(location, columns, indexes, names);
  Record record{.location = std::move(location), .conversions = conversions_};
  record.fields.reserve(std::ranges::count_if(indexes, &std::optional<std::size_t>::has_value));
  for (std::size_t column = 0; column < columns.size(); ++column) {
    const auto index = indexes[column];
    if (!index) continue;
    record.fields.emplace(columns[column].key, get_field(*index));
    record.has_uncertain_hemispheres |= columns[column].key.ends_with("_hemisphere") &&
                                        *index < names.size() && names[*index].size() == 2;
  }
  constexpr std::size_t max_sampled_record_count = 100;
  if (sampled_record_count_ == max_sampled_record_count) return record;
  ++sampled_record_count_;
  for (std::size_t index = 0; index < names.size(); ++index) {
    if (names[index].empty() || std::ranges::count(indexes, std::optional(index)) > 0) continue;
    const std::string text = get_field(index);
    if (parse_formatted_number(text, false) || parse_formatted_number(text, true))
      unused_numeric_fields_.insert(abbreviate_text(names[index]));
  }
  return record;
}

}  // namespace skylease::input
