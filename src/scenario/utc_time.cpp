#include "scenario/utc_time.hpp"

#include <date/date.h>
#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/regex.hpp>
#include <charconv>
#include <sstream>

#include "scenario/text_file.hpp"

namespace skylease {
namespace {

constexpr std::size_t max_time_length = 100;

/// Returns 0 for a group that did not match.
int parse_group(const boost::ssub_match& group) { return group.matched ? std::stoi(group) : 0; }

/// `date` has `-` between its parts. Returns null if it has no known form, or is ambiguous.
const char* find_date_format(const std::string& date, DateOrder order) {
  // A shorter year would let 18-11-24 pass as a date of the first century.
  static const std::pair<boost::regex, const char*> formats[] = {
      {boost::regex(R"(\d{4}-\d\d?-\d\d?)"), "%Y-%m-%d"},
      {boost::regex(R"(\d{4}-\d{3})"), "%Y-%j"},
      {boost::regex(R"(\d{4}-[A-Z]+-\d\d?)"), "%Y-%b-%d"},
      {boost::regex(R"(\d\d?-[A-Z]+-\d{4})"), "%d-%b-%Y"},
      {boost::regex(R"([A-Z]+-\d\d?-\d{4})"), "%b-%d-%Y"},
      {boost::regex(R"(0?(\d\d?)-0?\1-\d{4})"), "%d-%m-%Y"}};
  for (const auto& [pattern, format] : formats) {
    if (boost::regex_match(date, pattern)) return format;
  }
  static const boost::regex year_last(R"(\d\d?-\d\d?-\d{4})");
  if (order == DateOrder::unknown || !boost::regex_match(date, year_last)) return nullptr;
  return order == DateOrder::day_first ? "%d-%m-%Y" : "%m-%d-%Y";
}

std::optional<date::sys_days> parse_date(const std::string& text, DateOrder order) {
  // No country writes the month first with points.
  if (text.find('.') != std::string::npos) order = DateOrder::day_first;
  if (order == DateOrder::unknown) order = find_date_order(text);
  static const boost::regex separator(R"((?:(?<=\d)(?:ST|ND|RD|TH))?[-/., ]+)");
  const std::string normalized = boost::regex_replace(text, separator, "-");
  const char* const format = find_date_format(normalized, order);
  std::istringstream stream(normalized);
  date::sys_days day;
  if (format == nullptr || !date::from_stream(stream, format, day)) return std::nullopt;
  // The library wraps a day of the year that does not exist.
  if (std::string_view(format) == "%Y-%j" && date::format(format, day) != normalized)
    return std::nullopt;
  return day;
}

/// Returns the time since midnight UTC.
std::optional<Duration> parse_time_of_day(const std::string& text) {
  static const boost::regex pattern(
      R"(([01]?\d|2[0-3]):([0-5]\d)(?::([0-5]\d)(?:[.,](\d+))?)? ?([AP]M)?)"
      R"( ?(?:Z|UTC|GMT)?(?:([-+])([01]?\d|2[0-3])(?::?([0-5]\d))?)?)");
  boost::smatch match;
  if (!boost::regex_match(text, match, pattern)) return std::nullopt;
  int hour = parse_group(match[1]);
  if (match[5].matched) {
    if (hour > 12) return std::nullopt;
    hour = hour % 12 + (match[5] == "PM" ? 12 : 0);
  }
  const Duration fraction = 1us * std::stoi((match.str(4) + "000000").substr(0, 6));
  const Duration offset = 1h * parse_group(match[7]) + 1min * parse_group(match[8]);
  return 1h * hour + 1min * parse_group(match[2]) + 1s * parse_group(match[3]) + fraction +
         (match[6] == "-" ? offset : -offset);
}

}  // namespace

DateOrder find_date_order(std::string_view text) {
  static const boost::regex pattern(R"((\d\d?)[-/](\d\d?)[-/]\d{4}.*)");
  const std::string date(text.substr(0, max_time_length));
  boost::smatch match;
  if (!boost::regex_match(date, match, pattern)) return DateOrder::unknown;
  const bool is_first_a_day = parse_group(match[1]) > 12;
  const bool is_second_a_day = parse_group(match[2]) > 12;
  if (is_first_a_day == is_second_a_day) return DateOrder::unknown;
  return is_first_a_day ? DateOrder::day_first : DateOrder::month_first;
}

std::optional<UtcTime> parse_utc_time(std::string_view text, DateOrder order) {
  if (text.size() > max_time_length) return std::nullopt;
  static const boost::regex basic_format(R"(^(\d{4})(\d\d)(\d\d)T(\d\d)(\d\d)(\d\d))");
  const std::string normalized = boost::regex_replace(
      boost::to_upper_copy(input::normalize_typography(text)), basic_format, "$1-$2-$3T$4:$5:$6");
  static const boost::regex date_and_time(
      R"((?:(?:MON|TUE|WED|THU|FRI|SAT|SUN)[A-Z]*,? )?([^:]+?)(?:(?:T|,? +)(\d\d?:.*))?)");
  boost::smatch match;
  if (!boost::regex_match(normalized, match, date_and_time)) return std::nullopt;
  const std::optional<date::sys_days> day = parse_date(match[1], order);
  const std::optional<Duration> time = match[2].matched ? parse_time_of_day(match[2]) : Duration();
  return day && time ? std::optional<UtcTime>(*day + *time) : std::nullopt;
}

std::string format_utc_time(UtcTime time) {
  // `date::format` constructs a stream, which would be most of the time of a CSV of outages.
  const auto day = std::chrono::floor<std::chrono::days>(time);
  const std::chrono::year_month_day date(day);
  const std::chrono::hh_mm_ss clock(time - day);
  const auto fraction_us = clock.subseconds().count();
  return fmt::format("{:04}-{:02}-{:02}T{:02}:{:02}:{:02}{}Z", static_cast<int>(date.year()),
                     static_cast<unsigned>(date.month()), static_cast<unsigned>(date.day()),
                     clock.hours().count(), clock.minutes().count(), clock.seconds().count(),
                     fraction_us == 0 ? "" : fmt::format(".{:06}", fraction_us));
}

std::optional<Time> parse_relative_time(std::string_view text, UtcTime start) {
  constexpr double max_seconds = 1e10;
  if (const std::optional<UtcTime> instant = parse_utc_time(text)) return *instant - start;
  const char* const end = text.data() + text.size();
  double seconds = max_seconds;
  const bool is_number = std::from_chars(text.data(), end, seconds).ptr == end;
  if (is_number && std::abs(seconds) < max_seconds) return from_seconds(seconds);
  return std::nullopt;
}

}  // namespace skylease
