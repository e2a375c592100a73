

#include "checker/ground_truth/received_power.hpp"
#include "checker/planted_history.hpp"
#include "support/test_network.hpp"

namespace skylease::checker {
namespace {

double get_receive_gain_db(double angle_deg, double wavelengths = 40) {
  const double chord = 2 * std::sin(to_radians(angle_deg / 2));
  return 10 * std::log10(get_max_receive_gain(chord, chord, wavelengths));
}

TEST(ReceivedPower, TerminalFollowsTheReferencePattern) {
  constexpr double peak_dbi = 39.74;
  for (const auto& [angle_deg, gain_dbi] : std::map<double, double>{
           {0, peak_dbi}, {1, 35.74}, {2.3, 19.61}, {10, 4}, {50, -9}, {100, -4}, {150, -9}}) {
    EXPECT_NEAR(peak_dbi + get_receive_gain_db(angle_deg), gain_dbi, 0.01) << angle_deg;
  }
  // The side lobes of half the diameter have the same gain, and the peak is 6.02 dB lower.
  EXPECT_NEAR(peak_dbi - 6.02 + get_receive_gain_db(10, 20), 4, 0.01);
  EXPECT_NEAR(get_receive_gain_db(2, 20), -4, 0.01);
}

double compute_full_load_sinr_db(std::span<const Emitter> sky, const Emitter& own, BeamIndex beam,
                                 const TerminalType& type) {
  const Couplings couplings = get_couplings(FrequencyPlan::eight_colours, own.beams[beam].colour);
  double total_power = std::pow(10, -type.receive_gain_db / 10);
  for (const Emitter& emitter : sky) {
    const double chord = get_length(emitter.direction - own.direction);
    total_power += get_max_receive_gain(chord, chord, type.diameter_wavelengths) *
                   emitter.sum_powers(couplings);
  }
  return 10 * std::log10(own.beams[beam].power / (total_power - own.beams[beam].power));
}

/// Returns, for the usable beams at random points, the SINR at full load less the planned one.
std::vector<double> sample_margins_db(const Network& network, int point_count,
                                      std::size_t type_number = 0) {
  const Ephemeris ephemeris(network, {});
  Random random(1);
  std::vector<double> margins_db;
  for (int index = 0; index < point_count; ++index) {
    const Vec3 point = to_position({random.draw_uniform(0, 90), random.draw_uniform(-180, 180)});
    const auto epoch = static_cast<Epoch>(random.draw_index(avoidance_interval_epochs));
    const Penalties penalties = ephemeris.get_interval_frames(epoch)->compute_penalties(point);
    std::vector<Emitter> sky;
    ephemeris.visit_frames_above_horizon(
        point, epoch, [&](AccessNodeId satellite, const SatelliteFrame& frame) {
          sky.emplace_back(satellite, network.get_payload(satellite), frame, point);
        });
    for (const Emitter& own : sky) {
      if (penalties.is_avoided(own.satellite)) continue;
      for (BeamMask beams = own.covering_beams; beams != 0; beams &= beams - 1) {
        const BeamIndex beam = std::countr_zero(beams);
        const auto frame = compute_satellite_frame(network, own.satellite, get_epoch_start(epoch));
        margins_db.push_back(
            compute_full_load_sinr_db(sky, own, beam, network.get_terminal_type(type_number)) +
            network.get_receive_loss_db(type_number) -
            get_clear_sky_snr_db(frame.value(), point, beam) +
            penalties.get_penalty_db(own.satellite));
      }
    }
  }
  std::ranges::sort(margins_db);
  return margins_db;
}

TEST(ReceivedPower, PlannedSinrIsATightLowerBoundWhenAllBeamsTransmit) {
  for (const WalkerShell& shell :
       {WalkerShell{.satellite_count = 1200, .plane_count = 40, .phasing = 1},
        WalkerShell{.satellite_count = 12'000, .plane_count = 120, .phasing = 1},
        WalkerShell{.satellite_count = 4752,
        .plane_count = 72,
        .phasing = 17,
        .altitude_km = 550,
        .inclination_deg = 53},
        WalkerShell{.satellite_count = 648,
        .plane_count = 12,
        .phasing = 1,
        .altitude_km = 1200,
        .inclination_deg = 88,
        .raan_span_deg = 180}}) {
    const std::vector<double> margins_db =
        sample_margins_db(make_test_network({.shell = shell}), 500'000 / shell.satellite_count);
    ASSERT_GT(margins_db.size(), 2000);
    EXPECT_GE(margins_db.front(), 0) << shell.satellite_count;
    EXPECT_LT(margins_db[margins_db.size() / 2], 0.7) << shell.satellite_count;
  }
}

TEST(ReceivedPower, PlannedSinrHoldsForEveryPayloadAndTerminalType) {
  Network network =
      make_test_network({.shell = {.satellite_count = 1200, .plane_count = 40, .phasing = 1}});
  network.payloads = {{.beam_columns = 1, .beam_rows = 64, .zenith_snr_db = 12},
                      {.beam_columns = 8, .beam_rows = 8, .zenith_snr_db = 25},
                      {.beam_columns = 5, .beam_rows = 1}};
  for (std::size_t index = 0; index < network.satellites.size(); ++index)
    network.satellites[index].payload_number = index % 4;
  for (const std::vector<TerminalType>& types : std::vector<std::vector<TerminalType>>{
           {}, {{"small", 0, 10}}, {{"flat", -6, 20}, {"dish", 8, 100}}}) {
    network.terminal_types = types;
    for (std::size_t number = 0; number <= types.size(); ++number) {
      const std::vector<double> margins_db = sample_margins_db(network, 300, number);
      ASSERT_GT(margins_db.size(), 1500);
      EXPECT_GE(margins_db.front(), 0) << types.size() << " types, number " << number;
    }
  }
}

/// Users 0 and 1 hold units in the same 20 epochs, under two satellites in one orbit.
class InterferenceTest : public PlantedHistoryTest {
 protected:
  static constexpr EpochSpan shared_epochs = {50, 70};
  static constexpr BeamIndex covering_beam = 10;
  static constexpr BeamIndex adjacent_beam = 9;
  static constexpr Cqi cqi = 9;

  /// The second satellite is `spacing_deg` ahead of the first.
  void place_satellites(double spacing_deg) {
    const LatLon user = to_lat_lon(make_world(scenario).get_position(UserId{0}, 0));
    const auto make_orbit = [&](double offset_deg) {
      return CircularOrbit{1000, 90, user.lon_deg + 3, user.lat_deg - 2 + offset_deg};
    };
    scenario.satellites = {{"first", make_orbit(0)}, {"second", make_orbit(spacing_deg)}};
  }

  GrantRecord& add_grants(int second_satellite, BeamIndex second_beam) {
    admit_user(0, min_rate_bps, 1s, 0);
    add_grant(0, 0, {10, end_epoch}, 0, min_rate_units, cqi).beam = covering_beam;
    admit_user(1, 0, 1s, second_satellite);
    GrantRecord& grant = add_grant(1, second_satellite, shared_epochs, 0, min_rate_units, cqi);
    grant.beam = second_beam;
    return grant;
  }

  int count_interfered_epochs() const { return get_report()["interfered_grant_epochs"]; }
};

TEST_F(InterferenceTest, InLineSatellitesJamOnlyTheUnitsThatBothGrant) {
  place_satellites(0.1);
  GrantRecord& second = add_grants(1, covering_beam);
  second.units.first_unit = min_rate_units - 1;
  EXPECT_EQ(count_interfered_epochs(), 2 * shared_epochs.get_length());
  second.adopted = false;
  EXPECT_EQ(count_interfered_epochs(), shared_epochs.get_length());
  second.units.first_unit = min_rate_units;
  EXPECT_EQ(count_interfered_epochs(), 0);
}

TEST_F(InterferenceTest, SeparatedSatellitesShareAColour) {
  place_satellites(1);
  add_grants(1, covering_beam);
  EXPECT_EQ(count_interfered_epochs(), 0);
  EXPECT_EQ(count_lost_epochs(), Counts{});
}

TEST_F(InterferenceTest, SmallAntennaIsJammedBySeparatedSatellites) {
  place_satellites(1);
  add_grants(1, covering_beam);
  scenario.terminal_types = {{.name = "small", .diameter_wavelengths = 10}};
  scenario.populations[0].terminal_type_number = 1;
  EXPECT_GE(count_interfered_epochs(), shared_epochs.get_length());
}

TEST_F(InterferenceTest, JammedGrantDoesNotWork) {
  place_satellites(90);
  GrantRecord& second = add_grants(0, adjacent_beam);
  EXPECT_EQ(count_lost_epochs(), Counts{});
  scenario.radio.frequency_plan = FrequencyPlan::one_colour;
  EXPECT_EQ(count_interfered_epochs(), 20);
  EXPECT_EQ(count_lost_epochs(), (Counts{{"interference", 20}}));
  EXPECT_EQ(count_violations(), Counts{});
  ++second.end_epoch;
  EXPECT_EQ(count_violations(), (Counts{{"unserved_minimum", 1}}));
}

TEST_F(InterferenceTest, GrantThatFailsInRainIsNotInterfered) {
  place_satellites(90);
  add_grants(0, adjacent_beam);
  add_fade(5s, 6s, {.rain_loss_db = 10});
  EXPECT_EQ(count_interfered_epochs(), 0);
  EXPECT_EQ(count_lost_epochs(), (Counts{{"fade", 10}}));
}

}  // namespace
}  // namespace skylease::checker
