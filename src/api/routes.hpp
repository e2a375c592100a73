// The handlers of the routes. openapi.yaml describes their requests and responses.
#pragma once

#include "api/cluster_view.hpp"
#include "api/router.hpp"

namespace skylease::api {

class RunVerdict;

// `view` and `workers` must outlive `router`.
void add_network_routes(Router& router, ClusterView& view);
void add_status_routes(Router& router, ClusterView& view);
void add_access_node_routes(Router& router, ClusterView& view);
void add_terminal_routes(Router& router, ClusterView& view, WorkerPool& workers);
void add_booking_routes(Router& router, ClusterView& view);
void add_listing_routes(Router& router, ClusterView& view);
/// `state_directory` is empty unless `up` has `--host`. Its launcher reaches the other machines.
void add_fault_routes(Router& router, ClusterView& view,
                      const std::filesystem::path& state_directory);
void add_metrics_routes(Router& router, ClusterView& view);
void add_outside_host_routes(Router& router, ClusterView& view,
                             const std::filesystem::path& directory);
/// `verdict` is null for `up`.
void add_session_routes(Router& router, ClusterView& view, const TokenStore& tokens,
                        RunVerdict* verdict);
/// `directory` is the state or output directory.
void add_usage_routes(Router& router, ClusterView& view, const std::filesystem::path& directory);

/// Returns a text that changes whenever the description in /v1/network does.
std::string get_network_version(const Network& network, Time now);

/// Adds a GET route whose response `make_response` builds at most once per `max_age`.
inline void add_cached_route(Router& router, std::string path, Duration max_age,
                             std::function<HttpResponse()> make_response) {
  const auto cache = std::make_shared<CachedValue<HttpResponse>>(max_age, std::move(make_response));
  router.add_route("GET", std::move(path),
                   [cache](const RouteRequest&) { return *cache->get_value(); });
}

/// Returns `[lat_deg, lon_deg]`, rounded to about 100 m.
inline Json encode_position(const Vec3& position) {
  const auto [lat_deg, lon_deg] = to_lat_lon(position);
  return Json::array({std::round(lat_deg * 1e3) / 1e3, std::round(lon_deg * 1e3) / 1e3});
}

}  // namespace skylease::api
