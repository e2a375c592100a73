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
  EXPECT_NE(cache.get_penalty_db(tile, first_satellite, 256), avoidance_penalty_db);
  network.satellites[1].updates.push_back({180, make_orbit(0.1)});
  ++network.revision;
  EXPECT_EQ(cache.get_penalty_db(tile, first_satellite, 256), avoidance_penalty_db);
}

TEST(Avoidance, SinglePenaltiesAndNearbyNodesAgreeWithWholeViewsInADenseSky) {
  Network network = make_test_network(
      {.shell = {.satellite_count = 12'000, .plane_count = 120, .phasing = 1}, .cell_count = 0});
  network.gso_avoidance_deg = 5;
  constexpr Epoch epoch = 100;
  const IntervalFrames frames(network, epoch);
  const double max_change = get_max_direction_change(frames.get_motions());
  CoverageCache cache(network);
  Random random(1);
  int penalty_count = 0;
  for (int index = 0; index < 10; ++index) {
    const TileId tile = get_tile(to_position(draw_lat_lon(random)));
    const Vec3 centre = get_tile_centre(tile);
    const Penalties penalties = frames.compute_penalties(centre);
    const std::vector<AccessNodeId> nodes = cache.find_nearby_nodes(tile, epoch);
    for (const AccessNodeId node : nodes) {
      const float expected_db = penalties.get_penalty_db(node);
      ASSERT_EQ(
          compute_satellite_penalty_db(network, frames.get_motions(), max_change, centre, node),
          expected_db);
      ASSERT_EQ(cache.get_penalty_db(tile, node, epoch), expected_db);
      penalty_count += expected_db > 0;
    }
    for (const BeamPass& pass : cache.compute_view(tile, epoch).passes) {
      if (pass.start_epoch >= get_interval_start(epoch) + avoidance_interval_epochs) continue;
      ASSERT_TRUE(std::ranges::binary_search(nodes, pass.access_node));
    }
  }
  EXPECT_GT(penalty_count, 100);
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
