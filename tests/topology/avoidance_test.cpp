#include "topology/avoidance.hpp"

#include <gtest/gtest.h>

#include "support/test_network.hpp"
#include "topology/coverage.hpp"

namespace skylease {
namespace {

constexpr AccessNodeId first_satellite{0};
constexpr AccessNodeId second_satellite{1};
/// Near the middle of a beam of a satellite over latitude and longitude 0.
constexpr LatLon town{3, 3};

CircularOrbit make_orbit(double longitude_deg) { return {1000, 0, 0, longitude_deg}; }

/// One degree of `spacing_deg` is about 5 degrees in the sky of `town`.
Network make_pair_network(double spacing_deg) {
  return {.satellites = {{"first", make_orbit(0)}, {"second", make_orbit(spacing_deg)}}};
}

Penalties compute_town_penalties(const Network& network) {
  return IntervalFrames(network, 0).compute_penalties(to_position(town));
}

TEST(Avoidance, MainLobeIsAvoidedAndSideLobesArePenalized) {
  const Penalties in_line = compute_town_penalties(make_pair_network(0.2));
  EXPECT_TRUE(in_line.is_avoided(first_satellite));
  EXPECT_TRUE(in_line.is_avoided(second_satellite));
  EXPECT_NEAR(compute_town_penalties(make_pair_network(0.5)).get_penalty_db(first_satellite), 0.6,
              0.4);
  EXPECT_TRUE(compute_town_penalties(make_pair_network(1.5)).entries.empty());
}

TEST(Avoidance, InLineSatelliteOnAnotherColourIsUsable) {
  Network network = make_pair_network(0);
  network.satellites[1].orbit = CircularOrbit{.altitude_km = 1000, .inclination_deg = 90};
  // Near the nadir, a beam of every colour is adjacent.
  EXPECT_TRUE(compute_town_penalties(network).is_avoided(first_satellite));
  EXPECT_FALSE(IntervalFrames(network, 0)
                   .compute_penalties(to_position({7, 7}))
                   .is_avoided(first_satellite));
}

TEST(Avoidance, OrthogonalBeamsHaveNoPenalties) {
  Network network = make_pair_network(0);
  network.frequency_plan = FrequencyPlan::orthogonal;
  EXPECT_TRUE(compute_town_penalties(network).entries.empty());
}

TEST(Avoidance, CachedPredictionFollowsAnOrbitUpdate) {
  Network network = make_pair_network(5);
  CoverageCache cache(network);
  const TileId tile = get_tile(to_position(town));
  EXPECT_FALSE(cache.get_penalties(tile, 256).is_avoided(first_satellite));
  network.satellites[1].updates.push_back({180, make_orbit(0.1)});
  ++network.revision;
  EXPECT_TRUE(cache.get_penalties(tile, 256).is_avoided(first_satellite));
}

double search_arc_angle_deg(const Vec3& satellite, const Vec3& point) {
  double max_cosine = -1;
  for (int step = 0; step < 3600; ++step) {
    const Vec3 arc_point = to_direction({0, step / 10.0}) * 42'164;
    max_cosine =
        std::max(max_cosine, dot(normalize(arc_point - point), normalize(satellite - point)));
  }
  return to_degrees(std::acos(max_cosine));
}

TEST(Avoidance, ExcludesTheSatellitesNearTheGeostationaryArcAndNoOthers) {
  Network network = make_test_network();
  network.frequency_plan = FrequencyPlan::orthogonal;
  Random random(1);
  for (const double avoidance_deg : {2, 18, 30}) {
    network.gso_avoidance_deg = avoidance_deg;
    const IntervalFrames frames(network, 0);
    int avoided_count = 0;
    for (int point_index = 0; point_index < 30; ++point_index) {
      const Vec3 point = to_position(draw_lat_lon(random));
      const Penalties penalties = frames.compute_penalties(point);
      for (const auto& [satellite, start, end] : frames.get_motions()) {
        if (!is_above_mask(*start, point)) continue;
        const double angle_deg = std::min(search_arc_angle_deg(start->position, point),
                                          search_arc_angle_deg(end->position, point));
        if (penalties.is_avoided(satellite)) {
          ++avoided_count;
          ASSERT_LT(angle_deg, avoidance_deg + 0.2);
        } else {
          ASSERT_GE(angle_deg, avoidance_deg);
        }
      }
    }
    EXPECT_GT(avoided_count, avoidance_deg);
  }
}

TEST(Avoidance, SettingsAreStoredWithTheNetwork) {
  Network network = make_test_network({.shell = {}});
  network.gso_avoidance_deg = 18;
  EXPECT_EQ(parse_network(serialize_network(network)), network);

  // Version 1 has neither field, and the version is the last byte.
  network.gso_avoidance_deg = 0;
  network.frequency_plan = FrequencyPlan::orthogonal;
  std::string bytes = serialize_network(network);
  bytes.back() = 1;
  EXPECT_EQ(parse_network(bytes), network);
}

}  // namespace
}  // namespace skylease
