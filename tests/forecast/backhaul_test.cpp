// Payloads, terminal types and gateways in admission control.
#include "topology/backhaul.hpp"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "forecast/capacity_forecast.hpp"
#include "forecast/protection.hpp"
#include "reference_geometry.hpp"
#include "support/test_network.hpp"

namespace skylease {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

constexpr LatLon site{0.2, 10};
constexpr ServiceTerms terms{2'000'000};
constexpr std::uint64_t mbps = 1'000'000;
/// Five or six of its satellites are in view of the equator.
constexpr WalkerShell ring{.satellite_count = 72, .inclination_deg = 0};
const Payload bent_pipe{.has_inter_satellite_links = false};

struct Site {
  LatLon position;
  std::optional<std::uint64_t> capacity_bps;
};

Network make_network(const Payload& payload, const std::vector<Site>& gateways,
                     const WalkerShell& shell = ring) {
  Network network = make_test_network({.shell = shell, .towns = {site}, .cell_count = 0});
  network.payloads = {payload};
  for (Satellite& satellite : network.satellites) satellite.payload_number = 1;
  network.gateways.clear();
  for (const auto& [position, capacity_bps] : gateways)
    network.gateways.push_back({.position = to_position(position), .capacity_bps = capacity_bps});
  return network;
}

AdmissionLoad make_load(const ServiceTerms& load_terms = terms, const LatLon& position = site) {
  return {.tile = get_tile(to_position(position)), .terms = load_terms};
}

AdmissionVerdict evaluate_alone(const Network& network, const AdmissionLoad& load = make_load()) {
  return CapacityForecast(network, {}, ForecastHorizon{}).evaluate_request(load, 0);
}

struct Saturation {
  double rate_mbps = 0;
  Bottleneck bottleneck;
};

/// Admits `loads` in turn until one is refused.
Saturation admit_until_refused(const Network& network,
                               const std::vector<AdmissionLoad>& loads = {make_load()}) {
  CapacityForecast forecast(network, {}, ForecastHorizon{});
  Saturation saturation;
  for (std::size_t count = 0;; ++count) {
    const AdmissionLoad& load = loads[count % loads.size()];
    const AdmissionVerdict verdict = forecast.evaluate_request(load, 0);
    saturation.bottleneck = verdict.bottleneck;
    if (!verdict.admitted) return saturation;
    forecast.add_load(load);
    saturation.rate_mbps += load.terms.min_rate_bps / 1e6;
  }
}

/// Returns the sum of the minimums that one tile under `payload` admits.
double find_capacity_mbps(const Payload& payload, const ServiceTerms& load_terms = terms) {
  return admit_until_refused(make_network(payload, {{site}}), {make_load(load_terms)}).rate_mbps;
}

TEST(Payloads, CapacityFollowsTheBandwidth) {
  const double default_mbps = find_capacity_mbps({});
  for (const double scale : {0.25, 2.0}) {
    EXPECT_NEAR(find_capacity_mbps({.bandwidth = Bandwidth::from_mhz(144 * scale)}) / default_mbps,
                scale, 0.03 * scale);
  }
}

TEST(Payloads, MinimumIsChargedForWholeUnitsOfItsBandwidth) {
  // One unit carries either rate, so both admit as many users.
  const Payload wide{.bandwidth = Bandwidth::from_mhz(800)};
  EXPECT_NEAR(find_capacity_mbps(wide, {40'000}) / find_capacity_mbps(wide, {20'000}), 2, 0.01);
}

TEST(Payloads, MinimumMustFitThreeNarrowBeams) {
  const Network network = make_network({.bandwidth = Bandwidth::from_mhz(1)}, {{site}});
  EXPECT_TRUE(evaluate_alone(network).admitted);
  EXPECT_EQ(evaluate_alone(network, make_load({15'000'000})).reason, AdmissionReason::no_capacity);
}

TEST(Payloads, PowerOfThePayloadAndGainOfTheTerminalAreEquivalent) {
  const auto find_mbps = [](double zenith_snr_db, double gain_db) {
    Network network = make_network({.zenith_snr_db = zenith_snr_db}, {{site}});
    network.frequency_plan = FrequencyPlan::orthogonal;
    network.terminal_types = {{.receive_gain_db = gain_db}};
    AdmissionLoad load = make_load();
    load.loss_db = static_cast<float>(network.get_receive_loss_db(1));
    return admit_until_refused(network, {load}).rate_mbps;
  };
  const double default_mbps = find_mbps(18.8, 0);
  EXPECT_NEAR(find_mbps(30.8, -12), default_mbps, 0.01 * default_mbps);
  EXPECT_NEAR(find_mbps(10.8, 8), default_mbps, 0.01 * default_mbps);
  EXPECT_GT(find_mbps(24.8, 0), 1.4 * default_mbps);
  EXPECT_LT(find_mbps(12.8, 0), 0.7 * default_mbps);
}

TEST(Payloads, DistantTilesShareOnlyWideBeams) {
  const auto find_mbps = [](std::uint8_t column_count, std::uint8_t row_count) {
    const Network network =
        make_network({.beam_columns = column_count, .beam_rows = row_count}, {{site}});
    return admit_until_refused(network, {make_load(terms, {2, 10}), make_load(terms, {-2, 10})})
        .rate_mbps;
  };
  // The tiles are 440 km apart across the track, so each strip covers both.
  EXPECT_NEAR(find_mbps(8, 8) / find_mbps(1, 64), 2, 0.4);
}

TEST(Backhaul, BentPipeCoversOnlyNearAGateway) {
  const std::vector<Site> gateways{{{0, 100}}, {{0, 110}}};
  EXPECT_EQ(evaluate_alone(make_network({}, gateways)), AdmissionVerdict{true});
  const Network network = make_network(bent_pipe, gateways);
  EXPECT_EQ(evaluate_alone(network).reason, AdmissionReason::no_coverage);
  EXPECT_EQ(CapacityForecast(network, {}, RegionId{}).evaluate_request(make_load({}), 0).reason,
            AdmissionReason::no_coverage);
  EXPECT_EQ(evaluate_alone(network, make_load(terms, {0.2, 105})), AdmissionVerdict{true});
}

TEST(Backhaul, ProtectionNeedsASecondGateway) {
  for (const Network& network :
       {make_network(bent_pipe, {{site}, {{0, 100}}}), make_network({}, {{site, 1000 * mbps}}),
        make_network({}, {{site}})}) {
    EXPECT_EQ(evaluate_alone(network).reason, AdmissionReason::unprotected);
    EXPECT_EQ(
        evaluate_alone(network, make_load({.min_rate_bps = 1, .require_protection = true})).reason,
        AdmissionReason::no_protection);
    EXPECT_FALSE(forecast::is_protected(network, {}, site, 0));
  }
  EXPECT_TRUE(forecast::is_protected(make_network(bent_pipe, {{site}, {{0, 20}}}), {}, site, 0));
  EXPECT_EQ(evaluate_alone(make_network({}, {{site}, {site}})), AdmissionVerdict{true});
}

TEST(Backhaul, FeedersCarryOnlyTheFloorsThatTheLinkLimitAllows) {
  const Network network = make_network({.feeder_bps = 100 * mbps}, {{site}, {site}});
  const auto count_admissions = [&](std::uint32_t rate_mbps, std::uint8_t max_links) {
    const Saturation saturation =
        admit_until_refused(network, {make_load({rate_mbps * 1'000'000, max_links})});
    EXPECT_EQ(saturation.bottleneck.kind, BottleneckKind::feeder);
    return std::lround(saturation.rate_mbps / rate_mbps);
  };
  // Four satellites remain after a failure, and minimums take at most 90 Mbit/s of each.
  EXPECT_EQ(count_admissions(55, 1), 4);
  EXPECT_EQ(count_admissions(55, 3), 6);
  EXPECT_EQ(count_admissions(44, 1), 8);
  EXPECT_EQ(count_admissions(48, 1), 7);
  // Two remainders of 29 Mbit/s do not carry a fifth minimum, but three do.
  EXPECT_EQ(count_admissions(71, 2), 4);
  EXPECT_EQ(count_admissions(71, 3), 5);
}

TEST(Backhaul, SmallMinimumsTakeTheRemaindersOfFeeders) {
  const Network network = make_network({.feeder_bps = 100 * mbps}, {{site}, {site}});
  CapacityForecast forecast(network, {}, ForecastHorizon{});
  for (int count = 0; count < 4; ++count) forecast.add_load(make_load({55'000'000, 1}));
  int small_count = 0;
  for (; forecast.evaluate_request(make_load(), 0).admitted; ++small_count)
    forecast.add_load(make_load());
  EXPECT_THAT(small_count, AllOf(Ge(65), Le(4 * (90 - 55) / 2)));
}

TEST(Backhaul, FeedersLimitMinimumsAfterASatelliteFails) {
  const Saturation unlimited = admit_until_refused(make_network({}, {{site}}));
  EXPECT_EQ(unlimited.bottleneck.kind, BottleneckKind::downlink);
  const Network network = make_network({.feeder_bps = 50 * mbps}, {{site}, {site}});
  const Saturation saturation = admit_until_refused(network);
  EXPECT_THAT(saturation.rate_mbps, AllOf(Ge(171), Le(180)));
  EXPECT_EQ(saturation.bottleneck.kind, BottleneckKind::feeder);
  EXPECT_EQ(evaluate_alone(network, make_load({.min_rate_bps = 60 * mbps, .max_links = 1}))
                .bottleneck.kind,
            BottleneckKind::feeder);
  // These tiles share satellites, but no beam.
  EXPECT_LT(admit_until_refused(network, {make_load(terms, {9, 10}), make_load(terms, {-9, 10})})
                .rate_mbps,
            1.05 * admit_until_refused(network, {make_load(terms, {9, 10})}).rate_mbps);
}

TEST(Backhaul, GatewaysLimitAllMinimumsAfterTheLargestFails) {
  const Network network =
      make_network({}, {{{50, 0}, 100 * mbps}, {{50, 90}, 200 * mbps}, {{50, 180}, 400 * mbps}});
  const Saturation saturation =
      admit_until_refused(network, {make_load(), make_load(terms, {0, 150})});
  EXPECT_THAT(saturation.rate_mbps, AllOf(Ge(261), Le(270)));
  EXPECT_EQ(saturation.bottleneck, Bottleneck{BottleneckKind::gateway});
  EXPECT_THAT(admit_until_refused(network, {make_load({.min_rate_bps = terms.min_rate_bps,
                                                       .protection = Protection::dedicated})})
                  .rate_mbps,
              AllOf(Ge(261), Le(270)));
}

TEST(Backhaul, BentPipesUseOnlyTheGatewaysInView) {
  const Network network = make_network(
      bent_pipe, {{{0, 100}}, {{0, 110}}, {{1, 10}, 300 * mbps}, {{-1, 10}, 100 * mbps}});
  const Saturation saturation = admit_until_refused(network);
  EXPECT_THAT(saturation.rate_mbps, AllOf(Ge(86), Le(90)));
  EXPECT_EQ(saturation.bottleneck.kind, BottleneckKind::gateway);
  EXPECT_EQ(saturation.bottleneck.node_index, 3U);
  // These tiles share the gateways, but no satellite.
  EXPECT_THAT(admit_until_refused(network, {make_load(terms, {0, -3}), make_load(terms, {0, 23})})
                  .rate_mbps,
              AllOf(Ge(72), Le(90)));
}

TEST(Backhaul, SmallerGatewaysAreAShortfall) {
  for (const Payload& payload : {Payload{}, bent_pipe}) {
    for (const std::uint64_t capacity_mbps : {100, 260}) {
      const Network network =
          make_network(payload, {{site, capacity_mbps * mbps}, {site, capacity_mbps * mbps}});
      CapacityForecast forecast(network, {}, ForecastHorizon{});
      for (int count = 0; count < 100; ++count) forecast.add_load(make_load());
      const std::vector<Shortfall> shortfalls = forecast.find_shortfalls(0);
      ASSERT_EQ(shortfalls.size(), capacity_mbps == 100 ? 1U : 0U);
      for (const Shortfall& shortfall : shortfalls) EXPECT_NEAR(shortfall.excess_count, 56, 3);
    }
  }
}

/// By brute force. Returns true if `point` stays covered after any one failure.
bool survives_any_failure(const Network& network, const Vec3& point, Epoch epoch) {
  const std::vector<AccessNodeId> satellites = list_usable_satellites(network, point, epoch);
  std::set<GatewayId> gateways;
  for (const AccessNodeId id : satellites) {
    for (const GatewayId gateway : list_reachable_gateways(network, id, epoch))
      gateways.insert(gateway);
  }
  return satellites.size() >= 2 && gateways.size() >= 2;
}

TEST(Backhaul, ProtectionMatchesTheGeometryOfSeveralOrbits) {
  constexpr Duration duration = 5h;
  const Network network = make_network(bent_pipe, {{{50, 0}}, {{58, 25}}}, polar_shell);
  CapacityForecast forecast(network, {}, ForecastHorizon{duration, duration});
  std::map<bool, int> counts;
  for (double lat_deg = 22; lat_deg < 50; lat_deg += 3) {
    const AdmissionLoad load = make_load({64'000}, {lat_deg, 5});
    const bool is_protected = forecast.evaluate_request(load, 0) == AdmissionVerdict{true};
    bool survives = true;
    for (Epoch epoch = 0; survives && epoch < get_epoch(duration); epoch += 50)
      survives = survives_any_failure(network, get_tile_centre(load.tile), epoch);
    EXPECT_EQ(is_protected, survives) << "lat_deg = " << lat_deg;
    ++counts[is_protected];
  }
  EXPECT_EQ(counts.size(), 2U);
}

}  // namespace
}  // namespace skylease
