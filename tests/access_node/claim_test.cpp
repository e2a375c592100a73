#include <gtest/gtest-spi.h>

#include "access_node/node_fixture.hpp"
#include "core/timing.hpp"
#include "radio/link_budget.hpp"

namespace skylease {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using enum ClaimOutcome;

constexpr int other_host_user = 5000;
constexpr NodeAddress first_host{Role::terminal_host, 0};

MATCHER_P2(IsResult, user, outcome, "") {
  return arg.user == to_id<UserId>(user) && arg.outcome == outcome;
}

Claim make_preempting_claim(int user, int floor_units, ClaimKind kind = ClaimKind::minimum) {
  Claim claim = make_claim(user, floor_units, floor_units);
  claim.kind = kind;
  claim.preemption_delay_epochs = 1;
  return claim;
}

/// User 0 has a standby, and the best-effort lease of user 1 fills beam 0.
class ClaimTest : public AccessNodeTest {
 protected:
  ClaimTest() {
    open_session(leader);
    send_plan(leader, {make_lease(0, 0, 0), make_lease(1, 0, 10'000)});
    run_for(100ms);
  }

  void expect_unauthorized(const Claim& claim, const std::optional<AdmissionToken>& token) {
    send_claim(claim, token);
    run_for(100ms);
    EXPECT_THAT(take_results(), ElementsAre(ClaimResult{claim.user, unauthorized}));
    EXPECT_EQ(get_metric("restores"), 0);
  }
};

TEST_F(ClaimTest, IsServedFromTheNextMapAndCanBeReleased) {
  run_for(50ms);
  send_claim(make_claim(0, 30, 30));
  EXPECT_THAT(take_results(), ElementsAre(IsResult(0, granted)));
  run_for(50ms);
  EXPECT_EQ(get_units(0), 30);
  EXPECT_EQ(get_grant(0).origin, GrantOrigin::restore);
  send_claim(make_release(0), std::nullopt);
  run_for(100ms);
  EXPECT_EQ(get_units(0), 0);
}

TEST_F(ClaimTest, ShareThatEqualsItsLeaseNeedsNoPlanForItsAdoption) {
  send_claim(make_claim(1, 0, 10'000));
  run_for(200ms);
  EXPECT_EQ(get_grant(1).origin, GrantOrigin::restore);
  run_for(1s);
  EXPECT_EQ(get_grant(1).origin, GrantOrigin::plan);
}

TEST_F(ClaimTest, IsGrantedUnderTheNewTermAfterAFence) {
  open_session(successor);
  send_claim(make_claim(0, 30, 30));
  run_for(100ms);
  EXPECT_EQ(get_units(0), 30);
  EXPECT_EQ(hosts[0].maps.back().terms(0).term(), 2);
}

TEST_F(ClaimTest, ExpiredTokenGetsOnlySpareUnitsWhileNoLeaderAnswers) {
  const Claim claim = make_claim(0, 6000, 6000);
  AdmissionToken token = make_token(claim.user);
  token.expiry_epoch = get_epoch(true_time);
  token = sign_token(token_key, token);
  expect_unauthorized(claim, token);
  run_for(900ms);
  expect_unauthorized(claim, sign_token(TokenKey{9}, token));
  send_claim(claim, token);
  EXPECT_THAT(take_results(), ElementsAre(IsResult(0, granted)));
  run_for(300ms);
  EXPECT_EQ(get_units(0), 6000);

  // With a valid token, user 0 would outrank user 2.
  Claim later_claim = make_claim(2, 6000, 6000);
  later_claim.preemption_delay_epochs = 0;
  send_claim(later_claim);
  run_for(900ms);
  EXPECT_EQ(get_units(2), 6000);
}

TEST_F(ClaimTest, FloorNeedsAValidTokenOfItsUser) {
  const Claim claim = make_claim(0, 30, 30);
  AdmissionToken token = make_token(claim.user);
  expect_unauthorized(claim, std::nullopt);
  expect_unauthorized(claim, make_token(UserId{2}));
  expect_unauthorized(claim, sign_token(TokenKey{9}, token));
  ++token.priority;
  expect_unauthorized(claim, token);
  token.expiry_epoch = get_epoch(true_time) + 1;
  expect_unauthorized(claim, sign_token(token_key, token));
  EXPECT_EQ(get_metric("refused_restores_total"), 5);

  token.expiry_epoch = get_epoch(true_time) + 2;
  send_claim(claim, sign_token(token_key, token));
  EXPECT_THAT(take_results(), ElementsAre(IsResult(0, granted)));
}

TEST_F(ClaimTest, KnownIssueTokenOutlastsItsUsersRemoval) {
  const AdmissionToken token = make_token(UserId{0});
  send_plan(leader, {}, {0});
  run_for(5s);
  send_claim(make_claim(0, 30, 30), token);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(take_results(), ElementsAre(IsResult(0, unauthorized))),
                          "take_results");
}

TEST_F(ClaimTest, FloorIsLimitedToTheAdmittedRate) {
  AdmissionToken token = make_token(UserId{0});
  token.min_rate_bps = 30 * get_unit_rate_bps(10);
  token = sign_token(token_key, token);
  expect_unauthorized(make_claim(0, 31, 31), token);
  expect_unauthorized(make_preempting_claim(0, 2, ClaimKind::first_unit), token);
  Claim claim = make_claim(0, static_cast<int>(get_required_units(token.min_rate_bps, 5)), 500);
  claim.floor.cqi = 5;
  send_claim(claim, token);
  run_for(100ms);
  EXPECT_EQ(get_grant(0).get_floor(), claim.floor);
}

TEST_F(ClaimTest, ShareNeedsALeaseOrAToken) {
  send_plan(leader, {}, {1});
  expect_unauthorized(make_claim(2, 0, 30), std::nullopt);
  send_claim(make_claim(0, 0, 30), std::nullopt);
  send_claim(make_claim(2, 0, 40));
  run_for(100ms);
  EXPECT_EQ(get_units(0), 30);
  EXPECT_EQ(get_units(2), 40);
}

TEST_F(ClaimTest, ShareSurvivesARewriteOfTheStandbyAndEndsWithPlannedUnits) {
  send_claim(make_claim(0, 0, 30));
  send_plan(leader, {make_lease(0, 0, 0, 1)});
  run_for(share_report_delay_epochs * epoch_duration);
  EXPECT_EQ(get_grant(0).origin, GrantOrigin::restore);
  EXPECT_EQ(leader.claim_reports.at(0), make_lease(0, 0, 30));
  send_plan(leader, {make_lease(0, 0, 60)});
  run_for(100ms);
  EXPECT_EQ(get_grant(0).origin, GrantOrigin::plan);
  EXPECT_EQ(get_units(0), 60);
}

TEST_F(ClaimTest, NewSessionGetsUnadoptedClaimsWithItsLeases) {
  send_claim(make_claim(0, 30, 30));
  run_for(500ms);
  for (Term term = 2; term < 2 + claim_report_interval_epochs; ++term) {
    successor.term = term;
    open_session(successor);
    EXPECT_THAT(successor.claim_reports, testing::ElementsAre(make_lease(0, 30, 30)));
    run_for(epoch_duration);
  }
}

TEST_F(ClaimTest, LowerModulationThatDoesNotFitKeepsTheHeldFloor) {
  send_plan(leader, {make_lease(1, 200, 10'000)});
  run_for(100ms);
  send_claim(make_claim(1, 200, 10'000));
  run_for(100ms);
  const Floor held_floor = get_grant(1).get_floor();
  take_results();
  send_claim(make_claim(0, units_per_beam - 300, units_per_beam - 300));
  Claim claim = make_claim(1, 400, 400);
  --claim.floor.cqi;
  send_claim(claim);
  EXPECT_THAT(take_results(), ElementsAre(IsResult(0, granted), IsResult(1, full)));
  run_for(500ms);
  EXPECT_EQ(get_grant(1).get_floor(), held_floor);
  EXPECT_EQ(get_units(0), units_per_beam - 300);
}

TEST_F(ClaimTest, NeedsTheUsersOwnHost) {
  deliver_message({Role::terminal_host, 1},
                  make_claim_request(make_claim(0, 30, 30), make_token(UserId{0})));
  run_for(100ms);
  EXPECT_EQ(get_metric("malformed_messages_total"), 1);
  EXPECT_EQ(get_units(0), 0);
}

TEST_F(ClaimTest, NeedsATermOfItsRegionInThisIncarnation) {
  Claim claim = make_claim(0, 30, 30);
  claim.region = neighbour.region;
  expect_unauthorized(claim, make_token(claim.user));
  open_session(neighbour);
  restart_node();
  run_for(1500ms);
  expect_unauthorized(claim, make_token(claim.user));
  open_session(neighbour);
  send_claim(claim);
  run_for(100ms);
  EXPECT_EQ(get_units(0), 30);
}

TEST_F(ClaimTest, IsGrantedWithoutATermIfNoLeaderAnswers) {
  open_session(successor);
  restart_node();
  run_for(1500ms);
  const Claim claim = make_claim(0, 30, 30);
  wire::Message request = make_claim_request(claim, std::nullopt);
  request.mutable_claim_request()->clear_claims();
  request.mutable_claim_request()->add_regions(to_index(claim.region));
  deliver_message(first_host, request);
  run_for(600ms);
  expect_unauthorized(claim, make_token(claim.user));
  run_for(100ms);
  expect_unauthorized(claim, std::nullopt);
  send_claim(claim);
  run_for(200ms);
  EXPECT_EQ(get_units(0), 30);
  EXPECT_EQ(hosts[0].maps.back().terms(0).term(), 0);

  // The claim confirms no term, so a deposed leader's fence is still rejected.
  leader.rejections.clear();
  send_fence(leader);
  ASSERT_THAT(leader.rejections, testing::SizeIs(1));
  EXPECT_EQ(leader.rejections[0].reason(), wire::Rejection::WRONG_INCARNATION);
  open_session(successor);
  run_for(200ms);
  EXPECT_EQ(get_units(0), 30);
  EXPECT_EQ(hosts[0].maps.back().terms(0).term(), successor.term);
  EXPECT_THAT(successor.claim_reports, testing::Not(testing::IsEmpty()));
}

TEST_F(ClaimTest, ReplayedClaimDoesNotUndoALaterRelease) {
  const wire::Message request = make_claim_request(make_claim(0, 30, 30), make_token(UserId{0}));
  deliver_message(first_host, request);
  run_for(100ms);
  ASSERT_EQ(get_units(0), 30);
  send_claim(make_release(0));
  deliver_message(first_host, request);
  run_for(100ms);
  EXPECT_EQ(get_units(0), 0);
}

TEST_F(ClaimTest, OldAndFutureRequestsAreIgnoredAndBlockNoLaterOne) {
  wire::Message request = make_claim_request(make_claim(0, 30, 30), make_token(UserId{0}));
  for (const Duration age : {1200ms, -1200ms, 500ms}) {
    request.mutable_claim_request()->set_sent_us((true_time - age).count());
    deliver_message(first_host, request);
    run_for(100ms);
    EXPECT_EQ(get_units(0), age == 500ms ? 30 : 0);
  }
}

TEST_F(ClaimTest, ClaimBehindABacklogIsAppliedWithoutAReply) {
  context.input_delay = 2 * room_lifetime;
  send_claim(make_claim(0, 30, 30));
  run_for(100ms);
  EXPECT_THAT(select_messages(wire::Message::kClaimReply), IsEmpty());
  EXPECT_EQ(get_units(0), 30);
}

TEST_F(ClaimTest, RefusalKeepsTheHeldFloorAndStatesTheRoom) {
  send_claim(make_claim(2, 9000, 9000));
  send_claim(make_claim(0, 500, 500));
  run_for(100ms);
  take_results();
  messages.clear();
  send_claim(make_claim(0, 1001, 1001));
  run_for(100ms);
  EXPECT_THAT(take_results(), ElementsAre(IsResult(0, full)));
  EXPECT_EQ(get_units(0), 500);
  const wire::BeamRoom room =
      select_messages(wire::Message::kClaimReply).at(0).message.claim_reply().rooms().at(0);
  EXPECT_EQ(room.free_units(), 500);
  const RankedUnits lowest = decode_rows<RankedUnits>(room.lowest_ranks()).value().at(0);
  EXPECT_EQ(lowest.rank.user, UserId{2});
  EXPECT_EQ(lowest.unit_count, 9000);
}

TEST_F(ClaimTest, LaterAdmissionTakesNoUnitFromAnEarlierOne) {
  open_session(neighbour);
  send_claim(make_claim(3, 6000, 6000));
  AdmissionToken token = make_token(UserId{2});
  ++token.admission_epoch;
  send_plan(neighbour, {make_lease(2, 6000, 6000)});
  send_claim(make_preempting_claim(2, 6000), sign_token(token_key, token));
  EXPECT_THAT(take_results(), ElementsAre(IsResult(3, granted), IsResult(2, full)));
  for (int count = 0; count < 10; ++count) {
    run_for(100ms);
    ASSERT_EQ(get_units(3), 6000);
  }
}

TEST_F(ClaimTest, PreemptsAFloorOfAnotherRegionInTheThirdMapAfterANotice) {
  open_session(neighbour);
  send_plan(neighbour, {make_lease(other_host_user, 6000, 6000)});
  run_for(100ms);
  send_claim(make_preempting_claim(0, 6000));
  EXPECT_THAT(take_results(), ElementsAre(IsResult(0, granted), ClaimResult{UserId{other_host_user},
                                                                            preempted, 4000, 2}));
  for (const int expected_units : {6000, 6000, 4000}) {
    run_for(100ms);
    EXPECT_EQ(get_units(other_host_user), expected_units);
    EXPECT_EQ(get_grant(other_host_user).floor.preempted, expected_units < 6000);
  }
  EXPECT_EQ(get_units(0), 6000);
}

TEST_F(ClaimTest, FirstUnitsPreemptOnlyTheLowestRankOfAFullBeam) {
  send_claim(make_claim(2, 4000, 4000));
  send_claim(make_claim(3, 6000, 6000));
  run_for(100ms);
  for (int user = 10; user < 40; ++user)
    send_claim(make_preempting_claim(user, 1, ClaimKind::first_unit));
  run_for(100ms);
  for (int user = 10; user < 40; ++user) EXPECT_EQ(get_units(user), 1);
  EXPECT_EQ(get_units(2), 4000);
  EXPECT_EQ(get_units(3), 6000 - 30);
  for (int user = 10; user < 40; ++user) send_claim(make_release(user));
  send_claim(make_claim(3, 6000, 6000));
  run_for(100ms);
  EXPECT_EQ(get_units(3), 6000);
}

TEST_F(ClaimTest, FirstUnitPrecedesTheTurnsOfShares) {
  send_claim(make_claim(2, 9900, 9900));
  for (int user = 10; user < 510; ++user) send_claim(make_claim(user, 0, 1));
  run_for(600ms);
  send_claim(make_preempting_claim(0, 1, ClaimKind::first_unit));
  run_for(100ms);
  EXPECT_EQ(get_units(0), 1);
  EXPECT_EQ(get_units(2), 9900);
}

TEST_F(ClaimTest, FloorOfASilentHostYieldsToALowerRank) {
  send_claim(make_claim(0, 6000, 6000));
  run_for(100ms);
  radio_loss = 1;
  take_results();
  run_for((host_silence_epochs - 1) * epoch_duration);
  send_claim(make_preempting_claim(other_host_user, 6000));
  EXPECT_THAT(take_results(), ElementsAre(IsResult(other_host_user, full)));
  run_for(2 * epoch_duration);
  send_claim(make_preempting_claim(other_host_user, 6000));
  EXPECT_THAT(take_results(),
              ElementsAre(IsResult(other_host_user, granted), IsResult(0, preempted)));
}

TEST_F(ClaimTest, SilentHostLosesItsClaimsAndKeepsItsLeases) {
  send_plan(leader, {make_lease(0, 30, 30)}, {1});
  for (const Claim& claim : {make_claim(0, 30, 30), make_claim(2, 30, 30), make_claim(3, 0, 30)})
    send_claim(claim);
  run_for(100ms);
  ASSERT_EQ(get_metric("links"), 3);
  radio_loss = 1;
  run_for((2 * host_silence_epochs + 2) * epoch_duration);
  EXPECT_EQ(get_metric("links"), 1);
  radio_loss = 0;
  run_for(1s);
  EXPECT_EQ(get_units(0), 30);
  EXPECT_EQ(get_grant(0).floor.kind, FloorKind::confirmed);
  EXPECT_THAT(leader.rejections, IsEmpty());
}

TEST_F(ClaimTest, UnitsOfTheLastMapAreHeldAtOnceAgainstALowerRequest) {
  send_claim(make_claim(2, units_per_beam, units_per_beam));
  send_claim(make_claim(1, 30, 30));
  EXPECT_THAT(take_results(),
              ElementsAre(IsResult(2, granted), IsResult(1, held), IsResult(2, full)));
  run_for(100ms);
  EXPECT_EQ(get_grant(1).floor.unit_count, 30);
}

TEST_F(ClaimTest, ReplacementIsGuaranteedUnlessItsUnitsAreInQuarantine) {
  constexpr int unit_count = units_per_beam * 2 / 3;
  Claim claim = make_claim(2, unit_count, unit_count);
  claim.kind = ClaimKind::replacement;
  send_claim(claim);
  EXPECT_THAT(take_results(), ElementsAre(IsResult(2, guaranteed)));
  run_for(100ms);
  EXPECT_EQ(get_units(2), unit_count);
  send_claim(make_release(2));
  claim.user = UserId{3};
  send_claim(claim);
  EXPECT_THAT(take_results(), ElementsAre(IsResult(3, granted)));
}

/// User 3 holds all of beam 5, which is contended.
class FullBeamTest : public ClaimTest {
 protected:
  FullBeamTest() {
    send_claim(held_claim);
    run_for(500ms);
    take_results();
    held_claim.kind = ClaimKind::replacement;
    preempting_claim.preemption_delay_epochs = 1;
  }

  Claim held_claim = make_claim(3, units_per_beam, units_per_beam, 5);
  Claim preempting_claim = make_claim(2, 30, 30, 5);
};

TEST_F(FullBeamTest, GuaranteeProtectsAHeldFloorForOneMap) {
  send_claim(held_claim);
  send_claim(preempting_claim);
  EXPECT_THAT(take_results(), ElementsAre(IsResult(3, guaranteed), IsResult(2, full)));
  run_for(100ms);
  send_claim(preempting_claim);
  EXPECT_THAT(take_results(), ElementsAre(IsResult(2, granted), IsResult(3, preempted)));
}

TEST_F(FullBeamTest, FloorWithANoticeGetsNoGuarantee) {
  send_claim(preempting_claim);
  take_results();
  send_claim(held_claim);
  EXPECT_THAT(take_results(), ElementsAre(IsResult(3, held), IsResult(3, preempted)));
}

TEST_F(FullBeamTest, FirstUnitDoesNotReplaceAFloorThatWorks) {
  Claim claim = make_claim(3, 1, 1, 5);
  claim.kind = ClaimKind::first_unit;
  send_claim(claim);
  run_for(100ms);
  EXPECT_EQ(get_units(3), units_per_beam);
}

TEST_F(FullBeamTest, MapsLeaveAtTheLongestLead) {
  const wire::GrantMap& map = hosts[0].maps.back();
  EXPECT_NEAR((get_epoch_start(map.epoch()) - Time{map.sent_us()}) / 1.0ms, max_map_lead / 1ms, 1);
}

TEST_F(ClaimTest, EmptyBeamWithAWaiterIsContendedFromItsFirstFloor) {
  wire::Message request = make_claim_request(make_release(2), std::nullopt);
  request.mutable_claim_request()->set_waiting_beam_mask(1U << 5);
  deliver_message(first_host, request);
  run_for(100ms);
  send_claim(make_claim(2, 30, 30, 5));
  run_for(100ms);
  EXPECT_EQ(get_grant(2).renewal_epochs, 1);
}

}  // namespace
}  // namespace skylease
