#include "scenario/element_file.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/regex.hpp>

#include "scenario/element_formats.hpp"
#include "scenario/utc_time.hpp"

namespace skylease {
namespace {

using namespace input;

constexpr Interval angle_range_deg{-360, 360};

constexpr std::size_t max_set_count = 500'000;

void read_records(const TextFile& file, RecordList& records) {
  if (file.is_json()) return read_omm_json_records(file, records);
  if (file.get_first_character() == '<') return read_omm_xml_records(file, records);
  for (std::size_t line = 1; line <= std::min(file.get_line_count(), max_malformed_count); ++line) {
    if (is_omm_kvn_line(file.get_line(line))) return read_omm_kvn_records(file, records);
    if (is_tle_line(file.get_line(line))) return read_tle_records(file, records);
  }
  read_omm_csv_records(file, records);
}

/// Elements of another theory, frame or time scale would propagate to a wrong position silently.
void check_conventions(const Record& record) {
  const auto reject_convention = [&](std::string_view key, std::string_view expected) {
    throw RecordError("is not an SGP4 element set",
                      fmt::format("{} = \"{}\": expected {}", key,
                                  abbreviate_text(record.get_text(key)), expected));
  };
  const auto require_value = [&](std::string_view key, std::string_view expected) {
    const std::string_view text = record.get_text(key);
    if (!text.empty() && !boost::iends_with(text, expected)) reject_convention(key, expected);
  };
  require_value("MEAN_ELEMENT_THEORY", "SGP4");
  require_value("CENTER_NAME", "EARTH");
  require_value("REF_FRAME", "TEME");
  require_value("TIME_SYSTEM", "UTC");
  const std::optional<double> type = record.find_number("EPHEMERIS_TYPE");
  if (!type) require_value("EPHEMERIS_TYPE", "SGP4");
  if (type > 3) reject_convention("EPHEMERIS_TYPE", "0 to 3; ephemeris type 4 is SGP4-XP");
}

UtcTime parse_epoch(const Record& record, DateOrder date_order) {
  const std::string_view text = record.get_text("EPOCH");
  const std::optional<UtcTime> epoch = parse_utc_time(text, date_order);
  if (!epoch && parse_utc_time(text, DateOrder::day_first))
    record.reject_field("EPOCH", "the order of day and month is ambiguous; write YYYY-MM-DD");
  // A spreadsheet can drop the seconds, in which a satellite moves up to 450 km.
  static const boost::regex seconds(R"(:\d\d:\d\d|[Tt]\d{6})");
  if (!epoch || !boost::regex_search(normalize_typography(text), seconds))
    record.reject_field("EPOCH", "expected a time with seconds, such as 2024-11-18T12:00:00.5");
  return *epoch;
}

std::optional<UtcTime> parse_decay_time(const Record& record, DateOrder date_order) {
  const std::string_view text = record.get_text("DECAY_DATE");
  const std::optional<UtcTime> time = parse_utc_time(text, date_order);
  // Exports write an absent date as `None`, `NaT`, `0000-00-00`, `-1` or day 0 of January 1900.
  static const boost::regex placeholder(
      R"([^1-9]*|-1|(1900\D0?1\D00?|(0?1\D00?|00?\D0?1)\D1900)(\D[^1-9]*)?)");
  if (!time && !boost::regex_match(text.begin(), text.end(), placeholder))
    record.reject_field("DECAY_DATE", "expected an unambiguous date such as 2024-11-18");
  return time;
}

ElementSet parse_elements(const Record& record, DateOrder date_order) {
  const double catalog_id = record.get_number("NORAD_CAT_ID", {0, 999'999'999});
  if (catalog_id != std::floor(catalog_id))
    record.reject_field("NORAD_CAT_ID", "expected an integer");
  return {.catalog_id = static_cast<std::uint64_t>(catalog_id),
          .epoch = parse_epoch(record, date_order),
          .mean_motion_rev_per_day = record.get_number("MEAN_MOTION", {0.001, 20}),
          .eccentricity = record.get_number("ECCENTRICITY", {0, 1}),
          .inclination_deg = record.get_number("INCLINATION", {0, 180}),
          .raan_deg = record.get_number("RA_OF_ASC_NODE", angle_range_deg),
          .argument_of_perigee_deg = record.get_number("ARG_OF_PERICENTER", angle_range_deg),
          .mean_anomaly_deg = record.get_number("MEAN_ANOMALY", angle_range_deg),
          .bstar = record.get_number("BSTAR", {-1000, 1000})};
}

bool is_debris(const Record& record) {
  const std::string_view type = record.get_text("OBJECT_TYPE");
  const std::string name = fmt::format("{} ", record.get_text("OBJECT_NAME"));
  return boost::iequals(type, "DEBRIS") || boost::iequals(type, "ROCKET BODY") ||
         boost::icontains(name, " DEB ") || boost::icontains(name, " R/B");
}

}  // namespace

std::vector<ElementRecord> read_element_file(const std::filesystem::path& path,
                                             std::vector<SkippedRecord>& skipped) {
  const TextFile file = read_text_file(path);
  const std::size_t first_skipped_index = skipped.size();
  RecordList records(file, max_set_count, skipped);
  read_records(file, records);
  const DateOrder date_order = infer_date_order(records.get_records(), "EPOCH");
  std::vector<ElementRecord> element_records;
  for (const Record& record : records.get_records()) {
    try {
      check_conventions(record);
      const ElementSet elements = parse_elements(record, date_order);
      element_records.push_back({.location = record.location,
                                 .name = normalize_typography(record.get_text("OBJECT_NAME")),
                                 .elements = elements,
                                 .is_debris = is_debris(record),
                                 .decay_time = parse_decay_time(record, date_order)});
    } catch (const RecordError& error) {
      records.skip_record(record.make_skipped(error));
    }
  }
  if (element_records.empty()) {
    const std::string summary =
        summarize_skipped_records(std::span(skipped).subspan(first_skipped_index), 1);
    reject_input(file.format_location(1),
                 trim_text(fmt::format(
                     "found no usable TLE or OMM element set; the file starts with \"{}\"\n{}",
                     abbreviate_text(trim_text(file.get_text())), summary)));
  }
  return element_records;
}

}  // namespace skylease
