#include "scenario/population_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "scenario/names.hpp"
#include "scenario/service_section.hpp"
#include "scenario/site_source.hpp"
#include "world/hilbert_curve.hpp"

namespace skylease::input {
namespace {

std::optional<double> read_rate_kbps(const Record& record, std::string_view key) {
  if (record.get_text(key).empty()) return std::nullopt;
  const double rate_kbps = record.get_number(key, rate_range_kbps);
  if (rate_kbps > 0 && rate_kbps < 1) record.reject_field(key, "expected 0, or at least 1");
  return rate_kbps;
}

std::optional<int> read_integer(const Record& record, std::string_view key, const Interval& range) {
  if (record.get_text(key).empty()) return std::nullopt;
  const double value = record.get_number(key, range);
  if (value != std::floor(value)) record.reject_field(key, "expected an integer");
  return static_cast<int>(value);
}

std::optional<std::uint8_t> read_terminal_type(const Record& record,
                                               std::span<const TerminalType> types) {
  const auto name = record.get_text("terminal_type");
  if (name.empty()) return std::nullopt;
  const auto type = std::ranges::find(types, name, &TerminalType::name);
  if (type == types.end())
    record.reject_field("terminal_type", "expected the name of an entry of [[terminal_types]]");
  return 1 + (type - types.begin());
}

ListedUser read_user(const Record& record, std::span<const TerminalType> types) {
  ListedUser user{read_label_field(record, "name"), read_rate_kbps(record, "min_rate_kbps"),
                  read_rate_kbps(record, "max_rate_kbps"),
                  read_integer(record, "priority", priority_range),
                  read_integer(record, "share_weight", share_weight_range)};
  // Without types, the field is one of the many that a list can have for other purposes.
  if (!types.empty()) user.terminal_type_number = read_terminal_type(record, types);
  user.min_uplink_kbps = read_rate_kbps(record, uplink_keys.minimum);
  user.max_uplink_kbps = read_rate_kbps(record, uplink_keys.maximum);
  const auto check_limit = [&](const RateKeys& keys, std::optional<double> min_kbps,
                               std::optional<double> max_kbps) {
    if (const auto problem =
            find_rate_limit_problem(keys, min_kbps.value_or(0), max_kbps.value_or(0)))
      record.reject_field(keys.maximum, *problem);
  };
  check_limit(downlink_keys, user.min_rate_kbps, user.max_rate_kbps);
  check_limit(uplink_keys, user.min_uplink_kbps, user.max_uplink_kbps);
  return user;
}

void add_users(const TableReader& table, std::span<const Feature> features, PopulationSpec& spec,
               Scenario& scenario) {
  std::vector<SkippedRecord>& skipped = scenario.skipped_records;
  std::multimap<std::uint64_t, const Feature*> spatial_order;
  for (const Feature& feature : features)
    spatial_order.emplace(mobility::get_hilbert_index(to_direction(feature.points[0])), &feature);
  const std::size_t first_skipped_index = skipped.size();
  std::uintmax_t name_bytes = 0;
  for (const auto& [hilbert_index, feature] : spatial_order) {
    // Each point of a MultiPoint gets a copy of the name.
    name_bytes += feature->record->get_text("name").size();
    if (name_bytes > max_file_bytes) {
      table.reject_key("path", fmt::format("{}: the names of the users exceed the limit of {} MiB",
                                           feature->record->location, max_file_bytes >> 20));
    }
    try {
      spec.listed_users.push_back(read_user(*feature->record, scenario.terminal_types));
      spec.places.push_back({feature->points.front()});
    } catch (const RecordError& error) {
      skipped.push_back(feature->record->make_skipped(error));
    }
  }
  if (spec.places.empty())
    reject_unusable_file(table, std::span(skipped).subspan(first_skipped_index));
  spec.count = spec.places.size();
  spec.spread_km = 0;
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
  const double user_weight = table.read_number("weight", share_weight_range).value_or(spec.weight);
  auto [file, has_terms] = read_site_source(table, FeatureUse::users, skipped, user_weight);
  std::vector<Feature>& features = file.features;
  const bool has_points = !features.front().is_line;
  const bool has_unweighted_points = has_points && !has_field(features, "weight");
  // A `count` that includes skipped records still matches, so that those never reject the file.
  const bool count_matches = spec.count >= features.size() &&
                             spec.count <= features.size() + skipped.size() - first_skipped_index;
  if (has_terms || (has_unweighted_points && spec.count == 0)) {
    if (spec.count != 0 && !count_matches) {
      table.reject_key("count",
                       fmt::format("the file has the field {}, so each of its "
                                   "{} records is one user; remove this key",
                                   has_field(features, uplink_keys.minimum) ? uplink_keys.minimum
                                                                            : downlink_keys.minimum,
                                   features.size()));
    }
    table.forbid_keys({"vehicles"}, "each record of the file is one user with its own position");
    add_users(table, features, spec, scenario);
  } else if (has_unweighted_points && !table.has_key("vehicles") &&
             (spec.count == features.size() ||
              spec.count == features.size() + file.unusable_count)) {
    add_users(table, features, spec, scenario);
  } else {
    for (const char* key : {"min_rate_kbps", "priority", "max_rate_kbps", "min_uplink_kbps",
                            "max_uplink_kbps", "terminal_type"}) {
      if (!has_field(features, key)) continue;
      scenario.warnings.push_back(fmt::format(
          "{}: {}: the field {} is unused, because the records are places or routes and not users",
          table.format_location("path"), *table.read_string("path"), key));
    }
    add_places_and_routes(features, spec);
  }
  if (scenario.terminal_types.empty() && !spec.listed_users.empty() &&
      has_field(features, "terminal_type")) {
    scenario.warnings.push_back(fmt::format(
        "{}: {}: the field terminal_type is unused, because the scenario has no [[terminal_types]]",
        table.format_location("path"), *table.read_string("path")));
  }
  if (const std::optional<SkippedRecord>& point = file.first_unreadable_time) {
    scenario.warnings.push_back(
        fmt::format("{}: time = \"{}\" is unreadable; points with such a time count as having none",
                    point->location, point->detail));
  }
  if ((has_terms || has_unweighted_points) && !file.unused_numeric_fields.empty()) {
    scenario.warnings.push_back(fmt::format(
        "{}: {}: unused numeric fields: \"{}\"{}", table.format_location("path"),
        *table.read_string("path"), fmt::join(file.unused_numeric_fields, "\", \""),
        has_terms ? ""
                  : "; all records get equal numbers of users and equal minimums unless "
                    "columns.weight or columns.min_rate_kbps names a field"));
  }
}

}  // namespace skylease::input
