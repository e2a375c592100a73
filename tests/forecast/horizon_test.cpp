// The forecast beyond the first orbit.
#include <gmock/gmock.h>

#include "forecast/cells.hpp"
#include "forecast/change_impact.hpp"
#include "forecast/window.hpp"
#include "reference_geometry.hpp"
#include "support/test_network.hpp"

namespace skylease {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::Field;
using testing::Ge;
using testing::IsEmpty;
using testing::Le;

constexpr ForecastHorizon unlimited_run{.end = std::chrono::years(6)};
constexpr LatLon site{0.2, 10};
constexpr ServiceTerms large_terms{5'000'000};

AdmissionLoad make_load(const ServiceTerms& terms = large_terms, const LatLon& position = site) {
  return {.tile = get_tile(to_position(position)), .terms = terms};
}

/// Five or six of its satellites are in view of the equator.
Network make_ring(int cell_count = 0, const LatLon& town = site) {
  return make_test_network({.shell = {.satellite_count = 72, .inclination_deg = 0},
                            .towns = {town},
                            .cell_count = cell_count});
}

/// Keeps every `step`-th satellite.
Network retire_satellites(Network network, std::size_t step, Time time) {
  for (std::size_t index = 0; index < network.satellites.size(); ++index) {
    if (index % step != 0) network.satellites[index].lifetime.end_epoch = get_epoch(time);
  }
  return network;
}

int admit_until_refused(CapacityForecast& forecast, const AdmissionLoad& load = make_load()) {
  int count = 0;
  for (; forecast.evaluate_request(load, 0).admitted; ++count) forecast.add_load(load);
  return count;
}

int compute_capacity(const Network& network, const ForecastHorizon& horizon,
                     const AdmissionLoad& load = make_load()) {
  CapacityForecast forecast(network, {}, horizon);
  return admit_until_refused(forecast, load);
}

TEST(Horizon, EndsAfterOneDayOrWithTheRunButCoversOneOrbit) {
  const auto compute_with_retirement = [](Time retirement, Time run_end) {
    return compute_capacity(retire_satellites(make_ring(), 2, retirement), {run_end});
  };
  const int full_capacity = compute_capacity(make_ring(), {});
  const int reduced_capacity = compute_with_retirement(1h, 1min);
  EXPECT_LT(reduced_capacity, full_capacity / 2);
  EXPECT_NEAR(compute_with_retirement(23h, unlimited_run.end), reduced_capacity, 2);
  EXPECT_NEAR(compute_with_retirement(10h, 11h), reduced_capacity, 2);
  EXPECT_NEAR(compute_with_retirement(10h, 9h), full_capacity, 2);
  EXPECT_NEAR(compute_with_retirement(26h, unlimited_run.end), full_capacity, 2);
}

TEST(Horizon, LaterPassesMatchTheMask) {
  const Network network = make_test_network({.shell = polar_shell, .cell_count = 0});
  forecast::ForecastWindow window(network, unlimited_run);
  // The later orbits move on once.
  for (Epoch epoch = 0; epoch < get_epoch(90min); epoch += 1000) {
    while (window.advance_to(epoch) == forecast::ForecastWindow::Change::restarting) {
    }
  }
  const forecast::OrbitTable& orbits = window.get_later_orbits();
  EXPECT_LE(orbits.get_start_epoch(), window.get_end_epoch());
  EXPECT_GE(orbits.get_end_epoch(), get_epoch(90min + 24h));
  Random random(1);
  for (int trial = 0; trial < 100; ++trial) {
    const Vec3 point = to_position(draw_lat_lon(random));
    const forecast::PassTable passes = orbits.find_passes(point).passes;
    const auto epoch =
        static_cast<Epoch>(random.draw_uniform(orbits.get_start_epoch(), orbits.get_end_epoch()));
    for (std::size_t index = 0; index < network.satellites.size(); ++index) {
      const AccessNodeId id = network.get_satellite_id(index);
      const double elevation_deg =
          get_elevation_deg(*compute_satellite_frame(network, id, get_epoch_start(epoch)), point);
      if (std::abs(elevation_deg - network.elevation_mask_deg) < 0.5) continue;
      ASSERT_EQ(passes.is_in_view(id, epoch), elevation_deg > network.elevation_mask_deg);
    }
  }
}

TEST(Horizon, ProtectedMinimumIsCoveredTwiceAllDay) {
  WalkerShell shell = polar_shell;
  shell.satellite_count = 240;
  const Network network = make_test_network({.shell = shell, .cell_count = 0});
  CapacityForecast orbit(network, {}, ForecastHorizon{});
  CapacityForecast day(network, {}, unlimited_run);
  int orbit_count = 0;
  int day_count = 0;
  for (double lat_deg = 20; lat_deg < 50; lat_deg += 3) {
    const AdmissionLoad load =
        make_load({.min_rate_bps = 64'000, .require_protection = true}, {lat_deg, 60});
    orbit_count += orbit.evaluate_request(load, 0).admitted;
    if (!day.evaluate_request(load, 0).admitted) continue;
    ++day_count;
    for (Epoch epoch = 0; epoch < get_epoch(24h); epoch += 150) {
      ASSERT_GE(list_usable_satellites(network, get_tile_centre(load.tile), epoch).size(), 2U)
          << "lat_deg = " << lat_deg << ", epoch = " << epoch;
    }
  }
  EXPECT_THAT(day_count, AllOf(Ge(1), Le(orbit_count - 1)));
}

TEST(Horizon, ManyLightTilesFitAfterALaterRetirement) {
  const auto count_admitted = [](const Network& network, const ForecastHorizon& horizon) {
    CapacityForecast forecast(network, {}, horizon);
    const std::vector<TileId> tiles = find_tiles_within(to_position(site), 300);
    Random random(1);
    int count = 0;
    for (Epoch epoch = 0; epoch < 200; ++epoch) {
      forecast.advance_epoch(epoch);
      for (int request = 0; request < 20; ++request) {
        const AdmissionLoad load{tiles[random.draw_index(tiles.size())], {1'000'000}};
        if (!forecast.evaluate_request(load, epoch).admitted) continue;
        forecast.add_load(load);
        ++count;
      }
    }
    return count;
  };
  const Network network = make_test_network({.towns = {site}, .cell_count = 0});
  const int expected_count = count_admitted(retire_satellites(network, 2, 0h), {24h});
  EXPECT_NEAR(count_admitted(retire_satellites(network, 2, 3h), {24h}), expected_count,
              0.1 * expected_count);
}

TEST(Horizon, DenseSkyCountsALaterRetirement) {
  const Network network = make_test_network(
      {.shell = {.satellite_count = 6000, .plane_count = 60, .phasing = 1}, .cell_count = 0});
  // The second leaves too few satellites for the estimate of a dense sky.
  for (const std::size_t step : {2, 10}) {
    const int expected_count = compute_capacity(retire_satellites(network, step, 0h), {24h});
    EXPECT_NEAR(compute_capacity(retire_satellites(network, step, 3h), {24h}), expected_count,
                0.05 * expected_count);
  }
}

TEST(Horizon, IgnoresOnlyTheGivenShareOfTheTime) {
  const auto compute_with_dip = [](Duration duration) {
    const Network network = retire_satellites(make_ring(), 2, 24h - duration);
    return compute_capacity(network, {.end = 24h, .ignored_time_share = 0.001});
  };
  const int full_capacity = compute_capacity(make_ring(), {});
  EXPECT_NEAR(compute_with_dip(60s), full_capacity, 0.05 * full_capacity);
  EXPECT_LT(compute_with_dip(120s), 0.8 * full_capacity);
}

TEST(Horizon, CellCountsOnlyIfItOrAReplacementLasts) {
  const auto has_cell = [](const ForecastHorizon& horizon, std::optional<LatLon> replacement) {
    Network network = make_ring(1);
    network.cells[0].lifetime.end_epoch = get_epoch(10h);
    if (replacement)
      network.cells.push_back({"other", to_position(*replacement), 15, {get_epoch(10h)}});
    return forecast::CellLocator(network, horizon).assign_cell(make_load(), site).cell.has_value();
  };
  EXPECT_TRUE(has_cell({9h}, std::nullopt));
  EXPECT_FALSE(has_cell(unlimited_run, std::nullopt));
  EXPECT_TRUE(has_cell(unlimited_run, LatLon{site.lat_deg, site.lon_deg + 0.05}));
  EXPECT_FALSE(has_cell(unlimited_run, LatLon{site.lat_deg, site.lon_deg + 0.2}));
}

TEST(Shortfall, AppearsAsTheHorizonRollsAndEndsWithReleases) {
  const Network network = retire_satellites(make_ring(), 2, 26h);
  CapacityForecast forecast(network, {}, unlimited_run);
  const int admitted_count = admit_until_refused(forecast);
  Epoch epoch = 0;
  const auto monitor_until = [&](Time end, Epoch step_epochs) {
    for (; epoch < get_epoch(end); epoch += step_epochs) {
      forecast.advance_epoch(epoch);
      forecast.monitor_shortfalls();
    }
    return forecast.monitor_shortfalls().value();
  };
  EXPECT_THAT(monitor_until(1min, 1), IsEmpty());
  const std::vector<Shortfall> shortfalls = monitor_until(150min, 50);
  ASSERT_EQ(shortfalls.size(), 1U);
  EXPECT_EQ(shortfalls[0].tile, make_load().tile);
  EXPECT_GE(shortfalls[0].epoch, get_epoch(26h));
  EXPECT_EQ(shortfalls[0].minimum_count, admitted_count);
  const int capacity = compute_capacity(retire_satellites(make_ring(), 2, 0h), {});
  EXPECT_NEAR(shortfalls[0].excess_count, admitted_count - capacity, 3);

  for (int count = admitted_count; count > capacity; --count) forecast.remove_load(make_load());
  EXPECT_THAT(monitor_until(160min, 1), IsEmpty());
}

TEST(Shortfall, CountsTilesThatFitOnlyAlone) {
  for (const int satellite_count : {1200, 6000}) {
    const Network network = make_test_network(
        {.shell = {.satellite_count = satellite_count, .plane_count = 40, .phasing = 1},
         .cell_count = 0});
    const int capacity = compute_capacity(network, {});
    const auto find_shortfalls = [&](double share) {
      CapacityForecast forecast(network, {}, ForecastHorizon{});
      for (int count = 0; count < share * capacity; ++count) {
        forecast.add_load(make_load());
        forecast.add_load(make_load(large_terms, {site.lat_deg, site.lon_deg + 0.7}));
      }
      return forecast.find_shortfalls(0);
    };
    EXPECT_THAT(find_shortfalls(0.45), IsEmpty());
    EXPECT_THAT(find_shortfalls(0.9),
                ElementsAre(Field(&Shortfall::excess_count,
                                  AllOf(Ge(0.3 * capacity), Le(0.85 * capacity)))));
  }
}

forecast::ChangeImpact assess_change(const Network& before, const Network& after, int count,
                                     const LatLon& position = site,
                                     const ServiceTerms& terms = large_terms) {
  const std::vector<forecast::AdmittedMinimum> minimums(count,
                                                        {make_load(terms, position), position});
  return forecast::assess_network_change(before, after, {}, minimums, {}, 100);
}

TEST(ChangeImpact, ReportsOnlyWhatTheChangeMakesWorse) {
  const Network ring = make_ring();
  const Network thinned = retire_satellites(ring, 2, 0h);
  const int capacity = compute_capacity(ring, unlimited_run);
  EXPECT_TRUE(assess_change(ring, thinned, 10).is_empty());
  EXPECT_TRUE(assess_change(thinned, ring, capacity).is_empty());
  EXPECT_TRUE(assess_change(thinned, thinned, capacity).is_empty());
  const forecast::ChangeImpact impact = assess_change(ring, thinned, capacity);
  ASSERT_EQ(impact.capacity_losses.size(), 1U);
  EXPECT_NEAR(impact.capacity_losses[0].excess_count,
              capacity - compute_capacity(thinned, unlimited_run), 3);
  EXPECT_THAT(impact.protection_losses, IsEmpty());
}

TEST(ChangeImpact, ReportsLostProtectionAndCoverage) {
  const Network ring = make_ring();
  const auto has_all_minimums = ElementsAre(
      AllOf(Field(&Shortfall::excess_count, 3), Field(&Shortfall::epoch, Ge(get_epoch(5h)))));
  EXPECT_THAT(assess_change(ring, retire_satellites(ring, 4, 5h), 3).protection_losses,
              has_all_minimums);
  EXPECT_THAT(assess_change(ring, retire_satellites(ring, 8, 5h), 3).coverage_losses,
              has_all_minimums);
}

TEST(ChangeImpact, ReportsAMinimumThatExceedsItsRemainingLinks) {
  const Network ring = make_ring();
  ServiceTerms terms{.min_rate_bps = 1'000'000'000, .max_links = 2};
  CapacityForecast forecast(ring, {}, ForecastHorizon{});
  while (!forecast.evaluate_request(make_load(terms), 0).admitted) terms.min_rate_bps *= 0.9;
  EXPECT_THAT(assess_change(ring, retire_satellites(ring, 2, 0h), 1, site, terms).capacity_losses,
              ElementsAre(testing::Property(&Shortfall::round_excess_count, 1)));
}

TEST(ChangeImpact, ReportsTheRetirementOfCellsWithoutSatellites) {
  constexpr LatLon arctic{80, 10};
  const Network network = make_ring(2, arctic);
  Network retired = network;
  retired.cells[0].lifetime.end_epoch = 50;
  EXPECT_THAT(assess_change(network, retired, 3, arctic).protection_losses,
              ElementsAre(Field(&Shortfall::excess_count, 3)));
  retired.cells[1].lifetime.end_epoch = 50;
  EXPECT_THAT(assess_change(network, retired, 3, arctic).coverage_losses,
              ElementsAre(Field(&Shortfall::excess_count, 3)));
}

}  // namespace
}  // namespace skylease
