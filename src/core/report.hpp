#pragma once

#include <algorithm>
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

/// A terminal's receive gain less its transmit gain, both relative to the default terminal.
struct UplinkLoss {
  static constexpr float steps_per_db = 2;

  std::int8_t steps = 0;

  /// Rounds up.
  static UplinkLoss from_db(float loss_db) {
    return {static_cast<std::int8_t>(std::clamp(std::ceil(loss_db * steps_per_db), -128.F, 127.F))};
  }
  float to_db() const { return static_cast<float>(steps) / steps_per_db; }
  bool operator==(const UplinkLoss&) const = default;
};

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
  UplinkLoss uplink_loss{};
  /// Access nodes that cover the terminal, but whose maps stopped or announce no gateway.
  boost::container::static_vector<AccessNodeId, max_links_per_user> lost_nodes;
};

}  // namespace skylease
