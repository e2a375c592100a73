#include <set>

#include "core/timing.hpp"
#include "protocol/user_group.hpp"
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

  /// Sends the maps of `epoch` with a turn for each user of the requests since the last call.
  void send_turns(Epoch epoch, Duration delay = {}, std::optional<int> failed_node_index = {}) {
    run_until(get_map_time(epoch) + delay);
    std::array<MapContent, node_count> maps;
    std::array<std::uint32_t, node_count> unit_counts{};
    for (const auto& request : std::exchange(group_requests, {})) {
      wire::GroupGrant& row = maps[to_index(request.node)].group_grants.emplace_back();
      *row.mutable_group() = request.row;
      row.set_first_unit(unit_counts[to_index(request.node)]);
      unit_counts[to_index(request.node)] += request.row.user_deltas_size();
    }
    for (const int node_index : all_nodes) {
      if (node_index != failed_node_index)
        deliver_message(sessions[node_index].make_map(epoch, maps[node_index]));
    }
  }

  /// Gives the users of node 0 a second standby on node 1, and returns the map that does.
  MapContent add_second_standbys() {
    MapContent map;
    for (std::uint32_t index = 0; index < idle_user_count; index += node_count)
      map.grants.emplace_back().user = UserId{index};
    send_map(1, 3, map);
    renew_links({0, 2, 3}, 3, 3);
    renew_links(all_nodes, 4, 5);
    return map;
  }

  std::set<UserId> list_users_with_turns() const {
    std::set<UserId> users;
    for (const GrantRecord& row : context.grants) {
      if (row.adopted && row.units.unit_count == 1) users.insert(row.user);
    }
    return users;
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

TEST_F(RecoveryQueueTest, TurnsReplaceTheClaimsOfMostIdleUsers) {
  for (Epoch epoch = 7; epoch <= 25; ++epoch) send_turns(epoch);
  const std::set<UserId> served_users = list_users_with_turns();
  EXPECT_GT(served_users.size(), idle_user_count * 3 / 4);
  for (std::uint32_t index = 0; index < idle_user_count; ++index) {
    ASSERT_TRUE(served_users.contains(UserId{index}) ||
                group.get_terminal(UserId{index}).recovery_epoch);
  }
  EXPECT_LT(count_recovering_users(), idle_user_count / 4);
}

TEST_F(RecoveryQueueTest, TurnsServeTheUsersOfOneFailedNodeAheadOfLateReviews) {
  const MapContent map = add_second_standbys();

  group.set_review_observer([&](const Terminal& /*terminal*/) { context.now += 200us; });
  for (Epoch epoch = 6; epoch <= 20; ++epoch) send_turns(epoch, 0ms, 0);
  const std::set<UserId> served_users = list_users_with_turns();
  EXPECT_GT(served_users.size(), map.grants.size() / 2);

  // The review that ends the link starts no second recovery.
  group.set_review_observer({});
  for (Epoch epoch = 21; epoch <= 30; ++epoch) send_turns(epoch, 0ms, 0);
  EXPECT_EQ(context.links.size(), map.grants.size());
  for (const UserId id : served_users) ASSERT_FALSE(group.get_terminal(id).recovery_epoch);
}

TEST_F(RecoveryQueueTest, NodeThatKeepsAnnouncingItsCutCausesOneRecovery) {
  radio.valid_epochs = 100;
  const MapContent map = add_second_standbys();
  for (Epoch epoch = 6; epoch <= 30; ++epoch) {
    send_turns(epoch, 0ms, 0);
    send_map(0, epoch, {.no_gateway = true});
  }
  EXPECT_EQ(list_users_with_turns().size(), map.grants.size());
  EXPECT_EQ(std::ranges::count_if(context.grants,
                                  [](const GrantRecord& row) { return row.version > 15; }),
            0);
}

TEST_F(RecoveryQueueTest, FirstUnitEndsTheLinkToASilentNode) {
  rooms[1] = make_room(1);
  group.set_demand(user, 1'000'000);
  renew_links({1}, 6, 6);
  const auto has_claim = [&](ClaimKind kind) {
    return std::ranges::any_of(claims, [&](const auto& claim) {
      return claim.row.user == user && claim.row.kind == kind;
    });
  };
  send_map(1, 7, {{{.user = user, .cqi = granted_cqi, .origin = GrantOrigin::restore}}});
  renew_links({1}, 8, 12);
  ASSERT_TRUE(has_claim(ClaimKind::first_unit));
  EXPECT_FALSE(group.get_terminal(user).find_link(AccessNodeId{0})->held);
}

TEST_F(RecoveryQueueTest, IdleUsersKeepTheirLinksToOneLateNode) {
  radio.valid_epochs = 100;
  renew_links(all_nodes, 3, 5);
  for (Epoch epoch = 6; epoch <= 15; ++epoch)
    send_turns(epoch, 0ms, epoch <= 8 ? std::optional(0) : std::nullopt);
  EXPECT_EQ(list_users_with_turns().size(), idle_user_count / node_count);
  EXPECT_THAT(context.links, testing::IsEmpty());
  EXPECT_THAT(claims, testing::IsEmpty());
}

TEST_F(RecoveryQueueTest, UsersWithoutALinkClaimAStandbyForTheirTurns) {
  renew_links(all_nodes, 3, 5);
  renew_links({1, 2, 3}, 6, 12);
  std::array<std::set<UserId>, node_count> claiming_users;
  for (const auto& claim : claims) {
    ASSERT_EQ(claim.row.cap_units, 0);
    claiming_users[to_index(claim.node)].insert(claim.row.user);
  }
  for (const int node_index : {1, 2, 3})
    EXPECT_GT(claiming_users[node_index].size(), idle_user_count / node_count / 6);
  std::size_t request_count = 0;
  for (const auto& request : group_requests) {
    const std::vector<UserId> users = decode_group(request.row).value();
    request_count += users.size();
    ASSERT_TRUE(std::ranges::includes(claiming_users[to_index(request.node)], users));
  }
  EXPECT_EQ(request_count, idle_user_count / node_count);
}

TEST_F(RecoveryQueueTest, UsersWithoutATurnClaimOnTheBeamsWithRoom) {
  rooms[0] = make_room(100);
  for (const int node_index : {1, 2, 3}) rooms[node_index] = make_room(units_per_beam);
  renew_links(all_nodes, 7, 16);
  std::array<int, node_count> claim_counts{};
  for (const auto& claim : claims) {
    if (to_index(claim.row.user) % node_count == 0) ++claim_counts[to_index(claim.node)];
  }
  // The recoveries that start ahead of their schedule request no turn, and claim on their link.
  for (const int node_index : {1, 2, 3})
    EXPECT_GT(claim_counts[node_index], idle_user_count / node_count / 6);
}

TEST_F(RecoveryQueueTest, LateTurnEndsNoRecovery) {
  for (Epoch epoch = 7; epoch <= 16; ++epoch) send_turns(epoch, 35ms);
  EXPECT_THAT(context.grants, testing::Not(testing::IsEmpty()));
  EXPECT_THAT(list_users_with_turns(), testing::IsEmpty());
  // Claims would make the maps later, so the turns are requested again.
  EXPECT_THAT(claims, testing::IsEmpty());
  for (Epoch epoch = 17; epoch <= 21; ++epoch) send_turns(epoch);
  EXPECT_EQ(list_users_with_turns().size(), idle_user_count);
}

TEST_F(RecoveryQueueTest, LinkHasItsTurnInThatEpochOnly) {
  renew_links(all_nodes, 7, 7);
  run_until(get_map_time(8));
  const UserId id = decode_group(group_requests.at(0).row).value().at(2);
  send_turns(8);
  EXPECT_THAT(group.get_links(id).at(0).grant.ranges, testing::IsEmpty());
  run_until(get_epoch_start(8));
  EXPECT_THAT(group.get_links(id).at(0).grant.ranges, testing::ElementsAre(UnitRange{2, 1}));
  run_until(get_epoch_start(9));
  EXPECT_THAT(group.get_links(id).at(0).grant.ranges, testing::IsEmpty());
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
