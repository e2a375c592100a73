#include "radio/link_budget.hpp"
#include "terminal/group_fixture.hpp"

namespace skylease::terminal {
namespace {

using testing::FieldsAre;
using testing::IsEmpty;

constexpr std::uint32_t min_rate_bps = 256'000;
constexpr std::uint32_t demand_bps = 1'000'000;

class Restores : public GroupFixture {
 protected:
  Restores() : GroupFixture({.restore_leases = true}) {}

  /// Runs until the map of epoch 5. Node 0 carries the minimum and node 2 has a reservation.
  void start_minimum() {
    admit_user({.min_rate_bps = min_rate_bps}, demand_bps);
    send_map(0, 1, {{make_grant({0, 10}, 3)}});
    send_map(1, 1, {{make_standby()}});
    send_map(2, 1, {{make_standby(granted_cqi)}});
    renew_links({0, 1, 2}, 2, 5);
  }

  Grant make_restored_grant() const {
    const Restore& request = restores.back().row;
    return {.user = user,
            .beam = request.beam,
            .cqi = request.cqi,
            .origin = GrantOrigin::restore,
            .ranges = {{0, request.cap_units}}};
  }
};

TEST_F(Restores, FirstMissingMapRestoresOnTheReservedStandby) {
  start_minimum();
  renew_links({1, 2}, 6, 7);
  ASSERT_EQ(restores.size(), 1);
  EXPECT_EQ(restores[0].time, get_epoch_start(6) + 20ms);
  EXPECT_EQ(restores[0].node, AccessNodeId{2});
  EXPECT_THAT(restores[0].row, FieldsAre(user, 0, 9, get_required_units(min_rate_bps, 9),
                                         get_required_units(demand_bps, 9)));
}

TEST_F(Restores, FailedLargeFloorIsNamedAtOnceAndRestoredWithoutAMargin) {
  admit_user({.min_rate_bps = 40'000'000});
  send_map(0, 1, {{make_grant({0, 2000}, 3)}});
  renew_links({0}, 2, 5);
  radio.cqis.fill(5);
  group.request_review(user);
  run_until(context.now + 20ms);
  ASSERT_EQ(restores.size(), 1);
  EXPECT_EQ(restores[0].row.cqi, 5);
  ASSERT_FALSE(unused_links.empty());
  EXPECT_THAT(unused_links[0].row, FieldsAre(user, 0, granted_cqi));
}

TEST_F(Restores, MapThatIsLateByJitterStartsNoRestore) {
  start_minimum();
  renew_links({1, 2}, 6, 6);
  run_until(615ms);
  renew_links({0}, 6, 6);
  renew_links({0, 1, 2}, 7, 9);
  EXPECT_THAT(restores, IsEmpty());
}

TEST_F(Restores, ObsoleteRestoreIsUndoneWhileItWaitsForATurn) {
  admit_user();
  send_map(0, 1, {{{.user = user, .cqi = granted_cqi, .origin = GrantOrigin::restore}}});
  renew_links({0}, 2, 5);
  ASSERT_EQ(restores.size(), 1);
  EXPECT_EQ(restores[0].row.cap_units, 0);
}

TEST_F(Restores, MovedRestoreOfAMinimumIsKeptUntilTheNewOneSuffices) {
  start_minimum();
  renew_links({1, 2}, 6, 6);
  send_map(1, 7);
  Grant restored = make_restored_grant();
  restored.renewal_epochs = 3;
  send_map(2, 7, {{restored}});
  send_map(1, 8);
  send_map(2, 8, {.probe_missed = true});
  renew_links({1, 2}, 9, 15);
  ASSERT_EQ(restores.size(), 2);
  EXPECT_EQ(restores[1].node, AccessNodeId{1});
  send_map(1, 16, {{make_restored_grant()}});
  send_map(2, 16);
  renew_links({1, 2}, 17, 20);
  EXPECT_EQ(restores.back().node, AccessNodeId{2});
  EXPECT_EQ(restores.back().row.cap_units, 0);
}

TEST_F(Restores, OverdueGatewayStartsARestoreAndKeepsTheLink) {
  start_minimum();
  send_map(0, 6, {.gateway_overdue = true});
  run_until(580ms);
  EXPECT_EQ(restores.at(0).node, AccessNodeId{2});
  EXPECT_THAT(context.links, IsEmpty());
}

TEST_F(Restores, MissedProbeRestoresOnlyMinimums) {
  admit_user({}, demand_bps, other_user);
  start_minimum();
  send_map(2, 6, {{{.user = other_user}}});
  send_map(0, 6, {.grants = {make_grant({10, 5}, 1, other_user)}, .probe_missed = true});
  run_until(590ms);
  ASSERT_EQ(restores.size(), 1);
  EXPECT_EQ(restores[0].row.user, user);
  EXPECT_EQ(restores[0].node, AccessNodeId{2});
}

TEST_F(Restores, LinkRemovedDuringAnUndetectedCutStartsARecovery) {
  admit_user();
  for (const int node_index : {0, 1}) send_map(node_index, 1, {{make_standby()}});
  send_map(0, 2, {.removed_users = {user}});
  renew_links({1}, 2, 3);
  send_map(0, 3, {.no_gateway = true});
  run_until(300ms);
  EXPECT_EQ(restores.at(0).node, AccessNodeId{1});
}

TEST_F(Restores, ForgetsTheLastRemovalsOfAnAccessNode) {
  admit_user();
  for (const int node_index : {0, 1}) send_map(node_index, 1, {{make_standby()}});
  send_map(0, 2, {.removed_users = {user}});
  EXPECT_EQ(group.get_metrics().at("recent_removals"), 1);
  renew_links({1}, 2, 30);
  EXPECT_EQ(group.get_metrics().at("recent_removals"), 0);
}

TEST_F(Restores, RepeatsAndThenChangesLinkIfNoGrantFollows) {
  start_minimum();
  renew_links({1, 2}, 6, 10);
  ASSERT_EQ(restores.size(), 3);
  EXPECT_EQ(restores[1].node, AccessNodeId{2});
  EXPECT_EQ(restores[2].node, AccessNodeId{1});
}

TEST_F(Restores, AcceptedBestEffortRequestIsRepeatedOnlyOnANewLink) {
  admit_user({}, demand_bps);
  send_map(0, 1, {{make_grant()}});
  send_map(1, 1, {{make_standby()}});
  renew_links({1}, 2, 2);
  run_until(250ms);
  Grant accepted = make_restored_grant();
  accepted.ranges.clear();
  send_map(1, 3, {{accepted}});
  renew_links({1}, 4, 12);
  EXPECT_EQ(restores.size(), 1);
  send_map(2, 12, {{make_standby()}});
  renew_links({1, 2}, 13, 13);
  ASSERT_EQ(restores.size(), 2);
  EXPECT_EQ(restores[1].node, AccessNodeId{2});
}

TEST_F(Restores, CongestedHostReportsTheSilentLinkOfAMinimumThatCanRestore) {
  start_minimum();
  context.now = 620ms;
  renew_links({1, 2}, 6, 10);
  EXPECT_THAT(context.links, IsEmpty());
  ASSERT_FALSE(reports.empty());
  EXPECT_THAT(reports.back().row.lost_nodes, testing::ElementsAre(AccessNodeId{0}));
}

TEST_F(Restores, IdleUserRecoversIfTheFirstMapAfterAPauseRemovesItsLink) {
  admit_user();
  for (const int node_index : {0, 1}) send_map(node_index, 1, {{make_standby()}});
  renew_links({1}, 2, 3);
  send_map(0, 3, {.removed_users = {user}});
  renew_links({1}, 4, 4);
  ASSERT_EQ(restores.size(), 1);
  EXPECT_EQ(restores[0].node, AccessNodeId{1});
}

TEST_F(Restores, ServedRestoreIsRefreshedAndStillReported) {
  start_minimum();
  send_map(0, 6, {.no_gateway = true});
  send_map(2, 6);
  run_until(580ms);
  send_map(2, 7, {{make_restored_grant()}});
  renew_links({2}, 8, 150);
  EXPECT_EQ(restores.size(), 2);
  EXPECT_TRUE(reports.back().row.underserved);
  EXPECT_EQ(group.get_metrics().at("min_rate_users_served"), 1);
}

TEST_F(Restores, UndoFollowsTheReturningMapAndRepeatsUntilItTakesEffect) {
  start_minimum();
  renew_links({1, 2}, 6, 6);
  run_until(630ms);
  send_map(2, 7, {{make_restored_grant()}});
  renew_links({0, 1}, 7, 7);
  renew_links({0, 1, 2}, 8, 11);
  send_map(2, 12, {{make_standby()}});
  renew_links({0, 1}, 12, 12);
  renew_links({0, 1, 2}, 13, 30);
  ASSERT_EQ(restores.size(), 3);
  EXPECT_EQ(restores[1].time, get_map_time(7));
  EXPECT_EQ(restores[1].row.cap_units, 0);
  EXPECT_EQ(restores[2].node, AccessNodeId{2});
  EXPECT_EQ(restores[2].row.cap_units, 0);
}

TEST_F(Restores, FadeLowersTheModulationOnTheSameLinkUntilItEnds) {
  start_minimum();
  radio.cqis.fill(5);
  run_until(500ms);
  ASSERT_EQ(restores.size(), 1);
  EXPECT_EQ(restores[0].node, AccessNodeId{0});
  EXPECT_EQ(restores[0].row.cqi, 4);
  send_map(0, 6, {{make_restored_grant()}});
  renew_links({0}, 7, 20);
  EXPECT_EQ(restores.size(), 1);
  radio.cqis.fill(10);
  renew_links({0}, 21, 22);
  ASSERT_EQ(restores.size(), 2);
  EXPECT_EQ(restores[1].row.cap_units, 0);
}

TEST_F(Restores, ChangesBeamBeforeThePlannedOneLeaves) {
  radio.beam_end_epoch = 30;
  start_minimum();
  renew_links({0, 1, 2}, 6, 28);
  ASSERT_EQ(restores.size(), 1);
  EXPECT_EQ(restores[0].time, get_epoch_start(27));
  EXPECT_EQ(restores[0].node, AccessNodeId{0});
  EXPECT_EQ(restores[0].row.beam, 1);
}

TEST_F(Restores, IdleTerminalTakesOneUnitAfterALostLink) {
  admit_user();
  for (const int node_index : {0, 1}) send_map(node_index, 1, {{make_standby()}});
  renew_links({1}, 2, 3);
  run_until(320ms);
  EXPECT_THAT(restores.at(0).row, FieldsAre(user, 0, 9, 0, 1));
  send_map(1, 4, {{make_restored_grant()}});
  renew_links({1}, 5, 8);
  EXPECT_EQ(restores.size(), 1);
  run_until(810ms);
  EXPECT_EQ(restores.at(1).row.cap_units, 0);
}

TEST_F(Restores, FailureDuringAHandoverRetainsTheOldFloor) {
  start_minimum();
  renew_links({0, 2}, 6, 6);
  send_map(1, 6, {{make_grant({0, 10}, 3)}});
  renew_links({0, 2}, 7, 8);
  ASSERT_EQ(restores.size(), 1);
  EXPECT_EQ(restores[0].node, AccessNodeId{0});
  EXPECT_THAT(restores[0].row,
              FieldsAre(user, 0, granted_cqi, get_required_units(min_rate_bps, granted_cqi),
                        get_required_units(demand_bps, granted_cqi)));
}

TEST_F(Restores, MinimumThatOnlyBestEffortUnitsCarryRequestsAFloor) {
  start_minimum();
  send_map(1, 6, {{make_grant({0, 50})}});
  send_map(2, 6);
  renew_links({1, 2}, 7, 7);
  ASSERT_EQ(restores.size(), 1);
  EXPECT_EQ(restores[0].node, AccessNodeId{1});
  EXPECT_EQ(restores[0].row.floor_units, get_required_units(min_rate_bps, granted_cqi));
}

TEST_F(Restores, RequestMovesAtOnceWhenItsLinkIsRemoved) {
  admit_user({}, 0, other_user);
  start_minimum();
  send_map(1, 6);
  send_map(2, 6, {{{.user = other_user}}});
  send_map(1, 7);
  send_map(2, 7, {.removed_users = {user}});
  run_until(get_epoch_start(7));
  ASSERT_EQ(restores.size(), 2);
  EXPECT_EQ(restores[1].node, AccessNodeId{1});
}

TEST_F(Restores, StandbyWithAReservationEvictsOneWithout) {
  admit_user({.min_rate_bps = min_rate_bps, .max_links = 2}, demand_bps);
  send_map(0, 1, {{make_grant({0, 10}, 3)}});
  send_map(1, 1, {{make_standby()}});
  send_map(2, 1, {{make_standby(granted_cqi)}});
  renew_links({1, 2}, 2, 3);
  EXPECT_EQ(restores.at(0).node, AccessNodeId{2});
}

TEST_F(Restores, EvictedLinkWithAnOverdueMapIsReportedAsLost) {
  admit_user({.min_rate_bps = min_rate_bps, .max_links = 1}, demand_bps);
  send_map(0, 1, {{make_grant({0, 10}, 3)}});
  send_map(1, 3, {{make_grant({0, 50})}});
  renew_links({1}, 4, 4);
  EXPECT_THAT(reports.back().row.lost_nodes, testing::ElementsAre(AccessNodeId{0}));
}

class RestoresOfALargeHost : public GroupFixture {
 protected:
  static constexpr std::uint32_t user_count = 4000;

  RestoresOfALargeHost() : GroupFixture({.restore_leases = true}, user_count) {}
};

TEST_F(RestoresOfALargeHost, TerminalsWithoutALinkDoNotCountAgainstTheRateLimit) {
  constexpr std::uint32_t linked_count = 1000;
  std::vector<Grant> standbys(user_count);
  for (std::uint32_t index = 0; index < user_count; ++index) {
    standbys[index].user = to_id<UserId>(index);
    group.request_admission(standbys[index].user, {});
  }
  const auto first_blocked = standbys.begin() + linked_count;
  for (const int node_index : {0, 1}) send_map(node_index, 1, {{standbys.begin(), first_blocked}});
  send_map(2, 1, {{first_blocked, standbys.end()}});
  radio.cqis[2] = 0;
  renew_links({0, 1}, 2, 30);
  radio.cqis[0] = 0;
  renew_links({1}, 31, 31);
  EXPECT_EQ(restores.size(), linked_count);
}

TEST(TokenBucket, RefillsUpToItsCapacityAndKeepsTheReserve) {
  TokenBucket bucket(10, 1ms);
  EXPECT_FALSE(bucket.take_tokens(0s, 8, 3));
  EXPECT_TRUE(bucket.take_tokens(0s, 10));
  EXPECT_FALSE(bucket.take_tokens(1ms, 2));
  EXPECT_TRUE(bucket.take_tokens(2ms, 2));
  EXPECT_FALSE(bucket.take_tokens(1s, 11));
}

TEST_F(Restores, NewDemandWaitsForTheLeader) {
  admit_user({}, demand_bps);
  send_map(0, 1, {{make_standby()}});
  renew_links({0}, 2, 20);
  EXPECT_THAT(restores, IsEmpty());
}

}  // namespace
}  // namespace skylease::terminal
