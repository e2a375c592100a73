#include "topology/beams.hpp"

#include <gtest/gtest.h>

#include <array>
#include <bit>
#include <numeric>

#include "radio/uplink.hpp"
#include "support/test_network.hpp"
#include "topology/beam_grid.hpp"

namespace skylease {
namespace {

class BeamsAtAltitude : public testing::TestWithParam<double> {
 protected:
  SatelliteFrame get_frame(Epoch epoch) const {
    return *compute_satellite_frame(network_, AccessNodeId{}, get_epoch_start(epoch));
  }

  /// Returns points that are uniformly distributed over the footprint at epoch 0.
  std::vector<Vec3> draw_footprint_points(std::size_t point_count) const {
    const SatelliteFrame frame = get_frame(0);
    Random random(1);
    std::vector<Vec3> points;
    while (points.size() < point_count) {
      const Vec3 point = to_position(
          {to_degrees(std::asin(random.draw_uniform(-0.3, 0.3))), random.draw_uniform(-18, 18)});
      const bool is_visible = get_elevation_deg(frame, point) >= network_.elevation_mask_deg;
      EXPECT_EQ(get_covering_beams(frame, point) != 0, is_visible);
      if (is_visible) {
        points.push_back(point);
      }
    }
    return points;
  }

 private:
  // A retrograde orbit has the fastest ground track.
  Network network_{.satellites = {{"only", CircularOrbit{GetParam(), 140}}}};
};

// A unit has one sender per beam. Each is in the worst position, at its highest modulation.
TEST_P(BeamsAtAltitude, UplinkInterferenceOfOtherBeamsIsWithinItsAllowance) {
  const SatelliteFrame frame = get_frame(0);
  std::array<std::array<double, default_beam_count>, default_beam_count> powers_by_victim{};
  for (const Vec3& point : draw_footprint_points(20'000)) {
    const topology::FootprintPoint projection = topology::project_point(frame, point);
    for (BeamMask mask = get_covering_beams(frame, point); mask != 0; mask &= mask - 1) {
      const BeamIndex beam = std::countr_zero(mask);
      const double centre_snr_db =
          get_cqi_threshold_db(get_cqi(get_clear_sky_snr_db(frame, point, beam))) +
          uplink_interference_allowance_db + topology::compute_roll_off_db(projection, beam);
      for (const BeamIndex victim : frame.grid->get_cell(beam).co_channel_beams) {
        const bool is_copolar =
            frame.grid->get_cell(victim).colour == frame.grid->get_cell(beam).colour;
        const double power =
            to_power_ratio(centre_snr_db - topology::compute_roll_off_db(projection, victim) -
                           (is_copolar ? 0 : cross_polar_isolation_db));
        powers_by_victim[victim][beam] = std::max(powers_by_victim[victim][beam], power);
      }
    }
  }
  double max_loss_db = 0;
  for (const auto& powers : powers_by_victim)
    max_loss_db =
        std::max(max_loss_db, 10 * std::log10(std::reduce(powers.begin(), powers.end(), 1.0)));
  RecordProperty("max_loss_db", std::to_string(max_loss_db));
  EXPECT_GT(max_loss_db, 1);
  EXPECT_LT(max_loss_db, uplink_interference_allowance_db - 0.4);
}

TEST_P(BeamsAtAltitude, CoverTheFootprintInEqualAreas) {
  const SatelliteFrame frame = get_frame(0);
  std::array<int, default_beam_count> point_counts{};
  for (const Vec3& point : draw_footprint_points(160'000)) {
    const BeamIndex beam = find_primary_beam(frame, point).beam;
    ASSERT_TRUE(get_covering_beams(frame, point) >> beam & 1);
    ++point_counts[beam];
  }
  for (const int point_count : point_counts) {
    EXPECT_NEAR(point_count, 10'000, 450);
  }
}

TEST_P(BeamsAtAltitude, RespectTheDiameterBound) {
  const SatelliteFrame frame = get_frame(0);
  const double limit_km =
      frame.grid->get_max_diameter() * earth_radius_km * std::acos(frame.cos_footprint_angle);
  const std::vector<Vec3> points = draw_footprint_points(1500);
  for (const Vec3& first : points) {
    const BeamMask beams = get_covering_beams(frame, first);
    for (const Vec3& second : points) {
      if ((beams & get_covering_beams(frame, second)) != 0) {
        ASSERT_LE(get_surface_distance_km(first, second), limit_km);
      }
    }
  }
}

TEST_P(BeamsAtAltitude, OverlapForThreeSecondsOrSinceTheRise) {
  std::vector<SatelliteFrame> frames;
  for (Epoch epoch = -6500; epoch < 6500; ++epoch) {
    frames.push_back(get_frame(epoch));
  }
  int exit_count = 0;
  for (const Vec3& point : draw_footprint_points(300)) {
    std::vector<BeamMask> masks;
    for (const SatelliteFrame& frame : frames) {
      const BeamMask mask = get_covering_beams(frame, point);
      if (mask != 0 && !masks.empty() && (masks.back() & ~mask) != 0) {
        ++exit_count;
        BeamMask established = mask;
        for (auto earlier = masks.rbegin(); earlier != masks.rbegin() + 30 && *earlier != 0;
             ++earlier) {
          established &= *earlier;
        }
        ASSERT_NE(established, 0);
      }
      masks.push_back(mask);
    }
  }
  EXPECT_GT(exit_count, 600);
}

TEST_P(BeamsAtAltitude, CarryAbout450MbpsAt45DegreesWithoutInterference) {
  SatelliteFrame frame = get_frame(0);
  frame.interference_allowance_db = 0;
  double rate_sum_bps = 0;
  int point_count = 0;
  for (const Vec3& point : draw_footprint_points(50'000)) {
    const Cqi cqi = get_cqi(find_primary_beam(frame, point).clear_sky_snr_db);
    ASSERT_GE(cqi, 8);
    ASSERT_LE(cqi, 13);
    if (std::abs(get_elevation_deg(frame, point) - 45) < 0.5) {
      rate_sum_bps += units_per_beam * get_unit_rate_bps(cqi);
      ++point_count;
    }
  }
  EXPECT_NEAR(rate_sum_bps / point_count, 450e6, 30e6);
}

INSTANTIATE_TEST_SUITE_P(LowOrbits, BeamsAtAltitude, testing::Values(500, 1000, 1300));

}  // namespace
}  // namespace skylease
