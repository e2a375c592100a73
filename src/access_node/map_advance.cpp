#include "access_node/map_advance.hpp"

#include <algorithm>
#include <functional>

#include "core/timing.hpp"

namespace skylease::access_node {
namespace {

/// The next delay can exceed the recent ones, so the advance is a multiple of their lateness.
constexpr int safety_factor = 2;
/// A delay that equals the lead has no lateness, but its jitter and rounding make maps late.
constexpr Duration min_margin = 5ms;
/// From the start of a placement until a host has applied the map, per changed link.
constexpr Duration time_per_link_update = 7us;
/// The flight of a map, and its wait for the maps of other nodes.
constexpr Duration delivery_duration = 15ms;

}  // namespace

Duration get_contended_map_lead(std::size_t update_count) {
  return std::clamp<Duration>(delivery_duration + time_per_link_update * update_count, max_map_lead,
                              epoch_duration);
}

Duration MapAdvance::get_second_highest(const DelayWindow& delays) {
  std::array<Duration, 2> highest{};
  std::ranges::partial_sort_copy(delays, highest, std::greater{});
  return highest.back();
}

void MapAdvance::add_delivery_delay(Duration delay) {
  delivery_delays_[index_] = std::max(delivery_delays_[index_], delay);
}

void MapAdvance::begin_epoch(Duration timer_delay) {
  timer_delays_[index_] = timer_delay;
  const Duration lateness =
      get_second_highest(timer_delays_) + get_second_highest(delivery_delays_) - usual_lead_;
  advance_ = std::clamp<Duration>(std::max({safety_factor * lateness, lateness + min_margin,
                                            advance_ - max_advance_decrease_per_epoch}),
                                  0ms, max_map_advance);
  index_ = (index_ + 1) % timer_delays_.size();
  delivery_delays_[index_] = 0ms;
}

}  // namespace skylease::access_node
