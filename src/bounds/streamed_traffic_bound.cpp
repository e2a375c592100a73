#include "bounds/streamed_traffic_bound.hpp"

#include "bounds/traffic_dual.hpp"

namespace skylease::bounds {
namespace {

/// Consecutive users of one tile share a position in the coarse problem, which matters for cells
/// only.
constexpr int max_merged_user_count = 16;
constexpr std::uint32_t max_rate_bps = std::numeric_limits<std::uint32_t>::max();

}  // namespace

double compute_streamed_traffic_bound_bps(ChannelSnapshot& channel,
                                          std::span<const UserDemand> users) {
  // A congested beam serves its least shadowed users, so those set its price.
  AllocationProblem coarse_problem;
  for (auto next = users.begin(); next != users.end();) {
    const UserDemand& first = *next;
    const TileId tile = get_tile(first.position);
    std::uint32_t rate_bps = 0;
    for (int count = 0;
         count < max_merged_user_count && next != users.end() && next->fade == first.fade &&
         get_tile(next->position) == tile && next->rate_bps <= max_rate_bps - rate_bps;
         ++count) {
      rate_bps += next++->rate_bps;
    }
    coarse_problem.add_user(channel.find_options(first.position, 0, first.fade), {0, rate_bps});
  }
  TrafficDual dual(remove_trivial_groups(coarse_problem).congested, channel.get_beam_key_limit());
  for (const UserDemand& user : users) {
    dual.add_demand(channel.find_options(user.position, user.loss_db, user.fade), user.rate_bps);
  }
  return dual.get_bound_bps();
}

}  // namespace skylease::bounds
