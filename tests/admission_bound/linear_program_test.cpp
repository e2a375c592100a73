// Compares admission under overload with linear programs over brute-force coverage.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <numeric>
#include <set>

#include "bounds/minimum_bound.hpp"
#include "support/forecast_batches.hpp"
#include "support/test_network.hpp"

namespace skylease {
namespace {

struct Overload {
  std::string name;
  std::vector<LatLon> centres;
  double radius_km = 0;
  std::uint32_t min_rate_bps = 256'000;
  WalkerShell shell = TestNetworkOptions{}.shell;
  /// The tiles request one after another, so that later ones find their neighbours full.
  bool is_sequential = false;
};

std::ostream& operator<<(std::ostream& stream, const Overload& overload) {
  return stream << overload.name;
}

constexpr double min_fraction_of_optimum = 0.8;
constexpr float user_loss_db = 0.5;

std::vector<TileId> select_tiles(const Overload& overload) {
  constexpr std::size_t max_tiles_per_area = 80;
  std::set<TileId> tiles;
  for (const LatLon& centre : overload.centres) {
    tiles.insert(get_tile(to_position(centre)));
    const std::vector<TileId> area = find_tiles_within(to_position(centre), overload.radius_km);
    for (std::size_t index = 0; index < area.size();
         index += 1 + area.size() / max_tiles_per_area) {
      tiles.insert(area[index]);
    }
  }
  return {tiles.begin(), tiles.end()};
}

/// Sends requests to the tiles for 10 s, and returns the number admitted per tile.
std::vector<double> admit_users(const Network& network, const std::vector<TileId>& tiles,
                                const Overload& overload, const ForecastHorizon& horizon = {}) {
  CapacityForecast forecast(network, {}, horizon);
  Random random(1);
  std::vector<double> user_counts(tiles.size());
  for (Epoch epoch = 0; epoch < 100; ++epoch) {
    forecast.advance_epoch(epoch);
    std::vector<AdmissionLoad> loads(5000);
    std::ranges::generate(loads, [&] {
      const std::size_t index =
          overload.is_sequential ? epoch * tiles.size() / 100 : random.draw_index(tiles.size());
      return AdmissionLoad{tiles[index], {overload.min_rate_bps}, user_loss_db};
    });
    const std::vector<AdmissionVerdict> verdicts = decide_requests(forecast, loads, epoch);
    for (std::size_t index = 0; index < loads.size(); ++index) {
      user_counts[std::ranges::lower_bound(tiles, loads[index].tile) - tiles.begin()] +=
          verdicts[index].admitted ? 1 : 0;
    }
  }
  return user_counts;
}

class AdmissionUnderOverload : public testing::TestWithParam<Overload> {};

TEST_P(AdmissionUnderOverload, SurvivesAnyFailureAndApproachesTheOptimum) {
  const Network network = make_test_network({.shell = GetParam().shell, .cell_count = 0});
  const std::vector<TileId> tiles = select_tiles(GetParam());
  const std::vector<double> user_counts = admit_users(network, tiles, GetParam());
  const double admitted_count = std::accumulate(user_counts.begin(), user_counts.end(), 0.0);

  std::vector<bounds::MinimumClass> classes;
  for (std::size_t index = 0; index < tiles.size(); ++index) {
    classes.push_back({get_tile_centre(tiles[index]), user_loss_db + Tunables{}.fade_margin_db,
                       GetParam().min_rate_bps, user_counts[index]});
  }
  const auto [same_ratio_bound, any_ratio_bound] = bounds::compute_minimum_bound(network, classes);
  fmt::print(
      "{}: {} tiles, {} admitted; {:.1f}% of the optimum at the same ratio of tiles, {:.1f}% of "
      "the upper bound at any ratio\n",
      GetParam().name, tiles.size(), admitted_count, 100 * admitted_count / same_ratio_bound,
      100 * admitted_count / any_ratio_bound);
  EXPECT_LE(admitted_count, same_ratio_bound);
  EXPECT_GE(admitted_count, min_fraction_of_optimum * same_ratio_bound);
}

INSTANTIATE_TEST_SUITE_P(Areas, AdmissionUnderOverload,
                         testing::Values(Overload{"equatorial_tile", {{0.2, 10}}},
                                         Overload{"small_minimums", {{48, 2}}, 0, 64'000},
                                         Overload{"edge_of_coverage", {{69, 19}}},
                                         Overload{"adjacent_tiles", {{10, 40}, {10, 40.7}}},
                                         Overload{"radius_50_km", {{6.5, 3.4}}, 50},
                                         Overload{"three_cities", {{40, 0}, {42, 3}, {39, 5}}},
                                         Overload{"radius_100_km", {{19, 73}}, 100},
                                         Overload{"radius_250_km", {{5, -60}}, 250, 2'000'000},
                                         Overload{"radius_800_km", {{30, 110}}, 800}),
                         testing::PrintToStringParamName());

constexpr WalkerShell dense_shell{.satellite_count = 12'000, .plane_count = 120, .phasing = 1};

INSTANTIATE_TEST_SUITE_P(DenseSky, AdmissionUnderOverload,
                         testing::Values(Overload{.name = "adjacent_tiles",
                                                  .centres = {{10, 40}, {10, 40.7}},
                                                  .shell = dense_shell}),
                         testing::PrintToStringParamName());

/// Returns overloads of one to four areas under shells of 300 to 1,600 satellites.
std::vector<Overload> draw_overloads(const std::vector<int>& seeds, bool is_sequential = false) {
  std::vector<Overload> overloads;
  for (const int seed : seeds) {
    Random random(seed);
    Overload overload{.name = fmt::format("seed_{}", seed),
                      .min_rate_bps = 1'000'000,
                      .is_sequential = is_sequential};
    const LatLon centre{random.draw_uniform(0, 55), random.draw_uniform(-170, 170)};
    const double spread_deg = random.draw_uniform(0.5, 6);
    overload.centres.resize(1 + random.draw_index(4));
    for (LatLon& position : overload.centres) {
      position = {centre.lat_deg + random.draw_uniform(0, spread_deg),
                  centre.lon_deg + random.draw_uniform(0, spread_deg)};
    }
    overload.radius_km = random.draw_uniform(0, overload.centres.size() == 1 ? 600 : 100);
    overload.shell.plane_count = 20;
    overload.shell.satellite_count = 20 * static_cast<int>(15 + random.draw_index(66));
    overload.shell.altitude_km = random.draw_uniform(700, 1300);
    overloads.push_back(overload);
  }
  return overloads;
}

// Without local samples, these seeds admit up to 140% of the optimum. The last two exceed it if
// instants are ranked by the joint capacity of a few neighbours, whatever their loads.
INSTANTIATE_TEST_SUITE_P(RandomAreas, AdmissionUnderOverload,
                         testing::ValuesIn(draw_overloads({9, 13, 36, 38, 41, 48, 56, 65, 128,
                                                           137})),
                         testing::PrintToStringParamName());

// These exceed the optimum unless an area is scanned again when a new tile loads it.
INSTANTIATE_TEST_SUITE_P(SequentialAreas, AdmissionUnderOverload,
                         testing::ValuesIn(draw_overloads({613, 662}, /*is_sequential=*/true)),
                         testing::PrintToStringParamName());

/// A new forecast of the minimums that filled a random area, and of `added_share` more.
struct FilledArea {
  FilledArea(int seed, const ForecastHorizon& horizon, double added_share = 0)
      : overload(draw_overloads({seed}).front()), forecast(network, {}, horizon) {
    const std::vector<TileId> tiles = select_tiles(overload);
    const std::vector<double> user_counts = admit_users(network, tiles, overload, horizon);
    for (std::size_t index = 0; index < tiles.size(); ++index) {
      for (int count = 0; count < std::lround((1 + added_share) * user_counts[index]); ++count)
        forecast.add_load({tiles[index], {overload.min_rate_bps}, user_loss_db});
    }
  }

  std::vector<Shortfall> monitor_shortfalls() {
    for (Epoch epoch = 100; !forecast.monitor_shortfalls(); ++epoch) forecast.advance_epoch(epoch);
    return forecast.monitor_shortfalls().value();
  }

  Overload overload;
  Network network = make_test_network({.shell = overload.shell, .cell_count = 0});
  CapacityForecast forecast;
};

// Their tiles share few beams at the regular samples, and all beams at an instant of a later orbit.
TEST(FilledAreaTest, ScanStartsBeforeTheTightestInstantIsOversold) {
  for (const int seed : {2002, 2092})
    EXPECT_TRUE(FilledArea(seed, {24h}).forecast.find_shortfalls(100).empty()) << seed;
}

TEST(FilledAreaTest, MonitorReportsAWideAreaOnlyIfItIsOverfull) {
  constexpr int seed = 2024;  // It has 58 tiles.
  EXPECT_TRUE(FilledArea(seed, {}).monitor_shortfalls().empty());
  const std::vector<Shortfall> shortfalls = FilledArea(seed, {}, 0.08).monitor_shortfalls();
  EXPECT_FALSE(shortfalls.empty());
  for (const Shortfall& shortfall : shortfalls)
    EXPECT_LT(shortfall.excess_count, 0.1 * shortfall.minimum_count);
}

TEST(MinimumBoundTest, FeedersAndAllGatewaysButOneLimitTheOptimum) {
  Network network = make_test_network({});
  const std::array classes{bounds::MinimumClass{to_position({20, 0}), user_loss_db, 10'000'000}};
  const double unlimited_count = bounds::compute_minimum_bound(network, classes).same_ratio_count;
  ASSERT_GT(unlimited_count, 100);
  const auto expect_counts = [&](double min_count, double max_count) {
    const bounds::MinimumBound bound = bounds::compute_minimum_bound(network, classes);
    for (const double count : {bound.same_ratio_count, bound.any_ratio_count}) {
      EXPECT_GE(count, min_count);
      EXPECT_LE(count, max_count);
    }
  };
  for (GatewaySite& gateway : network.gateways) gateway.capacity_bps = 10'000'000;
  const auto working_count = static_cast<double>(network.gateways.size() - 1);
  expect_counts(0.99 * working_count, working_count);

  for (GatewaySite& gateway : network.gateways) gateway.capacity_bps.reset();
  network.payloads.push_back({.name = "narrow", .feeder_bps = 10'000'000});
  for (Satellite& satellite : network.satellites)
    satellite.payload_number = network.payloads.size();
  expect_counts(1, unlimited_count / 10);
}

}  // namespace
}  // namespace skylease
