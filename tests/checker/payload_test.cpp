#include "checker/planted_history.hpp"

namespace skylease::checker {
namespace {

/// The satellite is one strip payload, whose nadir passes user 0 at about 0 s.
class PayloadCheckTest : public PlantedHistoryTest {
 protected:
  static constexpr EpochSpan granted_epochs = {10, 20};
  static constexpr int satellite = 0;

  PayloadCheckTest() {
    const LatLon user =
        to_lat_lon(get_tile_centre(make_world(scenario).get_user_tile(UserId{0}, 0)));
    scenario.payloads = {{.name = "strips", .beam_columns = 1, .beam_rows = 41}};
    scenario.satellites = {{.name = "only",
                            .orbit = CircularOrbit{1000, 90, user.lon_deg, user.lat_deg},
                            .payload_number = 1}};
    admit_user(0, min_rate_bps, 1s, satellite);
    add_grant(0, cell_a, {granted_epochs.end, end_epoch});
    add_link(0, cell_a, 1s);
  }

  /// The rate is that of `cqi` at the default bandwidth.
  GrantRecord& add_satellite_grant(Cqi cqi, int user = 0) {
    GrantRecord& grant = add_grant(user, satellite, granted_epochs, 0, min_rate_units, cqi);
    grant.beam = 20;
    return grant;
  }

  bool does_grant_work() const { return count_lost_epochs().empty(); }
};

TEST_F(PayloadCheckTest, BeamBeyondTheGridIsAnOvercommit) {
  add_satellite_grant(granted_cqi);
  admit_user(1, 0, 1s, satellite);
  GrantRecord& grant = add_satellite_grant(granted_cqi, 1);
  grant.beam = 40;
  EXPECT_EQ(count_violations(), Counts{});
  grant.beam = 41;
  EXPECT_EQ(count_violations(), (Counts{{"overcommit", 1}}));
}

TEST_F(PayloadCheckTest, DoubleGrantNeedsTheSameBeamOfAll64) {
  add_satellite_grant(granted_cqi);
  admit_user(1, 0, 1s, satellite);
  GrantRecord& grant = add_satellite_grant(granted_cqi, 1);
  EXPECT_EQ(count_violations(), (Counts{{"double_grant", 1}}));
  grant.beam += default_beam_count;
  EXPECT_EQ(count_violations(), Counts{});
}

TEST_F(PayloadCheckTest, RateOfAGrantNeedsTheBandwidth) {
  add_satellite_grant(10);
  EXPECT_TRUE(does_grant_work());
  scenario.payloads[0].bandwidth = Bandwidth::from_mhz(72);
  EXPECT_FALSE(does_grant_work());
}

TEST_F(PayloadCheckTest, ModulationNeedsThePowerOfThePayloadAndTheGainOfTheTerminal) {
  add_satellite_grant(10);
  scenario.payloads[0].zenith_snr_db = 12;
  EXPECT_FALSE(does_grant_work());
  scenario.terminal_types = {{.name = "dish", .receive_gain_db = 7}};
  EXPECT_FALSE(does_grant_work());
  scenario.populations[0].terminal_type_number = 1;
  EXPECT_TRUE(does_grant_work());
}

}  // namespace
}  // namespace skylease::checker
