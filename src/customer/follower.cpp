#include "customer/follower.hpp"

#include <ranges>

#include "core/random.hpp"
#include "core/timing.hpp"
#include "customer/positions.hpp"

namespace skylease::customer {
namespace {

constexpr double step_km = 0.5;
/// A step into another tile is announced while no earlier step is pending.
constexpr Epoch min_step_epochs = 3s / epoch_duration;
static_assert(min_step_epochs > next_tile_epochs + 1);
constexpr Epoch max_step_epochs = 60s / epoch_duration;

}  // namespace

Epoch compute_step_epochs(const wire::Itinerary& itinerary) {
  double step_epochs = max_step_epochs;
  const std::vector<Waypoint> waypoints = decode_waypoints(itinerary);
  for (auto end = waypoints.begin() + 1; end != waypoints.end(); ++end) {
    step_epochs =
        std::min(step_epochs, step_km * (end->epoch - end[-1].epoch) /
                                  get_surface_distance_km(end[-1].position, end->position));
  }
  return std::max(min_step_epochs, static_cast<Epoch>(step_epochs));
}

Follower::Follower(const wire::Customer& row)
    : itinerary_(row.itinerary()),
      step_epochs_(compute_step_epochs(itinerary_)),
      phase_epochs_(static_cast<Epoch>(mix_bits(row.user()) % step_epochs_)) {}

Epoch Follower::get_step_start(Epoch epoch) const {
  return epoch - (std::max<Epoch>(epoch, 0) + phase_epochs_) % step_epochs_;
}

wire::TerminalPosition Follower::get_position(Epoch epoch) const {
  return get_nominal_position(itinerary_, get_step_start(epoch));
}

std::optional<Epoch> Follower::find_next_step(Epoch epoch) const {
  const auto [start, end] = get_epochs(itinerary_);
  const Epoch delay_epochs = itinerary_.delay_epochs();
  if (get_step_start(epoch) >= end - delay_epochs) return std::nullopt;
  return get_step_start(std::max(epoch, start + delay_epochs)) + step_epochs_;
}

Epoch Follower::find_last_entry(const Network& network, Epoch epoch) const {
  const Vec3 destination = to_position(to_lat_lon(get_position(epoch)));
  const auto is_outside = [&](Epoch other) {
    return crosses_tile_or_cell_edge(network, to_position(to_lat_lon(get_position(other))),
                                     destination, epoch);
  };
  Epoch inside_epoch = epoch;
  const std::vector<Waypoint> waypoints = decode_waypoints(itinerary_);
  for (const Waypoint& waypoint : std::views::reverse(waypoints)) {
    if (waypoint.epoch >= epoch) continue;
    if (is_outside(waypoint.epoch)) {
      const auto epochs = std::views::iota(waypoint.epoch, inside_epoch + 1);
      return *std::ranges::partition_point(epochs, is_outside);
    }
    inside_epoch = waypoint.epoch;
  }
  return 0;
}

}  // namespace skylease::customer
