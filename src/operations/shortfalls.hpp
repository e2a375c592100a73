// How commands print the minimums that do not fit.
#pragma once

#include <nlohmann/json.hpp>

#include "operations/cluster_client.hpp"

namespace skylease::operations {

/// Returns the keys `tile`, `lat_deg`, `lon_deg`, `time`, `time_s`, `count` and `minimum_count`.
nlohmann::ordered_json describe_shortfall(const Shortfall& shortfall, UtcTime start);
/// Renders a result of `describe_shortfall` as `3 of 80 minimums PREDICATE near ... at ...`.
std::string render_shortfall(const nlohmann::ordered_json& shortfall, std::string_view predicate);

/// Returns the shortfalls of all regions in order of time, or null if none is known and a region
/// has no forecast.
nlohmann::ordered_json summarize_shortfalls(const ClusterState& cluster);
/// Returns one line for each entry of that result.
std::string render_shortfalls(const nlohmann::ordered_json& shortfalls);

}  // namespace skylease::operations
