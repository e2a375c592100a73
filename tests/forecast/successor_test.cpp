// Loads that arrive without a request, as at a new leader, must create no capacity.
#include <gtest/gtest.h>

#include "forecast/capacity_forecast.hpp"
#include "support/test_network.hpp"

namespace skylease {
namespace {

constexpr LatLon city{0, 10};
constexpr WalkerShell ring{.satellite_count = 48, .inclination_deg = 0.1};

class SuccessorTest : public testing::TestWithParam<std::tuple<double, double>> {
 protected:
  SuccessorTest() {
    const std::vector<TileId> tiles = find_tiles_within(to_position(city), radius_km);
    Random random(1);
    for (int user = 0; user < 6000; ++user) {
      refused_loads.push_back({tiles[random.draw_index(tiles.size())],
                               {1'000'000},
                               static_cast<float>(random.draw_uniform(0, 3))});
    }
  }

  /// Starts a forecast from the admitted loads. Every refused user then requests `round_count`
  /// times. Returns the number of admitted users.
  std::size_t run_term(int round_count) {
    CapacityForecast forecast(network, {.fade_margin_db = fade_margin_db}, ForecastHorizon{});
    for (const AdmissionLoad& load : admitted_loads) forecast.add_load(load);
    for (int round = 0; round < round_count; ++round) {
      for (int step = 0; step < 30; ++step) forecast.advance_epoch(++epoch);
      std::erase_if(refused_loads, [&](const AdmissionLoad& load) {
        if (!forecast.evaluate_request(load, epoch).admitted) return false;
        forecast.add_load(admitted_loads.emplace_back(load));
        return true;
      });
    }
    return admitted_loads.size();
  }

  const double fade_margin_db = std::get<0>(GetParam());
  const double radius_km = std::get<1>(GetParam());
  const Network network = make_test_network({.shell = ring, .towns = {city}, .cell_count = 0});
  std::vector<AdmissionLoad> admitted_loads;
  std::vector<AdmissionLoad> refused_loads;
  Epoch epoch = 0;
};

TEST_P(SuccessorTest, LeaderChangesDoNotRaiseTheAdmittedCount) {
  const std::size_t initial_count = run_term(6);
  ASSERT_GT(initial_count, 500);
  ASSERT_FALSE(refused_loads.empty());
  for (int term = 0; term < 12; ++term) run_term(2);
  EXPECT_LE(admitted_loads.size(), initial_count * 101 / 100);
}

TEST_P(SuccessorTest, SuccessorAdmitsAsManyAsItsPredecessor) {
  const std::size_t initial_count = run_term(6);
  const auto released = admitted_loads.begin() + initial_count * 3 / 4;
  refused_loads.insert(refused_loads.begin(), released, admitted_loads.end());
  admitted_loads.erase(released, admitted_loads.end());
  EXPECT_NEAR(run_term(6), initial_count, initial_count * 0.02);
}

TEST(Successor, OverloadOfAnotherTileEndsUnusedQuota) {
  const Network network = make_test_network({.shell = ring, .towns = {city}, .cell_count = 0});
  CapacityForecast forecast(network, {}, ForecastHorizon{});
  const AdmissionLoad load{get_tile(to_position(city)), {1'000'000}};
  for (int user = 0; user < 100; ++user) {
    ASSERT_TRUE(forecast.evaluate_request(load, 0).admitted);
    forecast.add_load(load);
  }
  const AdmissionLoad arrival{get_tile_neighbours(load.tile).front(), load.terms};
  for (int user = 0; user < 2000; ++user) forecast.add_load(arrival);
  forecast.advance_epoch(1);
  forecast.remove_load(load);
  EXPECT_EQ(forecast.evaluate_request(load, 1).reason, AdmissionReason::no_capacity);
}

INSTANTIATE_TEST_SUITE_P(MarginsAndRadii, SuccessorTest,
                         testing::Combine(testing::Values(0, Tunables{}.fade_margin_db),
                                          testing::Values(60, 300)));

}  // namespace
}  // namespace skylease
