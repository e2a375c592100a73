#pragma once

#include <span>

#include "bounds/channel_snapshot.hpp"

namespace skylease::bounds {

struct UserDemand {
  Vec3 position;
  Fade fade;
  float loss_db = 0;
  std::uint32_t rate_bps = 0;
};

/// Returns a bound on the total rate that is a few percent above the linear program's, in memory
/// that is proportional to the number of tiles. Prices come from one flow per tile and fade; the
/// dual is then evaluated on each user's true channel.
double compute_streamed_traffic_bound_bps(ChannelSnapshot& channel,
                                          std::span<const UserDemand> users);

}  // namespace skylease::bounds
