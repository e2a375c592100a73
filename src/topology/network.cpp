#include "topology/network.hpp"

#include <algorithm>

#include "core/errors.hpp"

namespace skylease {

const Orbit& Satellite::get_orbit(Time time) const {
  for (auto update = updates.rbegin(); update != updates.rend(); ++update) {
    if (time >= get_epoch_start(update->first_epoch)) return update->orbit;
  }
  return orbit;
}

const Satellite& NetworkExcerpt::get_satellite(AccessNodeId id) const {
  const auto found = std::ranges::equal_range(satellite_ids, id);
  SKYLEASE_ASSERT(!found.empty());
  return satellites[found.begin() - satellite_ids.begin()];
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
  }
  return 0;
}

RegionId Network::get_tile_region(TileId tile) const {
  return std::prev(std::ranges::upper_bound(region_runs, tile, {}, &RegionRun::first_tile))->region;
}

std::uint32_t Network::get_subscriber_count(TileId tile) const {
  const auto entry = std::ranges::lower_bound(subscribers, tile, {}, &TileSubscribers::tile);
  return entry != subscribers.end() && entry->tile == tile ? entry->subscriber_count : 0;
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
    case Role::terminal_host:
      break;
  }
  return "terminal_host:" + std::to_string(address.index);
}

}  // namespace skylease
