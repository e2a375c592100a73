#include "scenario/site_source.hpp"

#include <algorithm>

#include "core/errors.hpp"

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

std::vector<Column> read_columns(const TableReader& entry) {
  std::vector<Column> columns = make_site_columns();
  const std::optional<TableReader> table = entry.read_table("columns");
  if (!table) return columns;
  KeyList keys;
  for (const Column& column : columns) keys.push_back(column.key);
  table->check_keys(keys);
  for (Column& column : columns) {
    if (!table->has_key(column.key)) continue;
    column.is_required = true;
    if (table->get_node(column.key)->is_string()) {
      column.names = {*table->read_string(column.key)};
      column.qualifiers.clear();
    } else {
      column.index = table->read_integer(column.key, {0, 10'000});
    }
  }
  return columns;
}

void remove_unusable_features(FeatureUse use, std::vector<Feature>& features,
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
    } else if (use == FeatureUse::users && feature.weight <= 0) {
      reason = "has no positive weight";
    }
    if (reason) {
      skipped.push_back(feature.record.make_skipped(*reason));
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

bool has_service_terms(std::span<const Feature> features, const TableReader& table) {
  return has_field(features, "min_rate_kbps") ||
         (!table.has_key("count") &&
          (has_field(features, "priority") || has_field(features, "max_rate_kbps")));
}

void reject_unusable_file(const TableReader& table, std::span<const SkippedRecord> skipped) {
  if (skipped.empty()) table.reject_key("path", "the file has no records");
  table.reject_key("path", "no record is usable:\n" + summarize_skipped_records(skipped, 1));
}

SiteFile read_site_source(const TableReader& table, FeatureUse use,
                          std::vector<SkippedRecord>& skipped) {
  const std::filesystem::path path = table.resolve_path(*table.read_string("path"));
  const std::string encoding = table.read_string("encoding").value_or("");
  const std::vector<Column> columns = read_columns(table);
  const SiteFilter filter = read_filter(table);
  const std::size_t first_skipped = skipped.size();
  SiteFile file;
  try {
    file = read_site_file(read_text_file(path, encoding), columns, skipped);
  } catch (const InputError& error) {
    table.reject_key("path", error.what());
  }
  std::vector<Feature>& features = file.features;
  const bool has_places = use == FeatureUse::users &&
                          std::ranges::none_of(features, &Feature::is_line) &&
                          !has_service_terms(features, table);
  if (has_places || filter.max_count || filter.weight != weight_range)
    parse_weights(features, skipped);
  remove_unusable_features(use, features, skipped);
  apply_site_filter(filter, features, skipped);
  if (features.empty()) reject_unusable_file(table, std::span(skipped).subspan(first_skipped));
  return file;
}

}  // namespace skylease::input
