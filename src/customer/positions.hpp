#pragma once

#include "customer/customer.pb.h"
#include "topology/tiles.hpp"

namespace skylease::customer {

inline LatLon to_lat_lon(const wire::TerminalPosition& position) {
  return {position.lat_deg(), position.lon_deg()};
}

inline TileId get_position_tile(const wire::TerminalPosition& position) {
  return get_tile(to_position(to_lat_lon(position)));
}

}  // namespace skylease::customer
