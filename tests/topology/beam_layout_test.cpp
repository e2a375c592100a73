#include "topology/beam_layout.hpp"

#include <gmock/gmock.h>

#include "core/random.hpp"
#include "topology/coverage.hpp"

namespace skylease {
namespace {

using testing::ElementsAre;

TEST(BeamGridTest, DefaultGridHasTheDocumentedEdges) {
  const BeamGrid& grid = get_beam_grid(4, 4);
  EXPECT_THAT(grid.get_column_edges(), ElementsAre(-0.40397, 0, 0.40397));
  EXPECT_THAT(grid.get_row_edges(1), ElementsAre(-0.48605, 0, 0.48605));
  EXPECT_THAT(grid.get_row_edges(3), ElementsAre(-0.34068, 0, 0.34068));
  EXPECT_EQ(grid.get_cell(0).min_along, -0.91477);
  EXPECT_THAT(grid.get_cell(0).co_channel_beams, ElementsAre(10, 1, 11));
}

TEST(BeamGridTest, StripsUseAllColoursInTurn) {
  for (BeamIndex beam = 0; beam < 16; ++beam)
    EXPECT_EQ(get_beam_grid(1, 16).get_cell(beam).colour, beam % colour_count);
}

/// The parameter is the number of columns and of rows.
class BeamGridShape : public testing::TestWithParam<std::pair<int, int>> {
 protected:
  BeamGridShape() {
    network_.payloads[0].beam_columns = GetParam().first;
    network_.payloads[0].beam_rows = GetParam().second;
  }

  SatelliteFrame get_frame(Epoch epoch) const {
    return *compute_satellite_frame(network_, AccessNodeId{}, get_epoch_start(epoch));
  }

  /// Returns a point that is uniformly distributed over the footprint at epoch 0.
  Vec3 draw_point() {
    while (true) {
      const double sin_latitude = random_.draw_uniform(-0.2, 0.2);
      const Vec3 point =
          to_position({to_degrees(std::asin(sin_latitude)), random_.draw_uniform(-12, 12)});
      if (is_above_mask(frame_, point)) return point;
    }
  }

  Network network_{.payloads = {{}},
                   .satellites = {{.orbit = CircularOrbit{550, 140}, .payload_number = 1}}};
  SatelliteFrame frame_;
  Random random_{1};

 private:
  void SetUp() override { frame_ = get_frame(0); }
};

TEST_P(BeamGridShape, BeamsHaveEqualAreas) {
  std::vector<int> point_counts(frame_.grid->get_beam_count());
  for (std::size_t index = 0; index < 2500 * point_counts.size(); ++index) {
    const Vec3 point = draw_point();
    const BeamIndex beam = find_primary_beam(frame_, point).beam;
    ASSERT_TRUE(get_covering_beams(frame_, point) >> beam & 1);
    ++point_counts.at(beam);
  }
  for (const int point_count : point_counts) EXPECT_NEAR(point_count, 2500, 200);
}

TEST_P(BeamGridShape, BeamsRespectTheDiameterBound) {
  const double limit_km =
      frame_.grid->get_max_diameter() * earth_radius_km * std::acos(frame_.cos_footprint_angle);
  std::vector<std::pair<Vec3, BeamMask>> points;
  while (points.size() < 1500) {
    const Vec3 point = draw_point();
    const BeamMask beams = get_covering_beams(frame_, point);
    for (const auto& [other, other_beams] : points) {
      if ((beams & other_beams) != 0) {
        ASSERT_LE(get_surface_distance_km(point, other), limit_km);
      }
    }
    points.emplace_back(point, beams);
  }
}

TEST_P(BeamGridShape, ViewsEqualTheDefinitionAndBoundTheSignal) {
  network_.payloads[0].zenith_snr_db = max_zenith_snr_db;
  CoverageCache coverage(network_);
  for (int index = 0; index < 2000; ++index) {
    const TileId tile = get_tile(draw_point());
    const Vec3 centre = get_tile_centre(tile);
    const TileView view = coverage.compute_view(tile, 0);
    for (Epoch epoch = view.first_epoch; epoch < view.horizon_epoch; ++epoch) {
      const SatelliteFrame frame = get_frame(epoch);
      BeamMask beams = 0;
      for (const BeamPass& pass : view.passes) {
        if (epoch < pass.start_epoch || epoch >= pass.end_epoch) continue;
        beams |= to_beam_mask(pass.beam);
        ASSERT_GE(get_clear_sky_snr_db(frame, centre, pass.beam), pass.min_snr_db);
      }
      ASSERT_EQ(beams, get_covering_beams(frame, centre));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Payloads, BeamGridShape,
                         testing::Values(std::pair(1, 1), std::pair(1, 16), std::pair(1, 64),
                                         std::pair(64, 1), std::pair(3, 5), std::pair(6, 8),
                                         std::pair(8, 8), std::pair(16, 4), std::pair(4, 16)));

}  // namespace
}  // namespace skylease
