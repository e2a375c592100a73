#pragma once

#include <boost/container/static_vector.hpp>
#include <cmath>
#include <cstdint>
#include <optional>

#include "core/identifiers.hpp"
#include "core/resources.hpp"

namespace skylease {

inline constexpr float loss_steps_per_db = 4;

inline float round_up_loss(float loss_db) {
  return std::ceil(loss_db * loss_steps_per_db) / loss_steps_per_db;
}

/// The whole state that a terminal tells its leader. Each report replaces the previous one.
struct TerminalReport {
  UserId user{};
  std::uint32_t demand_bps = 0;
  TileId tile{};
  /// The tile that a moving terminal will enter within the next 2 s.
  std::optional<TileId> next_tile;
  float lat_deg = 0;
  float lon_deg = 0;
  /// Loss beyond the clear-sky model. The wire rounds both up to 0.25 dB.
  float satellite_loss_db = 0;
  float cell_loss_db = 0;
  bool moving = false;
  bool needs_token = false;  ///< Asks for an `admitted` answer with a new token.
  /// The planned grants or links have not matched this state for a while.
  bool underserved = false;
  /// Access nodes that cover the terminal, but whose maps stopped or announce no gateway.
  boost::container::static_vector<AccessNodeId, max_links_per_user> lost_nodes;
};

}  // namespace skylease
