#include "scenario/population_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "scenario/names.hpp"
#include "scenario/site_source.hpp"
#include "world/hilbert_curve.hpp"

namespace skylease::input {
namespace {

ListedUser read_user(const Record& record) {
  ListedUser user{read_label_field(record, "name")};
  if (record.get_text("min_rate_kbps").empty()) return user;
  const double rate_kbps = record.get_number("min_rate_kbps", rate_range_kbps);
  if (rate_kbps > 0 && rate_kbps < 1)
    record.reject_field("min_rate_kbps", "expected 0, or at least 1");
  user.min_rate_kbps = rate_kbps;
  return user;
}

void add_users(const TableReader& table, std::span<const Feature> features, PopulationSpec& spec,
               std::vector<SkippedRecord>& skipped) {
  std::multimap<std::uint64_t, const Feature*> spatial_order;
  for (const Feature& feature : features)
    spatial_order.emplace(mobility::get_hilbert_index(to_direction(feature.points[0])), &feature);
  const std::size_t first_skipped_index = skipped.size();
  for (const auto& [hilbert_index, feature] : spatial_order) {
    try {
      spec.listed_users.push_back(read_user(feature->record));
      spec.places.push_back({feature->points.front()});
    } catch (const RecordError& error) {
      skipped.push_back(feature->record.make_skipped(error));
    }
  }
  if (spec.places.empty())
    reject_unusable_file(table, std::span(skipped).subspan(first_skipped_index));
  spec.count = spec.places.size();
}

void add_places_and_routes(std::span<Feature> features, PopulationSpec& spec) {
  for (Feature& feature : features) {
    if (feature.is_line) {
      spec.routes.push_back(std::move(feature.points));
    } else {
      spec.places.push_back({feature.points.front(), feature.weight});
    }
  }
}

}  // namespace

void read_population_file(const TableReader& table, PopulationSpec& spec, Scenario& scenario) {
  std::vector<SkippedRecord>& skipped = scenario.skipped_records;
  const std::size_t first_skipped_index = skipped.size();
  SiteFile file = read_site_source(table, FeatureUse::users, skipped);
  std::vector<Feature>& features = file.features;
  const bool has_points = !features.front().is_line;
  const bool has_minimums = has_points && has_field(features, "min_rate_kbps");
  const bool has_unweighted_points = has_points && !has_field(features, "weight");
  // A `count` that includes skipped records still matches, so that those never reject the file.
  const bool count_matches = spec.count >= features.size() &&
                             spec.count <= features.size() + skipped.size() - first_skipped_index;
  if (has_minimums || (has_unweighted_points && spec.count == 0)) {
    if (spec.count != 0 && !count_matches) {
      table.reject_key("count", fmt::format("the file has the field min_rate_kbps, so each of its "
                                            "{} records is one user; remove this key",
                                            features.size()));
    }
    table.forbid_keys({"vehicles"}, "each record of the file is one user with its own position");
    spec.spread_km = 0;
    add_users(table, features, spec, skipped);
  } else if (has_unweighted_points && spec.count == features.size() && !table.has_key("vehicles")) {
    add_users(table, features, spec, skipped);
  } else {
    add_places_and_routes(features, spec);
  }
  if ((has_minimums || has_unweighted_points) && !file.unused_numeric_fields.empty()) {
    scenario.warnings.push_back(fmt::format(
        "{}: {}: unused numeric fields: \"{}\"{}", table.format_location("path"),
        *table.read_string("path"), fmt::join(file.unused_numeric_fields, "\", \""),
        has_minimums ? ""
                     : "; all records get equal numbers of users and equal minimums unless "
                       "columns.weight or columns.min_rate_kbps names a field"));
  }
}

}  // namespace skylease::input
