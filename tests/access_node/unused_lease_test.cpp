#include "access_node/node_fixture.hpp"

namespace skylease {
namespace {

/// Two regions have sessions. The floor of user 0 holds more than half of beam 0.
class UnusedLeaseTest : public AccessNodeTest {
 protected:
  UnusedLeaseTest() {
    open_session(leader);
    open_session(neighbour);
    send_plan(leader, {held_lease});
    run_for(100ms);
  }

  void send_feedback(int epoch_count, Cqi cqi, std::uint32_t host_index = 0) {
    wire::Message message;
    append_row(*message.mutable_link_feedback()->mutable_unused_links(),
               UnusedLink{held_lease.user, 0, cqi});
    for (; epoch_count > 0; --epoch_count) {
      deliver_message({Role::terminal_host, host_index}, message);
      run_for(epoch_duration);
    }
  }

  const UserLease held_lease = make_lease(0, 6000, 6000);
};

TEST_F(UnusedLeaseTest, MapsAnnounceAShortageForOneSecond) {
  wire::Message plan = make_plan(neighbour, {});
  plan.mutable_session_segment()->set_shortage(true);
  deliver_message(get_address(neighbour), plan);
  run_for(100ms);
  EXPECT_TRUE(hosts.at(0).maps.back().shortage());
  run_for(1100ms);
  EXPECT_FALSE(hosts.at(0).maps.back().shortage());
}

TEST_F(UnusedLeaseTest, RegionInAShortageGetsTheLoadsAlthoughItHasNoLease) {
  wire::Message plan = make_plan(neighbour, {});
  plan.mutable_session_segment()->set_shortage(true);
  deliver_message(get_address(neighbour), plan);
  run_for(300ms);
  ASSERT_EQ(neighbour.foreign_loads.at(0).floor_units, 6000);
  send_plan(leader, {make_lease(0, 1000, 1000)});
  run_for(100ms);
  EXPECT_EQ(neighbour.foreign_loads.at(0).floor_units, 1000);
}

TEST_F(UnusedLeaseTest, UnmetRestoreOnAnotherBeamDoesNotHideAPlannedFloor) {
  UserLease moved = make_lease(1, 6000, 6000, 1);
  moved.lease.restorable = true;
  send_plan(leader, {moved});
  send_restore({moved.user, 0, moved.lease.cqi, 6000, 6000});
  run_for(100ms);
  EXPECT_EQ(get_grant(1).beam, 1);
  EXPECT_EQ(get_units(1), 6000);
}

TEST_F(UnusedLeaseTest, FloorGoesToAnotherRegionWithoutAPlanOfItsOwn) {
  send_plan(neighbour, {make_lease(1, 6000, 6000)});
  send_feedback(4, held_lease.lease.cqi);
  EXPECT_THAT(leader.last_report.unused_users(), testing::ElementsAre(0));
  EXPECT_EQ(get_units(0), 6000);
  send_feedback(4, held_lease.lease.cqi);
  EXPECT_EQ(get_units(0), 0);
  EXPECT_EQ(get_units(1), 6000);
}

TEST_F(UnusedLeaseTest, FloorLendsToARecoveringUserWhoseLeaseOnceHadUnits) {
  send_plan(leader, {make_lease(1, 0, 50)});
  run_for(epoch_duration);
  send_plan(leader, {make_lease(2, 4000, 4000)});
  const auto count_served_epochs = [&] {
    int epoch_count = 0;
    for (int count = 0; count < 10; ++count) {
      run_for(epoch_duration);
      epoch_count += get_units(1) > 0;
    }
    return epoch_count;
  };
  EXPECT_EQ(count_served_epochs(), 0);
  wire::Message message;
  message.mutable_link_feedback()->add_recovering_users(1);
  deliver_message({Role::terminal_host, 0}, message);
  EXPECT_GT(count_served_epochs(), 0);
  EXPECT_EQ(count_served_epochs(), 0);
}

TEST_F(UnusedLeaseTest, FloorReturnsWhenFeedbackEnds) {
  send_feedback(6, held_lease.lease.cqi);
  EXPECT_EQ(get_units(0), 0);
  run_for(300ms);
  EXPECT_EQ(get_units(0), 6000);
}

TEST_F(UnusedLeaseTest, IgnoresFeedbackAboutAnotherModulation) {
  send_feedback(8, held_lease.lease.cqi + 1);
  EXPECT_EQ(get_units(0), 6000);
}

TEST_F(UnusedLeaseTest, RejectsFeedbackFromAnotherHost) {
  send_feedback(8, held_lease.lease.cqi, 1);
  EXPECT_EQ(get_units(0), 6000);
  EXPECT_EQ(get_metric("malformed_messages_total"), 8);
}

}  // namespace
}  // namespace skylease
