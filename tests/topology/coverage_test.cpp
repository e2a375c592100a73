#include "topology/coverage.hpp"

#include <gmock/gmock.h>

#include "support/reference_channel.hpp"
#include "support/test_network.hpp"
#include "topology/beams.hpp"

namespace skylease {
namespace {

std::vector<TileId> draw_tiles(std::size_t count) {
  Random random(7);
  std::vector<TileId> tiles = {get_tile({0, 0, 1}), get_tile({-1, 0, 0})};
  while (tiles.size() < count) {
    tiles.push_back(to_id<TileId>(random.draw_index(tile_count)));
  }
  return tiles;
}

/// Compares one satellite's passes with its exact frame at `epoch`.
void check_epoch(const TileView& view, const Vec3& centre, AccessNodeId satellite,
                 const std::optional<SatelliteFrame>& frame, Epoch epoch,
                 ReferenceChannel& reference) {
  const float penalty_db = frame && is_above_mask(*frame, centre)
                               ? reference.get_penalty_db(get_tile(centre), satellite, epoch)
                               : avoidance_penalty_db;
  const bool is_covered = penalty_db != avoidance_penalty_db;
  BeamMask beams = 0;
  for (const BeamPass& pass :
       std::ranges::equal_range(view.passes, satellite, {}, &BeamPass::access_node)) {
    if (epoch == pass.set_epoch - 1 || epoch == pass.set_epoch) {
      ASSERT_EQ(is_covered, epoch < pass.set_epoch);
    }
    if (pass.start_epoch <= epoch && epoch < pass.end_epoch) {
      beams |= 1U << pass.beam;
      ASSERT_TRUE(frame);
      ASSERT_LE(pass.min_snr_db, get_clear_sky_snr_db(*frame, centre, pass.beam) - penalty_db);
    }
  }
  ASSERT_EQ(beams, frame && is_covered ? get_covering_beams(*frame, centre) : 0)
      << "satellite " << to_index(satellite) << ", epoch " << epoch;
}

void check_against_brute_force(const Network& network, const std::vector<TileId>& tiles,
                               Epoch view_epoch) {
  CoverageCache cache(network);
  ReferenceChannel reference(network);
  std::vector<std::pair<const TileView*, Vec3>> views;
  std::size_t pass_count = 0;
  for (const TileId tile : tiles) {
    views.emplace_back(&cache.get_view(tile, view_epoch), get_tile_centre(tile));
    pass_count += views.back().first->passes.size();
  }
  ASSERT_GT(pass_count, 0U);
  for (std::size_t index = 0; index < network.satellites.size(); ++index) {
    const auto satellite = to_id<AccessNodeId>(index);
    for (Epoch epoch = view_epoch - 30; epoch < view_epoch + 70; ++epoch) {
      const auto frame = compute_satellite_frame(network, satellite, get_epoch_start(epoch));
      for (const auto& [view, centre] : views) {
        if (view->first_epoch <= epoch && epoch < view->horizon_epoch) {
          check_epoch(*view, centre, satellite, frame, epoch, reference);
        }
      }
      ASSERT_FALSE(testing::Test::HasFatalFailure());
    }
  }
}

TEST(Coverage, MatchesBruteForceForAWalkerShell) {
  for (const Epoch epoch : {-20, 8'640'000}) {
    check_against_brute_force(make_test_network(), draw_tiles(300), epoch);
  }
}

Network make_eccentric_network() {
  Network network{.start = std::chrono::sys_days{std::chrono::March / 1 / 2025}};
  Random random(3);
  while (network.satellites.size() < 400) {
    const double mean_motion = random.draw_uniform(6.5, 15.8);
    network.satellites.push_back(
        {"random", ElementSet{0, network.start - 50h, mean_motion,
                              random.draw_uniform(0, 0.045 * (15.8 - mean_motion)),
                              random.draw_uniform(0, 180), random.draw_uniform(0, 360),
                              random.draw_uniform(0, 360), random.draw_uniform(0, 360), 1e-4}});
  }
  return network;
}

TEST(Coverage, MatchesBruteForceForEccentricElementSetsAtAnyMask) {
  Network network = make_eccentric_network();
  for (const double mask_deg : {0, 25, 70}) {
    network.elevation_mask_deg = mask_deg;
    network.gso_avoidance_deg = mask_deg / 5;
    check_against_brute_force(network, draw_tiles(500), 100);
  }
}

TEST(Coverage, MissesNoRisingSatelliteOverSeveralOrbits) {
  const Network network = make_eccentric_network();
  for (const TileId tile : draw_tiles(3)) {
    CoverageCache cache(network);
    for (Epoch epoch = 0; epoch < get_epoch(4h); epoch += 150) {
      ASSERT_EQ(cache.get_view(tile, epoch), CoverageCache(network).get_view(tile, epoch)) << epoch;
    }
  }
}

TEST(Coverage, EndsWhenPropagationFails) {
  // Drag takes the eccentricity out of range while the satellite is still above the surface.
  const Network network{
      .satellites = {{"decaying", ElementSet{.mean_motion_rev_per_day = 16.47856722,
                                             .eccentricity = 0.002487,
                                             .inclination_deg = 64.9977,
                                             .argument_of_perigee_deg = 260.7578,
                                             .bstar = 1.8678e-4}}}};
  Epoch last_epoch = 850'000;
  const auto get_frame = [&](Epoch epoch) {
    return compute_satellite_frame(network, AccessNodeId{}, get_epoch_start(epoch));
  };
  ASSERT_TRUE(get_frame(last_epoch));
  while (get_frame(last_epoch + 1)) {
    ++last_epoch;
  }
  check_against_brute_force(network, find_tiles_within(get_frame(last_epoch)->position, 1000),
                            last_epoch - 5);
}

TEST(Coverage, ViewsArePureAndRefreshesAreStaggered) {
  const Network network = make_test_network({.shell = {.satellite_count = 100, .plane_count = 10}});
  const std::vector<TileId> tiles = draw_tiles(300);
  CoverageCache cache(network);
  for (Epoch epoch = -40; epoch < 200; ++epoch) {
    int refresh_count = 0;
    for (const TileId tile : tiles) {
      const TileView& view = cache.get_view(tile, epoch);
      ASSERT_LE(view.first_epoch, epoch);
      ASSERT_GE(view.horizon_epoch, epoch + min_view_lookahead_epochs);
      refresh_count += view.first_epoch == epoch ? 1 : 0;
    }
    EXPECT_LT(refresh_count, 25);
    const TileId tile = tiles[epoch + 40];
    EXPECT_EQ(cache.get_view(tile, epoch), CoverageCache(network).get_view(tile, epoch));
  }
}

TEST(Coverage, EstimatesLaterSettingsWithinFivePercent) {
  const Network network = make_test_network();
  const TileId tile = network.subscribers.front().tile;
  CoverageCache cache(network);
  ASSERT_GT(cache.get_view(tile, 0).passes.size(), 10U);
  for (const BeamPass& pass : cache.get_view(tile, 0).passes) {
    Epoch expected = pass.start_epoch;
    while (is_above_mask(
        *compute_satellite_frame(network, pass.access_node, get_epoch_start(expected)),
        get_tile_centre(tile))) {
      ++expected;
    }
    EXPECT_NEAR(pass.set_epoch, expected, 1 + 0.05 * std::abs(expected));
  }
}

TEST(Coverage, ListsEveryCellThatReachesIntoATile) {
  const Network network = make_test_network();
  CoverageCache cache(network);
  Random random(5);
  for (int trial = 0; trial < 2000; ++trial) {
    const Vec3 point =
        to_position({random.draw_uniform(41, 41.3), random.draw_uniform(-8.8, -8.4)});
    if (network.cells.front().covers_point(point)) {
      ASSERT_THAT(cache.get_view(get_tile(point), 0).cells,
                  testing::ElementsAre(network.get_cell_id(0)));
    }
  }
  EXPECT_THAT(cache.get_view(get_tile(to_position({43, -8.6})), 0).cells, testing::IsEmpty());
}

TEST(Coverage, ForgetsTheNodesThatAnEarlierNetworkLacks) {
  Network network = make_test_network();
  const TileId tile = get_tile(network.cells.front().position);
  CoverageCache cache(network);
  ASSERT_THAT(cache.get_view(tile, 0).cells, testing::Not(testing::IsEmpty()));
  network.cells.clear();
  EXPECT_THAT(cache.get_view(tile, 0).cells, testing::IsEmpty());
}

TEST(Coverage, EvictsOnlyUnusedTiles) {
  const Network network = make_test_network();
  CoverageCache cache(network);
  const TileView* used = &cache.get_view(TileId{1}, 0);
  for (const TileId tile : draw_tiles(100)) {
    cache.get_view(tile, 0);
  }
  for (Epoch epoch = 0; epoch < 1000; ++epoch) {
    ASSERT_EQ(&cache.get_view(TileId{1}, epoch), used);
  }
  EXPECT_EQ(cache.get_cached_tile_count(), 1U);
}

}  // namespace
}  // namespace skylease
