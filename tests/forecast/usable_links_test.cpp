// Admission control sells only the links and cells that a terminal can use.
#include <gmock/gmock.h>

#include "forecast/capacity_forecast.hpp"
#include "forecast/protection.hpp"
#include "radio/link_budget.hpp"
#include "reference_geometry.hpp"
#include "support/test_network.hpp"
#include "topology/beams.hpp"

namespace skylease {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

constexpr LatLon site{0.2, 10};
constexpr ServiceTerms small_terms{1'000'000};
constexpr ServiceTerms large_terms{250'000'000, 1};
/// Such a terminal receives only the satellites above about 30 degrees.
constexpr float weak_loss_db = 15;

/// The sky over `site` repeats every 50 s.
Network make_ring_network() {
  Network network = make_test_network(
      {.shell = {.satellite_count = 120, .inclination_deg = 0}, .towns = {site}, .cell_count = 0});
  network.elevation_mask_deg = 10;
  network.frequency_plan = FrequencyPlan::orthogonal;
  return network;
}

AdmissionLoad make_load(const ServiceTerms& terms, float loss_db = 0,
                        const LatLon& position = site) {
  return {.tile = get_tile(to_position(position)), .terms = terms, .loss_db = loss_db};
}

/// Admits `loads` in turn until one is refused, and returns the number of admissions.
int admit_until_refused(CapacityForecast& forecast, const std::vector<AdmissionLoad>& loads) {
  for (int count = 0;; ++count) {
    const AdmissionLoad& load = loads[count % loads.size()];
    if (!forecast.evaluate_request(load, 0).admitted) return count;
    forecast.add_load(load);
  }
}

/// Returns by brute force how many whole floors of `load` fit after the worst failure.
int count_fitting_floors(const Network& network, const AdmissionLoad& load) {
  const Vec3 centre = get_tile_centre(load.tile);
  int min_count = std::numeric_limits<int>::max();
  for (Epoch epoch = 0; epoch < 600; epoch += 5) {
    int total_count = 0;
    int largest_count = 0;
    for (const AccessNodeId id : list_usable_satellites(network, centre, epoch)) {
      const SatelliteFrame frame = *compute_satellite_frame(network, id, get_epoch_start(epoch));
      const auto [beam, snr_db] = find_primary_beam(frame, centre);
      const Cqi cqi = get_cqi(snr_db - load.loss_db - Tunables{}.fade_margin_db);
      if (cqi == 0) continue;
      const int count = units_per_beam / get_required_units(load.terms.min_rate_bps, cqi);
      total_count += count;
      largest_count = std::max(largest_count, count);
    }
    min_count = std::min(min_count, total_count - largest_count);
  }
  return min_count;
}

class UsableLinksTest : public testing::TestWithParam<AdmissionLoad> {
 protected:
  /// The forecast samples time and tabulates SNRs, so it can miss a short dip of a few percent.
  int get_max_count() const { return capacity * 103 / 100; }
  auto is_near_capacity() const {
    return AllOf(Ge(std::lround(0.85 * capacity)), Le(get_max_count()));
  }

  const Network network = make_ring_network();
  const AdmissionLoad load = GetParam();
  const int capacity = count_fitting_floors(network, load);
  CapacityForecast forecast{network, {}, ForecastHorizon{}};
};

TEST_P(UsableLinksTest, AdmitsWhatTheUsableLinksCarry) {
  ASSERT_GT(capacity, 1);
  EXPECT_THAT(admit_until_refused(forecast, {load}), is_near_capacity());
}

TEST_P(UsableLinksTest, AdjacentTilesShareTheUsableLinks) {
  const AdmissionLoad adjacent_load = make_load(load.terms, load.loss_db, {0.6, 10});
  ASSERT_NE(adjacent_load.tile, load.tile);
  const int count = admit_until_refused(forecast, {load, adjacent_load});
  EXPECT_GE(count, std::lround(0.75 * capacity));
  EXPECT_LE(count, get_max_count());
}

TEST_P(UsableLinksTest, OtherMinimumsYieldTheUsableLinks) {
  for (int count = 0; count < 200; ++count) forecast.add_load(make_load(small_terms));
  EXPECT_THAT(admit_until_refused(forecast, {load}), is_near_capacity());
}

TEST_P(UsableLinksTest, OtherMinimumsTakeTheRemainingLinks) {
  admit_until_refused(forecast, {load});
  EXPECT_GT(admit_until_refused(forecast, {make_load(small_terms)}), 300);
}

TEST_P(UsableLinksTest, ReleasedLinksAreSoldAgain) {
  const int count = admit_until_refused(forecast, {load});
  for (int index = 0; index < count; ++index) forecast.remove_load(load);
  for (Epoch epoch = 1; epoch < 100; ++epoch) forecast.advance_epoch(epoch);
  EXPECT_THAT(admit_until_refused(forecast, {load}), is_near_capacity());
}

TEST_P(UsableLinksTest, ArrivalsBeyondTheUsableLinksAreAShortfall) {
  for (int count = 0; count < capacity * 11 / 10 + 1; ++count) forecast.add_load(load);
  EXPECT_THAT(forecast.find_shortfalls(0), testing::SizeIs(1));
}

INSTANTIATE_TEST_SUITE_P(WeakAndLargeMinimums, UsableLinksTest,
                         testing::Values(make_load(small_terms, weak_loss_db),
                                         make_load(large_terms)));

class UsableCellsTest : public testing::Test {
 protected:
  static constexpr LatLon position{40, 10};

  /// The first cell is at `position`. No satellite is in view.
  void add_cells(double second_lon_deg) {
    network = make_test_network({.shell = {.satellite_count = 48, .inclination_deg = 0},
                                 .towns = {position, {40, second_lon_deg}},
                                 .cell_count = 2});
    for (GroundCell& cell : network.cells) cell.radius_km = 15;
    load.terms.set_rates({1'000'000, 0, 10'000'000}, default_uplink_ratio);
  }

  AdmissionVerdict evaluate_request(const LatLon& point = position) const {
    return CapacityForecast(network, {}, ForecastHorizon{})
        .evaluate_request(forecast::CellLocator(network).assign_cell(load, point), 0);
  }
  bool is_protected() const {
    return forecast::ProtectionCache(network, {}).is_protected(position, 0, load);
  }

  Network network;
  AdmissionLoad load{.tile = get_tile(to_position(position)),
                     .uplink_loss = UplinkLoss::from_db(10)};
};

TEST_F(UsableCellsTest, SecondCellWithinTheTransmittersRangeProtects) {
  add_cells(10.02);
  EXPECT_EQ(evaluate_request(), AdmissionVerdict{true});
  EXPECT_TRUE(is_protected());
}

TEST_F(UsableCellsTest, SecondCellBeyondTheTransmittersRangeDoesNotProtect) {
  add_cells(10.16);
  EXPECT_EQ(evaluate_request(), (AdmissionVerdict{true, AdmissionReason::unprotected}));
  EXPECT_FALSE(is_protected());
  load.terms.require_protection = true;
  EXPECT_EQ(evaluate_request().reason, AdmissionReason::no_protection);
}

TEST_F(UsableCellsTest, CellWithoutADownlinkSignalDoesNotProtect) {
  add_cells(10.16);
  load = make_load({.min_rate_bps = 256'000, .require_protection = true}, 20, position);
  EXPECT_EQ(evaluate_request().reason, AdmissionReason::no_protection);
}

}  // namespace
}  // namespace skylease
