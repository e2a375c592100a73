#include "terminal/group_fixture.hpp"

namespace skylease::terminal {
namespace {

using testing::IsEmpty;
using testing::Not;

constexpr std::uint32_t paired_rate_bps = 256'000;

/// The transmitter has just the power for a floor at `granted_cqi`.
class PairedFloors : public GroupFixture {
 protected:
  void SetUp() override {
    radio.observation.uplink_loss_db = 8.5;
    ServiceTerms terms;
    terms.set_rates({.min_downlink_bps = 64'000, .min_uplink_bps = 128'000}, 2);
    admit_user(terms);
    send_map(0, 1, {{grant}});
    renew_links({0}, 2, 5);
    ASSERT_THAT(claims, IsEmpty());
    rooms[0] = make_room(1000);
  }

  Grant grant = make_floor_grant(make_floor(paired_rate_bps));
};

TEST_F(PairedFloors, DemandIsPairedForTheLeaderAndRecordedByDirection) {
  group.set_demand(user, 500'000, 400'000);
  renew_links({0}, 6, 8);
  EXPECT_EQ(reports.back().row.demand_bps, 800'000);
  EXPECT_EQ(reports.back().row.uplink_loss.to_db(), 8.5);
  EXPECT_EQ(group.get_demand(user), (DuplexRate{500'000, 400'000}));
  group.set_demand(user, 0);
  EXPECT_EQ(group.get_demand(user), (DuplexRate{64'000, 128'000}));
  EXPECT_GE(group.compute_uplink_rate_bps(user, 7), 128'000);
}

TEST_F(PairedFloors, RainThatTheDownlinkToleratesEnlargesTheFloor) {
  radio.observation.satellite_loss_db = 1;
  renew_links({0}, 6, 7);
  ASSERT_THAT(claims, Not(IsEmpty()));
  EXPECT_EQ(claims[0].row.floor, make_floor(paired_rate_bps, granted_cqi - 1));
}

TEST_F(PairedFloors, MinimumWithoutThePowerIsSuspendedAndKeepsItsLink) {
  radio.observation.satellite_loss_db = 18;
  renew_links({0}, 6, 12);
  EXPECT_EQ(context.admissions.back().event, AdmissionEvent::suspended);
  EXPECT_THAT(context.links, IsEmpty());
}

TEST_F(PairedFloors, FloorWhoseUnitsShareASlotIsEnlarged) {
  grant.ranges.clear();
  for (int block = 0; block < grant.floor.unit_count; ++block)
    grant.ranges.push_back({static_cast<std::uint16_t>(block * slots_per_epoch), 1});
  send_map(0, 6, {{grant}});
  renew_links({0}, 7, 7);
  ASSERT_THAT(claims, Not(IsEmpty()));
  EXPECT_EQ(claims[0].row.floor, make_floor(paired_rate_bps, granted_cqi - 1));
}

}  // namespace
}  // namespace skylease::terminal
