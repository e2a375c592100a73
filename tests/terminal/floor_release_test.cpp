// When a terminal gives up a floor, and when it takes one back.
#include "core/timing.hpp"
#include "terminal/group_fixture.hpp"

namespace skylease::terminal {
namespace {

using testing::AnyOf;
using testing::Contains;
using testing::Each;
using testing::Not;
using enum ClaimKind;

constexpr std::uint32_t min_rate_bps = 256'000;

Grant make_contended_grant(Floor floor, GrantOrigin origin = GrantOrigin::plan) {
  Grant grant = make_floor_grant(floor, origin);
  grant.floor.contended = true;
  return grant;
}

/// All beams are full, and node 0 carries the minimum from epoch 1.
class FloorRelease : public GroupFixture {
 protected:
  FloorRelease() {
    rooms.fill(make_room(0));
    claim_outcome = ClaimOutcome::guaranteed;
    admit_user({.min_rate_bps = min_rate_bps});
    send_map(0, 1, {{make_contended_grant(floor)}});
  }

  const Floor floor = make_floor(min_rate_bps);
};

TEST_F(FloorRelease, NoticeRetainsAFloorThatWasReleasedForTheSameMap) {
  send_map(1, 1, {{make_contended_grant(floor, GrantOrigin::restore)}});
  run_until(get_epoch_start(1));
  ASSERT_THAT(std::exchange(claims, {}),
              testing::ElementsAre(IsClaim(0, replacement), IsClaim(1, release)));
  send_claim_reply(AccessNodeId{0}, {{user, ClaimOutcome::preempted, 0, 0}});
  run_until(get_epoch_start(1) + first_map_offset - 1ms);
  EXPECT_THAT(claims, Contains(IsClaim(1, minimum)));
}

TEST_F(FloorRelease, PendingChangeOfAWorkingFloorDoesNotKeepASecondOne) {
  Grant proposal = make_contended_grant(floor);
  proposal.floor.planned = make_floor(min_rate_bps, granted_cqi - 1);
  claim_outcome = ClaimOutcome::granted;
  send_map(0, 2, {{proposal}});
  run_until(get_epoch_start(2));
  ASSERT_THAT(claims, testing::ElementsAre(IsClaim(0, minimum)));
  claim_outcome = ClaimOutcome::guaranteed;
  send_map(0, 3);
  send_map(1, 3, {{make_contended_grant(floor, GrantOrigin::restore)}});
  run_until(get_epoch_start(3));
  EXPECT_THAT(claims, Contains(IsClaim(1, release)));
}

TEST_F(FloorRelease, SecondFloorStaysUntilTheFirstIsGuaranteed) {
  claim_outcome = ClaimOutcome::held;
  send_map(1, 1, {{make_contended_grant(floor, GrantOrigin::restore)}});
  renew_links({0, 1}, 2, 2);
  ASSERT_THAT(claims, testing::ElementsAre(IsClaim(0, replacement)));
  claim_outcome = ClaimOutcome::guaranteed;
  run_until(get_epoch_start(2));
  EXPECT_THAT(claims, testing::ElementsAre(IsClaim(0, replacement), IsClaim(0, replacement),
                                           IsClaim(1, release)));
}

TEST_F(FloorRelease, FloorWithANoticeStaysUntilAnotherIsGuaranteed) {
  claim_outcome = ClaimOutcome::granted;
  send_map(1, 1, {{make_contended_grant(floor, GrantOrigin::restore)}});
  run_until(get_epoch_start(1));
  send_claim_reply(AccessNodeId{0}, {{user, ClaimOutcome::preempted, 0, 0}});
  send_claim_reply(AccessNodeId{1}, {{user, ClaimOutcome::preempted, 1, 0}});
  rooms[2] = make_room(floor.unit_count);
  run_until(get_epoch_start(1) + first_map_offset - 1ms);
  ASSERT_THAT(claims, Contains(IsClaim(2, replacement)));
  EXPECT_THAT(claims, Each(Not(AnyOf(IsClaim(0, release), IsClaim(1, release)))));
}

TEST_F(FloorRelease, ContendedFloorStaysUntilAMapShowsBestEffortUnitsAsAFloor) {
  claim_outcome = ClaimOutcome::held;
  send_map(1, 1, {{make_grant({0, floor.unit_count})}});
  run_until(get_epoch_start(1) + first_map_offset);
  ASSERT_THAT(std::exchange(claims, {}), testing::ElementsAre(IsClaim(1, minimum)));
  send_map(0, 2);
  send_map(1, 2, {{make_floor_grant(floor, GrantOrigin::restore)}});
  run_until(get_epoch_start(2));
  EXPECT_THAT(claims, testing::ElementsAre(IsClaim(0, release)));
}

TEST_F(FloorRelease, CongestedHostKeepsASecondFloorWhileTheFirstMissesProbes) {
  renew_links({0}, 2, 2);
  context.now += 2 * epoch_duration;  // This stall makes the host congested.
  renew_links({0}, 3, 5);
  send_map(0, 6, {.probe_missed = true});
  send_map(1, 6, {{make_contended_grant(floor, GrantOrigin::restore)}});
  run_until(get_epoch_start(6) + first_map_offset);
  ASSERT_THAT(claims, Not(Contains(IsClaim(1, release))));
  renew_links({0, 1}, 7, 8);
  EXPECT_THAT(claims, Contains(IsClaim(1, release)));
}

using SecondFloor = GroupFixture;

TEST_F(SecondFloor, StaysUntilTheChannelOfItsFirstEpochIsKnown) {
  admit_user({.min_rate_bps = min_rate_bps});
  send_map(0, 1, {{make_floor_grant(make_floor(min_rate_bps))}});
  send_map(0, 2);
  send_map(1, 2, {{make_contended_grant(make_floor(min_rate_bps, granted_cqi - 1))}});
  run_until(get_epoch_start(2) - 1ms);
  radio.cqis.fill(granted_cqi - 1);
  run_until(get_epoch_start(2) + first_map_offset);
  EXPECT_THAT(claims, Not(Contains(IsClaim(1, release))));
}

using NoticeOnAFreeBeam = GroupFixture;

TEST_F(NoticeOnAFreeBeam, SearchClaimsOnAnotherNode) {
  admit_user({.min_rate_bps = min_rate_bps});
  radio.beam_end_epoch = 0;
  send_map(0, 1, {{make_floor_grant(make_floor(min_rate_bps, granted_cqi, 1))}});
  rooms[1] = make_room(units_per_beam);
  send_claim_reply(AccessNodeId{0}, {{user, ClaimOutcome::preempted, 0, 3}});
  renew_links({0}, 2, 2);
  run_until(get_epoch_start(2) + first_map_offset);
  EXPECT_THAT(claims, testing::ElementsAre(IsClaim(1, minimum)));
}

using LateNode = GroupFixture;

TEST_F(LateNode, FloorWithAnOverdueReleaseReplacesNoOtherFloor) {
  claim_outcome.reset();
  admit_user({.min_rate_bps = min_rate_bps});
  const Floor floor = make_floor(min_rate_bps);
  send_map(0, 1, {{make_floor_grant(floor)}});
  send_map(1, 1, {{make_floor_grant(floor, GrantOrigin::restore)}});
  run_until(get_epoch_start(1));
  ASSERT_THAT(std::exchange(claims, {}), testing::ElementsAre(IsClaim(1, release)));
  // The leader moves the floor to node 1, where the release still waits.
  send_map(0, 2, {{make_floor_grant(floor, GrantOrigin::restore)}});
  send_map(1, 2, {{make_floor_grant(floor)}});
  renew_links({0, 1}, 3, 5);
  EXPECT_THAT(claims, Not(Contains(IsClaim(0, release))));
}

TEST_F(LateNode, OverdueReleaseOfANeededFloorIsCancelled) {
  claim_outcome.reset();
  admit_user({.min_rate_bps = min_rate_bps});
  const Floor floor = make_floor(min_rate_bps);
  send_map(0, 1, {{make_floor_grant(floor)}});
  send_map(1, 1, {{make_floor_grant(floor, GrantOrigin::restore)}});
  send_map(0, 2, {{make_floor_grant(floor, GrantOrigin::plan, FloorKind::offered)}});
  send_map(1, 2);
  ASSERT_THAT(claims, Contains(IsClaim(1, release)));
  renew_links({0, 1}, 3, 3);
  EXPECT_THAT(claims, Contains(IsClaim(1, minimum)));
}

struct SuspectedNode : GroupFixture, testing::WithParamInterface<GrantOrigin> {};

TEST_P(SuspectedNode, UnitsOnAnotherNodeAreRetainedWithoutASearch) {
  radio.cqis.fill(granted_cqi);
  // A search prefers beam 1, where the link has no units for the next map.
  radio.beam_end_epoch = 6;
  admit_user({.min_rate_bps = min_rate_bps});
  const Floor floor = make_floor(min_rate_bps);
  Grant grant = make_grant({0, floor.unit_count});
  grant.origin = GetParam();
  send_map(0, 1, {{make_floor_grant(make_floor(min_rate_bps, granted_cqi, 1))}});
  send_map(1, 1, {{grant}});
  send_map(0, 2, {.probe_missed = true});
  send_map(1, 2);
  run_until(get_epoch_start(2));
  ASSERT_FALSE(claims.empty());
  EXPECT_THAT(claims.front(), IsClaim(1, minimum));
  EXPECT_EQ(claims.front().row.floor, floor);
}

INSTANTIATE_TEST_SUITE_P(Origins, SuspectedNode,
                         testing::Values(GrantOrigin::protection, GrantOrigin::plan));

using SplitMinimum = GroupFixture;

TEST_F(SplitMinimum, NoPartShrinksForAModulationWhoseClaimCanBeLost) {
  claim_outcome.reset();
  admit_user({.min_rate_bps = min_rate_bps});
  // At CQI 9, these rates round up to 5 and 4 units, of which one is surplus.
  send_map(0, 1, {{make_contended_grant({0, 4, 17})}});
  send_map(1, 1, {{make_contended_grant({0, 4, 15})}});
  run_until(get_epoch_start(1) + 10ms);
  ASSERT_THAT(claims, testing::UnorderedElementsAre(IsClaim(0, minimum), IsClaim(1, minimum)));
  for (const AccessNodeId node : {AccessNodeId{0}, AccessNodeId{1}})
    send_claim_reply(node, {{user, ClaimOutcome::held}});
  run_until(get_epoch_start(1) + 20ms);
  EXPECT_THAT(claims.back(), IsClaim(1, minimum));
  EXPECT_EQ(claims.back().row.floor, (Floor{0, 9, 3}));
}

using HigherMinimum = GroupFixture;

TEST_F(HigherMinimum, OldFloorStaysUntilItsSuccessorStarts) {
  radio.beam_end_epoch = 0;
  rooms[0] = make_room(0);
  rooms[1] = make_room(units_per_beam);
  admit_user({.min_rate_bps = min_rate_bps, .max_links = 1});
  send_map(0, 1, {{make_contended_grant(make_floor(min_rate_bps, granted_cqi, 1))}});
  const ServiceTerms terms{.min_rate_bps = 2 * min_rate_bps, .max_links = 1};
  group.request_admission(user, terms);
  renew_links({0}, 2, 12);
  claims.clear();
  send_answer({.user = user, .sequence = 2, .terms = terms});
  renew_links({0}, 13, 15);
  ASSERT_THAT(claims, Contains(IsClaim(1, replacement)));
  EXPECT_THAT(claims, Not(Contains(IsClaim(0, release))));
}

using SingleLink = GroupFixture;

TEST_F(SingleLink, NoticeDoesNotReleaseASuccessorThatAwaitsTheLinkSlot) {
  const Floor floor = make_floor(min_rate_bps);
  rooms.fill(make_room(0));
  admit_user({.min_rate_bps = min_rate_bps, .max_links = 1});
  send_map(0, 1, {{make_floor_grant(floor)}});
  // The leader moves the floor to node 1.
  send_map(0, 2);
  send_map(1, 2, {{make_floor_grant(floor)}});
  send_map(0, 3, {{make_floor_grant(floor, GrantOrigin::restore)}});
  send_map(1, 3);
  run_until(get_epoch_start(3));
  ASSERT_THAT(std::exchange(claims, {}), Contains(IsClaim(0, release)));
  rooms[2] = make_room(0, floor.unit_count);
  send_claim_reply(AccessNodeId{1}, {{user, ClaimOutcome::preempted, 0, 2}});
  run_until(get_epoch_start(3) + first_map_offset - 1ms);
  EXPECT_THAT(claims, Not(Contains(IsClaim(1, release))));
}

TEST_F(SingleLink, FirstUnitDoesNotEvictARenewedFloorOfASuspectedNode) {
  admit_user({.min_rate_bps = min_rate_bps, .max_links = 1});
  send_map(0, 1, {.grants = {make_floor_grant(make_floor(min_rate_bps))}, .gateway_overdue = true});
  send_map(1, 2,
           {{make_floor_grant({0, granted_cqi, 1}, GrantOrigin::restore, FloorKind::first_unit)}});
  EXPECT_EQ(group.get_links(user).at(0).node, AccessNodeId{0});
}

TEST_F(SingleLink, FirstUnitDoesNotEvictAnUnexpiredFloorOfASilentNode) {
  admit_user({.min_rate_bps = min_rate_bps, .max_links = 1});
  send_map(0, 1, {{make_floor_grant(make_floor(min_rate_bps))}});
  send_map(1, 3,
           {{make_floor_grant({0, granted_cqi, 1}, GrantOrigin::restore, FloorKind::first_unit)}});
  EXPECT_EQ(group.get_links(user).at(0).node, AccessNodeId{0});
}

using PendingClaims = GroupFixture;

TEST_F(PendingClaims, MapThatPrecedesTwoClaimsShowsNeither) {
  const Floor part = make_floor(min_rate_bps / 2);
  const Terminal terminal{.user = user, .links = {{.grant = make_floor_grant(part), .held = true}}};
  HostClock clock(context);
  ReviewQueue reviews({0, 1}, context.now);
  const TerminalTable terminals({0, 1}, 1, radio, reviews);
  const NodeTable nodes(network);
  const CongestionMonitor congestion(clock, {});
  const MessageSender sender(context, to_address(TerminalHostId{0}));
  RoomCache room_cache(clock);
  ClaimSender claim_sender(clock, terminals, nodes, reviews, congestion, sender, room_cache);
  for (const Floor claimed : {make_floor(min_rate_bps), part}) {
    claim_sender.send_claim(terminal, AccessNodeId{0},
                            {.kind = minimum, .floor = claimed, .cap_units = claimed.unit_count});
  }
  EXPECT_NE(claim_sender.update_state(terminal).find_claim(AccessNodeId{0}), nullptr);
}

}  // namespace
}  // namespace skylease::terminal
