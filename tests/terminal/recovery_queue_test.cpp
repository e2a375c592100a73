#include <set>

#include "core/timing.hpp"
#include "terminal/group_fixture.hpp"

namespace skylease::terminal {
namespace {

constexpr std::uint32_t idle_user_count = 12'000;
constexpr std::uint32_t unlinked_user_count = 5000;

/// Every idle user has a standby on one of four nodes, which all fall silent after epoch 2.
class RecoveryQueueTest : public GroupFixture {
 protected:
  RecoveryQueueTest() : GroupFixture({}, idle_user_count + unlinked_user_count) {
    std::array<MapContent, node_count> maps;
    for (std::uint32_t index = 0; index < network.user_count; ++index) {
      group.request_admission(UserId{index}, {});
      if (index < idle_user_count)
        maps[index % node_count].grants.emplace_back().user = UserId{index};
    }
    run_until(0ms);
    for (std::uint32_t index = 0; index < network.user_count; ++index) {
      send_answer({.user = UserId{index}, .sequence = 1});
    }
    for (const int node_index : all_nodes) send_map(node_index, 1, maps[node_index]);
    renew_links(all_nodes, 2, 2);
  }

  std::size_t count_recovering_users() const {
    std::size_t user_count = 0;
    for (std::uint32_t index = 0; index < network.user_count; ++index) {
      user_count += group.get_terminal(UserId{index}).recovery_epoch.has_value();
    }
    return user_count;
  }

  const std::vector<int> all_nodes{0, 1, 2, 3};
};

TEST_F(RecoveryQueueTest, ReportsFewLossesWhileMapsAreMissing) {
  run_until(1s);
  std::set<UserId> reporting_users;
  for (const auto& report : reports) {
    if (!report.row.lost_nodes.empty()) reporting_users.insert(report.row.user);
  }
  EXPECT_THAT(claims, testing::IsEmpty());
  EXPECT_THAT(reporting_users.size(), testing::AllOf(testing::Gt(500), testing::Lt(2000)));
}

TEST_F(RecoveryQueueTest, StartsAllRecoveriesOnceMapsAreOnTime) {
  renew_links(all_nodes, 7, 4 + get_epoch(recovery_sweep_duration));
  EXPECT_EQ(count_recovering_users(), idle_user_count);
  EXPECT_THAT(context.links, testing::IsEmpty());
}

TEST_F(RecoveryQueueTest, RecoversAllUsersOfAFailedNodeBeforeTheExtendedTimeout) {
  // The remaining users get links on node 0, which fails while the host is still congested.
  renew_links(all_nodes, 7, 7);
  MapContent map;
  for (std::uint32_t index = idle_user_count; index < network.user_count; ++index) {
    map.grants.emplace_back().user = UserId{index};
  }
  send_map(0, 8, map);
  renew_links({1, 2, 3}, 8, 19);
  EXPECT_EQ(count_recovering_users(), network.user_count);
}

TEST_F(RecoveryQueueTest, RecoversAGrantFromANodeWithoutAGatewayThatThenSkipsEpochs) {
  renew_links(all_nodes, 7, 7);
  const UserId granted_user{idle_user_count};
  send_map(0, 8, {.grants = {make_grant({0, 1}, 3, granted_user)}, .no_gateway = true});
  renew_links({1, 2, 3}, 8, 13);
  ASSERT_FALSE(group.get_terminal(granted_user).recovery_epoch);
  renew_links(all_nodes, 14, 14);
  EXPECT_TRUE(group.get_terminal(granted_user).recovery_epoch);
}

}  // namespace
}  // namespace skylease::terminal
