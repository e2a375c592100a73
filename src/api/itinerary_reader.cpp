#include "api/itinerary_reader.hpp"

#include <fmt/format.h>

#include "customer/bookings.hpp"
#include "customer/positions.hpp"
#include "scenario/utc_time.hpp"

namespace skylease::api {
namespace {

using input::TableReader;

constexpr double default_radius_km = 10;
/// A terminal that follows an itinerary is up to one step behind its nominal position.
constexpr double min_radius_km = 1;
constexpr double max_speed_kmh = 40'000;

/// Reads `key` as a UTC time, or `key` with the suffix `_s` as seconds since the cluster's start.
Epoch read_epoch(const ClusterView& view, const TableReader& body, const std::string& key) {
  const std::string seconds_key = key + "_s";
  const bool is_utc = body.has_key(key);
  if (is_utc) body.forbid_keys({seconds_key}, "cannot be combined with " + key);
  if (!is_utc) body.require_keys({seconds_key});
  const Interval range_s{0, std::max(0.0, view.get_time_s()) + to_seconds(max_booking_lead)};
  const UtcTime start = view.get_deployment().scenario.run.start;
  const std::optional<UtcTime> utc_time =
      is_utc ? parse_utc_time(*body.read_string(key)) : std::nullopt;
  if (is_utc && !utc_time) body.reject_key(key, "expected a time such as 2030-01-31T12:00:00Z");
  const Time time = is_utc ? *utc_time - start : *body.read_seconds(seconds_key, {0, 1e12});
  if (!range_s.contains(to_seconds(time))) {
    body.reject_key(
        is_utc ? key : seconds_key,
        fmt::format("expected a time from the cluster's start at {} until {:.0f} s after "
                    "it, which is {} days ahead",
                    format_utc_time(start), range_s.high, max_booking_lead / 24h));
  }
  return get_epoch(time);
}

Vec3 read_point(const TableReader& body, const PopulationSpec* limit) {
  return to_position(customer::to_lat_lon(read_position(body, limit)));
}

std::vector<Waypoint> read_stay(const ClusterView& view, const TableReader& body,
                                const PopulationSpec* limit) {
  body.check_keys(
      {"lat_deg", "lon_deg", "start", "start_s", "end", "end_s", "radius_km", "delay_s"});
  const Vec3 position = read_point(body, limit);
  const Epoch start = read_epoch(view, body, "start");
  const Epoch end = read_epoch(view, body, "end");
  if (end <= start)
    body.reject_key(body.has_key("end") ? "end" : "end_s", "expected a time after the start");
  return {{start, position}, {end, position}};
}

std::vector<Waypoint> read_waypoints(const ClusterView& view, const TableReader& body,
                                     const PopulationSpec* limit) {
  body.check_keys({"waypoints", "radius_km", "delay_s"});
  const toml::array* const array = body.get_node("waypoints")->as_array();
  if (array == nullptr || array->size() < 2 || array->size() > customer::max_waypoint_count ||
      !array->is_array_of_tables()) {
    body.reject_key("waypoints", fmt::format("expected an array of 2 to {} objects",
                                             customer::max_waypoint_count));
  }
  std::vector<Waypoint> waypoints;
  for (const toml::node& element : *array) {
    const TableReader table(*element.as_table(), fmt::format("waypoints[{}].", waypoints.size()),
                            {});
    table.check_keys({"time", "time_s", "lat_deg", "lon_deg"});
    const Waypoint& end =
        waypoints.emplace_back(Waypoint{read_epoch(view, table, "time"), read_point(table, limit)});
    if (waypoints.size() == 1) continue;
    const Waypoint& start = waypoints.end()[-2];
    const char* const time_key = table.has_key("time") ? "time" : "time_s";
    if (end.epoch <= start.epoch)
      table.reject_key(time_key, "expected a time at least 0.1 s after the previous waypoint");
    const double distance_km = get_surface_distance_km(start.position, end.position);
    if (distance_km > customer::max_waypoint_distance_km ||
        distance_km * to_seconds(1h) >
            max_speed_kmh * to_seconds(get_epoch_start(end.epoch - start.epoch))) {
      table.reject_key(
          time_key, fmt::format("the previous waypoint is {:.0f} km away; expected at most {} km "
                                "and {} km/h",
                                distance_km, customer::max_waypoint_distance_km, max_speed_kmh));
    }
  }
  return waypoints;
}

}  // namespace

wire::Itinerary read_itinerary(const ClusterView& view, const TableReader& body,
                               const PopulationSpec* limit) {
  const std::vector<Waypoint> waypoints =
      body.has_key("waypoints") ? read_waypoints(view, body, limit) : read_stay(view, body, limit);
  const double radius_km =
      body.read_number("radius_km", {min_radius_km, customer::max_itinerary_radius_km})
          .value_or(default_radius_km);
  const Duration delay =
      body.read_seconds("delay_s", {0, to_seconds(customer::max_itinerary_delay)})
          .value_or(Duration::zero());
  return customer::encode_itinerary(waypoints, radius_km, delay / epoch_duration);
}

}  // namespace skylease::api
