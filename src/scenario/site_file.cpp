#include "scenario/site_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "scenario/coordinates.hpp"
#include "scenario/delimited_file.hpp"
#include "scenario/geojson_geometry.hpp"
#include "scenario/names.hpp"
#include "scenario/quantities.hpp"
#include "scenario/track_times.hpp"

namespace skylease::input {
namespace {

/// A GeoNames table has no header or quoting: 19 tab-separated fields, the first a number.
bool is_geonames_table(const TextFile& file) {
  const std::string_view line = file.get_line(1);
  return std::ranges::count(line, '\t') == 18 && parse_number(line.substr(0, line.find('\t')));
}

void apply_geonames_indexes(std::span<Column> columns) {
  const std::map<std::string, std::size_t> indexes = {
      {"name", 2}, {"lat", 4}, {"lon", 5}, {"weight", 14}};
  for (Column& column : columns) {
    if (!column.index && indexes.contains(column.key)) column.index = indexes.at(column.key);
  }
}

[[noreturn]] void reject_missing_header(const TextFile& file, std::span<const Column> columns) {
  std::vector<std::string> descriptions;
  for (const Column& column : columns) {
    if (!column.is_required) continue;
    std::vector<std::string> names = column.names;
    std::ranges::copy(column.fallback_names, std::back_inserter(names));
    descriptions.push_back(column.index
                               ? fmt::format("{} (index {})", column.key, *column.index)
                               : fmt::format("{} (named {})", column.key, fmt::join(names, ", ")));
  }
  reject_input(
      file.format_location(1),
      fmt::format("no row has the columns {}; set `columns` to their names or indexes from 0; the "
                  "file starts with \"{}\"",
                  fmt::join(descriptions, " and "), abbreviate_text(trim_text(file.get_text()))));
}

/// Returns `columns` in which those that are named by `keys` are required.
std::vector<Column> require_columns(std::vector<Column> columns,
                                    std::initializer_list<std::string_view> keys) {
  for (Column& column : columns) column.is_required |= std::ranges::count(keys, column.key) > 0;
  return columns;
}

void read_table_records(const TextFile& file, std::vector<Column> columns, RecordList& records) {
  const bool is_geonames = is_geonames_table(file);
  if (is_geonames) apply_geonames_indexes(columns);
  std::vector<ColumnSet> column_sets = {require_columns(columns, {"lat", "lon"}),
                                        require_columns(columns, {"position"})};
  if (!read_delimited_records(file, column_sets, records, is_geonames ? no_quote : '"')) {
    const bool selects_position =
        std::ranges::find(columns, true, &Column::is_position)->is_required;
    reject_missing_header(file, selects_position ? column_sets.back() : column_sets.front());
  }
}

/// Adds GeoJSON objects to `sites`, and other objects to `records`.
void read_json_records(const TextFile& file, std::span<const Column> columns, RecordList& records,
                       SiteList& sites) {
  JsonRecordFactory factory(columns, records);
  const auto classify_object = [&](const nlohmann::json& object) {
    return is_geojson_object(object) ? RecordEvidence::own_coordinates
                                     : factory.classify_object(object);
  };
  const auto add_object = [&](const std::string& location, const nlohmann::json& object) {
    if (is_geojson_object(object)) return add_geojson_object(location, object, factory, sites);
    records.add_record(factory.make_record(location, object));
  };
  visit_json_objects(file, records, classify_object, add_object);
  factory.set_decimal_marks();
  for (const Column& column : columns) {
    if (!column.is_required || column.is_small_number) continue;
    if (column.index) {
      reject_value(file.get_name(), "columns." + column.key, std::to_string(*column.index),
                   "expected the name of a JSON property");
    }
    if (!factory.has_found_column(column.key)) {
      reject_input(file.get_name(), fmt::format("no record has a property named {}; set columns.{}",
                                                fmt::join(column.names, " or "), column.key));
    }
  }
}

/// With `has_routes`, records with the same `route` field are the points of one line, in file
/// order. Returns the first point of a line whose time is unreadable.
std::optional<SkippedRecord> add_records(std::span<Record> records, bool has_routes,
                                         SiteList& sites) {
  const DateOrder date_order = infer_date_order(records, "time");
  std::vector<std::vector<TrackPoint>> tracks;
  std::map<std::string_view, std::size_t> index_by_route;
  for (Record& record : records) {
    if (const auto position = find_unchecked_position(record)) sites.count_position(*position);
    LatLon position;
    try {
      position = read_position(record);
      if (has_routes) forbid_placeholder(record, "route");
    } catch (const RecordError& error) {
      sites.skip_record(record, error);
      continue;
    }
    if (!has_routes || record.get_text("route").empty()) {
      sites.add_point(std::make_shared<Record>(std::move(record)), position);
      continue;
    }
    const auto [entry, is_new] = index_by_route.emplace(record.get_text("route"), tracks.size());
    if (is_new) tracks.emplace_back();
    tracks[entry->second].push_back({&record, position});
  }
  std::optional<SkippedRecord> first_unreadable_time;
  for (std::vector<TrackPoint>& track : tracks) {
    read_track_times(track, date_order);
    for (const TrackPoint& point : track) {
      const std::string_view text = point.record->get_text("time");
      if (!first_unreadable_time && !point.time_s && !text.empty())
        first_unreadable_time = point.record->make_skipped("", abbreviate_text(text));
    }
    sites.add_track(std::make_shared<Record>(*track.front().record), track);
  }
  return first_unreadable_time;
}

std::optional<SkippedRecord> find_filter_reason(const SiteFilter& filter, const Feature& feature) {
  const auto skip_outside = [&](const char* key, const Interval& range, double value) {
    return feature.record->make_skipped(
        fmt::format("is outside filter.{} = [{}, {}]", key, range.low, range.high),
        fmt::format("{}", value));
  };
  for (const auto& [lat_deg, lon_deg] : feature.points) {
    if (!filter.lat_deg.contains(lat_deg)) return skip_outside("lat_deg", filter.lat_deg, lat_deg);
    if (!filter.lon_deg.contains(lon_deg) && !filter.lon_deg.contains(lon_deg + 360) &&
        !filter.lon_deg.contains(lon_deg - 360)) {
      return skip_outside("lon_deg", filter.lon_deg, lon_deg);
    }
  }
  if (!filter.weight.contains(feature.weight))
    return skip_outside("weight", filter.weight, feature.weight);
  return std::nullopt;
}

}  // namespace

std::vector<Column> make_site_columns() {
  const auto make_axis_column = [](const char* key, std::vector<std::string> names,
                                   const char* fallback_name, const std::string& direction) {
    return Column{.key = key,
                  .names = std::move(names),
                  .fallback_names = {fallback_name},
                  .qualifiers = {"decimal", "degrees", "deg", "dec", "dms", "dd", "wgs84", "gps",
                                 "°", direction, direction.substr(0, 1)},
                  .is_small_number = true};
  };
  const auto make_hemisphere_column = [](const std::string& axis_key, const std::string& axis_name,
                                         std::vector<std::string> names) {
    for (const char* suffix : {"_hemisphere", "_direction", "_dir", "_ref"})
      names.insert(names.end(), {axis_key + suffix, axis_name + suffix});
    return Column{.key = axis_key + "_hemisphere",
                  .names = std::move(names),
                  .qualifiers = {axis_name, axis_key, "gps", "indicator"}};
  };
  return {make_axis_column("lat", {"lat_deg", "lat", "latitude", "latitude_deg"}, "y", "north"),
          make_axis_column("lon", {"lon_deg", "lon", "longitude", "longitude_deg", "lng", "long"},
                           "x", "east"),
          make_hemisphere_column("lat", "latitude", {"n/s", "north/south"}),
          make_hemisphere_column("lon", "longitude", {"e/w", "east/west"}),
          {.key = "position",
           .names = {"lat_lon", "lat_lng", "lat_long", "coordinates", "position", "wkt", "geometry",
                     "location"},
           .is_position = true},
          {.key = "name",
           .names = {"name", "site", "station"},
           .fallback_names = {"city", "town", "place", "customer"}},
          {.key = "weight",
           .names = {"weight", "population", "pop_max", "pop", "subscribers", "users"},
           .qualifiers = {"#", "total", "estimated", "estimate", "est", "census"},
           .is_number = true},
          make_downlink_column("min_rate_kbps", {"min", "minimum", "cir"}),
          make_downlink_column("max_rate_kbps", {"max", "maximum", "mir"}),
          make_uplink_column("min_uplink_kbps", {"min", "minimum", "cir"}),
          make_uplink_column("max_uplink_kbps", {"max", "maximum", "mir"}),
          {.key = "priority", .names = {"priority"}, .is_number = true},
          {.key = "share_weight", .names = {"share_weight", "weight"}, .is_number = true},
          {.key = "terminal_type", .names = {"terminal_type"}},
          {.key = "zone", .names = {"zone"}},
          make_quantity_column("capacity_gbps", {"capacity"}),
          make_quantity_column("radius_km", {"radius", "range"}),
          {.key = "route", .names = {"route", "route_id"}},
          {.key = "time",
           .names = {"time", "time_s", "timestamp", "date_time", "base_date_time"},
           .qualifiers = {"utc"}}};
}

SiteFile read_site_file(const TextFile& file, std::span<const Column> columns,
                        std::vector<SkippedRecord>& skipped,
                        const PointListPredicate& is_point_list) {
  RecordList records(file, max_site_record_count, skipped);
  SiteList sites;
  if (file.is_json()) {
    read_json_records(file, columns, records, sites);
  } else {
    read_table_records(file, {columns.begin(), columns.end()}, records);
  }
  const std::span<Record> rows = records.get_records();
  const bool has_routes =
      !is_point_list || !is_point_list(rows, rows.size() + records.get_malformed_count());
  std::optional<SkippedRecord> first_unreadable_time = add_records(rows, has_routes, sites);
  return {sites.take_features(file, skipped), records.get_unused_numeric_fields(),
          records.get_malformed_count() + sites.get_unusable_count(),
          std::move(first_unreadable_time)};
}

bool has_field(std::span<const Feature> features, std::string_view key) {
  return std::ranges::any_of(features, [&](const Feature& feature) {
    return feature.record->ambiguities.contains(key) || !feature.record->get_text(key).empty();
  });
}

void parse_weights(std::vector<Feature>& features, std::vector<SkippedRecord>& skipped,
                   double default_weight) {
  if (!has_field(features, "weight")) return;
  std::vector<Feature> weighted;
  weighted.reserve(features.size());
  for (Feature& feature : features) {
    const Record& record = *feature.record;
    try {
      feature.weight = record.get_text("weight").empty()
                           ? default_weight
                           : record.get_number("weight", weight_range);
      weighted.push_back(std::move(feature));
    } catch (const RecordError& error) {
      skipped.push_back(record.make_skipped(error));
    }
  }
  features = std::move(weighted);
}

void apply_site_filter(const SiteFilter& filter, std::vector<Feature>& features,
                       std::vector<SkippedRecord>& skipped) {
  std::erase_if(features, [&](const Feature& feature) {
    const std::optional<SkippedRecord> reason = find_filter_reason(filter, feature);
    if (reason) skipped.push_back(*reason);
    return reason.has_value();
  });
  if (!filter.max_count || features.size() <= *filter.max_count) return;
  std::ranges::stable_sort(features, std::greater(), &Feature::weight);
  const std::string reason = fmt::format("is beyond filter.max_count = {}", *filter.max_count);
  for (const Feature& feature : std::span(features).subspan(*filter.max_count)) {
    skipped.push_back(
        feature.record->make_skipped(reason, fmt::format("weight {}", feature.weight)));
  }
  features.resize(*filter.max_count);
}

std::optional<std::string> normalize_route(Route& route) {
  constexpr double resolution_km = 0.001;
  const auto get_distance_km = [](const LatLon& first, const LatLon& second) {
    return get_surface_distance_km(to_direction(first), to_direction(second));
  };
  const auto are_equal = [&](const LatLon& first, const LatLon& second) {
    return get_distance_km(first, second) < resolution_km;
  };
  const auto are_antipodal = [&](const LatLon& first, const LatLon& second) {
    return get_distance_km(first, second) > std::numbers::pi * earth_radius_km - resolution_km;
  };
  route.erase(std::unique(route.begin(), route.end(), are_equal), route.end());
  if (route.size() < 2) return "has fewer than 2 distinct points";
  if (std::ranges::adjacent_find(route, are_antipodal) != route.end())
    return "has consecutive antipodal points";
  return std::nullopt;
}

}  // namespace skylease::input
