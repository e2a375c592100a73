#pragma once

#include "customer/customer.pb.h"
#include "topology/network.hpp"

namespace skylease::customer {

inline LatLon to_lat_lon(const wire::TerminalPosition& position) {
  return {position.lat_deg(), position.lon_deg()};
}

inline wire::TerminalPosition to_wire_position(const LatLon& point) {
  wire::TerminalPosition position;
  position.set_lat_deg(point.lat_deg);
  position.set_lon_deg(point.lon_deg);
  return position;
}

inline TileId get_position_tile(const wire::TerminalPosition& position) {
  return get_tile(to_position(to_lat_lon(position)));
}

/// Only the cells that are in service in `epoch` count.
inline bool crosses_tile_or_cell_edge(const Network& network, const Vec3& origin,
                                      const Vec3& destination, Epoch epoch) {
  return get_tile(origin) != get_tile(destination) ||
         std::ranges::any_of(network.cells, [&](const GroundCell& cell) {
           return cell.lifetime.contains(epoch) &&
                  cell.covers_point(destination) != cell.covers_point(origin);
         });
}

}  // namespace skylease::customer
