#include <gmock/gmock.h>
#include <tbb/global_control.h>

#include "core/work.hpp"
#include "support/forecast_batches.hpp"
#include "support/test_network.hpp"

namespace skylease {
namespace {

constexpr LatLon western_town{70, 10};
constexpr LatLon eastern_town{70, 12};

std::ptrdiff_t count_admitted(std::span<const AdmissionVerdict> verdicts) {
  return std::ranges::count(verdicts, true, &AdmissionVerdict::admitted);
}

TEST(WholeNetworkForecast, SellsACellOnce) {
  const Network network = make_test_network({.shell = {.inclination_deg = 0},
                                             .towns = {western_town, eastern_town},
                                             .region_count = 2,
                                             .cell_count = 1});
  CapacityForecast forecast(network, {}, ForecastHorizon{});
  std::vector<AdmissionLoad> loads;
  loads.reserve(2000);
  for (int index = 0; index < 2000; ++index) {
    loads.push_back({.tile = get_tile(to_position(index % 2 == 0 ? western_town : eastern_town)),
                     .terms = {1'000'000},
                     .cell = network.get_cell_id(0)});
  }
  const Cqi cqi = get_cqi(cell_edge_snr_db - Tunables{}.fade_margin_db);
  EXPECT_EQ(count_admitted(decide_requests(forecast, loads)),
            units_per_beam / get_required_units(1'000'000, cqi));
}

std::vector<AdmissionLoad> draw_loads(const LatLon& centre, double radius_km, std::size_t count) {
  const std::vector<TileId> tiles = find_tiles_within(to_position(centre), radius_km);
  Random random(1);
  std::vector<AdmissionLoad> loads(count);
  std::ranges::generate(loads, [&] {
    return AdmissionLoad{tiles[random.draw_index(tiles.size())], {2'000'000}};
  });
  return loads;
}

TEST(WholeNetworkForecast, ResultsAndChargesDoNotDependOnTheThreadCount) {
  const Network network = make_test_network({.cell_count = 0});
  const std::vector<AdmissionLoad> loads = draw_loads({10, 20}, 200, 6000);
  const auto run_forecast = [&](std::size_t thread_count) {
    const tbb::global_control limit(tbb::global_control::max_allowed_parallelism, thread_count);
    const auto start = get_charged_time();
    CapacityForecast forecast(network, {}, ForecastHorizon{3h});
    const std::vector<AdmissionVerdict> verdicts = decide_requests(forecast, loads);
    return std::pair(verdicts, get_charged_time() - start);
  };
  const auto expected = run_forecast(1);
  EXPECT_THAT(count_admitted(expected.first), testing::AllOf(testing::Gt(1000), testing::Lt(5000)));
  EXPECT_EQ(run_forecast(8), expected);
}

TEST(WholeNetworkForecast, BatchAdmitsAsManyAsSingleRequests) {
  const Network network = make_test_network({.cell_count = 0});
  for (const double radius_km : {60, 250}) {
    const std::vector<AdmissionLoad> loads = draw_loads({10, 20}, radius_km, 8000);
    CapacityForecast batched(network, {}, ForecastHorizon{});
    CapacityForecast single(network, {}, ForecastHorizon{});
    double single_count = 0;
    for (const AdmissionLoad& load : loads)
      single_count += count_admitted(decide_requests(single, {&load, 1}));
    EXPECT_NEAR(count_admitted(decide_requests(batched, loads)), single_count, 0.03 * single_count)
        << "radius_km = " << radius_km;
  }
}

TEST(WholeNetworkForecast, BatchUnderADenseSkyLeavesNoShortfall) {
  const Network network = make_test_network(
      {.shell = {.satellite_count = 12'000, .plane_count = 120, .phasing = 1}, .cell_count = 0});
  const std::vector<AdmissionLoad> loads = draw_loads({10, 20}, 60, 25'000);
  CapacityForecast forecast(network, {}, ForecastHorizon{24h});
  CapacityForecast successor(network, {}, ForecastHorizon{24h});
  const std::vector<AdmissionVerdict> verdicts = decide_requests(forecast, loads);
  for (std::size_t index = 0; index < loads.size(); ++index) {
    if (verdicts[index].admitted) successor.add_load(loads[index]);
  }
  double excess_count = 0;
  for (const Shortfall& shortfall : successor.find_shortfalls(0))
    excess_count += shortfall.excess_count;
  EXPECT_LT(excess_count, 0.01 * count_admitted(verdicts));
  EXPECT_LT(count_admitted(verdicts), std::ssize(loads));
}

TEST(WholeNetworkForecast, FullCityDelaysNoDistantRequest) {
  const Network network = make_test_network({.cell_count = 0});
  CapacityForecast forecast(network, {}, ForecastHorizon{24h});
  std::vector<AdmissionLoad> loads = draw_loads({10, 20}, 60, 4000);
  loads.push_back(draw_loads({45, -100}, 60, 1).front());
  const auto verdicts = forecast.admit_requests(loads, 0);
  EXPECT_THAT(verdicts, testing::Contains(std::nullopt));
  EXPECT_EQ(verdicts.back(), AdmissionVerdict{true});
}

}  // namespace
}  // namespace skylease
