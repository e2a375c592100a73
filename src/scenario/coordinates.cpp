#include "scenario/coordinates.hpp"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <boost/regex.hpp>

namespace skylease::input {
namespace {

constexpr std::size_t max_position_length = 100;

/// Returns upper-case `text` with a decimal point, and with a space for each unit symbol.
std::string normalize_angle(std::string_view text) {
  std::string angle = normalize_typography(text);
  // After `d` and `m`, a lower-case `s` means seconds, not south.
  static const boost::regex letter_units(R"((\d)d ?([\d.,]+)m(?: ?([\d.,]+)s)?)");
  angle = boost::to_upper_copy(boost::regex_replace(angle, letter_units, "$1 $2 $3"));
  for (const char* unit :
       {"°", "º", "˚", "DEGREES", "DEG", "′", "″", "’", "”", "´", "'", "\"", ":"}) {
    boost::replace_all(angle, unit, " ");
  }
  std::ranges::replace(angle, ',', '.');
  return angle;
}

std::optional<double> parse_sexagesimal(std::string_view text, Axis axis) {
  static const boost::regex pattern(R"(([-+NSEW]?) *(\d{1,3}(?:\.\d+)?))"
                                    R"((?:[ -]+([0-5]?\d(?:\.\d+)?))?)"
                                    R"((?:[ -]+([0-5]?\d(?:\.\d+)?|60(?:\.0+)?))? *([NSEW]?))");
  const std::string angle = normalize_angle(text);
  boost::smatch match;
  if (!boost::regex_match(angle, match, pattern)) return std::nullopt;
  if (match[4].matched && !match[3].matched) return std::nullopt;
  double angle_deg = 0;
  double divisor = 1;
  for (int part = 2; part <= 4 && match[part].matched; ++part, divisor *= 60) {
    // Only the last part can have a fraction.
    if (boost::contains(match.str(part - 1), ".")) return std::nullopt;
    angle_deg += parse_number(match.str(part)).value_or(0) / divisor;
  }
  const std::string sign = match.str(1) + match.str(5);
  if (sign.empty() || sign == "+" || sign == (axis == Axis::latitude ? "N" : "E")) return angle_deg;
  if (sign == "-" || sign == (axis == Axis::latitude ? "S" : "W")) return -angle_deg;
  return std::nullopt;
}

std::optional<LatLon> parse_pair(std::string_view latitude, std::string_view longitude) {
  const std::optional<double> lat_deg = parse_coordinate(latitude, Axis::latitude);
  const std::optional<double> lon_deg = parse_coordinate(longitude, Axis::longitude);
  return lat_deg && lon_deg ? std::optional(LatLon{*lat_deg, *lon_deg}) : std::nullopt;
}

/// Parses a latitude followed by a longitude, or a point in well-known text (WKT).
std::optional<LatLon> parse_position(std::string_view text) {
  if (text.size() > max_position_length) return std::nullopt;
  const std::string position = normalize_typography(text);
  boost::smatch match;
  static const boost::regex wkt_point(R"(POINT ?Z? ?\( ?(\S+) ([^ )]+)[^)]*\))",
                                      boost::regex::icase);
  if (boost::regex_match(position, match, wkt_point)) return parse_pair(match.str(2), match.str(1));
  static const boost::regex pair(R"(\(?(?|([^;/]+)[;/]([^;/]+?)|(.+[NS]),?(.+[EW]))"
                                 R"(|([NS].+?),? ?([EW].+?)|(.+), (.+?)|([^,]+),([^,]+?))"
                                 R"(|(\S+) +(\S+?))\)?)");
  if (boost::regex_match(position, match, pair)) return parse_pair(match.str(1), match.str(2));
  return std::nullopt;
}

double read_coordinate(const Record& record, std::string_view key, Axis axis) {
  const std::optional<double> angle_deg = parse_coordinate(record.get_text(key), axis);
  if (!angle_deg)
    record.reject_field(key, "expected degrees " + describe_range(get_range_deg(axis)));
  return *angle_deg;
}

}  // namespace

std::optional<double> parse_coordinate(std::string_view text, Axis axis) {
  if (text.size() > max_position_length) return std::nullopt;
  std::optional<double> angle_deg = parse_formatted_number(text, boost::contains(text, ","));
  if (!angle_deg) angle_deg = parse_sexagesimal(text, axis);
  return angle_deg && get_range_deg(axis).contains(*angle_deg) ? angle_deg : std::nullopt;
}

LatLon read_position(const Record& record) {
  if (!record.get_text("lat").empty() || !record.get_text("lon").empty()) {
    return {read_coordinate(record, "lat", Axis::latitude),
            read_coordinate(record, "lon", Axis::longitude)};
  }
  if (record.get_text("position").empty()) throw RecordError("has no coordinates", "");
  const std::optional<LatLon> position = parse_position(record.get_text("position"));
  if (!position) {
    record.reject_field("position",
                        "expected the text \"LATITUDE, LONGITUDE\", or the fields lat and lon");
  }
  return *position;
}

}  // namespace skylease::input
