#include "terminal/group_fixture.hpp"

namespace skylease::terminal {
namespace {

class ProbationTest : public GroupFixture {
 protected:
  ProbationTest() { admit_user({.min_rate_bps = 256'000}); }

  bool is_probationary() const { return reports.empty() || reports.back().row.probationary; }
};

TEST_F(ProbationTest, OnlyTheRequestOfAMinimumIsProbationary) {
  admit_user({}, 0, other_user);
  run_until(200ms);
  ASSERT_EQ(requests.size(), 2);
  EXPECT_TRUE(requests[0].row.report.probationary);
  EXPECT_FALSE(requests[1].row.report.probationary);
}

TEST_F(ProbationTest, EndsFourEpochsAfterTheFirstGrant) {
  send_map(0, 1, {{make_grant()}});
  renew_links({0}, 2, 5);
  EXPECT_TRUE(is_probationary());
  renew_links({0}, 6, 30);
  EXPECT_FALSE(is_probationary());
  ASSERT_EQ(reports.size(), 1);
  EXPECT_LT(reports[0].time, 600ms);
}

TEST_F(ProbationTest, ContinuesIfTheNodeOfTheGrantFails) {
  send_map(0, 1, {{make_grant()}});
  send_map(1, 5, {{make_grant()}});
  run_until(950ms);
  ASSERT_FALSE(reports.empty());
  EXPECT_TRUE(is_probationary());
}

TEST_F(ProbationTest, HostReportsAChangedLinkOnlyInAFade) {
  send_map(0, 1, {{make_grant()}});
  EXPECT_THAT(faded_users, testing::IsEmpty());
  radio.observation.faded = true;
  send_map(0, 2, {{make_standby()}});
  renew_links({0}, 3, 5);
  ASSERT_EQ(faded_users.size(), 1);
  EXPECT_EQ(faded_users[0].row, user);
}

TEST_F(ProbationTest, TimesOut1500MsAfterTheAcknowledgement) {
  send_map(0, 1, {{make_standby()}});
  renew_links({0}, 2, 14);
  EXPECT_TRUE(is_probationary());
  renew_links({0}, 15, 17);
  EXPECT_FALSE(is_probationary());
}

}  // namespace
}  // namespace skylease::terminal
