#pragma once

#include "scenario/json_record.hpp"
#include "scenario/site_list.hpp"

namespace skylease::input {

/// Returns true if `object` is a GeoJSON feature or geometry.
bool is_geojson_object(const nlohmann::json& object);

/// Adds each point and line of the GeoJSON `object` to `sites`. Skips polygons, and each malformed
/// geometry or position.
void add_geojson_object(const std::string& location, const nlohmann::json& object,
                        JsonRecordFactory& factory, SiteList& sites);

}  // namespace skylease::input
