#include "operations/shortfalls.hpp"

#include <fmt/format.h>

#include "operations/replicas.hpp"
#include "scenario/utc_time.hpp"

namespace skylease::operations {

nlohmann::ordered_json describe_shortfall(const Shortfall& shortfall, UtcTime start) {
  const LatLon centre = to_lat_lon(get_tile_centre(shortfall.tile));
  const auto time = std::chrono::floor<std::chrono::seconds>(get_epoch_start(shortfall.epoch));
  return {{"tile", shortfall.tile},
          {"lat_deg", centre.lat_deg},
          {"lon_deg", centre.lon_deg},
          {"time", format_utc_time(start + time)},
          {"time_s", time.count()},
          {"count", shortfall.round_excess_count()},
          {"minimum_count", shortfall.minimum_count}};
}

std::string render_shortfall(const nlohmann::ordered_json& shortfall, std::string_view predicate) {
  return fmt::format("{} of {} minimums {} near latitude {:.2f}, longitude {:.2f} at {}",
                     shortfall["count"].dump(), shortfall["minimum_count"].dump(), predicate,
                     shortfall["lat_deg"].get<double>(), shortfall["lon_deg"].get<double>(),
                     shortfall["time"].get<std::string>());
}

nlohmann::ordered_json summarize_shortfalls(const ClusterState& cluster) {
  const Group registry{filter_nodes(cluster.nodes, Role::registry)};
  const NodeState* const leader = registry.find_leader();
  if (!leader || !leader->has_flag("shortfalls_known")) return nullptr;
  nlohmann::ordered_json result = nlohmann::ordered_json::array();
  for (const Shortfall& shortfall : leader->shortfalls)
    result.push_back(describe_shortfall(shortfall, UtcTime(Duration(cluster.start_us))));
  return result;
}

std::string render_shortfalls(const nlohmann::ordered_json& shortfalls) {
  if (shortfalls.is_null()) return "Forecast: not complete\n";
  std::string text;
  for (const nlohmann::ordered_json& shortfall : shortfalls)
    text += fmt::format("Forecast: {}\n", render_shortfall(shortfall, "will not fit"));
  return text;
}

}  // namespace skylease::operations
