// One-way relay delays from geometry, without jitter. All are the same in both directions.
// An access leg (15 to 45 ms) plus a backhaul leg (5 to 30 ms) is 20 to 75 ms, which leaves 5 ms
// for the transport's jitter.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <vector>

#include "core/load_limits.hpp"
#include "core/time.hpp"
#include "topology/network.hpp"
#include "topology/satellite_mesh.hpp"

namespace skylease {

/// Access legs change slowly: callers keep a result for this long.
inline constexpr Duration relay_path_lifetime = 30s;

/// Returns the factor by which idle renewals and persistent retries on relay paths are slowed. It
/// is 1 below 3,000 satellites. Without it, retries alone overload a large network. It is at most
/// 8, because idle sessions must be renewed within a lease, and retries must meet the deadlines.
inline int get_backoff_factor(const Network& network,
                              const LoadLimits& limits = default_load_limits) {
  return std::clamp(
      static_cast<int>(network.get_satellite_count() / limits.satellites_per_backoff_step), 1, 8);
}

/// The access legs at one instant, computed on demand. Only a satellite that does not see the
/// gateway causes a search, and one search serves all peers of its origin.
class AccessLegCache {
 public:
  /// Searches start at the end that has `origin_role`. If that is `access_node`, all calls must
  /// name the same access node. With a subset of transit satellites, `time` is rounded down to
  /// 10 s, so that all nodes can use the same meshes. `mesh_cache` can be null.
  AccessLegCache(const Network& network, Role origin_role, Time time,
                 topology::SatelliteMeshCache* mesh_cache = nullptr);

  Duration get_delay(AccessNodeId access_node, GatewayId gateway);

 private:
  double find_satellite_path_km(const Vec3& satellite, GatewayId gateway);

  const Network* network_;
  Role origin_role_;
  Time time_;
  topology::SatelliteMeshCache* mesh_cache_;
  std::shared_ptr<const topology::SatelliteMesh> mesh_;
  std::optional<topology::SatelliteMesh::PathLengths> satellite_paths_;
  boost::unordered_flat_map<GatewayId, topology::SatelliteMesh::PathLengths> gateway_paths_;
  boost::unordered_flat_map<std::pair<AccessNodeId, GatewayId>, Duration> delays_;
};

/// Returns the backhaul leg between `gateway` and the site of `controller`.
Duration get_backhaul_delay(const Network& network, GatewayId gateway, ControllerId controller,
                            Time time = {});

/// Returns the delay between two sites: 20 to 75 ms across zones, and from 1 ms inside a zone.
Duration get_site_delay(const Network& network, GatewayId first, GatewayId second, Time time = {});

/// Returns all gateways, nearest to `position` first.
std::vector<GatewayId> sort_gateways_by_distance(const Network& network, const Vec3& position,
                                                 Time time = {});

/// Returns the gateways in use at `time`, nearest to `access_node` first, except that the second is
/// the nearest in another zone than the first if there is one. It runs no search. The result ends
/// after `max_count` gateways, which saves sorting the others.
std::vector<GatewayId> rank_gateways(const Network& network, AccessNodeId access_node, Time time,
                                     std::size_t max_count = SIZE_MAX);

}  // namespace skylease
