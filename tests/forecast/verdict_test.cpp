// `unprotected`, `no_protection` and `no_capacity` are true.
#include <gtest/gtest.h>

#include <deque>

#include "forecast/cells.hpp"
#include "support/test_network.hpp"
#include "topology/beams.hpp"

namespace skylease {
namespace {

constexpr ServiceTerms protected_terms{.min_rate_bps = 2'000'000, .require_protection = true};

int count_covering_satellites(const Network& network, const Vec3& position, Epoch epoch) {
  int count = 0;
  for (std::size_t index = 0; index < network.satellites.size(); ++index) {
    const auto frame =
        compute_satellite_frame(network, network.get_satellite_id(index), get_epoch_start(epoch));
    count += frame && is_above_mask(*frame, position);
  }
  return count;
}

TEST(Verdict, ProtectedMinimumIsCoveredTwiceBetweenTheSamples) {
  Network network = make_test_network({.shell = {.satellite_count = 66,
                                                 .plane_count = 6,
                                                 .phasing = 2,
                                                 .altitude_km = 780,
                                                 .inclination_deg = 86.4,
                                                 .raan_span_deg = 180},
                                       .cell_count = 0});
  network.elevation_mask_deg = 8.2;
  CapacityForecast forecast(network, {}, ForecastHorizon{});
  int protected_count = 0;
  for (double lat_deg = 58; lat_deg < 64; lat_deg += 0.5) {
    for (const double lon_deg : {0, 12, 24}) {
      const TileId tile = get_tile(to_position({lat_deg, lon_deg}));
      if (!forecast.evaluate_request({tile, protected_terms}, 0).admitted) continue;
      ++protected_count;
      for (Epoch epoch = 0; epoch < get_epoch(100min); epoch += 20) {
        ASSERT_GE(count_covering_satellites(network, get_tile_centre(tile), epoch), 2)
            << "lat_deg = " << lat_deg << ", lon_deg = " << lon_deg << ", epoch = " << epoch;
      }
    }
  }
  EXPECT_GT(protected_count, 0);
}

TEST(Verdict, OverlappingCellsProtectWhatEitherCanCarry) {
  const std::vector<LatLon> sites{{80, 10}, {80.01, 10}};
  const auto count_admitted = [&](int cell_count, const ServiceTerms& terms) {
    const Network network = make_test_network(
        {.shell = {.inclination_deg = 0}, .towns = sites, .cell_count = cell_count});
    CapacityForecast forecast(network, {}, ForecastHorizon{});
    forecast::CellLocator cells(network);
    for (int count = 0;; ++count) {
      const LatLon& site = sites[count % sites.size()];
      const AdmissionLoad load = cells.assign_cell({get_tile(to_position(site)), terms}, site);
      if (!forecast.evaluate_request(load, 0).admitted) return count;
      forecast.add_load(load);
    }
  };
  EXPECT_EQ(count_admitted(1, protected_terms), 0);
  const int single_cell_count = count_admitted(1, {protected_terms.min_rate_bps});
  EXPECT_GT(single_cell_count, 0);
  EXPECT_NEAR(count_admitted(2, protected_terms), single_cell_count, 1);
}

TEST(Verdict, DistantScansCauseNoRefusalOfAMinimumThatFits) {
  const Network network = make_test_network({.cell_count = 0});
  CapacityForecast forecast(network, {}, ForecastHorizon{});
  Random random(1);
  const auto draw_loads = [&](const LatLon& centre, double radius_km, std::size_t count,
                              std::uint32_t min_rate_bps) {
    const std::vector<TileId> tiles = find_tiles_within(to_position(centre), radius_km);
    std::deque<AdmissionLoad> loads;
    while (loads.size() < count)
      loads.push_back({tiles[random.draw_index(tiles.size())], {min_rate_bps}});
    return loads;
  };
  std::deque<AdmissionLoad> platforms = draw_loads({0, -30}, 500, 200, 100'000'000);
  std::deque<AdmissionLoad> town = draw_loads({45, 5}, 100, 2000, 2'000'000);
  for (Epoch epoch = 0; !town.empty(); ++epoch) {
    ASSERT_LT(epoch, get_epoch(90s));
    forecast.advance_epoch(epoch);
    std::vector<AdmissionLoad> loads = {platforms.front()};
    platforms.pop_front();
    for (; loads.size() <= 10 && epoch > get_epoch(20s) && !town.empty(); town.pop_front())
      loads.push_back(town.front());
    const auto verdicts = forecast.admit_requests(loads, epoch);
    for (std::size_t index = 0; index < loads.size(); ++index) {
      if (verdicts[index].value_or(AdmissionVerdict{}).admitted) continue;
      ASSERT_TRUE(index == 0 || !verdicts[index]) << town.size();
      (index == 0 ? platforms : town).push_back(loads[index]);
    }
  }
  EXPECT_GT(platforms.size(), 100);
}

}  // namespace
}  // namespace skylease
