// Everything that controllers, access nodes, gateways and terminals know about the network.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/identifiers.hpp"
#include "core/resources.hpp"
#include "orbit/orbit.hpp"
#include "topology/tiles.hpp"

namespace skylease {

/// Elements that replace a satellite's orbit while the network runs.
struct OrbitUpdate {
  Epoch first_epoch = 0;
  Orbit orbit;

  bool operator==(const OrbitUpdate&) const = default;
};

struct Satellite {
  std::string name;
  Orbit orbit;                       ///< Before the first update.
  std::vector<OrbitUpdate> updates;  ///< Ascending.

  const Orbit& get_orbit(Time time) const;

  bool operator==(const Satellite&) const = default;
};

struct GroundCell {
  std::string name;
  Vec3 position;  ///< On the Earth's surface; see `to_position`.
  double radius_km = 15;

  /// Returns true if the great-circle distance to `point` is at most `radius_km`.
  bool covers_point(const Vec3& point) const {
    return get_surface_distance_km(position, point) <= radius_km;
  }
  bool operator==(const GroundCell&) const = default;
};

struct GatewaySite {
  std::string name;
  ZoneId zone{};
  Vec3 position;
  /// Positive for a gateway that was added to a running network. No traffic uses it earlier.
  Epoch first_epoch = 0;

  bool operator==(const GatewaySite&) const = default;
};

/// A failure domain: gateways, and the controllers at their sites.
struct Zone {
  std::string name;

  bool operator==(const Zone&) const = default;
};

struct ControllerReplica {
  std::string name;  ///< `REGION.RANK`, such as `3.0`.
  RegionId region{};
  ZoneId zone{};
  GatewayId site{};

  bool operator==(const ControllerReplica&) const = default;
};

struct Region {
  std::vector<ControllerId> replicas;  ///< In rank order: the nearest to `centre` first.
  Vec3 centre;                         ///< The subscribers' centroid, on the surface.
  std::uint32_t subscriber_count = 0;

  bool operator==(const Region&) const = default;
};

/// The tiles from `first_tile` up to the next run's `first_tile` belong to `region`.
struct RegionRun {
  TileId first_tile{};
  RegionId region{};

  bool operator==(const RegionRun&) const = default;
};

struct TileSubscribers {
  TileId tile{};
  std::uint32_t subscriber_count = 0;

  bool operator==(const TileSubscribers&) const = default;
};

/// The only satellites and cells that one access node's process holds: itself, and the transit
/// satellites of its relay paths.
struct NetworkExcerpt {
  std::uint32_t satellite_count = 0;  ///< Of the whole network, like `cell_count`.
  std::uint32_t cell_count = 0;
  std::vector<AccessNodeId> satellite_ids;  ///< Ascending, and parallel to `satellites`.
  std::vector<Satellite> satellites;
  std::map<AccessNodeId, GroundCell> cells;

  const Satellite& get_satellite(AccessNodeId id) const;
  bool operator==(const NetworkExcerpt&) const = default;
};

/// Plain data; `build_network` makes a consistent one. Vectors are indexed by identifier.
struct Network {
  UtcTime start{};  ///< The instant of time 0.
  double elevation_mask_deg = 25;
  std::vector<Satellite> satellites;
  std::vector<GroundCell> cells;  ///< Cell i is access node `satellites.size() + i`.
  std::vector<GatewaySite> gateways;
  std::vector<Zone> zones;
  std::vector<ControllerReplica> controllers;
  std::vector<Region> regions;
  std::vector<RegionRun> region_runs;        ///< Ascending from tile 0; see `get_tile_region`.
  std::vector<TileSubscribers> subscribers;  ///< Populated tiles at time 0, ascending.
  std::uint32_t user_count = 0;
  std::uint32_t users_per_host = 1;
  /// If set, `satellites`, `cells` and `subscribers` are empty. See `parse_network_excerpt`.
  std::optional<NetworkExcerpt> excerpt;

  std::uint32_t get_satellite_count() const {
    return excerpt ? excerpt->satellite_count : satellites.size();
  }
  std::uint32_t get_access_node_count() const {
    return get_satellite_count() + (excerpt ? excerpt->cell_count : cells.size());
  }
  bool is_satellite(AccessNodeId id) const { return to_index(id) < get_satellite_count(); }
  int get_beam_count(AccessNodeId id) const { return is_satellite(id) ? beams_per_satellite : 1; }
  const Satellite& get_satellite(AccessNodeId id) const {
    return excerpt ? excerpt->get_satellite(id) : satellites[to_index(id)];
  }
  const GroundCell& get_cell(AccessNodeId id) const {
    return excerpt ? excerpt->cells.at(id) : cells[to_index(id) - satellites.size()];
  }
  AccessNodeId get_cell_id(std::size_t cell_index) const {
    return to_id<AccessNodeId>(get_satellite_count() + cell_index);
  }
  const std::string& get_access_node_name(AccessNodeId id) const {
    return is_satellite(id) ? get_satellite(id).name : get_cell(id).name;
  }
  const GatewaySite& get_gateway(GatewayId id) const { return gateways[to_index(id)]; }
  const ControllerReplica& get_controller(ControllerId id) const {
    return controllers[to_index(id)];
  }
  const Region& get_region(RegionId id) const { return regions[to_index(id)]; }

  std::uint32_t get_terminal_host_count() const {
    return (user_count + users_per_host - 1) / users_per_host;
  }
  TerminalHostId get_terminal_host(UserId user) const {
    return to_id<TerminalHostId>(to_index(user) / users_per_host);
  }
  /// Returns the number of processes that have `role`.
  std::uint32_t get_node_count(Role role) const;

  /// A binary search over a few thousand runs.
  RegionId get_tile_region(TileId tile) const;
  std::uint32_t get_subscriber_count(TileId tile) const;

  bool operator==(const Network&) const = default;
};

/// Returns a versioned binary encoding that `parse_network` restores exactly.
std::string serialize_network(const Network& network);
/// Throws `InputError` if `bytes` is truncated, corrupt or of another format version.
Network parse_network(std::string_view bytes);
/// Decodes only what `access_node` needs, so its memory does not grow with the constellation.
Network parse_network_excerpt(std::string_view bytes, AccessNodeId access_node);

/// Returns `satellite:NAME`, `cell:NAME`, `gateway:NAME`, `controller:NAME` or
/// `terminal_host:INDEX`.
std::string get_node_name(const Network& network, NodeAddress address);

}  // namespace skylease
