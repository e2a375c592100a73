#include "checker/ground_truth/user_channel.hpp"
#include "checker/planted_history.hpp"
#include "support/reference_channel.hpp"

namespace skylease::checker {
namespace {

/// Replaces the satellite with a constellation, and finds one that sets on user 0 in mid-run.
class SatelliteTest : public PlantedHistoryTest {
 protected:
  static constexpr int satellite_count = 4000;
  static constexpr int first_cell = satellite_count;

  void SetUp() override {
    scenario.satellites = make_walker_satellites(
        "s", {.satellite_count = satellite_count, .plane_count = 40, .phasing = 1});
    const RecordedRun run = record_run();
    const Vec3 centre = get_tile_centre(run.world.get_user_tile(UserId{0}, 0));
    const auto get_beams = [&](Epoch epoch) {
      const auto id = to_id<AccessNodeId>(satellite);
      return get_covering_beams(*compute_satellite_frame(run.network, id, get_epoch_start(epoch)),
                                centre);
    };
    for (satellite = 0; satellite < satellite_count; ++satellite) {
      if (get_beams(100) == 0 || get_beams(250) != 0) continue;
      for (set_epoch = 100; get_beams(set_epoch) != 0;) ++set_epoch;
      beam = std::countr_zero<BeamMask>(get_beams(50) & get_beams(set_epoch - 1));
      if (beam < default_beam_count) return;
    }
    FAIL() << "no satellite sets in epochs [100, 250]";
  }

  /// Admits user 0 at 5 s and serves it from the setting satellite until `end`.
  void serve_from_satellite(Epoch end, Cqi cqi = granted_cqi) {
    admit_user(0, min_rate_bps, 5s, satellite);
    add_grant(0, satellite, {50, end}, 0, min_rate_units, cqi).beam = beam;
  }

  int satellite = 0;
  BeamIndex beam = 0;
  Epoch set_epoch = 0;
};

TEST_F(SatelliteTest, SettingOfAHeldLinkIsAPlannedDrop) {
  serve_from_satellite(end_epoch);
  add_grant(0, first_cell, {set_epoch + 3, end_epoch});
  admit_user(1, 0, 1s, first_cell);
  add_link(1, satellite, 1s, get_epoch_start(set_epoch) - 5s, LinkEndReason::removed);
  const nlohmann::json report = get_report();
  EXPECT_EQ(count_violations(), Counts{});
  EXPECT_EQ(count_lost_epochs(), (Counts{{"setting", 3}}));
  EXPECT_EQ(report["restore_ms"]["min_rate"]["planned"]["count"], 1);
  EXPECT_EQ(report["restore_ms"]["min_rate"]["planned"]["max"], 300);
  EXPECT_EQ(report["largest_storms"]["setting"]["users"], 2);
  EXPECT_EQ(report["largest_storms"]["setting"]["late_users"], 1);
  EXPECT_EQ(report["largest_storms"]["failure"]["users"], 0);
}

TEST_F(SatelliteTest, StormOfAFailureIncludesStandbys) {
  for (const int user : {0, 1, 2}) admit_user(user, 0, 1s, satellite);
  add_fault("kill", Role::access_node, satellite, 5s);
  EXPECT_EQ(get_report()["largest_storms"]["failure"]["users"], 3);
}

TEST_F(SatelliteTest, StormEndsWhenTheLastUserWithDemandHasAWorkingGrant) {
  for (const int user : {0, 1, 2}) admit_user(user, min_rate_bps, 1s, satellite);
  admit_user(3, 0, 1s, satellite);
  add_fault("kill", Role::access_node, satellite, 5050ms);
  add_grant(0, first_cell, {10, end_epoch});
  add_grant(1, first_cell, {54, end_epoch}, min_rate_units);
  EXPECT_EQ(get_report()["failure_storms"][0]["recovery_ms"],
            R"({"count": 2, "p50": 0, "p99": 350, "p999": 350, "max": 350, "never": 1})"_json);
}

TEST_F(SatelliteTest, UserOfAFailureIsLateIfItLosesMoreThanTwoEpochs) {
  for (const int user : {0, 1}) admit_user(user, min_rate_bps, 1s, satellite);
  add_fault("kill", Role::access_node, satellite, 5050ms);
  add_grant(0, first_cell, {52, end_epoch});
  add_grant(1, first_cell, {53, end_epoch}, min_rate_units);
  EXPECT_EQ(get_report()["late_storm_users"], R"({"failure": 1, "setting": 0})"_json);
}

TEST_F(SatelliteTest, GrantWorksOnlyAtAModulationThatTheTrueChannelSupports) {
  serve_from_satellite(52, max_cqi);
  add_grant(0, satellite, {52, 90}).beam = beam;
  add_fade(7s, 7500ms, {.rain_loss_db = 25});
  add_grant(0, satellite, {90, 93}, 0, min_rate_units, max_cqi).beam = beam;
  add_grant(0, first_cell, {93, end_epoch});
  EXPECT_EQ(count_lost_epochs(),
            (Counts{{"first_grant", 2}, {"fade", 5}, {"modulation_too_high", 3}}));
}

TEST_F(SatelliteTest, GrantWorksOnlyOnACoveringBeam) {
  serve_from_satellite(80);
  add_grant(0, satellite, {80, 90}).beam = default_beam_count - 1 - beam;
  add_grant(0, first_cell, {90, end_epoch});
  EXPECT_EQ(count_lost_epochs(), (Counts{{"beam_change", 10}}));
}

TEST_F(SatelliteTest, ChannelOfAMovingUserInRainEqualsTheDefinition) {
  scenario.populations[0].kind = UserKind::ship;
  scenario.populations[0].speed_kmh = 10'000;
  add_fade(1s, 20s, {.rain_loss_db = 6});
  const RecordedRun run = record_run();
  const RunContext context = run.make_context();
  const UserId user{0};
  const UserProfile profile = run.world.get_user(user);

  using CqiTable = std::map<std::tuple<AccessNodeId, BeamIndex, Epoch>, Cqi>;
  CqiTable expected;
  ReferenceChannel reference(run.network);
  for (Epoch epoch = 0; epoch < end_epoch; ++epoch) {
    const Vec3 position = run.world.get_position(user, epoch);
    const Vec3 centre = get_tile_centre(get_tile(position));
    const Fade fade = get_fade(run.world.get_active_fades(epoch), position);
    for (std::uint32_t index = 0; index < run.network.get_access_node_count(); ++index) {
      const auto node = to_id<AccessNodeId>(index);
      const auto frame = run.network.is_satellite(node)
                             ? compute_satellite_frame(run.network, node, get_epoch_start(epoch))
                             : std::nullopt;
      if (frame && !is_above_mask(*frame, centre)) continue;
      for (int beam_index = 0; beam_index < run.network.get_beam_count(node); ++beam_index) {
        const Cqi cqi =
            frame ? get_true_satellite_cqi(
                        reference.get_sinr_db(get_tile(position), node, beam_index, epoch),
                        profile.shadowing_db, fade)
                  : get_true_cell_cqi(run.network.get_cell(node), position, profile.shadowing_db,
                                      fade);
        if (cqi > 0) expected[{node, beam_index, epoch}] = cqi;
      }
    }
  }

  Visibility visibility(context);
  const UserChannel channel(context, visibility, user, profile);
  CqiTable actual;
  for (const AccessNodeId node : channel.find_candidates()) {
    channel.visit_coverage(node, context.epochs, max_cqi,
                           [&](BeamIndex index, EpochSpan span, Cqi cqi) {
                             for (Epoch epoch = span.start; cqi > 0 && epoch < span.end; ++epoch) {
                               actual[{node, index, epoch}] = cqi;
                             }
                           });
  }
  EXPECT_GE(channel.get_path().segments.size(), 4);
  EXPECT_EQ(actual, expected);
}

TEST_F(SatelliteTest, MinimumsThatFitOtherGatewaysExcuseNoPreemptionOnABentPipe) {
  scenario.payloads.push_back({.name = "bent", .has_inter_satellite_links = false});
  scenario.satellites[satellite].payload_number = 1;
  const auto gateway_position = scenario.ground_cells[0].position;
  for (const int index : {0, 1}) {
    scenario.gateways[index].position = gateway_position;
    scenario.gateways[index].capacity_bps = min_rate_bps / 2;
  }
  GatewayInput& remote_gateway = scenario.gateways[2];
  remote_gateway.position = to_position({-45, 5});
  remote_gateway.capacity_bps = min_rate_bps;
  const auto add_lease = [&](int node, int gateway, std::uint64_t rate_bps) {
    gateway_leases.push_back(
        {0, end_epoch, rate_bps, to_id<AccessNodeId>(node), to_id<GatewayId>(gateway)});
  };
  serve_from_satellite(70);
  for (const int gateway : {0, 1}) add_lease(satellite, gateway, min_rate_bps / 2);
  add_grant(0, satellite, {70, 70}, 0, 0).beam = beam;
  add_event(0, 6'960ms, AdmissionEvent::suspended);
  admit_user(1, min_rate_bps, 1s, first_cell);
  add_grant(1, first_cell, {10, end_epoch});
  add_lease(first_cell, 2, min_rate_bps);
  EXPECT_EQ(count_violations()["displaced_minimum"], 1);
  remote_gateway.capacity_bps = min_rate_bps / 2;
  EXPECT_EQ(count_violations()["displaced_minimum"], 0);
}

}  // namespace
}  // namespace skylease::checker
