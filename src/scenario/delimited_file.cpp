#include "scenario/delimited_file.hpp"

#include <csv.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <utility>

#include "scenario/coordinates.hpp"
#include "scenario/quantities.hpp"
#include "scenario/row_readings.hpp"

namespace skylease::input {
namespace {

/// A table must start within this many lines.
constexpr std::size_t max_preamble_lines = 100;
constexpr std::size_t max_lines_per_row = 100;
constexpr std::size_t max_field_count = 16'384;

struct Row {
  std::size_t line = 0;
  std::vector<std::string> fields;
  bool has_open_quote = false;
  std::size_t line_count = 1;

  std::string_view get_field(std::optional<std::size_t> index) const {
    return index && *index < fields.size() ? fields[*index] : std::string_view();
  }
  bool is_comment() const { return !fields.empty() && fields.front().starts_with("# "); }
};

/// Feeds libcsv one line at a time, because it reports no positions.
class RowParser {
 public:
  /// Reads the rows that start in the first `line_count` lines.
  RowParser(const TextFile& file, char delimiter, char quote, std::size_t line_count)
      : file_(file), line_count_(std::min(line_count, file.get_line_count())) {
    csv_init(&state_, 0);
    csv_set_delim(&state_, delimiter);
    csv_set_quote(&state_, quote);
    csv_set_blk_size(&state_, 1 << 16);
  }
  RowParser(const RowParser&) = delete;
  RowParser& operator=(const RowParser&) = delete;
  ~RowParser() { csv_free(&state_); }

  /// Returns the next row that is not empty.
  std::optional<Row> read_row() {
    while (next_line_ <= line_count_) {
      Row row = parse_row(max_lines_per_row);
      if (row.has_open_quote || !std::ranges::all_of(row.fields, &std::string::empty)) return row;
    }
    return std::nullopt;
  }

  Row read_row_at(std::size_t line, std::size_t max_line_count = max_lines_per_row) {
    next_line_ = line;
    return parse_row(max_line_count);
  }

 private:
  static void add_field(void* data, std::size_t size, void* row) {
    std::vector<std::string>& fields = static_cast<Row*>(row)->fields;
    if (fields.size() <= max_field_count)
      fields.emplace_back(trim_text({static_cast<const char*>(data), size}));
  }

  static void finish_row(int /*terminator*/, void* row) {
    static_cast<Row*>(row)->has_open_quote = false;
  }

  /// Returns false for a quotation mark that `CSV_STRICT` forbids.
  bool parse_line(std::size_t line, Row& row) {
    const auto parse_text = [&](std::string_view text) {
      return csv_parse(&state_, text.data(), text.size(), add_field, finish_row, &row) ==
             text.size();
    };
    const std::string_view text = file_.get_line(line);
    return parse_text(text) && (text.ends_with('\n') || parse_text("\n"));
  }

  /// A row with an open quote consumes only its first line.
  Row parse_row(std::size_t max_line_count) {
    Row row{.line = next_line_, .has_open_quote = true};
    const std::size_t end_line = std::min(row.line + max_line_count, file_.get_line_count() + 1);
    csv_set_opts(&state_, CSV_REPALL_NL);
    while (row.has_open_quote && next_line_ < end_line && parse_line(next_line_++, row)) {
      // Otherwise a stray quotation mark would join all rows up to the next quoted field.
      csv_set_opts(&state_, CSV_REPALL_NL | CSV_STRICT);
    }
    if (row.fields.size() > max_field_count) {
      reject_input(file_.format_location(row.line),
                   fmt::format("the row exceeds the limit of {} fields", max_field_count));
    }
    if (row.has_open_quote) {
      csv_fini(&state_, nullptr, nullptr, nullptr);
      next_line_ = row.line + 1;
    }
    row.line_count = next_line_ - row.line;
    return row;
  }

  const TextFile& file_;
  std::size_t line_count_;
  std::size_t next_line_ = 1;
  csv_parser state_{};
};

struct Layout {
  std::span<const Column> columns;
  char delimiter = ',';
  Row first_row;
  bool has_header = false;
  std::vector<std::optional<std::size_t>> field_indexes;  ///< One for each column.

  std::span<const std::string> get_header() const {
    return std::span(first_row.fields).first(has_header ? first_row.fields.size() : 0);
  }
};

bool is_coordinate(std::string_view field, const Column& column) {
  return column.is_position ? is_position_text(field)
                            : column.is_small_number && is_number_or_angle(field);
}

bool has_coordinate(const Row& row, const Layout& layout) {
  for (std::size_t index = 0; index < layout.columns.size(); ++index) {
    if (is_coordinate(row.get_field(layout.field_indexes[index]), layout.columns[index]))
      return true;
  }
  return false;
}

bool has_required_coordinates(const Row& row, const Layout& layout) {
  for (std::size_t index = 0; index < layout.columns.size(); ++index) {
    const Column& column = layout.columns[index];
    if (column.is_required && (column.is_small_number || column.is_position) &&
        !is_coordinate(row.get_field(layout.field_indexes[index]), column))
      return false;
  }
  return true;
}

/// Returns true if several lines of `row` are complete records. Two stray quotation marks, such as
/// ditto marks, have the syntax of one multiline field.
bool has_joined_records(const TextFile& file, const Row& row, const Layout& layout, char quote) {
  if (row.line_count == 1) return false;
  RowParser quoted_parser(file, layout.delimiter, quote, file.get_line_count());
  RowParser unquoted_parser(file, layout.delimiter, no_quote, file.get_line_count());
  std::size_t record_count = 0;
  for (std::size_t line = row.line; line < row.line + row.line_count; ++line) {
    const std::size_t field_count = std::ranges::count(file.get_line(line), layout.delimiter) + 1;
    record_count += field_count >= row.fields.size() && field_count <= max_field_count &&
                    (has_required_coordinates(unquoted_parser.read_row_at(line), layout) ||
                     has_required_coordinates(quoted_parser.read_row_at(line, 1), layout));
  }
  return record_count > 1;
}

bool requires_header(std::span<const Column> columns) {
  return std::ranges::any_of(
      columns, [](const Column& column) { return column.is_required && !column.index; });
}

/// Returns the layout of a table that starts at `row`, if one does.
std::optional<Layout> match_layout(const Row& row, char delimiter, std::span<const Column> columns,
                                   bool has_header) {
  std::vector<std::optional<std::size_t>> indexes;
  for (const Column& column : columns) {
    auto index = column.index;
    if (!index && has_header) index = find_column(column, row.fields);
    if (column.is_required && (!index || *index >= row.fields.size())) return std::nullopt;
    if (!has_header && column.is_required && (column.is_small_number || column.is_position) &&
        !is_coordinate(row.get_field(index), column))
      return std::nullopt;
    indexes.push_back(index);
  }
  return Layout{columns, delimiter, row, has_header, std::move(indexes)};
}

std::ptrdiff_t count_named_columns(const Row& row, std::span<const Column> columns) {
  return std::ranges::count_if(
      columns, [&](const Column& column) { return find_column(column, row.fields).has_value(); });
}

std::optional<Layout> find_named_layout(RowParser& parser, char delimiter,
                                        std::span<const Column> columns, bool accepts_comment) {
  while (const std::optional<Row> row = parser.read_row()) {
    if (row->is_comment() && !accepts_comment) continue;
    if (auto layout = match_layout(*row, delimiter, columns, true)) return layout;
  }
  return std::nullopt;
}

/// The header, if there is one, is the row before the first record that names the most columns.
std::optional<Layout> find_indexed_layout(RowParser& parser, char delimiter,
                                          std::span<const Column> columns) {
  std::optional<Layout> header_layout;
  std::pair<bool, std::ptrdiff_t> best_rank;
  while (const std::optional<Row> row = parser.read_row()) {
    const std::optional<Layout> layout = match_layout(*row, delimiter, columns, false);
    if (layout && !row->is_comment()) return header_layout ? header_layout : layout;
    const std::pair rank(!row->is_comment(), count_named_columns(*row, columns));
    if (rank.second == 0 || rank < best_rank) continue;
    if (auto candidate = match_layout(*row, delimiter, columns, true)) {
      header_layout = std::move(candidate);
      best_rank = rank;
    }
  }
  return std::nullopt;
}

std::optional<Layout> find_first_layout(const TextFile& file, char quote,
                                        std::span<const ColumnSet> column_sets,
                                        bool accepts_comment) {
  for (const ColumnSet& columns : column_sets) {
    // The comma is last because it also occurs as a decimal mark.
    for (const char delimiter : {'\t', ';', '|', ','}) {
      RowParser parser(file, delimiter, quote, max_preamble_lines);
      std::optional<Layout> layout =
          requires_header(columns) ? find_named_layout(parser, delimiter, columns, accepts_comment)
                                   : find_indexed_layout(parser, delimiter, columns);
      if (layout) return layout;
    }
  }
  return std::nullopt;
}

/// NumPy writes the header as a comment. Another header outranks it only before its first record.
std::optional<Layout> find_layout(const TextFile& file, char quote,
                                  std::span<const ColumnSet> column_sets) {
  std::optional<Layout> layout = find_first_layout(file, quote, column_sets, false);
  std::optional<Layout> comment_layout = find_first_layout(file, quote, column_sets, true);
  if (!layout || !comment_layout) return comment_layout;
  RowParser parser(file, comment_layout->delimiter, quote, layout->first_row.line);
  while (const std::optional<Row> row = parser.read_row()) {
    if (row->line > comment_layout->first_row.line && !row->is_comment() &&
        has_coordinate(*row, *comment_layout))
      return comment_layout;
  }
  return layout;
}

bool has_digit(std::string_view field) {
  return field.find_first_of("0123456789") != std::string_view::npos;
}

/// Returns true if no required column holds a digit, as in a row of units.
bool has_only_labels(const Row& row, const Layout& layout) {
  for (std::size_t index = 0; index < layout.columns.size(); ++index) {
    if (layout.columns[index].is_required && has_digit(row.get_field(layout.field_indexes[index])))
      return false;
  }
  return !has_coordinate(row, layout);
}

bool is_total_row(const Row& row) {
  return std::ranges::any_of(
      std::array{"total", "totals", "grand total", "sum"},
      [&](const char* label) { return boost::iequals(row.fields.front(), label); });
}

/// An unquoted delimiter inside a field shifts the later fields into the wrong columns.
bool has_excess_fields(const Row& row, const Layout& layout) {
  const std::size_t expected_count = layout.first_row.fields.size();
  return row.fields.size() > expected_count &&
         !std::ranges::all_of(std::span(row.fields).subspan(expected_count), &std::string::empty);
}

/// A trailing delimiter of the header starts no column.
std::size_t count_columns(const Layout& layout) {
  const std::size_t used_count = std::ranges::max(layout.field_indexes).value_or(0) + 1;
  std::size_t count = layout.first_row.fields.size();
  while (layout.has_header && count > used_count && layout.first_row.fields[count - 1].empty())
    --count;
  return count;
}

/// Returns null unless `row` is something other than a record.
const char* find_annotation_reason(const Row& row, bool is_last_row, const Layout& layout) {
  if (row.line < layout.first_row.line) return "precedes the table";
  if (row.has_open_quote) return nullptr;
  if (row.is_comment()) return "is a comment";
  if (row.line == layout.first_row.line + 1 && has_only_labels(row, layout))
    return "has no numbers and follows the header";
  if (is_last_row && is_total_row(row)) return "is a row of totals";
  return nullptr;
}

/// Returns the keys of the columns that `layout` has and `other` lacks.
std::vector<std::string_view> list_missing_keys(const Layout& layout, const Layout& other) {
  std::vector<std::string_view> keys;
  for (std::size_t index = 0; index < layout.columns.size(); ++index) {
    if (layout.field_indexes[index] && !other.field_indexes[index])
      keys.push_back(layout.columns[index].key);
  }
  return keys;
}

/// Returns true if `next`, which directly follows the header of `layout`, only describes its
/// columns.
bool is_label_row(const Layout& next, const Layout& layout) {
  for (std::size_t column = 0; column < layout.columns.size(); ++column) {
    const std::optional<std::size_t> index = layout.field_indexes[column];
    const std::optional<std::size_t> next_index = next.field_indexes[column];
    if (!index || !next_index || index == next_index) continue;
    if (layout.columns[column].is_required ||
        next.first_row.get_field(next_index) == layout.first_row.get_field(index))
      return false;
  }
  // The labels can also precede the header.
  return !list_missing_keys(layout, next).empty() || list_missing_keys(next, layout).empty();
}

/// Reads the rows that one header applies to.
class SectionReader {
 public:
  SectionReader(const TextFile& file, Layout layout, RecordList& records)
      : file_(file), layout_(std::move(layout)), records_(records) {
    for (std::size_t column = 0; column < layout_.columns.size(); ++column) {
      const Column& axis = layout_.columns[column];
      has_uncertain_axes_ |= axis.is_small_number && !axis.index && layout_.field_indexes[column] &&
                             !find_heading(axis.names, axis, layout_.get_header());
    }
  }

  const Layout& get_layout() const { return layout_; }

  /// Returns the layout of the next section if `row` is another header.
  std::optional<Layout> match_header(const Row& row, std::span<const ColumnSet> column_sets) const {
    if (!layout_.has_header || row.line <= layout_.first_row.line || row.has_open_quote ||
        (row.is_comment() && !layout_.first_row.is_comment()) || is_header(row) ||
        has_coordinate(row, layout_))
      return std::nullopt;
    if (std::ranges::any_of(layout_.columns, [](const Column& column) { return !!column.index; }) &&
        std::ranges::is_permutation(row.fields, layout_.first_row.fields)) {
      reject_input(file_.format_location(row.line),
                   fmt::format("the header has another order than in line {}, so the indexes in "
                               "`columns` are ambiguous; select the columns by name",
                               layout_.first_row.line));
    }
    for (const ColumnSet& columns : column_sets) {
      if (!requires_header(columns)) continue;
      // In a table with `lat` and `lon`, a record can have a word such as `location` as a value.
      if (columns.data() != layout_.columns.data() && count_named_columns(row, columns) < 2)
        continue;
      if (auto layout = match_layout(row, layout_.delimiter, columns, true))
        return follows_header_ && is_label_row(*layout, layout_) ? std::nullopt : layout;
    }
    return std::nullopt;
  }

  /// Reports the columns, other than coordinates, that end at the header of `next`.
  void report_missing_columns(const Layout& next) const {
    std::vector<std::string_view> keys = list_missing_keys(layout_, next);
    std::erase_if(keys, [&](std::string_view key) {
      const Column& column = *std::ranges::find(layout_.columns, key, &Column::key);
      return column.is_small_number || column.is_position;
    });
    if (keys.empty()) return;
    records_.skip_annotation(
        next.first_row.line,
        fmt::format("is a header without {} for the rows after it", fmt::join(keys, ", ")));
  }

  void read_row(const Row& row, bool is_last_row) {
    if (is_header(row)) {
      follows_header_ = true;
      return;
    }
    if (!row.is_comment() &&
        (row.line < layout_.first_row.line || (follows_header_ && has_only_labels(row, layout_))))
      check_labels(row);
    if (const char* reason = find_annotation_reason(row, is_last_row, layout_))
      return records_.skip_annotation(row.line, reason);
    if (row.has_open_quote)
      return records_.skip_line(row.line, "has a quoted field that is not closed");
    if (const char* reason = find_field_count_reason(row))
      return records_.skip_line(row.line, reason);
    if (has_coordinate(row, layout_)) follows_header_ = false;
    Record record = records_.select_fields(
        file_.format_location(row.line), layout_.columns, layout_.field_indexes,
        layout_.get_header(), [&](std::size_t index) { return std::string(row.get_field(index)); });
    record.has_uncertain_axes = has_uncertain_axes_;
    records_.add_record(std::move(record));
  }

 private:
  /// A row beside the header is skipped, so it must not change the meaning of a rate or radius.
  void check_labels(const Row& row) const {
    for (std::size_t column = 0; column < layout_.columns.size(); ++column) {
      const std::optional<std::size_t> index = layout_.field_indexes[column];
      if (!index || layout_.columns[column].unit == nullptr || row.fields.size() < 2) continue;
      // A spreadsheet exports a merged cell as its first field. One in field 0 is a title.
      std::size_t label_index = *index;
      while (label_index > 1 && row.line < layout_.first_row.line &&
             row.get_field(label_index).empty())
        --label_index;
      check_column_label(layout_.columns[column],
                         std::string(layout_.has_header ? layout_.first_row.get_field(index) : ""),
                         std::string(row.get_field(label_index)), label_index != *index,
                         file_.format_location(row.line));
    }
  }

  /// Returns null unless the number of fields of `row` leaves the columns of its values in doubt.
  const char* find_field_count_reason(const Row& row) const {
    const std::size_t field_count = row.fields.size();
    if (field_count >= column_count_ && field_count <= layout_.first_row.fields.size())
      return nullptr;
    // The checks of the record name a missing position.
    if (!has_excess_fields(row, layout_) &&
        (!has_coordinate(row, layout_) || readings_.is_unambiguous(row.fields)))
      return nullptr;
    return field_count < column_count_
               ? "has fewer fields than the first row, and does not show which are missing; write "
                 "a delimiter for each empty field"
               : "has more fields than the first row; quote fields that contain the delimiter, and "
                 "remove trailing delimiters";
  }

  bool is_header(const Row& row) const {
    return layout_.has_header && row.fields == layout_.first_row.fields;
  }

  const TextFile& file_;
  Layout layout_;
  RecordList& records_;
  bool has_uncertain_axes_ = false;
  bool follows_header_ = true;  ///< No record has been read since the header or its repetition.
  std::size_t column_count_ = count_columns(layout_);
  RowReadings readings_{layout_.columns, layout_.field_indexes, column_count_, layout_.delimiter};
};

}  // namespace

bool read_delimited_records(const TextFile& file, std::span<const ColumnSet> column_sets,
                            RecordList& records, char quote) {
  const std::optional<Layout> layout = find_layout(file, quote, column_sets);
  if (!layout) return false;
  std::optional<SectionReader> section(std::in_place, file, *layout, records);
  RowParser parser(file, layout->delimiter, quote, file.get_line_count());
  for (std::optional<Row> next_row = parser.read_row(); next_row;) {
    Row row = std::move(*next_row);
    if (has_joined_records(file, row, section->get_layout(), quote))
      row = parser.read_row_at(row.line, 1);
    next_row = parser.read_row();
    if (std::optional<Layout> next_layout = section->match_header(row, column_sets)) {
      section->report_missing_columns(*next_layout);
      section.emplace(file, std::move(*next_layout), records);
    }
    section->read_row(row, !next_row);
  }
  std::optional<bool> has_decimal_comma =
      infer_decimal_comma(layout->columns, records.get_records());
  if (layout->delimiter == ',') has_decimal_comma = has_decimal_comma.value_or(false);
  for (Record& record : records.get_records()) record.has_decimal_comma = has_decimal_comma;
  return true;
}

}  // namespace skylease::input
