#include "terminal/group_fixture.hpp"

namespace skylease::terminal {
namespace {

using StandbyTest = GroupFixture;

TEST_F(StandbyTest, PlannedStandbyReplacesAClaimedOneInTheOnlySlot) {
  admit_user({.max_links = 1});
  send_map(0, 1, {{{.user = user, .origin = GrantOrigin::restore}}});
  send_map(1, 1, {{make_standby()}});
  renew_links({0, 1}, 2, 4);
  EXPECT_EQ(group.get_links(user).at(0).node, AccessNodeId{1});
  EXPECT_THAT(claims, testing::Contains(IsClaim(0, ClaimKind::release)));
}

TEST_F(StandbyTest, PlannedUnitsReplaceAClaimedShareInTheOnlySlot) {
  admit_user({.max_links = 1}, 1'000'000);
  send_map(1, 1, {{make_grant()}});
  Grant share = make_grant();
  share.origin = GrantOrigin::restore;
  send_map(0, 1, {{share}});
  renew_links({0, 1}, 2, 4);
  EXPECT_EQ(group.get_links(user).at(0).node, AccessNodeId{1});
}

TEST_F(StandbyTest, FreedSlotGoesToTheBestWaitingFloor) {
  constexpr std::uint32_t min_rate_bps = 2'000'000;
  admit_user({.min_rate_bps = min_rate_bps, .max_links = 1});
  const Floor floor = make_floor(min_rate_bps);
  send_map(0, 1, {{make_floor_grant(floor)}});
  send_map(1, 1, {{make_floor_grant(floor, GrantOrigin::restore)}});
  send_map(2, 1, {{make_floor_grant(floor)}});
  send_map(0, 2, {.removed_users = {user}});
  EXPECT_EQ(group.get_links(user).at(0).node, AccessNodeId{2});
}

using IdleUser = GroupFixture;

TEST_F(IdleUser, IsReviewedOncePerHorizon) {
  radio.valid_epochs = 10'000;
  admit_user();
  send_map(0, 1, {{make_standby()}});
  renew_links({0}, 2, 10);
  std::vector<Time> review_times;
  group.set_review_observer([&](const Terminal&) { review_times.push_back(context.now); });
  renew_links({0}, 11, 600);
  ASSERT_GE(review_times.size(), 4);
  for (std::size_t index = 1; index < review_times.size(); ++index) {
    const Duration interval = review_times[index] - review_times[index - 1];
    EXPECT_GT(interval, 12s);
    EXPECT_LE(interval, max_horizon_epochs * epoch_duration);
  }
}

}  // namespace
}  // namespace skylease::terminal
