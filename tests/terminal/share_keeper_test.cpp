#include "core/timing.hpp"
#include "terminal/group_fixture.hpp"

namespace skylease::terminal {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using enum ClaimKind;

constexpr std::uint32_t demand_bps = 1'000'000;

class Shares : public GroupFixture {
 protected:
  /// Node 0 fails after its first map. Node 1 accepts the user's share, and has no turn for it.
  void start_waiting_share() {
    admit_user({}, demand_bps);
    send_map(0, 1, {{make_grant()}});
    send_map(1, 1, {{make_standby()}});
    renew_links({1}, 2, 2);
    run_until(250ms);
    Grant accepted = make_claimed_grant(claims.at(0).row);
    accepted.ranges.clear();
    send_map(1, 3, {{accepted}});
  }
};

TEST_F(Shares, ObsoleteRestoreIsUndoneWhileItWaitsForATurn) {
  admit_user();
  send_map(0, 1, {{{.user = user, .cqi = granted_cqi, .origin = GrantOrigin::restore}}});
  renew_links({0}, 2, 5);
  EXPECT_TRUE(claims.empty());  // The claim of an idle terminal normally ends by itself.
  renew_links({0}, 6, 12);
  ASSERT_FALSE(claims.empty());
  EXPECT_EQ(claims[0].row.cap_units, 0);
}

TEST_F(Shares, LinkRemovedDuringAnUndetectedCutStartsARecovery) {
  admit_user();
  for (const int node_index : {0, 1}) send_map(node_index, 1, {{make_standby()}});
  send_map(0, 2, {.removed_users = {user}});
  renew_links({1}, 2, 3);
  send_map(0, 3, {.no_gateway = true});
  run_until(300ms);
  EXPECT_EQ(claims.at(0).node, AccessNodeId{1});
}

TEST_F(Shares, OverdueGatewayRecoversOnlyLinksThatWereRemovedAfterTheLastContact) {
  for (const UserId id : {user, other_user}) admit_user({}, 0, id);
  for (const int node_index : {0, 1}) send_map(node_index, 1, {{{user}, {other_user}}});
  send_map(0, 2, {.removed_users = {other_user}});
  renew_links({1}, 2, 2);
  renew_links({0, 1}, 3, 4);
  send_map(0, 5, {.removed_users = {user}});
  renew_links({1}, 5, 6);
  send_map(0, 6, {.gateway_overdue = true});
  run_until(600ms);
  ASSERT_THAT(claims, ElementsAre(IsClaim(1, recovery)));
  EXPECT_EQ(claims[0].row.user, user);
}

TEST_F(Shares, LinkThatStartedAndEndedDuringAnInterruptionStartsNoRecovery) {
  admit_user();
  send_map(1, 1, {{make_standby()}});
  renew_links({1}, 2, 9);
  // After a pause, node 0 offers a link of its old table before it notices that it has no gateway.
  send_map(0, 10, {{make_standby()}});
  send_map(1, 10);
  send_map(0, 11, {.removed_users = {user}, .gateway_overdue = true, .interruption_age = 800ms});
  renew_links({1}, 11, 12);
  EXPECT_THAT(claims, testing::IsEmpty());
}

TEST_F(Shares, ForgetsTheLastRemovalsOfAnAccessNode) {
  admit_user();
  for (const int node_index : {0, 1}) send_map(node_index, 1, {{make_standby()}});
  send_map(0, 2, {.removed_users = {user}});
  EXPECT_EQ(group.get_metrics().at("recent_removals"), 1);
  renew_links({1}, 2, 30);
  EXPECT_EQ(group.get_metrics().at("recent_removals"), 0);
}

TEST_F(Shares, ShareWithoutATurnIsNotRepeatedAndAFirstUnitGoesToAFreeBeam) {
  rooms[1] = make_room(0, 100);
  rooms[2] = make_room(1);
  start_waiting_share();
  renew_links({1}, 4, 12);
  ASSERT_THAT(claims, ElementsAre(IsClaim(1, share), IsClaim(2, first_unit)));
  EXPECT_GE(claims[1].time, 310ms + first_unit_delay);
  EXPECT_LT(claims[1].time, 310ms + first_unit_preemption_delay);
  EXPECT_EQ(claims[1].row.floor.unit_count, 1);
  EXPECT_FALSE(claims[1].row.preemption_delay_epochs);
}

TEST_F(Shares, FirstUnitPreemptsAfterADelayAndBecomesAShareOnceItHasWorked) {
  rooms[1] = make_room(0, 100);
  start_waiting_share();
  renew_links({1}, 4, 9);
  ASSERT_THAT(claims, ElementsAre(IsClaim(1, share), IsClaim(1, first_unit)));
  EXPECT_GE(claims[1].time, 310ms + first_unit_preemption_delay);
  EXPECT_TRUE(claims[1].row.preemption_delay_epochs);
  send_map(1, 10, {{make_claimed_grant(std::exchange(claims, {})[1].row)}});
  renew_links({1}, 11, 14);
  EXPECT_THAT(claims, IsEmpty());
  renew_links({1}, 15, 15);
  EXPECT_THAT(claims, ElementsAre(IsClaim(1, share)));
}

TEST_F(Shares, NewDemandIsClaimedUntilItEndsIfNoLeaderAnswers) {
  admit_user();
  send_map(0, 1, {{make_standby()}});
  returns_receipts = false;
  group.set_demand(user, demand_bps);
  renew_links({0}, 2, 5);
  ASSERT_THAT(claims, ElementsAre(IsClaim(0, share)));
  EXPECT_EQ(claims[0].row.cap_units, get_required_units(demand_bps, 10));
  send_map(0, 6, {{make_claimed_grant(claims[0].row)}});
  renew_links({0}, 7, 30);
  claims.clear();
  group.set_demand(user, 0);
  renew_links({0}, 31, 31);
  ASSERT_EQ(claims.size(), 1);
  EXPECT_EQ(claims[0].row.cap_units, 0);
}

TEST_F(Shares, TerminalWithoutALinkClaimsAStandby) {
  rooms[3] = make_room(0);
  admit_user();
  run_until(900ms);
  ASSERT_THAT(claims, ElementsAre(IsClaim(3, share)));
  EXPECT_EQ(claims[0].row.cap_units, 0);
}

TEST_F(Shares, IdleUserRecoversIfTheFirstMapAfterAPauseRemovesItsLink) {
  admit_user();
  for (const int node_index : {0, 1}) send_map(node_index, 1, {{make_standby()}});
  renew_links({1}, 2, 3);
  send_map(0, 3, {.removed_users = {user}});
  renew_links({1}, 4, 4);
  ASSERT_EQ(claims.size(), 1);
  EXPECT_EQ(claims[0].node, AccessNodeId{1});
}

TEST_F(Shares, IdleTerminalTakesOneUnitAfterALostLink) {
  admit_user();
  for (const int node_index : {0, 1}) send_map(node_index, 1, {{make_standby()}});
  renew_links({1}, 2, 3);
  run_until(320ms);
  EXPECT_EQ(claims.at(0).row, (Claim{user, {}, ClaimKind::recovery, {0, 10}, 1}));
  send_map(1, 4, {{make_claimed_grant(claims[0].row)}});
  renew_links({1}, 5, 9);
  send_map(1, 10, {{make_standby()}});
  renew_links({1}, 11, 20);
  EXPECT_EQ(claims.size(), 1);
}

class SharesOfALargeHost : public GroupFixture {
 protected:
  static constexpr std::uint32_t user_count = 4000;

  /// All recoveries fit the budget of individual ones, so they claim and request no turns.
  SharesOfALargeHost()
      : GroupFixture({.load_limits = {.loss_reports = {user_count, 2ms}}}, user_count) {}
};

TEST_F(SharesOfALargeHost, TerminalsWithoutALinkDoNotCountAgainstTheRateLimit) {
  constexpr std::uint32_t linked_count = 1000;
  std::vector<Grant> standbys(user_count);
  for (std::uint32_t index = 0; index < user_count; ++index) {
    standbys[index].user = to_id<UserId>(index);
    group.request_admission(standbys[index].user, {});
  }
  run_until(0ms);
  for (const Grant& standby : standbys) send_answer({.user = standby.user, .sequence = 1});
  const auto first_blocked = standbys.begin() + linked_count;
  for (const int node_index : {0, 1}) send_map(node_index, 1, {{standbys.begin(), first_blocked}});
  send_map(2, 1, {{first_blocked, standbys.end()}});
  radio.cqis[2] = 0;
  renew_links({0, 1}, 2, 30);
  radio.cqis[0] = 0;
  renew_links({1}, 31, 31);
  EXPECT_EQ(claims.size(), linked_count);
}

TEST(TokenBucket, RefillsUpToItsCapacityAndKeepsTheReserve) {
  TokenBucket bucket(10, 1ms);
  EXPECT_FALSE(bucket.take_tokens(0s, 8, 3));
  EXPECT_TRUE(bucket.take_tokens(0s, 10));
  EXPECT_FALSE(bucket.take_tokens(1ms, 2));
  EXPECT_TRUE(bucket.take_tokens(2ms, 2));
  EXPECT_FALSE(bucket.take_tokens(1s, 11));
}

TEST_F(Shares, NewDemandWaitsForTheLeaderUntilItsPlanIsOverdue) {
  admit_user();
  send_map(0, 1, {{make_standby()}});
  run_until(150ms);
  group.set_demand(user, demand_bps);
  renew_links({0}, 2, 7);
  ASSERT_THAT(claims, ElementsAre(IsClaim(0, share)));
  EXPECT_EQ(claims[0].time, get_epoch_start(2 + new_demand_plan_epochs));
}

TEST_F(Shares, NewDemandWaitsForALeaderWithABacklog) {
  leader_backlog = max_leader_backlog;
  group.request_admission(other_user, {});
  admit_user();
  send_map(0, 1, {{make_standby()}});
  renew_links({0}, 2, 2);
  group.set_demand(user, demand_bps);
  renew_links({0}, 3, 20);
  EXPECT_THAT(claims, IsEmpty());
}

TEST_F(Shares, ShortInterruptionRecoversOnlyUsersThatWaitForUnits) {
  admit_user();
  admit_user({}, demand_bps, other_user);
  send_map(0, 1, {{make_standby(), make_grant({0, 10}, 1, other_user)}});
  renew_links({0}, 2, 3);
  send_map(0, 4, {.was_interrupted = true});
  renew_links({0}, 5, 10);
  EXPECT_THAT(claims, IsEmpty());
  group.set_demand(user, demand_bps);
  renew_links({0}, 11, 11);
  EXPECT_THAT(claims, ElementsAre(IsClaim(0, share)));
}

TEST_F(Shares, ClaimOnANodeWithoutAGatewayIsReleasedOnceAnotherLinkServes) {
  admit_user({}, demand_bps);
  send_map(0, 1, {{make_claimed_grant({user, {}, share, {0, granted_cqi}, 10})}});
  for (Epoch epoch = 2; epoch <= 15; ++epoch) send_map(0, epoch, {.no_gateway = true});
  EXPECT_THAT(claims, testing::Not(testing::Contains(IsClaim(0, release))));
  send_map(1, 15, {{make_grant()}});
  send_map(0, 16, {.no_gateway = true});
  EXPECT_THAT(claims, testing::Contains(IsClaim(0, release)));
}

class FailingModulation : public GroupFixture, public testing::WithParamInterface<bool> {};

TEST_P(FailingModulation, IsRevokedBeforeItsFirstEpochAndUntilTheChannelRecovers) {
  const MapContent renewal{.no_gateway = GetParam()};
  const auto count_revocations = [&] {
    return std::ranges::count_if(std::exchange(revoked_modulations, {}), [](const auto& claim) {
      return claim.row == Claim{user, {}, revocation, {0, granted_cqi}};
    });
  };
  radio.beam_end_epoch = 10;
  admit_user();
  send_map(0, 1, {{make_grant()}});
  for (Epoch epoch = 2; epoch <= 9; ++epoch) send_map(0, epoch, renewal);
  EXPECT_EQ(count_revocations(), 0);
  run_until(get_epoch_start(9) + first_map_offset);
  EXPECT_GT(count_revocations(), 0);
  send_map(0, 10, {.grants = {make_standby(granted_cqi)}, .no_gateway = GetParam()});
  for (Epoch epoch = 11; epoch <= 18; ++epoch) send_map(0, epoch, renewal);
  EXPECT_EQ(count_revocations(), 8 / revocation_repeat_epochs);
  radio.beam_end_epoch = 1000;
  for (Epoch epoch = 19; epoch <= 30; ++epoch) send_map(0, epoch, renewal);
  EXPECT_EQ(count_revocations(), 0);
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutAGateway, FailingModulation, testing::Bool());

}  // namespace
}  // namespace skylease::terminal
