// Everything that controllers, access nodes, gateways and terminals know about the network.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "core/host_instances.hpp"
#include "core/resources.hpp"
#include "orbit/orbit.hpp"
#include "radio/frequency_plan.hpp"
#include "radio/terminal_type.hpp"
#include "topology/payload.hpp"
#include "topology/tiles.hpp"

namespace skylease {

/// The epochs in which a satellite or cell covers users.
struct Lifetime {
  /// Beyond any run, and small enough to convert to a time.
  static constexpr Epoch unbounded = Epoch{1} << 40;

  Epoch first_epoch = -unbounded;
  Epoch end_epoch = unbounded;

  bool contains(Epoch epoch) const { return overlaps_range(epoch, epoch + 1); }
  bool overlaps_range(Epoch start, Epoch end) const {
    return first_epoch < end && start < end_epoch;
  }
  bool operator==(const Lifetime&) const = default;
};

/// The identifiers of one customer host. It needs memory only for those that it has issued.
inline constexpr std::uint32_t users_per_customer_host = 1'000'000;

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
  Lifetime lifetime;
  std::uint32_t revision = 0;  ///< The `Network::revision` that added it.
  /// 0 for the default payload, otherwise 1 plus an index of `Network::payloads`.
  std::uint16_t payload_number = 0;

  const Orbit& get_orbit(Time time) const;

  bool operator==(const Satellite&) const = default;
};

struct GroundCell {
  std::string name;
  Vec3 position;  ///< On the Earth's surface; see `to_position`.
  double radius_km = 15;
  Lifetime lifetime;
  std::uint32_t revision = 0;  ///< The `Network::revision` that added it.

  /// Returns true if the great-circle distance to `point` is at most `radius_km`.
  bool covers_point(const Vec3& point) const {
    return get_surface_distance_km(position, point) <= radius_km;
  }
  bool operator==(const GroundCell&) const = default;
};

struct GatewayMove {
  Epoch first_epoch = 0;
  Vec3 position;

  bool operator==(const GatewayMove&) const = default;
};

struct GatewaySite {
  std::string name;
  ZoneId zone{};
  Vec3 position;  ///< Before the first move.
  /// Positive for a gateway that was added to a running network. No traffic uses it earlier.
  Epoch first_epoch = 0;
  std::uint32_t revision = 0;                 ///< The `Network::revision` that added it.
  std::vector<GatewayMove> moves;             ///< Ascending.
  std::optional<std::uint64_t> capacity_bps;  ///< Absent: unlimited.

  bool is_in_use(Epoch epoch) const { return first_epoch <= std::max<Epoch>(epoch, 0); }
  const Vec3& get_position(Time time) const;
  bool operator==(const GatewaySite&) const = default;
};

/// A failure domain: gateways, and the controllers at their sites.
struct Zone {
  std::string name;

  bool operator==(const Zone&) const = default;
};

/// How a layout change added a replica.
struct ReplicaAddition {
  std::uint32_t slot = 0;  ///< In the Raft group.
  Epoch first_epoch = 0;   ///< From which it replaces the slot's earlier replicas.
  std::uint32_t host_index = 0;

  bool operator==(const ReplicaAddition&) const = default;
};

struct ControllerReplica {
  std::string name;  ///< `REGION.RANK`, such as `3.0`.
  RegionId region{};
  ZoneId zone{};
  GatewayId site{};
  std::optional<ReplicaAddition> addition;
  bool is_removed = false;  ///< Its replacement is committed, and its process never runs again.

  bool operator==(const ControllerReplica&) const = default;
};

struct Region {
  /// The `first_epoch` of a region whose split is not scheduled yet.
  static constexpr Epoch inactive = Lifetime::unbounded;

  /// By Raft member index: one per slot in rank order, then their replacements.
  std::vector<ControllerId> replicas;
  Vec3 centre;  ///< The subscribers' centroid, on the surface.
  std::uint32_t subscriber_count = 0;
  std::optional<RegionId> parent;  ///< The region that has its tiles before `first_epoch`.
  Epoch first_epoch = 0;

  /// False before the split that creates the region.
  bool can_have_users(Epoch epoch) const { return !parent || first_epoch <= epoch; }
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

/// Returns the index of `id`, which must be one of the ascending `ids`.
std::size_t find_id_index(const std::vector<AccessNodeId>& ids, AccessNodeId id);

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

/// Plain data; `build_network` makes a consistent one. Vectors are indexed by identifier, except
/// for `satellites` and `cells`: see `get_satellite_id` and `get_cell_id`.
struct Network {
  UtcTime start{};  ///< The instant of time 0.
  double elevation_mask_deg = 25;
  double gso_avoidance_deg = 0;
  FrequencyPlan frequency_plan = FrequencyPlan::eight_colours;
  std::vector<Payload> payloads;
  std::vector<TerminalType> terminal_types;
  std::vector<Satellite> satellites;
  std::vector<GroundCell> cells;
  /// Ascending. They belong to the last `satellites` and `cells`, which were added later.
  std::vector<AccessNodeId> added_satellite_ids;
  std::vector<AccessNodeId> added_cell_ids;
  std::vector<GatewaySite> gateways;
  std::vector<Zone> zones;
  std::vector<ControllerReplica> controllers;
  std::vector<Region> regions;
  std::vector<RegionRun> region_runs;        ///< Ascending from tile 0; see `get_tile_region`.
  std::vector<TileSubscribers> subscribers;  ///< Populated tiles at time 0, ascending.
  std::uint32_t user_count = 0;              ///< Without customers.
  std::uint32_t users_per_host = 1;
  std::uint32_t revision = 0;  ///< Counts the updates of a running network.
  /// The last terminal hosts. They start empty, and issue the identifiers from `user_count` on.
  std::uint32_t customer_host_count = 0;
  /// The further instances of each customer host.
  std::uint32_t standby_count = 0;
  /// One per machine, or 0 in a network without a registry.
  std::uint32_t api_agent_count = 0;
  /// If set, `satellites`, `cells` and `subscribers` are empty. See `parse_network_excerpt`.
  std::optional<NetworkExcerpt> excerpt;

  bool has_interference() const { return frequency_plan != FrequencyPlan::orthogonal; }
  std::uint32_t get_satellite_count() const {
    return excerpt ? excerpt->satellite_count : satellites.size();
  }
  std::uint32_t get_access_node_count() const {
    return get_satellite_count() + (excerpt ? excerpt->cell_count : cells.size());
  }
  std::uint32_t get_original_satellite_count() const {
    return get_satellite_count() - added_satellite_ids.size();
  }
  bool is_satellite(AccessNodeId id) const {
    return to_index(id) < get_original_satellite_count() ||
           std::ranges::binary_search(added_satellite_ids, id);
  }
  AccessNodeId get_satellite_id(std::size_t satellite_index) const {
    const std::size_t original_count = get_original_satellite_count();
    return satellite_index < original_count ? to_id<AccessNodeId>(satellite_index)
                                            : added_satellite_ids[satellite_index - original_count];
  }
  std::size_t get_satellite_index(AccessNodeId id) const {
    const std::size_t original_count = get_original_satellite_count();
    return to_index(id) < original_count ? to_index(id)
                                         : original_count + find_id_index(added_satellite_ids, id);
  }
  AccessNodeId get_cell_id(std::size_t cell_index) const;
  std::size_t get_cell_index(AccessNodeId id) const {
    const std::size_t original_count = cells.size() - added_cell_ids.size();
    const std::size_t index = to_index(id) - get_original_satellite_count();
    return index < original_count ? index : original_count + find_id_index(added_cell_ids, id);
  }
  int get_beam_count(AccessNodeId id) const {
    if (!is_satellite(id)) return 1;
    return payloads.empty() ? default_beam_count : get_payload(id).get_beam_count();
  }
  /// Returns the highest beam count of any payload, the default one included.
  int get_max_beam_count() const;
  Bandwidth get_bandwidth(AccessNodeId id) const {
    return payloads.empty() ? Bandwidth{} : get_payload(id).bandwidth;
  }
  /// `number` is 0 for the default terminal, otherwise 1 plus an index of `terminal_types`.
  const TerminalType& get_terminal_type(std::size_t number) const;
  /// Planned SNRs are those of a terminal with this gain, the highest of any type.
  double get_max_receive_gain_db() const;
  /// Returns by how much the SNRs of a terminal type are below the planned ones.
  double get_receive_loss_db(std::size_t terminal_type_number) const {
    return get_max_receive_gain_db() - get_terminal_type(terminal_type_number).receive_gain_db;
  }
  const Satellite& get_satellite(AccessNodeId id) const {
    return excerpt ? excerpt->get_satellite(id) : satellites[get_satellite_index(id)];
  }
  /// Returns the default payload for a cell.
  const Payload& get_payload(AccessNodeId id) const;
  const GroundCell& get_cell(AccessNodeId id) const {
    return excerpt ? excerpt->cells.at(id) : cells[get_cell_index(id)];
  }
  const std::string& get_access_node_name(AccessNodeId id) const {
    return is_satellite(id) ? get_satellite(id).name : get_cell(id).name;
  }
  const GatewaySite& get_gateway(GatewayId id) const { return gateways[to_index(id)]; }
  const ControllerReplica& get_controller(ControllerId id) const {
    return controllers[to_index(id)];
  }
  const Region& get_region(RegionId id) const { return regions[to_index(id)]; }
  /// Each member of the registry has the slot, site and machine of the same member of this region.
  const Region& get_registry_layout() const { return regions.front(); }
  /// Returns the controller that `node` is or, for a registry replica, mirrors.
  std::optional<ControllerId> find_placement(NodeAddress node) const;
  /// Returns the region that lays out the group of `replica`, and its member index.
  std::pair<const Region&, std::size_t> locate_replica(NodeAddress replica) const;

  std::uint32_t get_first_customer_host() const {
    return (user_count + users_per_host - 1) / users_per_host;
  }
  std::uint32_t get_terminal_host_count() const {
    return get_first_customer_host() + customer_host_count;
  }
  std::uint32_t get_instance_count(TerminalHostId host) const {
    return to_index(host) < get_first_customer_host() ? 1 : 1 + standby_count;
  }
  bool has_standbys(TerminalHostId host) const { return get_instance_count(host) > 1; }
  TerminalHostId get_terminal_host(UserId user) const {
    if (to_index(user) < user_count) return to_id<TerminalHostId>(to_index(user) / users_per_host);
    return to_id<TerminalHostId>(get_first_customer_host() +
                                 (to_index(user) - user_count) / users_per_customer_host);
  }
  /// A host has the identifiers from this one up to that of `host_index + 1`.
  std::uint32_t get_first_user(std::uint32_t host_index) const {
    if (host_index < get_first_customer_host()) return host_index * users_per_host;
    return user_count + (host_index - get_first_customer_host()) * users_per_customer_host;
  }
  /// Returns the exclusive upper bound of all user identifiers.
  std::uint32_t get_end_user() const {
    return user_count + customer_host_count * users_per_customer_host;
  }
  /// Returns the identifier of the tentative leases for an increase of the minimum of `user`.
  UserId get_reservation_id(UserId user) const {
    return to_id<UserId>(to_index(user) + get_end_user());
  }
  /// Returns the user whose own or reservation identifier is `id`.
  UserId get_reserving_user(UserId id) const {
    return to_id<UserId>(to_index(id) % get_end_user());
  }
  /// Returns the number of processes that have `role`, without standbys.
  std::uint32_t get_node_count(Role role) const;
  bool contains_node(NodeAddress node) const;

  /// Returns the region of `tile` after all splits. A binary search over a few thousand runs.
  RegionId get_tile_region(TileId tile) const;
  RegionId get_tile_region(TileId tile, Epoch epoch) const;
  /// Whether `region` is `ancestor` or was split from it, directly or not.
  bool descends_from(RegionId region, RegionId ancestor) const;
  /// Returns the number of members that the Raft group of `region` has.
  std::size_t count_slots(const Region& region) const;
  std::size_t get_slot(const Region& region, std::size_t member_index) const;
  std::uint32_t get_subscriber_count(TileId tile) const;

  bool operator==(const Network&) const = default;
};

/// Returns the highest `zenith_snr_db` among `payloads` and the default payload.
double get_max_zenith_snr_db(std::span<const Payload> payloads);
/// Returns the distinct bandwidths of `payloads` and `satellites`, ascending.
std::vector<Bandwidth> list_bandwidths(std::span<const Payload> payloads,
                                       std::span<const Satellite> satellites);

/// Returns a versioned binary encoding that `parse_network` restores exactly.
std::string serialize_network(const Network& network);
/// Throws `InputError` if `bytes` is truncated, corrupt or of another format version.
Network parse_network(std::string_view bytes);
/// Decodes only what `access_node` needs, so its memory does not grow with the constellation.
Network parse_network_excerpt(std::string_view bytes, AccessNodeId access_node);

/// Moves into `network` what an update can change. References to its other members stay valid.
void adopt_network_update(Network updated, Network& network);
/// Returns a member of the group of `region` or, with `Role::registry`, its mirror.
NodeAddress get_member_address(Role role, const Region& region, std::size_t member_index);
/// Returns the `Network::revision` that added `node`.
std::uint32_t get_node_revision(const Network& network, NodeAddress node);
/// Returns the epoch from which `node` is retired, or `Lifetime::unbounded`.
Epoch get_end_epoch(const Network& network, NodeAddress node);

/// Returns `satellite:NAME`, `cell:NAME`, `gateway:NAME`, `controller:NAME`, `terminal_host:INDEX`,
/// `registry:INDEX` or `api_agent:INDEX`.
std::string get_node_name(const Network& network, NodeAddress address);

}  // namespace skylease
