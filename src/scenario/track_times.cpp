#include "scenario/track_times.hpp"

#include <boost/regex.hpp>

#include "scenario/text_file.hpp"

namespace skylease::input {
namespace {

/// In the year 5138 as seconds, and in 1973 as milliseconds.
constexpr double max_unix_time_s = 1e11;

std::optional<double> parse_time_s(std::string_view text, DateOrder date_order) {
  const std::optional<UtcTime> time = parse_utc_time(text, date_order);
  return time ? std::optional(to_seconds(time->time_since_epoch())) : std::nullopt;
}

std::optional<double> read_time_s(const Record& record, DateOrder date_order) {
  const std::string_view text = record.get_text("time");
  if (text.empty()) return std::nullopt;
  static const boost::regex compact_time(R"(((?:19|20)\d{6})(\d{4})(\d\d)?)");
  if (boost::cmatch match; boost::regex_match(text.begin(), text.end(), match, compact_time)) {
    return parse_time_s(
        match.str(1) + "T" + match.str(2) + (match[3].matched ? match.str(3) : "00"), date_order);
  }
  std::optional<double> time_s = record.find_number("time");
  if (!time_s) return parse_time_s(text, date_order);
  // A Unix time in milliseconds, microseconds or nanoseconds.
  while (*time_s > max_unix_time_s) *time_s /= 1000;
  return time_s;
}

}  // namespace

void read_track_times(std::span<TrackPoint> track, DateOrder date_order) {
  const TrackPoint* ambiguous_point = nullptr;
  for (TrackPoint& point : track) {
    point.time_s = read_time_s(*point.record, date_order);
    if (!point.time_s && read_time_s(*point.record, DateOrder::day_first)) ambiguous_point = &point;
  }
  if (ambiguous_point == nullptr) return;
  std::optional<double> first_offset_s;
  for (TrackPoint& point : track) {
    point.time_s = read_time_s(*point.record, DateOrder::day_first);
    const std::optional<double> other_time_s = read_time_s(*point.record, DateOrder::month_first);
    if (!point.time_s && !other_time_s) continue;
    if (point.time_s && other_time_s) {
      const double offset_s = std::round(*point.time_s - *other_time_s);
      if (!first_offset_s) first_offset_s = offset_s;
      if (offset_s == first_offset_s) continue;
    }
    const Record& record = *ambiguous_point->record;
    reject_value(record.location, "time", record.get_text("time"),
                 "the order of day and month is ambiguous; write YYYY-MM-DD");
  }
}

}  // namespace skylease::input
