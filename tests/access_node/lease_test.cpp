#include "access_node/node_fixture.hpp"
#include "radio/link_budget.hpp"

namespace skylease {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

using LeaseTest = AccessNodeTest;

UserLease make_tentative(UserLease row) {
  row.lease.tentative = true;
  return row;
}

UserLease make_standby(int user, int reserve_units, int protected_node = 1) {
  UserLease row = make_lease(user, 0, 0);
  row.lease.reserve_units = reserve_units;
  row.lease.protected_node = to_id<AccessNodeId>(protected_node);
  row.lease.restorable = true;
  return row;
}

TEST_F(LeaseTest, OversubscribedFloorIsUnmetUntilRoomAppears) {
  open_session(leader);
  send_plan(leader, {make_lease(0, 6000, 6000), make_lease(1, 6000, 6000)});
  EXPECT_EQ(leader.last_report.applied_sequence(), 1);
  EXPECT_THAT(leader.last_report.unmet_users(), ElementsAre(1));
  run_for(100ms);
  EXPECT_EQ(get_units(0), 6000);
  EXPECT_EQ(get_grant(1).renewal_epochs, 1);

  send_plan(leader, {make_lease(2, 6000, 6000)}, {0});
  EXPECT_THAT(leader.last_report.unmet_users(), ElementsAre(2));
  run_for(300ms);
  EXPECT_EQ(get_units(1), 6000);
  EXPECT_EQ(get_grant(1).renewal_epochs, 3);
}

TEST_F(LeaseTest, NewLeaderLearnsOfUnmetFloorsFromItsFirstPlan) {
  open_session(leader);
  send_plan(leader, {make_lease(0, 6000, 6000), make_lease(1, 6000, 6000)});
  open_session(successor);
  send_plan(successor, {});
  EXPECT_THAT(successor.last_report.unmet_users(), ElementsAre(1));
}

TEST_F(LeaseTest, UnmetIncreaseKeepsThePreviousFloor) {
  open_session(leader);
  send_plan(leader, {make_lease(0, 5000, 5000), make_lease(1, 4000, 4000), make_lease(2, 0, 9000)});
  run_for(100ms);
  send_plan(leader, {make_lease(1, 6000, 6000)});
  EXPECT_THAT(leader.last_report.unmet_users(), ElementsAre(1));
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

TEST_F(LeaseTest, DedicatedCopyIsServedInAFullBeamAndASharedOneIsNot) {
  UserLease dedicated = make_lease(0, 40, 40);
  UserLease shared = make_standby(1, 30);
  dedicated.lease.protection = shared.lease.protection = true;
  open_session(leader);
  send_plan(leader, {dedicated, shared});
  run_for(100ms);
  EXPECT_EQ(get_units(1), 30);
  EXPECT_EQ(get_grant(1).origin, GrantOrigin::protection);
  for (int user = 2; user < 102; ++user) send_plan(leader, {make_lease(user, 0, 100)});
  run_for(100ms);
  EXPECT_EQ(get_units(0), 40);
  EXPECT_EQ(get_grant(0).origin, GrantOrigin::protection);
  EXPECT_EQ(get_units(1), 0);
}

class RestoreTest : public AccessNodeTest {
 protected:
  static constexpr Restore restore{UserId{0}, 0, 10, 30, 30};

  RestoreTest() {
    open_session(leader);
    send_plan(leader, {make_standby(0, 30), make_lease(1, 0, 10'000)});
    run_for(150ms);
  }
};

TEST_F(RestoreTest, IsServedFromTheNextMapAndCanBeUndone) {
  send_restore(restore);
  run_for(50ms);
  EXPECT_EQ(get_units(0), 30);
  EXPECT_EQ(get_grant(0).origin, GrantOrigin::restore);
  send_restore({UserId{0}});
  run_for(100ms);
  EXPECT_EQ(get_units(0), 0);
}

TEST_F(RestoreTest, FloorIsLimitedToTheReservedRate) {
  const int limit_units = get_required_units(30 * get_unit_rate_bps(10), 5);
  send_restore({UserId{0}, 0, 5, 5000, 5000});
  send_plan(leader, {make_lease(1, units_per_beam - limit_units, units_per_beam)});
  EXPECT_THAT(leader.last_report.unmet_users(), IsEmpty());
  run_for(400ms);
  EXPECT_EQ(get_units(0), limit_units);
}

TEST_F(RestoreTest, NeedsARestorableLeaseAndTheUsersOwnHost) {
  send_restore({UserId{1}, 0, 10, 0, 30});
  send_restore({UserId{2}, 0, 10, 0, 30});
  EXPECT_EQ(get_metric("refused_restores_total"), 2);
  send_restore(restore, 1);
  EXPECT_EQ(get_metric("malformed_messages_total"), 1);
  EXPECT_EQ(get_metric("restores"), 0);
}

TEST_F(RestoreTest, IsGrantedUnderTheNewTermAfterAFence) {
  open_session(successor);
  send_restore(restore);
  run_for(100ms);
  EXPECT_EQ(get_units(0), 30);
  EXPECT_EQ(hosts[0].maps.back().terms(0).term(), 2);
}

TEST_F(RestoreTest, SurvivesARewriteOfTheStandbyAndEndsWithPlannedUnits) {
  send_restore(restore);
  send_plan(leader, {make_standby(0, 30, 2)});
  run_for(100ms);
  EXPECT_EQ(get_grant(0).origin, GrantOrigin::restore);
  send_plan(leader, {make_lease(0, 35, 35)});
  run_for(100ms);
  EXPECT_EQ(get_grant(0).origin, GrantOrigin::plan);
  EXPECT_EQ(get_units(0), 35);
}

TEST_F(RestoreTest, KeepsItsFloorWhenAPlanMovesOrDropsTheReservation) {
  send_restore(restore);
  UserLease standby = make_standby(0, 0);
  standby.lease.beam = 1;
  send_plan(leader, {standby});
  run_for(100ms);
  EXPECT_EQ(get_units(0), 30);
  EXPECT_EQ(get_grant(0).renewal_epochs, Tunables().min_rate_grant_epochs);
}

TEST_F(RestoreTest, GetsADroppedReservationForOneSecond) {
  send_plan(leader, {make_standby(0, 0)});
  run_for(900ms);
  send_restore(restore);
  run_for(100ms);
  EXPECT_EQ(get_grant(0).renewal_epochs, Tunables().min_rate_grant_epochs);
  send_restore({UserId{0}});
  run_for(100ms);
  send_restore(restore);
  run_for(100ms);
  EXPECT_EQ(get_grant(0).renewal_epochs, Tunables().best_effort_grant_epochs);
}

TEST_F(RestoreTest, OutlastsTheRemovalOfItsLeaseByOneSecond) {
  send_restore(restore);
  send_plan(leader, {}, {0});
  open_session(successor);
  EXPECT_FALSE(successor.leases.contains(UserId{0}));
  run_for(900ms);
  EXPECT_EQ(get_units(0), 30);
  send_restore(restore);
  run_for(200ms);
  EXPECT_FALSE(hosts[0].grants.contains(UserId{0}));
}

TEST_F(RestoreTest, EndsWithTheRemovalOfItsLeaseIfItsFloorIsUnmet) {
  send_plan(leader, {make_lease(1, units_per_beam - 1, units_per_beam - 1)});
  send_restore(restore);
  send_plan(leader, {}, {0});
  run_for(200ms);
  EXPECT_FALSE(hosts[0].grants.contains(UserId{0}));
}

TEST_F(RestoreTest, RemovedLeaseCanBePlannedAgainDuringItsGracePeriod) {
  send_restore(restore);
  send_plan(leader, {}, {0});
  run_for(200ms);
  send_plan(leader, {make_lease(0, 35, 35)});
  run_for(2s);
  EXPECT_THAT(leader.rejections, IsEmpty());
  EXPECT_EQ(get_units(0), 35);
}

TEST_F(RestoreTest, RemovedLeaseWithoutARestoreEndsWithTheSecondMap) {
  send_plan(leader, {}, {0});
  run_for(100ms);
  EXPECT_TRUE(hosts[0].grants.contains(UserId{0}));
  run_for(100ms);
  EXPECT_FALSE(hosts[0].grants.contains(UserId{0}));
}

class DeferredRestoreTest : public RestoreTest {
 protected:
  DeferredRestoreTest() {
    UserLease row = make_lease(0, 30, 30);
    row.lease.restorable = true;
    send_plan(leader, {row});
    send_restore(restore);
  }
};

TEST_F(DeferredRestoreTest, StartsWhenThePlannedFloorIsWithdrawn) {
  run_for(300ms);
  EXPECT_EQ(get_grant(0).origin, GrantOrigin::plan);
  send_plan(leader, {}, {0});
  run_for(100ms);
  EXPECT_EQ(get_grant(0).origin, GrantOrigin::restore);
  EXPECT_EQ(get_units(0), 30);
}

TEST_F(DeferredRestoreTest, EndsWithALeaseThatIsNoLongerRestorable) {
  send_plan(leader, {make_lease(0, 30, 30)});
  send_plan(leader, {}, {0});
  run_for(100ms);
  EXPECT_FALSE(hosts[0].grants.contains(UserId{0}));
}

TEST_F(DeferredRestoreTest, ExpiresAfterOneSecond) {
  run_for(1200ms);
  send_plan(leader, {make_standby(0, 30)});
  run_for(100ms);
  EXPECT_EQ(get_units(0), 0);
}

TEST_F(RestoreTest, ExpiresAfterThirtySeconds) {
  send_restore(restore);
  for (int count = 0; count < 3; ++count) {
    run_for(9950ms);
    send_plan(leader, {});
  }
  EXPECT_EQ(get_units(0), 30);
  run_for(300ms);
  EXPECT_EQ(get_units(0), 0);
}

}  // namespace
}  // namespace skylease
