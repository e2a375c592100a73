#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/regex.hpp>
#include <cctype>
#include <utility>

#include "scenario/element_formats.hpp"
#include "scenario/utc_time.hpp"

namespace skylease::input {
namespace {

constexpr std::size_t max_line_length = 500;
constexpr std::size_t checksum_column = 69;
/// The columns after these hold only counters and the checksum.
constexpr std::size_t last_required_column[] = {61, 63};

/// Returns 1 or 2 for the lines of an element set, and 0 for any other text.
int get_line_kind(std::string_view text) {
  // A name can start with a digit, as in "1 HOPSAT", but has no catalogue number after it.
  const bool has_catalog_id =
      text.size() >= 7 && text[1] == ' ' && std::isdigit(static_cast<unsigned char>(text[6])) != 0;
  return has_catalog_id && (text[0] == '1' || text[0] == '2') ? text[0] - '0' : 0;
}

/// Returns true if the decimal points of `text`, a line of a set, are in their columns.
bool has_fixed_columns(std::string_view text) {
  const auto has_point = [&](std::size_t column) {
    return column <= text.size() && text[column - 1] == '.';
  };
  if (text.starts_with('2')) return std::ranges::all_of(std::array{12, 21, 38, 47, 55}, has_point);
  return has_point(24) && has_point(35) && text.size() >= checksum_column - 1;
}

/// Returns `line` as it was before it was pasted: without quotation marks, and with its fields in
/// their columns if runs of spaces were collapsed. Each field must then have all of its digits.
std::string restore_line(std::string_view line) {
  std::string text = normalize_typography(trim_text(line).substr(0, max_line_length));
  text.erase(0, text.find_first_not_of("> \""));
  text.erase(text.find_last_not_of(" \",") + 1);
  if ((!text.starts_with("1 ") && !text.starts_with("2 ")) || has_fixed_columns(text)) return text;
  static const boost::regex first_line(
      R"(1 +(\w{1,5}[A-Z]) +(?:(\w{1,8}) +)?(\d{5}\.\d{8}) +([-+0]?\.\d{8}))"
      R"( +([-+]?\d{5}[-+]\d\d?) +([-+]?\d{5}[-+]\d\d?) +(\d) +(\d{2,5}))");
  static const boost::regex second_line(
      R"(2 +(\w{1,5}) +(\d+\.\d{4}) +(\d+\.\d{4}) +(\d{7}) +(\d+\.\d{4}) +(\d+\.\d{4}))"
      R"( +(\d+\.\d{8}) *(\d{2,6}))");
  boost::smatch match;
  if (!boost::regex_match(text, match, text[0] == '1' ? first_line : second_line)) return text;
  return fmt::format(
      fmt::runtime(text[0] == '1' ? "1 {:>6} {:<8} {} {:>10} {:>8}{:>9} {} {:>5}"
                                  : "2 {:>5} {:>8} {:>8} {} {:>8} {:>8} {:>11}{:>6}"),
      match.str(1), match.str(2), match.str(3), match.str(4), match.str(5), match.str(6),
      match.str(7), match.str(8));
}

/// One line of an element set. Columns count from 1, as in the format's definition. Its functions
/// throw `RecordError`.
class TleLine {
 public:
  /// `text` is empty if the set lacks the line `kind`.
  TleLine(int kind, std::string_view text) : text_(text) {
    if (text.empty())
      throw RecordError("is malformed", fmt::format("TLE line {} is missing", kind));
    if (text_.size() < last_required_column[kind - 1]) {
      reject_line(fmt::format("found {} columns; expected {}", text_.size(), checksum_column));
    }
    if (text_.size() >= checksum_column && text_[checksum_column - 1] != ' ') verify_checksum();
  }

  /// Returns the trimmed text in those of the columns that the line has.
  std::string get_columns(std::size_t first_column, std::size_t last_column) const {
    return std::string(
        trim_text(text_.substr(0, last_column).substr(std::min(first_column - 1, text_.size()))));
  }

  /// Returns the trimmed text of a field, which a space must precede.
  std::string get_field(std::size_t first_column, std::size_t last_column) const {
    if (text_[first_column - 2] != ' ') {
      reject_line(fmt::format("expected a space in column {}; fields have fixed columns",
                              first_column - 1));
    }
    return get_columns(first_column, last_column);
  }

  [[noreturn]] void reject_line(std::string_view problem) const {
    throw RecordError("is malformed", fmt::format("TLE line {} = \"{}\": {}", text_[0],
                                                  abbreviate_text(text_), problem));
  }

 private:
  void verify_checksum() const {
    int sum = 0;
    for (const char character : text_.substr(0, checksum_column - 1)) {
      if (character >= '0' && character <= '9') sum += character - '0';
      if (character == '-') ++sum;
    }
    const char checksum = text_[checksum_column - 1];
    if (checksum != '0' + sum % 10)
      reject_line(fmt::format("the checksum is {}; expected {}", checksum, sum % 10));
  }

  std::string_view text_;
};

/// Returns `number`, the expansion of `field`. An error quotes `field`, as the file has it.
std::string check_expansion(std::string_view key, std::string_view field, std::string number) {
  if (!parse_number(number)) reject_record_value(key, field, "expected a number");
  return number;
}

/// Expands Alpha-5, in which a leading letter stands for 10 to 33. `line` is a line of a set.
/// Returns a field that is not a number unchanged.
std::string parse_catalog_id(std::string_view line) {
  constexpr std::string_view letters = "ABCDEFGHJKLMNPQRSTUVWXYZ";
  const std::string_view field = trim_text(line.substr(2, 5));
  std::string text(field);
  if (const std::size_t letter = letters.find(text[0]); letter != std::string_view::npos) {
    text.replace(0, 1, std::to_string(10 + letter));
  }
  const std::optional<double> number = parse_number(text);
  return number ? fmt::format("{}", *number) : std::string(field);
}

std::string parse_epoch(const TleLine& line) {
  using namespace std::chrono;
  const std::string text = fmt::format("{:>14}", line.get_field(19, 32));
  const auto short_year = parse_number(text.substr(0, 2));
  const auto day_of_year = parse_number(text.substr(2));
  if (!short_year || *short_year < 0 || !day_of_year || !Interval{0, 367}.contains(*day_of_year)) {
    reject_record_value("EPOCH", trim_text(text), "expected YYDDD.DDDDDDDD");
  }
  const int full_year = static_cast<int>(*short_year) + (*short_year < 57 ? 2000 : 1900);
  return format_utc_time(sys_days(year(full_year) / January / 1) +
                         round<microseconds>(duration<double, days::period>(*day_of_year - 1)));
}

/// Expands the notation in which `-12345-6` is -0.12345e-6.
std::string parse_drag_term(const TleLine& line) {
  // A second digit of the exponent moves the rest one column to the left.
  static const boost::regex long_exponent(R"(([-+]?)(\d{4,5})([-+]\d\d))");
  const std::string wide_field = line.get_columns(53, 61);
  if (boost::smatch match; boost::regex_match(wide_field, match, long_exponent))
    return match.format("$1.$2e$3");
  const std::string field = line.get_field(54, 61);
  if (field.empty()) return "0";
  std::string text = fmt::format("{:>8}", field);
  std::replace(text.begin() + 1, text.end(), ' ', '0');
  return check_expansion("BSTAR", field,
                         fmt::format("{}.{}e{}", text[0], text.substr(1, 5), text.substr(6)));
}

/// The restored text of one set. A line that the file lacks is empty.
struct TleText {
  std::string name;
  std::string first_line;
  std::string second_line;
  std::size_t last_line_number = 0;
};

void add_elements(const TleText& text, Record& record) {
  const TleLine first(1, text.first_line);
  const TleLine second(2, text.second_line);
  if (parse_catalog_id(text.second_line) != record.get_text("NORAD_CAT_ID")) {
    second.reject_line(fmt::format("expected catalogue number {}, as in line 1 of the set",
                                   record.get_text("NORAD_CAT_ID")));
  }
  const std::string eccentricity = second.get_field(27, 33);
  if (eccentricity.empty()) reject_record_value("ECCENTRICITY", "", "expected a number");
  record.fields.insert({{"EPOCH", parse_epoch(first)},
                        {"BSTAR", parse_drag_term(first)},
                        {"EPHEMERIS_TYPE", first.get_columns(63, 63)},
                        {"INCLINATION", second.get_field(9, 16)},
                        {"RA_OF_ASC_NODE", second.get_field(18, 25)},
                        {"ECCENTRICITY", check_expansion("ECCENTRICITY", eccentricity,
                                                         fmt::format(".{:0>7}", eccentricity))},
                        {"ARG_OF_PERICENTER", second.get_field(35, 42)},
                        {"MEAN_ANOMALY", second.get_field(44, 51)},
                        {"MEAN_MOTION", second.get_field(53, 63)}});
}

void add_set(const TleText& text, const TextFile& file, RecordList& records) {
  Record record{file.format_location(text.last_line_number)};
  record.fields["OBJECT_NAME"] = text.name.substr(text.name.starts_with("0 ") ? 2 : 0);
  record.fields["NORAD_CAT_ID"] =
      parse_catalog_id(text.first_line.empty() ? text.second_line : text.first_line);
  try {
    add_elements(text, record);
  } catch (const RecordError& error) {
    return records.skip_record(record.make_skipped(error));
  }
  records.add_record(std::move(record));
}

/// Iterates over the restored lines of a file that are not empty.
class LineCursor {
 public:
  explicit LineCursor(const TextFile& file) : file_(file) { take_text(); }

  bool is_at_end() const { return text_.empty(); }
  int get_kind() const { return get_line_kind(text_); }
  std::size_t get_line_number() const { return line_number_; }

  /// Returns the current line, and advances.
  std::string take_text() {
    std::string text = std::exchange(text_, {});
    while (text_.empty() && line_number_ < file_.get_line_count())
      text_ = restore_line(file_.get_line(++line_number_));
    return text;
  }

 private:
  const TextFile& file_;
  std::size_t line_number_ = 0;
  std::string text_;
};

}  // namespace

bool is_tle_line(std::string_view line) { return get_line_kind(restore_line(line)) != 0; }

void read_tle_records(const TextFile& file, RecordList& records) {
  for (LineCursor cursor(file); !cursor.is_at_end();) {
    TleText text;
    if (cursor.get_kind() == 0) {
      const std::size_t line = cursor.get_line_number();
      text.name = cursor.take_text();
      if (cursor.get_kind() == 0 || text.name.starts_with('#')) {
        records.skip_line(line, "is not part of an element set");
        continue;
      }
    }
    for (const int kind : {1, 2}) {
      if (cursor.get_kind() != kind) continue;
      text.last_line_number = cursor.get_line_number();
      (kind == 1 ? text.first_line : text.second_line) = cursor.take_text();
    }
    add_set(text, file, records);
  }
}

}  // namespace skylease::input
