#include "terminal/group_fixture.hpp"

namespace skylease::terminal {
namespace {

/// A user with one link has planned units on node 0 and a copy on node 1.
class CopyBeyondTheLinkLimit : public GroupFixture {
 protected:
  CopyBeyondTheLinkLimit() {
    admit_user({.max_links = 1}, 1000);
    Grant copy = make_grant({0, 1}, 3);
    copy.cqi = 1;
    copy.origin = GrantOrigin::protection;
    send_map(0, 1, {{make_grant()}});
    send_map(1, 1, {{copy}});
    renew_links({0, 1}, 2, 3);
  }

  AccessNodeId get_held_node() const { return group.get_links(user).at(0).node; }
};

TEST_F(CopyBeyondTheLinkLimit, DoesNotEvictAWorkingLink) {
  EXPECT_EQ(get_held_node(), AccessNodeId{0});
}

TEST_F(CopyBeyondTheLinkLimit, ReplacesALinkWhoseModulationFails) {
  radio.cqis.fill(granted_cqi - 1);
  renew_links({0, 1}, 4, 4);
  EXPECT_EQ(get_held_node(), AccessNodeId{1});
}

TEST_F(CopyBeyondTheLinkLimit, ReplacesAndReportsALinkBeforeItsMapTimeout) {
  renew_links({1}, 4, 5);
  run_until(490ms);
  EXPECT_EQ(get_held_node(), AccessNodeId{1});
  ASSERT_FALSE(reports.empty());
  EXPECT_THAT(reports.back().row.lost_nodes, testing::ElementsAre(AccessNodeId{0}));
}

using PartialCopyTest = GroupFixture;

TEST_F(PartialCopyTest, DoesNotKeepAWholeFloorWaiting) {
  constexpr std::uint32_t min_rate_bps = 2'000'000;
  admit_user({.min_rate_bps = min_rate_bps, .max_links = 2});
  const Floor part = make_floor(min_rate_bps / 2);
  for (const int node_index : {0, 1}) send_map(node_index, 1, {{make_floor_grant(part)}});
  renew_links({0, 1}, 2, 2);
  send_map(2, 2, {{make_floor_grant(make_floor(min_rate_bps))}});
  send_map(1, 3, {{make_floor_grant(part, GrantOrigin::protection, FloorKind::copy)}});
  renew_links({0, 2}, 3, 3);
  EXPECT_THAT(group.get_links(user),
              testing::Contains(testing::Field(&HeldLink::node, AccessNodeId{2})));
}

}  // namespace
}  // namespace skylease::terminal
