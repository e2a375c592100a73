#include "terminal/group_fixture.hpp"

namespace skylease::terminal {
namespace {

using testing::FieldsAre;
using testing::IsEmpty;

class LinkFeedback : public GroupFixture {
 protected:
  LinkFeedback() {
    radio.observation.satellite_loss_db = 5;
    admit_user({.min_rate_bps = 256'000, .protection = Protection::dedicated});
    send_map(0, 1, {{make_grant()}});
    send_map(1, 1, {{make_standby()}});
  }

  void run_epochs(int epoch_count, bool shortage) {
    for (; epoch_count > 0; --epoch_count, ++epoch) {
      for (const int node_index : {0, 1}) send_map(node_index, epoch, {.shortage = shortage});
    }
    run_until(context.now + 1ms);
  }

  Epoch epoch = 2;
};

TEST_F(LinkFeedback, NamesALinkWithoutSignalOnlyInAShortage) {
  radio.cqis.fill(0);
  run_epochs(5, false);
  EXPECT_THAT(unused_links, IsEmpty());
  run_epochs(3, true);
  ASSERT_EQ(unused_links.size(), 2);
  EXPECT_EQ(unused_links[0].node, AccessNodeId{0});
  EXPECT_THAT(unused_links[0].row, FieldsAre(user, 0, granted_cqi));
}

TEST_F(LinkFeedback, EndsWhenTheModulationWorksAgain) {
  radio.cqis.fill(granted_cqi - 1);
  run_epochs(3, true);
  EXPECT_FALSE(std::exchange(unused_links, {}).empty());
  radio.cqis.fill(granted_cqi);
  run_epochs(3, true);
  EXPECT_THAT(unused_links, IsEmpty());
}

TEST_F(LinkFeedback, NamesADedicatedCopyOnlyWhileThePlannedGrantWorks) {
  Grant copy = make_grant();
  copy.origin = GrantOrigin::protection;
  send_map(0, epoch);
  send_map(1, epoch++, {{copy}});
  run_epochs(2, true);
  radio.cqis[0] = 1;
  run_epochs(1, true);
  ASSERT_EQ(unused_links.size(), 2);
  EXPECT_EQ(unused_links[0].node, AccessNodeId{1});
  EXPECT_EQ(unused_links[1].node, AccessNodeId{0});
}

TEST_F(LinkFeedback, UserWithoutUnitsRequestsALoanAfterItLosesAStandby) {
  send_map(0, epoch, {.grants = {make_standby(granted_cqi)}, .shortage = true});
  send_map(1, epoch++);
  run_epochs(10, true);
  EXPECT_THAT(recovering_users, IsEmpty());
  for (int count = 0; count < 8; ++count) send_map(0, epoch++, {.shortage = true});
  ASSERT_FALSE(recovering_users.empty());
  EXPECT_EQ(recovering_users[0].node, AccessNodeId{0});
}

TEST_F(LinkFeedback, NamesTheLinkOfAReleasedUser) {
  group.release_admission(user);
  run_epochs(2, true);
  ASSERT_EQ(unused_links.size(), 1);
  EXPECT_EQ(unused_links[0].node, AccessNodeId{0});
}

TEST_F(LinkFeedback, LowerLossIsReportedWithoutDelayInAShortage) {
  run_epochs(6, false);
  ASSERT_EQ(std::exchange(reports, {}).size(), 1);  // The end of the probation.
  radio.observation.satellite_loss_db = 0;
  run_epochs(3, false);
  EXPECT_THAT(reports, IsEmpty());
  run_epochs(2, true);
  ASSERT_EQ(reports.size(), 1);
  EXPECT_EQ(reports[0].row.satellite_loss_db, 0);
}

}  // namespace
}  // namespace skylease::terminal
