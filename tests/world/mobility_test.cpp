#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>

#include "world/hilbert_curve.hpp"
#include "world/world.hpp"

namespace skylease {
namespace {

constexpr Epoch epochs_per_hour = 36'000;
constexpr Area whole_globe{{90, 0}, 20'016};

Vec3 get_start(const World& world, std::uint32_t user) {
  return world.get_position(to_id<UserId>(user), 0);
}

double get_distance_km(const Vec3& position, const LatLon& point) {
  return get_surface_distance_km(position, to_position(point));
}

template <typename Predicate>
double get_user_share(const World& world, Predicate is_counted) {
  double count = 0;
  for (std::uint32_t user = 0; user < world.get_user_count(); ++user)
    count += is_counted(get_start(world, user));
  return count / world.get_user_count();
}

/// Divides the users into 20 runs, and returns the mean number of runs in a populated tile group.
double get_runs_per_tile_group(const PopulationSpec& spec) {
  const World world({spec}, {}, 1);
  std::set<std::uint32_t> groups;
  std::set<std::pair<std::uint32_t, std::uint32_t>> group_runs;
  for (std::uint32_t user = 0; user < spec.count; ++user) {
    const std::uint32_t group = get_tile_group(get_tile(get_start(world, user)));
    groups.insert(group);
    group_runs.emplace(group, user * 20 / spec.count);
  }
  return static_cast<double>(group_runs.size()) / groups.size();
}

TEST(HilbertCurveTest, ConsecutiveTilesAreClose) {
  std::map<std::uint64_t, Vec3> centres;
  for (std::uint32_t tile = 0; tile < tile_count; ++tile) {
    const Vec3 centre = get_tile_centre(to_id<TileId>(tile));
    centres[mobility::get_hilbert_index(centre)] = centre;
  }
  ASSERT_EQ(centres.size(), tile_count);
  Vec3 previous = centres.begin()->second;
  for (const auto& [index, centre] : centres) {
    ASSERT_LT(get_surface_distance_km(previous, centre), 250) << index;
    previous = centre;
  }
}

TEST(MobilityTest, UsersAreUniformInAnAreaAcrossLongitude180) {
  const Area area{{70, 179}, 900};
  const World world({{.count = 20'000, .area = area}}, {}, 1);
  const auto get_share_within = [&](double radius_km) {
    return get_user_share(world, [&](const Vec3& position) {
      return get_distance_km(position, area.centre) <= radius_km;
    });
  };
  EXPECT_EQ(get_share_within(900.001), 1);
  EXPECT_NEAR(get_share_within(450), 0.25, 0.01);
}

TEST(MobilityTest, UsersAreUniformOnTheWholeGlobe) {
  const World world({{.count = 20'000, .area = whole_globe}}, {}, 1);
  for (const LatLon& pole : {LatLon{90, 0}, LatLon{-90, 0}, LatLon{10, 77}}) {
    const auto is_within_60_deg = [&](const Vec3& position) {
      return dot(normalize(position), to_direction(pole)) > 0.5;
    };
    EXPECT_NEAR(get_user_share(world, is_within_60_deg), 0.25, 0.01);
  }
}

TEST(MobilityTest, AreaWithoutRadiusIsOnePoint) {
  const World world({{.count = 3, .area = {{41, -8}, 0}}}, {}, 1);
  EXPECT_LT(get_distance_km(get_start(world, 2), {41, -8}), 1e-9);
}

TEST(MobilityTest, PlacesGetUsersByWeightWithinTheSpread) {
  const World world({{.count = 4000, .places = {{{0, 0}, 3}, {{50, 50}, 1}}, .spread_km = 10}}, {},
                    1);
  for (const Place& place : world.get_populations()[0].spec.places) {
    const auto is_near = [&](const Vec3& position) {
      return get_distance_km(position, place.position) <= 10;
    };
    EXPECT_EQ(get_user_share(world, is_near), place.weight / 4);
  }
}

TEST(MobilityTest, IdentifiersAreInSpatialOrder) {
  Random random(1);
  const auto draw_point = [&] {
    return LatLon{random.draw_uniform(-30, 30), random.draw_uniform(0, 120)};
  };
  std::vector<Place> places(5000);
  std::ranges::generate(places, [&] { return Place{draw_point()}; });
  std::vector<Route> routes(300);
  std::ranges::generate(routes, [&] { return Route{draw_point(), draw_point()}; });
  EXPECT_LT(get_runs_per_tile_group({.count = 60'000, .area = whole_globe}), 1.5);
  EXPECT_LT(get_runs_per_tile_group({.count = 60'000, .places = places}), 2);
  EXPECT_LT(get_runs_per_tile_group({.count = 60'000, .routes = routes}), 2);
}

TEST(MobilityTest, UsersOfOneVehicleAreConsecutiveAndShareItsPosition) {
  const PopulationSpec ships{
      .count = 10, .area = {{0, 0}, 100}, .speed_kmh = 30, .vehicle_count = 3};
  const World world({ships, ships}, {}, 1);
  const std::vector<std::uint32_t> expected = {0, 0, 0, 0, 1, 1, 1, 2, 2, 2, 3, 3, 3, 3, 4};
  for (std::uint32_t user = 1; user < expected.size(); ++user) {
    EXPECT_EQ(world.get_user(to_id<UserId>(user)).vehicle, expected[user]);
    EXPECT_EQ(world.get_position(to_id<UserId>(user), 500) ==
                  world.get_position(to_id<UserId>(user - 1), 500),
              expected[user] == expected[user - 1]);
  }
}

TEST(MobilityTest, VehicleFollowsAGreatCircleOverThePole) {
  const double speed_kmh = to_radians(2) * earth_radius_km;
  const World world({{.count = 1, .area = {{89, 10}, 0}, .speed_kmh = speed_kmh, .heading_deg = 0}},
                    {}, 1);
  EXPECT_LT(get_distance_km(world.get_position(UserId{}, epochs_per_hour), {89, -170}), 1e-6);
}

TEST(MobilityTest, VehiclesGoBothWaysOnARouteAndTurnAtItsEnds) {
  const double length_km = to_radians(2) * earth_radius_km;
  const World world(
      {{.count = 200, .routes = {{{0, 179}, {0, 180}, {0, -179}}}, .speed_kmh = length_km}}, {}, 1);
  int eastbound_count = 0;
  for (std::uint32_t user = 0; user < 200; ++user) {
    const auto get_offset_km = [&](Epoch epoch) {
      return get_distance_km(world.get_position(to_id<UserId>(user), epoch), {0, 179});
    };
    eastbound_count += get_offset_km(1) > get_offset_km(0);
    EXPECT_NEAR(std::abs(get_offset_km(1) - get_offset_km(0)), length_km / epochs_per_hour, 1e-6);
    EXPECT_NEAR(get_offset_km(epochs_per_hour), length_km - get_offset_km(0), 1e-6);
    EXPECT_NEAR(get_offset_km(2 * epochs_per_hour), get_offset_km(0), 1e-6);
  }
  EXPECT_NEAR(eastbound_count, 100, 25);
}

TEST(MobilityTest, SeedDeterminesPositions) {
  const PopulationSpec spec{.count = 20'000'000, .area = whole_globe};
  EXPECT_EQ(get_start(World({spec}, {}, 1), 19'999'999),
            get_start(World({spec}, {}, 1), 19'999'999));
  EXPECT_NE(get_start(World({spec}, {}, 1), 7), get_start(World({spec}, {}, 2), 7));
}

TEST(MobilityTest, CountsSubscribersPerTile) {
  const World world({{.count = 5, .area = {{-40, 0.2}, 0}}, {.count = 7, .area = {{50, 10}, 0}}},
                    {}, 1);
  const std::vector<TileSubscribers> expected = {{get_tile(to_position({50, 10})), 7},
                                                 {get_tile(to_position({-40, 0.2})), 5}};
  EXPECT_EQ(world.count_subscribers(), expected);
}

TEST(MobilityTest, CountsEachSubscriberOnceOnSeveralThreads) {
  const World world({{.count = 1'500'001, .area = {{50, 10}, 0}}}, {}, 1);
  const std::vector<TileSubscribers> expected = {{get_tile(to_position({50, 10})), 1'500'001}};
  EXPECT_EQ(world.count_subscribers(), expected);
}

}  // namespace
}  // namespace skylease
