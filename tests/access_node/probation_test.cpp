#include "access_node/node_fixture.hpp"

namespace skylease {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr int established_user = 0;
constexpr int new_user = 1;
constexpr int third_user = 2;

UserLease make_probationary_lease(int user, int floor_units, int beam = 0) {
  UserLease row = make_lease(user, floor_units, floor_units, beam);
  row.lease.probationary = true;
  return row;
}

UserLease make_shared_copy(int user, std::uint16_t unit_count) {
  UserLease row = make_lease(user, 1, 1);
  row.lease = {.cqi = row.lease.cqi,
               .reserve_units = unit_count,
               .protected_node = AccessNodeId{1},
               .protection = true,
               .restorable = true};
  return row;
}

/// `leader` plans `established_user`, and `neighbour` plans `new_user`.
class ProbationTest : public AccessNodeTest {
 protected:
  ProbationTest() {
    open_session(leader);
    open_session(neighbour);
  }

  void run_plan(ScriptedLeader& sender, const UserLease& row) {
    send_plan(sender, {row});
    run_for(epoch_duration);
  }
};

TEST_F(ProbationTest, FirstGrantIsImmediateAndLastsOneEpochUntilTheProbationEnds) {
  run_plan(leader, make_lease(established_user, 4000, 10'000));
  run_plan(neighbour, make_probationary_lease(new_user, 6000));
  EXPECT_EQ(get_units(new_user), 6000);
  EXPECT_EQ(get_grant(new_user).renewal_epochs, 1);
  run_plan(neighbour, make_lease(new_user, 6000, 6000));
  EXPECT_EQ(get_grant(new_user).renewal_epochs, 3);
}

TEST_F(ProbationTest, FirstGrantWaitsSixEpochsAfterItEvictsASharedCopy) {
  run_plan(leader, make_shared_copy(established_user, 6000));
  run_plan(neighbour, make_probationary_lease(new_user, 6000));
  EXPECT_EQ(get_units(established_user), 0);
  run_for(5 * epoch_duration);
  EXPECT_THAT(neighbour.last_report.unmet_users(), IsEmpty());
  EXPECT_EQ(get_units(new_user), 0);
  run_for(epoch_duration);
  EXPECT_EQ(get_units(new_user), 6000);
}

TEST_F(ProbationTest, BlockForAWithdrawnFloorIsReportedInItsSecondEpoch) {
  run_plan(leader, make_lease(established_user, 6000, 6000));
  send_plan(leader, {}, {established_user});
  run_for(3 * epoch_duration);
  run_plan(neighbour, make_probationary_lease(new_user, 6000));
  EXPECT_THAT(neighbour.last_report.unmet_users(), IsEmpty());
  run_for(epoch_duration);
  EXPECT_THAT(neighbour.last_report.unmet_users(), ElementsAre(new_user));
}

TEST_F(ProbationTest, BlockForWithdrawnCopiesIsReportedInItsTenthEpoch) {
  run_plan(leader, make_shared_copy(established_user, 6000));
  run_plan(leader, make_shared_copy(third_user, 3000));
  run_plan(neighbour, make_probationary_lease(new_user, 6000));
  run_for(4 * epoch_duration);
  run_plan(neighbour, make_probationary_lease(new_user, 8000));
  run_for(3 * epoch_duration);
  EXPECT_THAT(neighbour.last_report.unmet_users(), IsEmpty());
  run_for(epoch_duration);
  EXPECT_THAT(neighbour.last_report.unmet_users(), ElementsAre(new_user));
}

TEST_F(ProbationTest, RestoreOfAnEvictedCopyPreemptsTheFloor) {
  const UserLease copy = make_shared_copy(established_user, 6000);
  run_plan(leader, copy);
  run_plan(neighbour, make_probationary_lease(new_user, 6000));
  send_restore({copy.user, 0, copy.lease.cqi, 6000, 6000});
  run_for(epoch_duration);
  EXPECT_EQ(get_units(established_user), 6000);
}

TEST_F(ProbationTest, FloorOfAnotherRegionPreemptsAGrantInOneEpoch) {
  run_plan(neighbour, make_probationary_lease(new_user, 6000));
  run_plan(neighbour, make_probationary_lease(third_user, 1000));
  run_plan(leader, make_lease(established_user, 6000, 6000));
  EXPECT_THAT(leader.last_report.unmet_users(), IsEmpty());
  EXPECT_EQ(get_units(established_user), 6000);
  run_for(1s);
  EXPECT_LE(get_units(new_user), 3000);
  EXPECT_EQ(get_units(third_user), 1000);
}

TEST_F(ProbationTest, BestEffortUnitsOfASuspendedMinimumCountAsWithdrawn) {
  UserLease suspended = make_lease(established_user, 0, 10'000);
  suspended.lease.minimum_units = 4000;
  run_plan(leader, suspended);
  run_plan(neighbour, make_probationary_lease(new_user, 7000));
  EXPECT_EQ(get_units(new_user), 0);
}

TEST_F(ProbationTest, WithdrawalBlocksOnlyLinksThatLeaveNoRoomForIt) {
  run_plan(leader, make_lease(established_user, 6000, 6000));
  send_plan(leader, {}, {established_user});
  run_for(3 * epoch_duration);
  run_plan(neighbour, make_probationary_lease(new_user, 4000));
  run_plan(neighbour, make_probationary_lease(third_user, 1));
  EXPECT_EQ(get_units(new_user), 4000);
  // A terminal that missed the removal kept its grant for two more epochs.
  run_for(3 * epoch_duration);
  EXPECT_EQ(get_units(third_user), 0);
  run_for(epoch_duration);
  EXPECT_EQ(get_units(third_user), 1);
}

TEST_F(ProbationTest, OnlyFeedbackOfItsHostOnTheLastMapDismissesAWithdrawal) {
  const auto send_feedback = [&](std::uint32_t host_index, Epoch age_epochs) {
    wire::Message message;
    message.mutable_link_feedback()->add_faded_users(established_user);
    message.mutable_link_feedback()->set_map_epoch(hosts.at(0).maps.back().epoch() - age_epochs);
    deliver_message({Role::terminal_host, host_index}, message);
  };
  for (const bool is_valid : {false, true}) {
    send_plan(neighbour, {}, {new_user});
    run_plan(leader, make_shared_copy(established_user, 6000));
    run_for(1s);
    run_plan(neighbour, make_probationary_lease(new_user, 6000));
    ASSERT_EQ(get_units(new_user), 0);
    send_feedback(1, 0);
    send_feedback(0, is_valid ? 0 : 1);
    run_for(epoch_duration);
    EXPECT_EQ(get_units(new_user), is_valid ? 6000 : 0);
  }
  EXPECT_EQ(get_metric("malformed_messages_total"), 2);
}

TEST_F(ProbationTest, NewCopiesDoNotProlongABlock) {
  run_plan(leader, make_shared_copy(established_user, 6000));
  run_plan(neighbour, make_probationary_lease(new_user, 6000));
  for (int user = third_user + 1; user <= third_user + 6; ++user) {
    send_plan(leader, {make_shared_copy(user, 3000)}, {user - 1});
    run_for(epoch_duration);
  }
  EXPECT_EQ(get_units(new_user), 6000);
  run_for(epoch_duration);
  EXPECT_EQ(get_units(third_user + 6), 3000);
}

}  // namespace
}  // namespace skylease
