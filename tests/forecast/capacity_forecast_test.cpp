#include "forecast/capacity_forecast.hpp"

#include <gmock/gmock.h>

#include "support/test_network.hpp"

namespace skylease {
namespace {

constexpr LatLon city{0.2, 10};
constexpr WalkerShell single_satellite{.inclination_deg = 0};
constexpr AdmissionVerdict admitted{true, AdmissionReason::none};
constexpr AdmissionVerdict unprotected{true, AdmissionReason::unprotected};

auto is_refusal(AdmissionReason reason, BottleneckKind kind = BottleneckKind::none) {
  return testing::FieldsAre(false, reason, testing::Field(&Bottleneck::kind, kind));
}

AdmissionLoad make_load(const ServiceTerms& terms, const LatLon& position = city) {
  return {.tile = get_tile(to_position(position)), .terms = terms};
}

/// The registry's forecast of minimums, and the forecast of the first town's region.
struct Fixture {
  explicit Fixture(const TestNetworkOptions& options = {.towns = {city}},
                   const Tunables& tunables = {})
      : network(make_test_network(options)),
        minimums(network, tunables, ForecastHorizon{}),
        region(network, tunables,
               network.get_tile_region(get_tile(to_position(options.towns.front())))) {}

  AdmissionVerdict evaluate_request(const AdmissionLoad& load) {
    return (load.terms.min_rate_bps > 0 ? minimums : region).evaluate_request(load, epoch);
  }

  void add_load(const AdmissionLoad& load) {
    if (load.terms.min_rate_bps > 0) minimums.add_load(load);
    region.add_load(load);
  }

  void remove_load(const AdmissionLoad& load) {
    if (load.terms.min_rate_bps > 0) minimums.remove_load(load);
    region.remove_load(load);
  }

  int admit_until_refused(const AdmissionLoad& load) {
    int admitted_count = 0;
    for (; evaluate_request(load).admitted && admitted_count < 1'000'000; ++admitted_count) {
      add_load(load);
    }
    return admitted_count;
  }

  void advance_epochs(Epoch epoch_count) {
    for (const Epoch end_epoch = epoch + epoch_count; epoch < end_epoch;) {
      minimums.advance_epoch(++epoch);
      region.advance_epoch(epoch);
    }
  }

  Network network;
  CapacityForecast minimums;
  CapacityForecast region;
  Epoch epoch = -15;
};

/// Returns how many minimums a town gets beside a neighbour that got 200 of them
/// `idle_epochs` earlier, and after a repetition 5 s later.
std::pair<int, int> admit_beside_idle_neighbour(Epoch idle_epochs, bool requests_neighbour) {
  Fixture fixture(
      {.shell = {.satellite_count = 48, .inclination_deg = 0}, .towns = {city}, .cell_count = 0});
  const AdmissionLoad neighbour = make_load({1'000'000}, {city.lat_deg, city.lon_deg + 0.5});
  for (int count = 0; count < 200; ++count) {
    EXPECT_TRUE(!requests_neighbour || fixture.evaluate_request(neighbour).admitted);
    fixture.add_load(neighbour);
  }
  fixture.advance_epochs(idle_epochs);
  const int first_count = fixture.admit_until_refused(make_load(neighbour.terms));
  fixture.advance_epochs(50);
  return {first_count, first_count + fixture.admit_until_refused(make_load(neighbour.terms))};
}

TEST(UnusedQuotaTest, ReturnsAfterItsLifetimeOrAfterARefusalNearby) {
  const int capacity = admit_beside_idle_neighbour(20, /*requests_neighbour=*/false).second;
  EXPECT_GE(admit_beside_idle_neighbour(400, /*requests_neighbour=*/true).first, capacity - 2);
  EXPECT_GE(admit_beside_idle_neighbour(20, /*requests_neighbour=*/true).second, capacity - 2);
}

void admit_equatorial_city(FrequencyPlan plan, int user_count) {
  Fixture fixture;
  fixture.network.frequency_plan = plan;
  Random random(1);
  for (int user = 0; user < user_count; ++user) {
    AdmissionLoad load = make_load({.min_rate_bps = user % 100 == 0 ? 256'000U : 0});
    load.loss_db = static_cast<float>(random.draw_uniform(0, 3));
    ASSERT_EQ(fixture.evaluate_request(load), admitted) << "user " << user;
    fixture.add_load(load);
    fixture.advance_epochs(user % 2000 == 0 ? 1 : 0);
  }
}

TEST(CapacityForecast, AdmitsALargeEquatorialCity) {
  admit_equatorial_city(FrequencyPlan::orthogonal, 200'000);
  admit_equatorial_city(FrequencyPlan::eight_colours, 185'000);
}

TEST(CapacityForecast, AvoidedSatellitesGiveNoProtection) {
  const auto evaluate_ring = [](double gso_avoidance_deg, std::optional<Orbit> added_orbit) {
    Fixture fixture({.shell = {.satellite_count = 30, .inclination_deg = 0}, .cell_count = 0});
    fixture.network.gso_avoidance_deg = gso_avoidance_deg;
    if (added_orbit) fixture.network.satellites.push_back({"added", *added_orbit});
    return fixture.evaluate_request(make_load({64'000}));
  };
  EXPECT_EQ(evaluate_ring(0, std::nullopt), admitted);
  EXPECT_EQ(evaluate_ring(0, CircularOrbit{1000, 0, 0, 180.1}), unprotected);
  EXPECT_THAT(evaluate_ring(10, std::nullopt), is_refusal(AdmissionReason::no_coverage));
}

TEST(CapacityForecast, BestEffortYieldsToMinimumsButNotTheReverse) {
  Fixture best_effort_first;
  const int best_effort_count = best_effort_first.admit_until_refused(make_load({}));
  EXPECT_THAT(best_effort_first.evaluate_request(make_load({})),
              is_refusal(AdmissionReason::best_effort_floor));

  Fixture minimums_first;
  const AdmissionLoad minimum = make_load({1'000'000});
  EXPECT_NEAR(best_effort_first.admit_until_refused(minimum),
              minimums_first.admit_until_refused(minimum), 1);
  EXPECT_THAT(minimums_first.evaluate_request(minimum),
              is_refusal(AdmissionReason::no_capacity, BottleneckKind::downlink));
  // Best effort can use the headroom for a failure and for in-line events.
  EXPECT_THAT(
      minimums_first.admit_until_refused(make_load({})),
      testing::AllOf(testing::Gt(best_effort_count / 3), testing::Lt(best_effort_count * 3 / 5)));
}

TEST(CapacityForecast, CountsSpareBestEffortUsers) {
  Fixture fixture;
  const AdmissionLoad load = make_load({});
  EXPECT_EQ(fixture.region.count_spare_users(load), std::numeric_limits<double>::infinity());
  ASSERT_EQ(fixture.evaluate_request(load), admitted);
  const double spare_count = fixture.region.count_spare_users(load);
  EXPECT_NEAR(fixture.admit_until_refused(load), spare_count, 0.01 * spare_count);
  EXPECT_LT(fixture.region.count_spare_users(load), 1);
}

TEST(CapacityForecast, NeighbourGetsCapacityOnlyAfterItIsReleased) {
  Fixture fixture;
  const AdmissionLoad load = make_load({1'000'000});
  const AdmissionLoad neighbour = make_load(load.terms, {0.2, 10.7});
  const int capacity = fixture.admit_until_refused(load);
  EXPECT_LT(fixture.admit_until_refused(neighbour), capacity / 4);
  for (int user = 0; user < capacity; ++user) {
    fixture.remove_load(load);
  }
  fixture.advance_epochs(30);
  EXPECT_GT(fixture.admit_until_refused(neighbour), capacity * 2 / 3);
}

TEST(CapacityForecast, AdmitsAsFastAfterAMassReleaseAsTheFirstTime) {
  for (const double radius_km : {60, 300}) {
    for (const std::uint32_t min_rate_bps : {0, 2'000'000}) {
      const auto make_fixture = [] {
        return Fixture({.towns = {city}}, {.best_effort_floor_kbps = 2000});
      };
      const std::vector<TileId> tiles = find_tiles_within(to_position(city), radius_km);
      Random random(1);
      // The two waves use alternate tiles, so the second cannot take over the quotas of the first.
      const auto admit_wave = [&](Fixture& fixture, std::size_t parity) {
        std::vector<AdmissionLoad> loads;
        for (int user = 0; user < 6000; ++user) {
          const AdmissionLoad load{tiles[random.draw_index(tiles.size() / 2) * 2 + parity],
                                   {min_rate_bps}};
          if (fixture.evaluate_request(load).admitted) fixture.add_load(loads.emplace_back(load));
          fixture.advance_epochs(user % 2000 == 0 ? 1 : 0);
        }
        return loads;
      };
      // In-line events give adjacent tiles different capacities.
      Fixture reference = make_fixture();
      const std::size_t initial_count = admit_wave(reference, 1).size();
      Fixture fixture = make_fixture();
      const std::vector<AdmissionLoad> first_wave = admit_wave(fixture, 0);
      for (const AdmissionLoad& load : first_wave) fixture.remove_load(load);
      EXPECT_GT(admit_wave(fixture, 1).size(), initial_count * 9 / 10)
          << radius_km << " km, min_rate_bps " << min_rate_bps;
    }
  }
}

TEST(CapacityForecast, NewLeaderCountsRecoveredLoadsAtOnce) {
  const AdmissionLoad load = make_load({1'000'000});
  const int capacity = Fixture().admit_until_refused(load);
  Fixture successor;
  for (int user = 0; user < capacity; ++user) {
    successor.add_load(load);
  }
  EXPECT_LT(successor.admit_until_refused(make_load(load.terms, {0.2, 10.7})), capacity / 4);
  EXPECT_LT(successor.admit_until_refused(load), capacity / 100);
}

TEST(CapacityForecast, KeepsLoadsWhenTheWindowRollsOrJumps) {
  for (const bool jumps : {false, true}) {
    Fixture fixture;
    const int capacity = fixture.admit_until_refused(make_load({1'000'000}));
    fixture.epoch += jumps ? 100'000 : 0;
    fixture.advance_epochs(jumps ? 0 : 100'000);
    EXPECT_LT(fixture.admit_until_refused(make_load({1'000'000}, {0.2, 10.7})), capacity / 4);
  }
}

constexpr Tunables large_floors{.best_effort_floor_kbps = 1000};

TEST(CapacityForecast, CountsTheLoadOfNeighbouringRegions) {
  const LatLon neighbour_town{0.2, 10.7};
  Fixture fixture({.towns = {city, neighbour_town}, .region_count = 2}, large_floors);
  const AdmissionLoad load = make_load({});
  const RegionId neighbour_region =
      fixture.network.get_tile_region(get_tile(to_position(neighbour_town)));
  const int capacity = fixture.admit_until_refused(load);
  fixture.add_load(make_load(load.terms, {0, -50}));
  const std::vector<TileLoad> border_loads = fixture.region.get_border_loads(neighbour_region);
  ASSERT_THAT(border_loads, testing::ElementsAre(testing::Field(&TileLoad::tile, load.tile)));

  Fixture neighbour({.towns = {neighbour_town, city}, .region_count = 2}, large_floors);
  neighbour.region.set_foreign_loads(border_loads);
  neighbour.region.set_foreign_loads(border_loads);
  EXPECT_LT(neighbour.admit_until_refused(make_load(load.terms, neighbour_town)), capacity / 4);
  neighbour.region.set_foreign_loads(std::vector<TileLoad>{{load.tile}, {TileId{tile_count}, 1}});
  neighbour.advance_epochs(30);
  EXPECT_GT(neighbour.admit_until_refused(make_load(load.terms, neighbour_town)), capacity * 2 / 3);
}

/// The forecasts of two regions whose towns share beams, and one that has the users of both.
struct BorderFixture {
  static constexpr LatLon eastern_town{0.2, 10.7};

  static void publish_loads(const Fixture& source, Fixture& destination, const LatLon& town) {
    destination.region.set_foreign_loads(source.region.get_border_loads(
        source.network.get_tile_region(get_tile(to_position(town)))));
  }

  Fixture west{{.towns = {city, eastern_town}, .region_count = 2}, large_floors};
  Fixture east{{.towns = {eastern_town, city}, .region_count = 2}, large_floors};
  Fixture single_region{{.towns = {city, eastern_town}}, large_floors};
};

/// Fills three quarters of the western town with `load`, and compares the room for best effort in
/// the eastern one with that in a single region.
void expect_same_room_across_border(const AdmissionLoad& load) {
  BorderFixture border;
  const int capacity = Fixture().admit_until_refused(load);
  for (int count = 0; count < capacity * 3 / 4; ++count) {
    border.west.add_load(load);
    border.single_region.add_load(load);
  }
  border.west.advance_epochs(30);
  BorderFixture::publish_loads(border.west, border.east, BorderFixture::eastern_town);
  const AdmissionLoad best_effort = make_load({}, BorderFixture::eastern_town);
  EXPECT_NEAR(border.east.admit_until_refused(best_effort),
              border.single_region.admit_until_refused(best_effort),
              0.03 * Fixture().admit_until_refused(make_load({1'000'000})))
      << "min_rate_bps = " << load.terms.min_rate_bps << ", loss_db = " << load.loss_db;
}

TEST(CapacityForecast, ChargesAForeignMinimumLikeAnOwnOne) {
  for (const std::uint32_t rate_bps : {128'000, 512'000, 5'000'000}) {
    for (const float loss_db : {0.0F, 1.0F, 6.0F}) {
      AdmissionLoad load = make_load({rate_bps});
      load.loss_db = loss_db;
      expect_same_room_across_border(load);
    }
  }
}

TEST(CapacityForecast, ChargesAForeignDedicatedCopyLikeAnOwnOne) {
  expect_same_room_across_border(
      make_load({.min_rate_bps = 5'000'000, .protection = Protection::dedicated}));
}

TEST(CapacityForecast, UnusedQuotaAdmitsNobodyAfterANeighbourHasFilledItsBeams) {
  BorderFixture border;
  const AdmissionLoad load = make_load({});
  for (int count = 0; count < 300; ++count) {
    ASSERT_EQ(border.west.evaluate_request(load), admitted);
    border.west.add_load(load);
  }
  for (int count = 0; count < 10'000; ++count)
    border.east.add_load(make_load(load.terms, BorderFixture::eastern_town));
  BorderFixture::publish_loads(border.east, border.west, city);
  EXPECT_LT(border.west.region.count_spare_users(load), 1);
  EXPECT_EQ(border.west.admit_until_refused(load), 0);
}

TEST(CapacityForecast, MinimumMustFitItsLinks) {
  Fixture fixture;
  EXPECT_THAT(fixture.evaluate_request(make_load({.min_rate_bps = 600'000'000, .max_links = 1})),
              is_refusal(AdmissionReason::no_capacity, BottleneckKind::downlink));
  EXPECT_EQ(fixture.evaluate_request(make_load({600'000'000})), admitted);
  EXPECT_THAT(fixture.evaluate_request(make_load({1'600'000'000})),
              is_refusal(AdmissionReason::no_capacity, BottleneckKind::downlink));
}

TEST(CapacityForecast, RefusesOutsideCoverage) {
  Fixture fixture;
  for (const std::uint32_t min_rate_bps : {0, 64'000}) {
    EXPECT_THAT(fixture.evaluate_request(make_load({min_rate_bps}, {89, 0})),
                is_refusal(AdmissionReason::no_coverage));
  }
}

TEST(CapacityForecast, AdmitsUnprotectedUnderOneSatellite) {
  // At latitude 13.2 the pass is shorter than the interval between samples.
  for (const LatLon& position : {city, LatLon{13.2, 16}}) {
    Fixture fixture({.shell = single_satellite});
    EXPECT_EQ(fixture.evaluate_request(make_load({}, position)), admitted);
    EXPECT_THAT(fixture.evaluate_request(
                    make_load({.min_rate_bps = 64'000, .require_protection = true}, position)),
                is_refusal(AdmissionReason::no_protection));
    EXPECT_EQ(fixture.evaluate_request(make_load({1'000'000}, position)), unprotected);
    EXPECT_NEAR(fixture.admit_until_refused(make_load({1'000'000}, position)), 220, 40);
  }
}

TEST(CapacityForecast, CellProtectsAndCarriesItsUsers) {
  Fixture fixture({.shell = {.satellite_count = 16, .inclination_deg = 0},
                   .towns = {city, {70, 0}},
                   .cell_count = 2});
  AdmissionLoad load = make_load({1'000'000});
  EXPECT_EQ(fixture.evaluate_request(load), unprotected);
  load.cell = fixture.network.get_cell_id(0);
  EXPECT_EQ(fixture.evaluate_request(load), admitted);

  AdmissionLoad polar = make_load(load.terms, {70, 0});
  polar.cell = fixture.network.get_cell_id(1);
  EXPECT_EQ(fixture.evaluate_request(polar), unprotected);
  const Cqi cqi = get_cqi(cell_edge_snr_db - Tunables{}.fade_margin_db);
  EXPECT_EQ(fixture.admit_until_refused(polar),
            static_cast<int>(units_per_beam / get_required_units(1'000'000, cqi)));
  EXPECT_THAT(fixture.evaluate_request(polar),
              is_refusal(AdmissionReason::no_capacity, BottleneckKind::cell));
}

TEST(CapacityForecast, CellsAddToSatelliteCapacity) {
  AdmissionLoad load = make_load({1'000'000});
  Fixture fixture({.towns = {city}, .cell_count = 4});
  for (std::size_t cell = 0; cell < 4; ++cell) {
    load.cell = fixture.network.get_cell_id(cell);
    for (int user = 0; user < 250; ++user) {
      fixture.add_load(load);
    }
  }
  load.cell.reset();
  EXPECT_NEAR(fixture.admit_until_refused(load), Fixture().admit_until_refused(load), 20);
}

TEST(CapacityForecast, DedicatedProtectionReservesACopy) {
  const double shared_count = Fixture().admit_until_refused(make_load({1'000'000}));
  const double dedicated_count = Fixture().admit_until_refused(
      make_load({.min_rate_bps = 1'000'000, .protection = Protection::dedicated}));
  EXPECT_NEAR(dedicated_count / shared_count, 0.6, 0.05);
}

AdmissionLoad add_rain(AdmissionLoad load, float rain_loss_db) {
  load.rain_loss_db = rain_loss_db;
  return load;
}

TEST(CapacityForecast, ChargesTheWorseOfFadeMarginAndRain) {
  const AdmissionLoad load = make_load({1'000'000});
  const auto margin_db = static_cast<float>(Tunables{}.fade_margin_db);
  const int clear_sky_count = Fixture().admit_until_refused(load);
  EXPECT_EQ(Fixture().admit_until_refused(add_rain(load, margin_db)), clear_sky_count);

  AdmissionLoad shadowed = load;
  shadowed.loss_db = 4;
  const int rain_count = Fixture().admit_until_refused(add_rain(load, margin_db + 4));
  EXPECT_EQ(rain_count, Fixture().admit_until_refused(shadowed));
  EXPECT_LT(rain_count, clear_sky_count * 3 / 4);
}

TEST(CapacityForecast, RainDoesNotReduceTheCapacityOfACell) {
  const TestNetworkOptions options{.shell = single_satellite, .towns = {{70, 0}}, .cell_count = 1};
  Fixture fixture(options);
  AdmissionLoad load = make_load({1'000'000}, {70, 0});
  load.cell = fixture.network.get_cell_id(0);
  EXPECT_EQ(fixture.admit_until_refused(add_rain(load, 10)),
            Fixture(options).admit_until_refused(load));
}

TEST(CapacityForecast, QuotaThatRainOverdrewAdmitsNobody) {
  Fixture fixture;
  const std::array loads = {make_load({1'000'000}), make_load({1'000'000}, {0.2, 10.7})};
  const int capacity = Fixture().admit_until_refused(loads[0]);
  std::vector<AdmissionLoad> users(capacity / 2, loads[0]);
  for (const AdmissionLoad& user : users) fixture.add_load(user);
  // Rebuilds of the ledgers free capacity, so one round of requests does not fill the area.
  for (int round = 0; round < 6; ++round) {
    const AdmissionLoad& load = loads[1 - round % 2];
    users.insert(users.end(), fixture.admit_until_refused(load), load);
    fixture.advance_epochs(30);
  }
  const auto set_rain = [&](float rain_loss_db) {
    for (AdmissionLoad& user : users) {
      fixture.remove_load(user);
      user.rain_loss_db = rain_loss_db;
      fixture.add_load(user);
    }
  };

  set_rain(5);
  fixture.advance_epochs(30);
  EXPECT_EQ(fixture.admit_until_refused(users.back()), 0);
  fixture.remove_load(users.back());
  users.pop_back();
  EXPECT_EQ(fixture.admit_until_refused(users.back()), 0);
  set_rain(0);
  EXPECT_LT(fixture.admit_until_refused(loads[0]) + fixture.admit_until_refused(loads[1]),
            capacity / 100);
}

/// Returns whether `load`, which was added, would be admitted beside all other loads.
bool is_admissible(Fixture& fixture, const AdmissionLoad& load) {
  fixture.remove_load(load);
  const bool is_admitted = fixture.evaluate_request(load).admitted;
  fixture.add_load(load);
  return is_admitted;
}

TEST(CapacityForecast, MovedLoadIsAdmissibleUntilTheTileIsFull) {
  const AdmissionLoad load = make_load({1'000'000});
  const int capacity = Fixture().admit_until_refused(load);
  Fixture fixture;
  int admissible_count = 0;
  for (int user = 0; user < 2 * capacity; ++user) {
    fixture.add_load(load);
    fixture.advance_epochs(user % 20 == 0 ? 1 : 0);
    admissible_count += is_admissible(fixture, load);
  }
  EXPECT_NEAR(admissible_count, capacity, capacity * 0.02);

  for (int user = 0; user < capacity * 3 / 2; ++user) fixture.remove_load(load);
  fixture.advance_epochs(30);
  EXPECT_TRUE(is_admissible(fixture, load));
}

TEST(CapacityForecast, MovedLoadIsNotAdmissibleBesideAFullTile) {
  Fixture fixture;
  const int capacity = fixture.admit_until_refused(make_load({1'000'000}));
  const AdmissionLoad adjacent = make_load({1'000'000}, {0.2, 10.7});
  const AdmissionLoad distant = make_load({1'000'000}, {0.2, 40});
  for (int user = 0; user < capacity / 4; ++user) {
    fixture.add_load(adjacent);
    fixture.add_load(distant);
  }
  EXPECT_FALSE(is_admissible(fixture, adjacent));
  fixture.advance_epochs(100);
  EXPECT_FALSE(is_admissible(fixture, adjacent));
  EXPECT_TRUE(is_admissible(fixture, distant));
}

}  // namespace
}  // namespace skylease
