#include "scenario/delimited_file.hpp"

#include <csv.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/regex.hpp>
#include <utility>

#include "scenario/coordinates.hpp"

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

  std::string_view get_field(std::optional<std::size_t> index) const {
    return index && *index < fields.size() ? fields[*index] : std::string_view();
  }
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
      Row row = parse_row();
      if (row.has_open_quote || !std::ranges::all_of(row.fields, &std::string::empty)) return row;
    }
    return std::nullopt;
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
  Row parse_row() {
    Row row{.line = next_line_, .has_open_quote = true};
    const std::size_t end_line = std::min(row.line + max_lines_per_row, file_.get_line_count() + 1);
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
    return row;
  }

  const TextFile& file_;
  std::size_t line_count_;
  std::size_t next_line_ = 1;
  csv_parser state_{};
};

struct Layout {
  char delimiter = ',';
  Row first_row;
  bool has_header = false;
  std::vector<std::optional<std::size_t>> field_indexes;  ///< One for each column.
};

bool is_number(std::string_view field) {
  return parse_formatted_number(field, false) || parse_coordinate(field, Axis::latitude) ||
         parse_coordinate(field, Axis::longitude);
}

/// Returns the layout of a table that starts at `row`, if one does.
std::optional<Layout> match_layout(const Row& row, char delimiter,
                                   std::span<const Column> columns) {
  Layout layout{delimiter, row};
  layout.has_header = std::ranges::any_of(
      columns, [](const Column& column) { return column.is_required && !column.index; });
  for (const Column& column : columns) {
    auto index = column.index;
    if (!index && layout.has_header) index = find_column(column, row.fields);
    if (column.is_required && (!index || *index >= row.fields.size())) return std::nullopt;
    if (!layout.has_header && column.is_small_number && !is_number(row.get_field(index)))
      return std::nullopt;
    layout.field_indexes.push_back(index);
  }
  return layout;
}

std::optional<Layout> find_layout(const TextFile& file, char quote,
                                  std::span<const Column> columns) {
  // The comma is last because it also occurs as a decimal mark.
  for (const char delimiter : {'\t', ';', '|', ','}) {
    RowParser parser(file, delimiter, quote, max_preamble_lines);
    while (const std::optional<Row> row = parser.read_row()) {
      if (auto layout = match_layout(*row, delimiter, columns)) return layout;
    }
  }
  return std::nullopt;
}

/// Returns true if no required column holds a digit, as in a row of units.
bool has_only_labels(const Row& row, const Layout& layout, std::span<const Column> columns) {
  for (std::size_t index = 0; index < columns.size(); ++index) {
    const std::string_view field = row.get_field(layout.field_indexes[index]);
    if (columns[index].is_required && field.find_first_of("0123456789") != std::string_view::npos)
      return false;
  }
  return true;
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

/// Returns null if `row` is a record.
const char* find_skip_reason(const Row& row, bool is_last_row, const Layout& layout,
                             std::span<const Column> columns) {
  if (row.line < layout.first_row.line) return "precedes the table";
  if (row.has_open_quote) return "has a quoted field that is not closed";
  if (row.fields.front().starts_with("# ")) return "is a comment";
  if (row.line == layout.first_row.line + 1 && has_only_labels(row, layout, columns))
    return "has no numbers and follows the header";
  if (is_last_row && is_total_row(row)) return "is a row of totals";
  if (has_excess_fields(row, layout))
    return "has more fields than the first row; quote fields that contain the delimiter";
  return nullptr;
}

/// Returns whether the required columns have a decimal comma, or nothing if they do not tell.
std::optional<bool> infer_decimal_comma(std::span<const Column> columns,
                                        std::span<const Record> records) {
  // A point before exactly three digits can separate thousands.
  static const boost::regex decimal_point(R"(\d\.(?!\d{3}\b)\d)");
  std::ptrdiff_t comma_majority = 0;
  for (const Column& column : columns) {
    if (!column.is_required) continue;
    for (const Record& record : records) {
      const std::string_view text = record.get_text(column.key);
      if (column.is_small_number) {
        comma_majority += std::ranges::count(text, ',') - std::ranges::count(text, '.');
      } else if (boost::regex_search(text.begin(), text.end(), decimal_point)) {
        --comma_majority;
      }
    }
  }
  return comma_majority == 0 ? std::nullopt : std::optional(comma_majority > 0);
}

}  // namespace

bool read_delimited_records(const TextFile& file, std::span<const Column> columns,
                            RecordList& records, char quote) {
  const std::optional<Layout> layout = find_layout(file, quote, columns);
  if (!layout) return false;
  const auto header = layout->has_header ? layout->first_row.fields : std::vector<std::string>();
  RowParser parser(file, layout->delimiter, quote, file.get_line_count());
  for (std::optional<Row> next_row = parser.read_row(); next_row;) {
    const Row row = std::move(*next_row);
    next_row = parser.read_row();
    if (layout->has_header && row.fields == header) continue;
    if (const char* reason = find_skip_reason(row, !next_row, *layout, columns)) {
      records.skip_line(row.line, reason);
      continue;
    }
    records.add_record(records.select_fields(
        file.format_location(row.line), columns, layout->field_indexes, header,
        [&](std::size_t index) { return std::string(row.get_field(index)); }));
  }
  std::optional<bool> has_decimal_comma = infer_decimal_comma(columns, records.get_records());
  if (layout->delimiter == ',') has_decimal_comma = has_decimal_comma.value_or(false);
  for (Record& record : records.get_records()) record.has_decimal_comma = has_decimal_comma;
  return true;
}

}  // namespace skylease::input
