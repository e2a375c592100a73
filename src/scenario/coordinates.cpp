#include "scenario/coordinates.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string.hpp>
#include <boost/regex.hpp>

namespace skylease::input {
namespace {

constexpr std::size_t max_position_length = 100;

/// Returns upper-case `text` with a decimal point, and with a space for each unit symbol.
std::string normalize_angle(std::string_view text) {
  std::string angle = normalize_typography(text);
  // After `d` and `m`, a lower-case `s` means seconds, not south.
  static const boost::regex letter_units(R"((\d) ?d ?([\d.,]+) ?m(?: ?([\d.,]+) ?s)?)");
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

struct AngleTexts {
  std::string latitude;
  std::string longitude;
  /// `41 8,61` is either 41 and 8.61, or 41°8' and 61.
  bool is_ambiguous = false;
};

/// Splits a latitude followed by a longitude, or a point in well-known text (WKT).
std::optional<AngleTexts> split_position(std::string_view text) {
  if (text.empty() || text.size() > max_position_length) return std::nullopt;
  const std::string position = normalize_typography(text);
  boost::smatch match;
  static const boost::regex wkt_point(R"(POINT ?Z? ?\( ?(\S+) ([^ )]+)[^)]*\))",
                                      boost::regex::icase);
  if (boost::regex_match(position, match, wkt_point)) return AngleTexts{match[2], match[1]};
  // Minutes have no sign and are below 60.
  static const boost::regex spaced_pair(
      R"(\(?([-+]?\d+(?:,\d+)?(?:°)?) +([-+]?\d+(?:,\d+)?(?:°)?)\)?)");
  static const boost::regex minutes(R"([0-5]?\d(,\d+)?(?:°)?)");
  if (boost::regex_match(position, match, spaced_pair)) {
    return AngleTexts{
        match[1], match[2],
        std::ranges::count(position, ',') == 1 && boost::regex_match(match.str(2), minutes)};
  }
  static const boost::regex pair(R"(\(?(?|([^;/]+)[;/]([^;/]+?)|(.+[NS]),?(.+[EW]))"
                                 R"(|([NS].+?),? ?([EW].+?)|(.+), (.+?)|([^,]+),([^,]+?))"
                                 R"(|(\S+) +(\S+?))\)?)");
  if (boost::regex_match(position, match, pair)) return AngleTexts{match[1], match[2]};
  return std::nullopt;
}

/// `latitude_axis` is `Axis::longitude` to accept a latitude in the wider range of longitudes.
std::optional<LatLon> parse_pair(const std::optional<AngleTexts>& texts, Axis latitude_axis) {
  if (!texts) return std::nullopt;
  const std::optional<double> lat_deg = parse_coordinate(texts->latitude, latitude_axis);
  const std::optional<double> lon_deg = parse_coordinate(texts->longitude, Axis::longitude);
  return lat_deg && lon_deg ? std::optional(LatLon{*lat_deg, *lon_deg}) : std::nullopt;
}

AngleTexts get_axis_texts(const Record& record) {
  return {std::string(record.get_text("lat")), std::string(record.get_text("lon"))};
}

bool uses_axes(const Record& record) {
  if (record.get_text("lat").empty() && record.get_text("lon").empty()) return false;
  return !record.has_uncertain_axes ||
         !parse_pair(split_position(record.get_text("position")), Axis::latitude);
}

std::optional<AngleTexts> find_angle_texts(const Record& record) {
  return uses_axes(record) ? get_axis_texts(record) : split_position(record.get_text("position"));
}

void check_uncertain_axes(const Record& record, const LatLon& position) {
  // One of the two can be rounded.
  constexpr double max_difference_km = 1;
  const std::optional<LatLon> axes = parse_pair(get_axis_texts(record), Axis::latitude);
  if (!axes ||
      get_surface_distance_km(to_direction(*axes), to_direction(position)) <= max_difference_km)
    return;
  reject_value(record.location, "position", record.get_text("position"),
               fmt::format("ambiguous, because other fields give {}, {}; set columns.position, or "
                           "columns.lat and columns.lon",
                           axes->lat_deg, axes->lon_deg));
}

std::ptrdiff_t count_comma_majority(std::string_view angle) {
  return std::ranges::count(angle, ',') - std::ranges::count(angle, '.');
}

/// Returns `angle_deg`, which was parsed from `angle_text`, with the sign that the hemisphere field
/// of `axis` gives it.
double apply_hemisphere(const Record& record, Axis axis, double angle_deg,
                        std::string_view angle_text) {
  const auto [key, positive_name, negative_name] =
      axis == Axis::latitude ? std::array{"lat_hemisphere", "North", "South"}
                             : std::array{"lon_hemisphere", "East", "West"};
  const std::string_view text = record.get_unchecked_text(key);
  const auto is_spelling = [&](const std::string& name) {
    return std::ranges::any_of(
        std::array{name.substr(0, 1), name.substr(0, 1) + ".", name, name + "ern"},
        [&](const std::string& spelling) { return boost::iequals(text, spelling); });
  };
  const bool is_letter = text.size() == 1 && boost::all(text, boost::is_alpha());
  if (text.empty() || (record.has_uncertain_hemispheres && !is_letter &&
                       !is_spelling(positive_name) && !is_spelling(negative_name)))
    return angle_deg;
  record.get_text(key);  // Throws if the field is ambiguous.
  if (is_spelling(positive_name) && angle_deg >= 0) return angle_deg;
  const std::string_view positive_letter(positive_name, 1);
  angle_text = trim_text(angle_text);
  const bool states_positive = boost::istarts_with(angle_text, positive_letter) ||
                               boost::iends_with(angle_text, positive_letter) ||
                               boost::icontains(angle_text, positive_name);
  if (is_spelling(negative_name) && !states_positive &&
      get_range_deg(axis).contains(-std::abs(angle_deg)))
    return -std::abs(angle_deg);
  record.reject_field(key, fmt::format("expected {:.1} or {:.1}, consistent with the angle {}",
                                       positive_name, negative_name, angle_deg));
}

double read_coordinate(const Record& record, std::string_view key, Axis axis) {
  const std::optional<double> angle_deg = parse_coordinate(record.get_text(key), axis);
  if (!angle_deg)
    record.reject_field(key, "expected degrees " + describe_range(get_range_deg(axis)));
  return apply_hemisphere(record, axis, *angle_deg, record.get_text(key));
}

}  // namespace

std::optional<double> parse_coordinate(std::string_view text, Axis axis) {
  if (text.size() > max_position_length) return std::nullopt;
  std::optional<double> angle_deg = parse_formatted_number(text, boost::contains(text, ","));
  if (!angle_deg) angle_deg = parse_sexagesimal(text, axis);
  return angle_deg && get_range_deg(axis).contains(*angle_deg) ? angle_deg : std::nullopt;
}

bool is_number_or_angle(std::string_view text) {
  return parse_formatted_number(text, false) || parse_coordinate(text, Axis::latitude) ||
         parse_coordinate(text, Axis::longitude);
}

bool is_position_text(std::string_view text) {
  const std::optional<AngleTexts> texts = split_position(text);
  return parse_pair(texts, Axis::latitude) || parse_pair(texts, Axis::longitude);
}

LatLon read_position(const Record& record) {
  if (uses_axes(record)) {
    return {read_coordinate(record, "lat", Axis::latitude),
            read_coordinate(record, "lon", Axis::longitude)};
  }
  if (record.get_text("position").empty()) throw RecordError("has no coordinates", "");
  const std::optional<AngleTexts> texts = split_position(record.get_text("position"));
  if (texts && texts->is_ambiguous) {
    record.reject_field("position",
                        "ambiguous, because the comma can be a decimal mark or a separator; write "
                        "\"LATITUDE; LONGITUDE\"");
  }
  const std::optional<LatLon> position = parse_pair(texts, Axis::latitude);
  if (!position) {
    record.reject_field("position",
                        "expected the text \"LATITUDE, LONGITUDE\", or the fields lat and lon");
  }
  const LatLon signed_position{
      apply_hemisphere(record, Axis::latitude, position->lat_deg, texts->latitude),
      apply_hemisphere(record, Axis::longitude, position->lon_deg, texts->longitude)};
  check_uncertain_axes(record, signed_position);
  return signed_position;
}

std::optional<LatLon> find_unchecked_position(const Record& record) {
  return parse_pair(find_angle_texts(record), Axis::longitude);
}

std::optional<bool> infer_decimal_comma(std::span<const Column> columns,
                                        std::span<const Record> records) {
  // A point before exactly three digits can separate thousands.
  static const boost::regex decimal_point(R"(\d\.(?!\d{3}\b)\d)");
  std::ptrdiff_t comma_majority = 0;
  for (const Column& column : columns) {
    for (const Record& record : records) {
      const std::string_view text = record.get_unchecked_text(column.key);
      if (column.is_small_number) {
        comma_majority += count_comma_majority(text);
      } else if (column.is_position) {
        if (uses_axes(record) || !is_position_text(text)) continue;
        const std::optional<AngleTexts> texts = split_position(text);
        if (texts) comma_majority += count_comma_majority(texts->latitude + texts->longitude);
      } else if (column.is_required &&
                 boost::regex_search(text.begin(), text.end(), decimal_point)) {
        --comma_majority;
      }
    }
  }
  return comma_majority == 0 ? std::nullopt : std::optional(comma_majority > 0);
}

}  // namespace skylease::input
