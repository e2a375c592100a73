// Plants grants that carry a minimum on the downlink only.
#include "checker/planted_history.hpp"

namespace skylease::checker {
namespace {

using enum AdmissionEvent;

/// The cells support CQI 15. The floors of the fixture, at CQI 4, have 100 units.
class UplinkTest : public PlantedHistoryTest {
 protected:
  /// Admits user 0 with the paired rate `min_rate_bps`.
  void admit_uplink(std::uint32_t uplink_bps) {
    admit_user(0, min_rate_bps);
    for (AdmissionRecord& row : admissions) row.rates = {min_rate_bps, 0, uplink_bps, 0};
  }
  /// With a loss of 20 dB, all power in one block gives CQI 11.
  void set_uplink_loss(double loss_db) {
    scenario.terminal_types = {{.name = "weak", .transmit_gain_db = -loss_db}};
    scenario.populations[0].terminal_type_number = 1;
  }
  void serve_in_one_slot(EpochSpan epochs) {
    for (int block = 0; block < blocks_per_beam; ++block)
      add_grant(0, cell_a, epochs, block * slots_per_epoch, 1);
  }

  const Counts one_unserved_minimum = {{"unserved_minimum", 1}};
};

TEST_F(UplinkTest, ReportHasEachDirection) {
  admit_uplink(min_rate_bps / 4);
  demand.push_back({1s, UserId{0}, min_rate_bps, 3 * min_rate_bps});
  add_grant(0, cell_a, {10, end_epoch});
  bounds_mode = BoundsMode::computed;
  const nlohmann::json uplink = get_report()["directions"]["uplink"];
  EXPECT_EQ(count_violations(), Counts{});
  EXPECT_EQ(uplink["min_rate_availability"], 1);
  EXPECT_EQ(uplink["min_rate_user_epochs"]["total"], 290);
  EXPECT_NEAR(uplink["offered_gbps"], 3 * min_rate_bps / 1e9 * 290 / 300, 1e-9);
  EXPECT_NEAR(uplink["delivered_gbps"], min_rate_bps / 1e9 * 290 / 300, 1e-9);
  EXPECT_NEAR(uplink["share_of_bound"], 1.0 / 3, 1e-3);
}

TEST_F(UplinkTest, FloorThatIsSizedForTheDownlinkAloneIsUnserved) {
  admit_uplink(2 * min_rate_bps);
  add_grant(0, cell_a, {10, end_epoch});
  EXPECT_EQ(count_violations(), one_unserved_minimum);
  const nlohmann::json directions = get_report()["directions"];
  EXPECT_EQ(directions["downlink"]["min_rate_availability"], 1);
  EXPECT_EQ(directions["uplink"]["min_rate_availability"], 0);
}

TEST_F(UplinkTest, UnitsInOneSlotLackThePower) {
  set_uplink_loss(20);
  admit_uplink(min_rate_bps / 2);
  add_grant(0, cell_a, {10, 100});
  serve_in_one_slot({100, 110});
  add_grant(0, cell_a, {110, end_epoch});
  EXPECT_EQ(count_lost_epochs(), (Counts{{"uplink_power", 10}}));
  EXPECT_EQ(count_violations(), (Counts{{"displaced_minimum", 1}}));
  grants.pop_back();
  serve_in_one_slot({110, end_epoch});
  EXPECT_EQ(count_violations(), (Counts{{"displaced_minimum", 1}, {"unserved_minimum", 1}}));
}

TEST_F(UplinkTest, SuspendedMinimumIsOwedSpareUnitsOnlyIfItsPowerSuffices) {
  plants_shortage = true;
  admit_uplink(min_rate_bps / 2);
  add_event(0, 1s, suspended);
  set_uplink_loss(20);
  EXPECT_EQ(count_violations(), one_unserved_minimum);
  scenario.terminal_types[0].receive_gain_db = 10;
  for (AdmissionRecord& row : admissions) {
    row.min_rate_bps = 40 * min_rate_bps;
    row.rates = {0, 0, 20 * min_rate_bps, 0};
  }
  EXPECT_EQ(count_violations(), Counts{});
}

TEST_F(UplinkTest, ShareWithoutThePowerDoesNotMakeAFloorSpare) {
  constexpr int share_units = 11;  // Enough for the downlink at the highest CQI.
  set_uplink_loss(20);
  admit_uplink(min_rate_bps / 2);
  add_grant(0, cell_a, {10, end_epoch}, 0, share_units, max_cqi);
  add_link(0, cell_b, 1s);
  add_grant(0, cell_b, {10, end_epoch});
  add_fault("kill", Role::access_node, cell_c, 0s);
  // Users 1 and 2 need all other units of the two cells.
  for (const auto [user, node, first_unit] :
       {std::array{1, cell_b, min_rate_units}, std::array{2, cell_a, share_units}}) {
    const int unit_count = units_per_beam - first_unit;
    admit_user(user, unit_count * get_unit_rate_bps(granted_cqi), 1s, node);
    add_grant(user, node, {10, end_epoch}, first_unit, unit_count);
  }
  admit_user(3, 2 * min_rate_bps, 2s);
  add_event(3, 2s, suspended);
  EXPECT_EQ(count_violations()["unserved_minimum"], 0);
  set_uplink_loss(0);
  EXPECT_EQ(count_violations()["unserved_minimum"], 1);
}

TEST_F(UplinkTest, LowerUplinkMinimumWithoutARequestRevokesTheAdmission) {
  admit_uplink(min_rate_bps / 4);
  add_grant(0, cell_a, {10, end_epoch});
  add_event(0, 5s, admitted);
  EXPECT_EQ(count_violations(), (Counts{{"lost_admission", 1}}));
}

}  // namespace
}  // namespace skylease::checker
