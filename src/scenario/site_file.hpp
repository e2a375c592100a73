// Gateways, ground cells, places, users and routes from CSV, TSV, JSON and GeoJSON files.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "scenario/record.hpp"
#include "scenario/skipped_record.hpp"
#include "scenario/text_file.hpp"
#include "world/specs.hpp"

namespace skylease::input {

inline constexpr Interval weight_range{-1e15, 1e15};

/// One point or one line. The keys of `record` are those of `make_site_columns`.
struct Feature {
  std::shared_ptr<const Record> record;  ///< The parts of one geometry share it.
  std::vector<LatLon> points;
  bool is_line = false;
  double weight = 1;
};

struct SiteFile {
  std::vector<Feature> features;
  std::set<std::string> unused_numeric_fields;  ///< Their names in the file.
  std::size_t unusable_count = 0;  ///< Records that are malformed or have no valid position.
  std::optional<SkippedRecord> first_unreadable_time;  ///< Of a point of a route.
};

/// Returns true if `records` are separate points although they have a `route`. `record_count`
/// includes malformed records.
using PointListPredicate =
    std::function<bool(std::span<const Record> records, std::size_t record_count)>;

/// A line passes if all of its points do.
struct SiteFilter {
  Interval lat_deg = latitude_range_deg;
  Interval lon_deg = longitude_range_deg;
  Interval weight = weight_range;
  std::optional<std::size_t> max_count;  ///< Keeps the features with the greatest weights.
};

/// Returns the columns that docs/input-files.md lists, with the names that headers give them.
std::vector<Column> make_site_columns();

/// Recognises the format from the content. Appends the records without a usable position to
/// `skipped`.
SiteFile read_site_file(const TextFile& file, std::span<const Column> columns,
                        std::vector<SkippedRecord>& skipped,
                        const PointListPredicate& is_point_list = {});

/// Returns true if the field `key` of any feature is not empty.
bool has_field(std::span<const Feature> features, std::string_view key);

/// Sets `Feature::weight`, to `default_weight` where a record lacks the weight that others have.
/// Moves the features with a malformed weight to `skipped`.
void parse_weights(std::vector<Feature>& features, std::vector<SkippedRecord>& skipped,
                   double default_weight = 0);

/// Moves the features that `filter` excludes to `skipped`.
void apply_site_filter(const SiteFilter& filter, std::vector<Feature>& features,
                       std::vector<SkippedRecord>& skipped);

/// Removes repeated points from `route`. Returns why the rest is not a valid route, if it is not.
std::optional<std::string> normalize_route(Route& route);

}  // namespace skylease::input
