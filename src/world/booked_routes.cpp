#include "world/booked_routes.hpp"

#include <algorithm>

namespace skylease {
namespace {

/// No vehicle is farther than this from its nominal position.
constexpr double route_radius_km = 5;

double get_distance_km(const PopulationSpec& spec, Epoch epoch_count) {
  return spec.speed_kmh * to_seconds(get_epoch_start(epoch_count)) / to_seconds(1h);
}

class WorldRoutes final : public RouteTable {
 public:
  explicit WorldRoutes(World world) : world_(std::move(world)) {}

  Epoch get_end_epoch(UserId user) const override {
    if (world_.is_customer(user) || !get_spec(user).book_route)
      return std::numeric_limits<Epoch>::min();
    return std::min(get_booked_route_end(get_spec(user)),
                    get_epoch(world_.get_user(user).departure) + 1);
  }

  Itinerary make_itinerary(UserId user, EpochRange epochs) const override {
    std::vector<Waypoint> waypoints = {{epochs.start, world_.get_position(user, epochs.start)}};
    append_waypoints(user, {epochs.end, world_.get_position(user, epochs.end)}, waypoints);
    return {waypoints, route_radius_km, 0};
  }

 private:
  const PopulationSpec& get_spec(UserId user) const {
    return world_.get_populations()[world_.get_population_index(user)].spec;
  }

  /// A path of a given length between two points lies within the ellipse that has them as foci.
  void append_waypoints(UserId user, const Waypoint& end, std::vector<Waypoint>& waypoints) const {
    const Waypoint start = waypoints.back();
    const double path_km = get_distance_km(get_spec(user), end.epoch - start.epoch);
    const double direct_km = get_surface_distance_km(start.position, end.position);
    if (end.epoch - start.epoch > 1 &&
        path_km * path_km - direct_km * direct_km > 4 * route_radius_km * route_radius_km) {
      const Epoch middle = (start.epoch + end.epoch) / 2;
      append_waypoints(user, {middle, world_.get_position(user, middle)}, waypoints);
      return append_waypoints(user, end, waypoints);
    }
    waypoints.push_back(end);
  }

  World world_;
};

}  // namespace

Epoch get_booked_route_end(const PopulationSpec& spec) {
  if (!spec.book_route) return std::numeric_limits<Epoch>::min();
  const double duration_s =
      std::min(to_seconds(max_booking_lead), max_booked_route_km / spec.speed_kmh * to_seconds(1h));
  return get_epoch(from_seconds(spec.arrival_s.high + duration_s));
}

bool has_booked_routes(const World& world) {
  return std::ranges::any_of(world.get_populations(),
                             [](const Population& each) { return each.spec.book_route; });
}

std::shared_ptr<const RouteTable> make_route_table(const World& world) {
  return has_booked_routes(world) ? std::make_shared<WorldRoutes>(world) : nullptr;
}

}  // namespace skylease
