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

}  // namespace
}  // namespace skylease::terminal
