#include "access_node/map_spread.hpp"

#include <algorithm>

#include "core/random.hpp"
#include "core/timing.hpp"

namespace skylease::access_node {
namespace {

/// The mean timer delay that a node without links tolerates, and the addition for each link.
constexpr Duration base_delay_limit = 1500us;
constexpr std::chrono::nanoseconds delay_limit_per_link = 500ns;
constexpr int smoothing_divisor = 8;
/// A node returns once its mean delay has been this many times below its limit.
constexpr int return_divisor = 4;
constexpr int return_delay_epochs = 50;
/// Gateway probes leave with the maps, and need time for their replies.
constexpr Duration max_increase_per_epoch = 10ms;
/// Hosts expect a map near the mean arrival time of the previous ones.
constexpr Duration return_step = 1ms;

}  // namespace

MapSpread::MapSpread(AccessNodeId id) : fraction_(Random(to_index(id)).draw_uniform(0, 1)) {}

void MapSpread::begin_epoch(Duration timer_delay, std::size_t link_count, Duration max_advance) {
  const Duration limit =
      base_delay_limit +
      std::chrono::floor<Duration>(delay_limit_per_link * static_cast<std::int64_t>(link_count));
  // Outliers, such as a pause, cannot raise the mean above `limit` unless they are the majority.
  mean_delay_ += (std::min(timer_delay, 2 * limit) - mean_delay_) / smoothing_divisor;
  if (mean_delay_ > limit || (hold_epochs_ > 0 && mean_delay_ > limit / return_divisor)) {
    hold_epochs_ = return_delay_epochs;
  } else if (hold_epochs_ > 0) {
    --hold_epochs_;
  }
  const Duration target =
      hold_epochs_ > 0 ? std::chrono::round<Duration>(fraction_ * max_advance) : 0us;
  const Duration max_decrease =
      advance_ > max_advance ? max_advance_decrease_per_epoch : return_step;
  advance_ = std::clamp(target, advance_ - max_decrease, advance_ + max_increase_per_epoch);
}

}  // namespace skylease::access_node
