#include "scenario/site_source.hpp"

#include <algorithm>
#include <utility>

#include "core/errors.hpp"
#include "scenario/quantities.hpp"

namespace skylease::input {
namespace {

SiteFilter read_filter(const TableReader& entry) {
  SiteFilter filter;
  if (const auto table = entry.read_table("filter")) {
    table->check_keys({"lat_deg", "lon_deg", "weight", "max_count"});
    assign_present(filter.lat_deg, table->read_interval("lat_deg", latitude_range_deg));
    assign_present(filter.lon_deg, table->read_interval("lon_deg", longitude_range_deg));
    assign_present(filter.weight, table->read_interval("weight", weight_range));
    assign_present(filter.max_count, table->read_integer("max_count", {1, 1e9}));
  }
  return filter;
}

FeatureUse get_quantity_use(const Column& column) {
  if (column.key == "radius_km") return FeatureUse::cells;
  return column.key == "capacity_gbps" ? FeatureUse::gateways : FeatureUse::users;
}

/// Applies the key of the table `columns` that selects `column`, if there is one.
void select_column(const TableReader& table, Column& column) {
  if (column.is_small_number && table.has_key("position")) {
    column.names.clear();
    column.fallback_names.clear();
  }
  column.ignored_names = table.read_strings("ignored").value_or(std::vector<std::string>());
  for (const auto& [key, unit] : list_unit_keys(column)) {
    if (!table.has_key(key)) continue;
    if (column.is_required) table.reject_key(key, "another key selects this field in another unit");
    column.is_required = true;
    column.selected_unit = unit;
    if (table.get_node(key)->is_string()) {
      column.names = {*table.read_string(key)};
      column.fallback_names.clear();
      column.qualifiers.clear();
    } else {
      column.index = table.read_integer(key, {0, 10'000});
    }
  }
}

std::vector<Column> read_columns(const TableReader& entry, FeatureUse use) {
  std::vector<Column> columns = make_site_columns();
  if (use == FeatureUse::users) {
    std::vector<std::string>& names = std::ranges::find(columns, "name", &Column::key)->names;
    names.insert(names.end(), {"customer", "site_name", "station_name", "customer_name"});
  }
  if (const std::optional<TableReader> table = entry.read_table("columns")) {
    std::vector<std::string> keys = {"ignored"};
    for (const Column& column : columns) {
      for (const auto& [key, unit] : list_unit_keys(column)) keys.push_back(key);
    }
    table->check_keys({keys.begin(), keys.end()});
    for (Column& column : columns) select_column(*table, column);
  }
  std::erase_if(columns, [&](const Column& column) {
    return column.unit != nullptr && get_quantity_use(column) != use;
  });
  return columns;
}

/// Returns true if the population `table` has no `count`, or one that equals `record_count`.
bool is_count_compatible(const TableReader& table, std::size_t record_count) {
  const auto count = table.read_integer("count", {1, 1e15});
  return !count || std::cmp_equal(*count, record_count);
}

/// Returns true if `records`, which are points, are users with their own terms.
template <typename Records>
bool has_service_terms(Records&& records, std::size_t record_count, const TableReader& table) {
  return std::ranges::any_of(records, [&](const Record& record) {
    // An empty field stands for the population's value.
    const auto states_minimum = [&](std::string_view key) {
      return !record.get_text(key).empty() ||
             (record.fields.contains(key) && is_count_compatible(table, record_count));
    };
    return states_minimum("min_rate_kbps") || states_minimum("min_uplink_kbps") ||
           ((record.fields.contains("priority") || record.fields.contains("max_rate_kbps") ||
             record.fields.contains("max_uplink_kbps")) &&
            !table.has_key("count"));
  });
}

/// A list of users can say which route each user serves.
bool is_user_list(const TableReader& table, std::span<const Record> records,
                  std::size_t record_count) {
  const std::optional<TableReader> columns = table.read_table("columns");
  return !(columns && columns->has_key("route")) && !table.has_key("vehicles") &&
         is_count_compatible(table, record_count) &&
         has_service_terms(records, record_count, table);
}

void remove_unusable_features(FeatureUse use, bool has_places, std::vector<Feature>& features,
                              std::vector<SkippedRecord>& skipped) {
  const bool uses_lines =
      use == FeatureUse::users && std::ranges::any_of(features, &Feature::is_line);
  std::vector<Feature> usable;
  for (Feature& feature : features) {
    std::optional<std::string> reason;
    if (feature.is_line != uses_lines) {
      reason = uses_lines ? "is a point in a file of lines" : "is a line, not a point";
    } else if (feature.is_line) {
      reason = normalize_route(feature.points);
    } else if (has_places && feature.weight <= 0) {
      reason = "has no positive weight";
    }
    if (reason) {
      skipped.push_back(feature.record->make_skipped(*reason));
    } else {
      usable.push_back(std::move(feature));
    }
  }
  features = std::move(usable);
}

}  // namespace

void check_site_keys(const TableReader& table, KeyList entry_keys) {
  const KeyList file_keys = {"path", "columns", "filter", "encoding"};
  entry_keys.insert(entry_keys.end(), file_keys.begin(), file_keys.end());
  table.check_keys(entry_keys);
  if (!table.has_key("path")) table.forbid_keys(file_keys, "this key requires `path`");
}

void reject_unusable_file(const TableReader& table, std::span<const SkippedRecord> skipped) {
  if (skipped.empty()) table.reject_key("path", "the file has no records");
  table.reject_key("path", "no record is usable:\n" + summarize_skipped_records(skipped, 1));
}

SiteSource read_site_source(const TableReader& table, FeatureUse use,
                            std::vector<SkippedRecord>& skipped, double default_user_weight) {
  const std::filesystem::path path = table.resolve_path(*table.read_string("path"));
  const std::string encoding = table.read_string("encoding").value_or("");
  const std::vector<Column> columns = read_columns(table, use);
  const SiteFilter filter = read_filter(table);
  const std::size_t first_skipped = skipped.size();
  SiteFile file;
  try {
    file = read_site_file(read_text_file(path, encoding), columns, skipped,
                          use == FeatureUse::users ? std::bind_front(is_user_list, std::cref(table))
                                                   : PointListPredicate());
  } catch (const InputError& error) {
    table.reject_key("path", error.what());
  }
  std::vector<Feature>& features = file.features;
  const bool has_points =
      use == FeatureUse::users && std::ranges::none_of(features, &Feature::is_line);
  std::vector<std::reference_wrapper<const Record>> records;
  records.reserve(features.size());
  for (const Feature& feature : features) records.emplace_back(*feature.record);
  const bool has_terms =
      has_points && has_service_terms(records, features.size() + file.unusable_count, table);
  const bool has_places = has_points && !has_terms;
  if (has_places || filter.max_count || filter.weight != weight_range)
    parse_weights(features, skipped, has_terms ? default_user_weight : 0);
  remove_unusable_features(use, has_places, features, skipped);
  apply_site_filter(filter, features, skipped);
  if (features.empty()) reject_unusable_file(table, std::span(skipped).subspan(first_skipped));
  return {std::move(file), has_terms};
}

}  // namespace skylease::input
