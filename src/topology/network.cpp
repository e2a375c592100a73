#include "topology/network.hpp"

#include <algorithm>
#include <set>

#include "core/errors.hpp"
#include "radio/antenna.hpp"

namespace skylease {

const Orbit& Satellite::get_orbit(Time time) const {
  for (auto update = updates.rbegin(); update != updates.rend(); ++update) {
    if (time >= get_epoch_start(update->first_epoch)) return update->orbit;
  }
  return orbit;
}

const Vec3& GatewaySite::get_position(Time time) const {
  const auto next = std::ranges::upper_bound(moves, get_epoch(time), {}, &GatewayMove::first_epoch);
  return next == moves.begin() ? position : std::prev(next)->position;
}

std::size_t find_id_index(const std::vector<AccessNodeId>& ids, AccessNodeId id) {
  const auto found = std::ranges::equal_range(ids, id);
  SKYLEASE_ASSERT(!found.empty());
  return found.begin() - ids.begin();
}

const Satellite& NetworkExcerpt::get_satellite(AccessNodeId id) const {
  return satellites[find_id_index(satellite_ids, id)];
}

AccessNodeId Network::get_cell_id(std::size_t cell_index) const {
  const std::size_t original_count =
      get_access_node_count() - get_satellite_count() - added_cell_ids.size();
  return cell_index < original_count
             ? to_id<AccessNodeId>(get_original_satellite_count() + cell_index)
             : added_cell_ids[cell_index - original_count];
}

std::uint32_t Network::get_node_count(Role role) const {
  switch (role) {
    case Role::controller:
      return controllers.size();
    case Role::access_node:
      return get_access_node_count();
    case Role::gateway:
      return gateways.size();
    case Role::terminal_host:
      return get_terminal_host_count();
    case Role::registry:
      return get_registry_layout().replicas.size();
    case Role::api_agent:
      return api_agent_count;
  }
  return 0;
}

bool Network::contains_node(NodeAddress node) const {
  if (node.role != Role::terminal_host) return node.index < get_node_count(node.role);
  return to_index(get_host_id(node)) < get_terminal_host_count() &&
         get_instance_index(node) < get_instance_count(get_host_id(node));
}

std::optional<ControllerId> Network::find_placement(NodeAddress node) const {
  if (node.role == Role::controller) return to_id<ControllerId>(node.index);
  if (node.role == Role::registry) return get_registry_layout().replicas.at(node.index);
  return std::nullopt;
}

std::pair<const Region&, std::size_t> Network::locate_replica(NodeAddress replica) const {
  const ControllerId id = find_placement(replica).value();
  const Region& region = get_region(get_controller(id).region);
  return {region, std::ranges::find(region.replicas, id) - region.replicas.begin()};
}

RegionId Network::get_tile_region(TileId tile) const {
  return std::prev(std::ranges::upper_bound(region_runs, tile, {}, &RegionRun::first_tile))->region;
}

RegionId Network::get_tile_region(TileId tile, Epoch epoch) const {
  RegionId id = get_tile_region(tile);
  while (get_region(id).parent && epoch < get_region(id).first_epoch) id = *get_region(id).parent;
  return id;
}

bool Network::descends_from(RegionId region, RegionId ancestor) const {
  while (region != ancestor && get_region(region).parent) region = *get_region(region).parent;
  return region == ancestor;
}

std::size_t Network::count_slots(const Region& region) const {
  std::size_t count = 0;
  while (count < region.replicas.size() && get_slot(region, count) == count) ++count;
  return count;
}

std::size_t Network::get_slot(const Region& region, std::size_t member_index) const {
  const ControllerReplica& replica = get_controller(region.replicas[member_index]);
  return replica.addition ? replica.addition->slot : member_index;
}

std::uint32_t Network::get_subscriber_count(TileId tile) const {
  const auto entry = std::ranges::lower_bound(subscribers, tile, {}, &TileSubscribers::tile);
  return entry != subscribers.end() && entry->tile == tile ? entry->subscriber_count : 0;
}

const Payload& Network::get_payload(AccessNodeId id) const {
  static const Payload default_payload;
  const std::size_t number =
      payloads.empty() || !is_satellite(id) ? 0 : get_satellite(id).payload_number;
  return number == 0 ? default_payload : payloads[number - 1];
}

int Network::get_max_beam_count() const {
  int beam_count = default_beam_count;
  for (const Payload& payload : payloads)
    beam_count = std::max(beam_count, payload.get_beam_count());
  return beam_count;
}

const TerminalType& Network::get_terminal_type(std::size_t number) const {
  static const TerminalType default_type;
  return number == 0 || number > terminal_types.size() ? default_type : terminal_types[number - 1];
}

double Network::get_max_receive_gain_db() const {
  return skylease::get_max_receive_gain_db(terminal_types);
}

double get_max_zenith_snr_db(std::span<const Payload> payloads) {
  double snr_db = default_zenith_snr_db;
  for (const Payload& payload : payloads) snr_db = std::max(snr_db, payload.zenith_snr_db);
  return snr_db;
}

std::vector<Bandwidth> list_bandwidths(std::span<const Payload> payloads,
                                       std::span<const Satellite> satellites) {
  std::set<Bandwidth> bandwidths;
  for (const Payload& payload : payloads) bandwidths.insert(payload.bandwidth);
  if (payloads.empty() || std::ranges::count(satellites, 0, &Satellite::payload_number) > 0)
    bandwidths.emplace();
  return {bandwidths.begin(), bandwidths.end()};
}

void adopt_network_update(Network updated, Network& network) {
  network.revision = updated.revision;
  network.api_agent_count = updated.api_agent_count;
  network.payloads = std::move(updated.payloads);
  network.terminal_types = std::move(updated.terminal_types);
  network.satellites = std::move(updated.satellites);
  network.cells = std::move(updated.cells);
  network.added_satellite_ids = std::move(updated.added_satellite_ids);
  network.added_cell_ids = std::move(updated.added_cell_ids);
  network.excerpt = std::move(updated.excerpt);
  network.gateways = std::move(updated.gateways);
  network.zones = std::move(updated.zones);
  network.controllers = std::move(updated.controllers);
  network.regions = std::move(updated.regions);
  network.region_runs = std::move(updated.region_runs);
}

NodeAddress get_member_address(Role role, const Region& region, std::size_t member_index) {
  return role == Role::registry ? NodeAddress{role, static_cast<std::uint32_t>(member_index)}
                                : to_address(region.replicas[member_index]);
}

std::uint32_t get_node_revision(const Network& network, NodeAddress node) {
  if (node.role == Role::gateway) return network.gateways[node.index].revision;
  if (node.role != Role::access_node) return 0;
  const auto id = to_id<AccessNodeId>(node.index);
  return network.is_satellite(id) ? network.get_satellite(id).revision
                                  : network.get_cell(id).revision;
}

Epoch get_end_epoch(const Network& network, NodeAddress node) {
  const std::optional<ControllerId> placement = network.find_placement(node);
  if (placement && network.get_controller(*placement).is_removed) return -Lifetime::unbounded;
  if (node.role != Role::access_node) return Lifetime::unbounded;
  const auto id = to_id<AccessNodeId>(node.index);
  return (network.is_satellite(id) ? network.get_satellite(id).lifetime
                                   : network.get_cell(id).lifetime)
      .end_epoch;
}

std::string get_node_name(const Network& network, NodeAddress address) {
  switch (address.role) {
    case Role::controller:
      return "controller:" + network.controllers[address.index].name;
    case Role::access_node: {
      const auto id = to_id<AccessNodeId>(address.index);
      return (network.is_satellite(id) ? "satellite:" : "cell:") + network.get_access_node_name(id);
    }
    case Role::gateway:
      return "gateway:" + network.gateways[address.index].name;
    case Role::registry:
      return "registry:" + std::to_string(address.index);
    case Role::api_agent:
      return "api_agent:" + std::to_string(address.index);
    case Role::terminal_host:
      break;
  }
  const std::uint32_t instance_index = get_instance_index(address);
  return "terminal_host:" + std::to_string(to_index(get_host_id(address))) +
         (instance_index > 0 ? "." + std::to_string(instance_index) : "");
}

}  // namespace skylease
