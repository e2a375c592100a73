#include "access_node/node_fixture.hpp"
#include "core/timing.hpp"

namespace skylease {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

using LeaseTest = AccessNodeTest;

MATCHER_P2(ReportsFloor, user, held_units, "") {
  return arg.user == to_id<UserId>(user) && arg.lease.floor_units == held_units;
}

UserLease make_tentative(UserLease row) {
  row.lease.tentative = true;
  return row;
}

UserLease make_standby(int user, int reserve_units, int protected_node = 1) {
  UserLease row = make_lease(user, 0, 0);
  row.lease.reserve_units = reserve_units;
  row.lease.protected_node = to_id<AccessNodeId>(protected_node);
  return row;
}

TEST_F(LeaseTest, OversubscribedFloorIsUnmetUntilRoomAppears) {
  open_session(leader);
  send_plan(leader, {make_lease(0, 6000, 6000), make_lease(1, 6000, 6000)});
  run_for(100ms);
  EXPECT_EQ(get_units(0), 6000);
  EXPECT_EQ(get_grant(1).renewal_epochs, 1);
  EXPECT_EQ(get_grant(1).floor.kind, FloorKind::none);
  run_for(100ms);
  EXPECT_THAT(leader.claim_reports, ElementsAre(ReportsFloor(1, 0)));

  send_claim(make_release(0));
  send_claim(make_claim(1, 6000, 6000));
  send_plan(leader, {make_lease(2, 6000, 6000)}, {0});
  leader.claim_reports.clear();
  run_for(300ms);
  EXPECT_THAT(leader.claim_reports, ElementsAre(ReportsFloor(2, 0)));
  EXPECT_EQ(get_units(1), 6000);
  EXPECT_EQ(get_grant(1).renewal_epochs, 3);
}

TEST_F(LeaseTest, NewLeaderLearnsOfUnmetFloors) {
  open_session(leader);
  send_plan(leader, {make_lease(0, 6000, 6000), make_lease(1, 6000, 6000)});
  open_session(successor);
  send_plan(successor, {});
  run_for(200ms);
  EXPECT_THAT(successor.claim_reports, ElementsAre(ReportsFloor(1, 0)));
}

TEST_F(LeaseTest, UnmetIncreaseKeepsThePreviousFloor) {
  open_session(leader);
  send_plan(leader, {make_lease(0, 5000, 5000), make_lease(1, 4000, 4000), make_lease(2, 0, 9000)});
  run_for(100ms);
  send_plan(leader, {make_lease(1, 6000, 6000)});
  run_for(200ms);
  EXPECT_THAT(leader.claim_reports, ElementsAre(ReportsFloor(1, 4000)));
  run_for(2s);
  EXPECT_GE(get_units(1), 4000);
}

TEST_F(LeaseTest, TentativeLeaseReservesButIsNeverAnnounced) {
  open_session(leader);
  open_session(neighbour);
  send_plan(leader, {make_tentative(make_lease(0, 6000, 6000))});
  EXPECT_EQ(leader.last_report.applied_sequence(), 1);
  EXPECT_THAT(leader.last_report.unmet_users(), IsEmpty());
  send_plan(neighbour, {make_tentative(make_lease(1, 6000, 6000))});
  EXPECT_THAT(neighbour.last_report.unmet_users(), ElementsAre(1));
  run_for(300ms);
  EXPECT_TRUE(hosts.empty());
  send_plan(leader, {make_lease(0, 6000, 6000)});
  run_for(100ms);
  EXPECT_EQ(get_units(0), 6000);
}

TEST_F(LeaseTest, TentativeLeaseReturnsItsFloorToItsOwnBeam) {
  open_session(leader);
  UserLease lease = make_lease(0, 6000, 6000);
  lease.lease.beam = 5;
  send_plan(leader, {make_tentative(lease)});
  send_plan(leader, {lease});
  EXPECT_THAT(leader.last_report.unmet_users(), IsEmpty());
}

TEST_F(LeaseTest, TwoRegionsCannotSpendTheSameHeadroom) {
  open_session(leader);
  open_session(neighbour);
  send_plan(leader, {make_lease(0, 5000, 5000), make_standby(1, 3000, 7)});
  send_plan(neighbour,
            {make_tentative(make_standby(2, 3000, 7)), make_tentative(make_standby(3, 4000, 8)),
             make_tentative(make_lease(4, 1001, 1001)), make_tentative(make_lease(5, 1000, 1000))});
  EXPECT_THAT(neighbour.last_report.unmet_users(), ElementsAre(2, 4));
}

TEST_F(LeaseTest, RegionsMeetAtOneLevelAndLearnEachOthersLoad) {
  open_session(leader);
  open_session(neighbour);
  send_plan(leader, {make_lease(0, 0, 10'000, 3), make_lease(1, 0, 100, 3)});
  run_for(100ms);
  send_plan(neighbour, {make_lease(2, 0, 10'000, 3), make_lease(3, 5900, 5900, 3)});
  run_for(100ms);
  EXPECT_EQ(get_units(3), 5900);
  EXPECT_NEAR(get_units(0), 2000, 20);
  EXPECT_NEAR(get_units(2), 2000, 20);
  run_for(500ms);
  EXPECT_THAT(leader.foreign_loads, ElementsAre(ForeignLoad{3, 5900, 5900, 1}));
  send_plan(neighbour, {});
  EXPECT_THAT(neighbour.foreign_loads, ElementsAre(ForeignLoad{3, 0, 100, 1}));
}

TEST_F(LeaseTest, LeaseInForceIsChosenByFloorThenUnitsThenRecency) {
  open_session(leader);
  open_session(neighbour);
  const auto expect_region = [&](ScriptedLeader& sender, const UserLease& row, int expected) {
    send_plan(sender, {row});
    run_for(100ms);
    EXPECT_EQ(to_index(get_grant(0).region), expected);
  };
  expect_region(leader, make_lease(0, 0, 50), 0);
  expect_region(neighbour, make_lease(0, 0, 0), 0);
  expect_region(neighbour, make_lease(0, 0, 20), 1);
  expect_region(leader, make_lease(0, 10, 50), 0);
  expect_region(neighbour, make_lease(0, 9, 90), 0);
  send_plan(leader, {}, {0});
  run_for(100ms);
  EXPECT_EQ(get_units(0), 90);
}

TEST_F(LeaseTest, DedicatedCopyIsServedInAFullBeamAndASharedOneAboveTheCopyShareIsNot) {
  UserLease dedicated = make_lease(0, 2000, 2000);
  UserLease shared = make_standby(1, 1500);
  dedicated.lease.protection = shared.lease.protection = true;
  open_session(leader);
  send_plan(leader, {dedicated, shared});
  run_for(100ms);
  EXPECT_EQ(get_units(1), 1500);
  EXPECT_EQ(get_grant(1).origin, GrantOrigin::protection);
  for (int user = 2; user < 102; ++user) send_plan(leader, {make_lease(user, 0, 100)});
  run_for(100ms);
  EXPECT_EQ(get_units(0), 2000);
  EXPECT_EQ(get_grant(0).origin, GrantOrigin::protection);
  EXPECT_EQ(get_units(1), 0);
}

/// User 0 has confirmed its planned floor of 30 units. User 1 takes the rest of the beam.
class ConfirmedFloorTest : public AccessNodeTest {
 protected:
  ConfirmedFloorTest() {
    open_session(leader);
    send_plan(leader, {make_lease(0, 30, 30), make_lease(1, 0, 10'000)});
    run_for(100ms);
    EXPECT_EQ(get_grant(0).floor.kind, FloorKind::offered);
    send_claim(make_claim(0, 30, 30));
    run_for(100ms);
  }

  void expect_confirmed_floor(const Claim& expected, GrantOrigin expected_origin) {
    EXPECT_EQ(get_grant(0).get_floor(), expected.floor);
    EXPECT_EQ(get_grant(0).floor.kind, FloorKind::confirmed);
    EXPECT_EQ(get_grant(0).renewal_epochs, Tunables().min_rate_grant_epochs);
    EXPECT_EQ(get_grant(0).origin, expected_origin);
    EXPECT_EQ(get_units(0), expected.cap_units);
  }
};

TEST_F(ConfirmedFloorTest, FollowsThePlannedCapAndIsNotReported) {
  send_plan(leader, {make_lease(0, 30, 80)}, {1});
  run_for(1s);
  expect_confirmed_floor(make_claim(0, 30, 80), GrantOrigin::plan);
  EXPECT_THAT(leader.claim_reports, IsEmpty());
}

TEST_F(ConfirmedFloorTest, SurvivesEveryOtherLease) {
  for (const UserLease& row :
       {make_lease(0, 10, 10), make_lease(0, 30, 30, 1), make_lease(0, 0, 5), make_standby(0, 30),
        make_standby(0, 0), make_tentative(make_lease(0, 30, 30))}) {
    send_plan(leader, {row});
    run_for(100ms);
    const bool is_proposal = row.lease.floor_units > 0 && !row.lease.tentative;
    expect_confirmed_floor(make_claim(0, 30, 30),
                           is_proposal ? GrantOrigin::plan : GrantOrigin::restore);
  }
}

TEST_F(ConfirmedFloorTest, ChangesToAProposalOnlyByAClaim) {
  const Claim proposal = make_claim(0, 35, 35, 1);
  send_plan(leader, {make_lease(0, 35, 35, 1)});
  run_for(200ms);
  EXPECT_EQ(get_grant(0).floor.planned, proposal.floor);
  EXPECT_THAT(leader.claim_reports, ElementsAre(ReportsFloor(0, 30)));
  send_claim(proposal);
  run_for(100ms);
  expect_confirmed_floor(proposal, GrantOrigin::plan);
}

TEST_F(ConfirmedFloorTest, OutlastsTheRemovalOfItsLeaseUntilItsRelease) {
  send_plan(leader, {}, {0});
  open_session(successor);
  EXPECT_FALSE(successor.leases.contains(UserId{0}));
  run_for(5s);
  expect_confirmed_floor(make_claim(0, 30, 30), GrantOrigin::restore);
  send_claim(make_release(0));
  run_for(100ms);
  EXPECT_FALSE(hosts[0].grants.contains(UserId{0}));
}

TEST_F(ConfirmedFloorTest, IsReportedUntilAPlanAdoptsIt) {
  send_plan(leader, {}, {0});
  run_for(floor_release_epochs * epoch_duration);
  ASSERT_THAT(leader.claim_reports, IsEmpty());
  run_for(400ms);
  ASSERT_THAT(leader.claim_reports, ElementsAre(ReportsFloor(0, 30), ReportsFloor(0, 30)));
  send_plan(leader, {std::exchange(leader.claim_reports, {}).back()});
  run_for(1s);
  expect_confirmed_floor(make_claim(0, 30, 30), GrantOrigin::plan);
  EXPECT_THAT(leader.claim_reports, IsEmpty());
  EXPECT_THAT(leader.rejections, IsEmpty());
}

TEST_F(ConfirmedFloorTest, ContinuesWithTheSharesAfterTheLeasesExpire) {
  run_for(40s);
  ASSERT_EQ(get_metric("leases"), 0);
  expect_confirmed_floor(make_claim(0, 30, 30), GrantOrigin::restore);
  EXPECT_GT(get_units(1), 9000);
}

TEST_F(ConfirmedFloorTest, ReleaseFreesItsUnitsForAnotherRegionWithoutAPlan) {
  open_session(neighbour);
  send_claim(make_release(0));
  send_plan(neighbour, {make_lease(2, units_per_beam, units_per_beam)});
  run_for(300ms);
  EXPECT_EQ(get_units(0), 0);
  EXPECT_EQ(get_units(2), units_per_beam);
  EXPECT_THAT(leader.claim_reports, ElementsAre(ReportsFloor(0, 0)));
}

}  // namespace
}  // namespace skylease
