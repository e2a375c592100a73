#include "scenario/record.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <boost/regex.hpp>
#include <cctype>
#include <set>

#include "scenario/text_file.hpp"

namespace skylease::input {
namespace {

constexpr std::size_t max_number_length = 64;

std::string normalize_name(std::string_view name) {
  std::string result;
  for (const unsigned char byte : trim_text(name)) {
    if (byte >= 0x80 || std::isalnum(byte) != 0) result += static_cast<char>(std::tolower(byte));
  }
  return result;
}

/// Returns true if the normalized `heading` consists of `name` and any of `qualifiers`.
bool is_qualified_name(std::string heading, const std::string& name,
                       std::span<const std::string> qualifiers) {
  const std::size_t offset = heading.find(name);
  if (offset == std::string::npos) return false;
  heading.erase(offset, name.size());
  static const boost::regex year(R"((19|20)\d\d)");
  heading = boost::regex_replace(heading, year, "#");
  for (const std::string& qualifier : qualifiers) boost::replace_first(heading, qualifier, "");
  return heading.empty();
}

}  // namespace

std::optional<std::size_t> find_heading(std::span<const std::string> names, const Column& column,
                                        std::span<const std::string> header) {
  if (names.empty()) return std::nullopt;
  std::vector<std::string> headings;
  std::ranges::transform(header, std::back_inserter(headings), normalize_name);
  for (const std::string& name : column.ignored_names)
    std::ranges::replace(headings, normalize_name(name), " ");  // No normalized name has a space.
  std::set<std::size_t> qualified_indexes;
  for (const std::string& spelling : names) {
    const std::string name = normalize_name(spelling);
    for (std::size_t index = 0; index < headings.size(); ++index) {
      if (headings[index] == name) return index;
      if (is_qualified_name(headings[index], name, column.qualifiers))
        qualified_indexes.insert(index);
    }
  }
  return qualified_indexes.size() == 1 ? std::optional(*qualified_indexes.begin()) : std::nullopt;
}

std::optional<std::size_t> find_column(const Column& column, std::span<const std::string> header) {
  const auto index = find_heading(column.names, column, header);
  return index ? index : find_heading(column.fallback_names, column, header);
}

void reject_record_value(std::string_view key, std::string_view value, std::string_view problem) {
  throw RecordError("has an unusable value",
                    fmt::format("{} = \"{}\": {}", key, abbreviate_text(value), problem));
}

DateOrder infer_date_order(std::span<const Record> records, std::string_view key) {
  std::set<DateOrder> orders;
  for (const Record& record : records)
    orders.insert(find_date_order(record.get_unchecked_text(key)));
  orders.erase(DateOrder::unknown);
  return orders.size() == 1 ? *orders.begin() : DateOrder::unknown;
}

std::optional<double> parse_formatted_number(std::string_view text, bool has_decimal_comma) {
  if (text.size() > max_number_length) return std::nullopt;
  std::string number = normalize_typography(text);
  if (number.starts_with('(') && number.ends_with(')'))
    number = fmt::format("-{}", number.substr(1, number.size() - 2));
  if (number.ends_with('-')) std::ranges::rotate(number, number.end() - 1);
  if (has_decimal_comma) {
    for (char& character : number) {
      if (character == ',' || character == '.') character = character == ',' ? '.' : ',';
    }
  }
  if (const auto value = parse_number(number)) return value;

  for (const char* separator : {" ", "'", "\u2019"}) {
    boost::replace_all(number, separator, ",");
  }
  static const boost::regex grouped_number(R"([+-]?[1-9]\d{0,2}(,\d{3})+(\.\d*)?)");
  if (boost::regex_match(number, grouped_number)) std::erase(number, ',');
  if (const auto value = parse_number(number)) return value;
  // A point that does not separate groups is a decimal mark in any file.
  return parse_number(text);
}

std::string_view Record::get_text(std::string_view key) const {
  if (const auto entry = ambiguities.find(key); entry != ambiguities.end())
    reject_input(location, entry->second);
  return get_unchecked_text(key);
}

std::string_view Record::get_unchecked_text(std::string_view key) const {
  const auto field = fields.find(key);
  return field == fields.end() ? std::string_view() : trim_text(field->second);
}

std::optional<double> Record::find_number(std::string_view key) const {
  const std::string_view text = get_text(key);
  if (decimal_point_keys.contains(key)) return parse_number(text);
  if (has_decimal_comma) return parse_formatted_number(text, *has_decimal_comma);
  const std::optional<double> with_point = parse_formatted_number(text, false);
  const std::optional<double> with_comma = parse_formatted_number(text, true);
  if (with_point && with_comma && with_point != with_comma) {
    reject_value(location, key, text,
                 fmt::format("ambiguous between {} and {}, because no coordinate shows the decimal "
                             "mark; remove the thousands separator or add a decimal",
                             *with_point, *with_comma));
  }
  return with_point ? with_point : with_comma;
}

double Record::get_number(std::string_view key, const Interval& range) const {
  std::optional<double> value = find_number(key);
  if (const auto entry = conversions.find(key); value && entry != conversions.end()) {
    // The rounding makes 1.001 Mbit/s exactly 1,001 kbit/s.
    value = parse_number(fmt::format("{:.14g}", *value * entry->second.factor));
  }
  if (!value || !range.contains(*value)) {
    reject_field(key, "expected a number " + describe_range(range));
  }
  return *value;
}

void Record::reject_field(std::string_view key, std::string_view problem) const {
  std::string text(get_text(key));
  if (const auto entry = conversions.find(key); entry != conversions.end())
    text += fmt::format(" {}", entry->second.symbol);
  reject_record_value(key, text, problem);
}

SkippedRecord Record::make_skipped(std::string reason, std::string detail) const {
  std::vector<std::string> names;
  for (const char* key : {"route", "name", "NORAD_CAT_ID", "OBJECT_NAME"}) {
    const std::string_view text = get_unchecked_text(key);
    if (!text.empty()) names.push_back(abbreviate_text(text));
  }
  return {location, fmt::format("{}", fmt::join(names, " ")), std::move(reason), std::move(detail)};
}

}  // namespace skylease::input
