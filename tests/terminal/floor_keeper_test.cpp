#include "core/timing.hpp"
#include "terminal/group_fixture.hpp"

namespace skylease::terminal {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using enum ClaimKind;

constexpr std::uint32_t min_rate_bps = 256'000;
constexpr std::uint32_t demand_bps = 1'000'000;
constexpr Cqi channel_cqi = 10;

class Floors : public GroupFixture {
 protected:
  /// Runs until the map of epoch 5. Node 0 carries the minimum and node 1 has a standby.
  void start_minimum() {
    group.request_admission(user, {.min_rate_bps = min_rate_bps});
    group.set_demand(user, demand_bps);
    send_map(0, 1, {{planned_grant}});
    send_answer({.user = user, .sequence = 1, .terms = {min_rate_bps}});
    send_map(1, 1, {{make_standby(granted_cqi)}});
    renew_links({0, 1}, 2, 5);
    ASSERT_THAT(claims, IsEmpty());
  }

  Grant make_last_claims_grant() const {
    return make_claimed_grant(claims.at(claims.size() - 1).row);
  }
  void run_reviews() { run_until(context.now + TimerWheel::tick_duration); }
  AdmissionEvent get_last_event() const { return context.admissions.back().event; }

  Floor planned_floor = make_floor(min_rate_bps);
  Floor claimed_floor = make_floor(min_rate_bps, channel_cqi);
  Grant planned_grant = make_floor_grant(planned_floor);
};

TEST_F(Floors, OfferedFloorIsConfirmedOnce) {
  admit_user({.min_rate_bps = min_rate_bps});
  send_map(0, 1, {{make_floor_grant(planned_floor, GrantOrigin::plan, FloorKind::offered)}});
  send_map(0, 2, {{planned_grant}});
  renew_links({0}, 3, 30);
  ASSERT_THAT(claims, ElementsAre(IsClaim(0, minimum)));
  EXPECT_EQ(claims[0].row.floor, planned_floor);
  EXPECT_FALSE(claims[0].row.preemption_delay_epochs);
  EXPECT_THAT(reports, IsEmpty());
}

TEST_F(Floors, OfferForAnEarlierHigherMinimumIsClaimedWithinTheToken) {
  admit_user({.min_rate_bps = min_rate_bps});
  const Floor offer = make_floor(4 * min_rate_bps);
  send_map(0, 1, {{make_floor_grant(offer, GrantOrigin::plan, FloorKind::offered)}});
  renew_links({0}, 2, 3);
  ASSERT_THAT(claims, testing::Not(IsEmpty()));
  for (const auto& claim : claims) EXPECT_EQ(claim.row.floor, make_floor(min_rate_bps));
}

TEST_F(Floors, AcceptsOnlyAProposalThatWorksAndCarriesTheMinimum) {
  start_minimum();
  const Floor working_proposal = make_floor(min_rate_bps, 5, 1);
  Grant grant = make_floor_grant(planned_floor, GrantOrigin::restore);
  Epoch epoch = 5;
  for (const Floor proposal : {make_floor(min_rate_bps, channel_cqi + 1),
                               make_floor(min_rate_bps / 2), working_proposal}) {
    grant.floor.planned = proposal;
    send_map(0, ++epoch, {{grant}});
    send_map(1, epoch);
  }
  run_reviews();
  ASSERT_THAT(claims, ElementsAre(IsClaim(0, minimum)));
  EXPECT_EQ(claims[0].row.floor, working_proposal);
}

TEST_F(Floors, FirstMissingMapClaimsOnTheReservedStandby) {
  admit_user({.min_rate_bps = min_rate_bps}, demand_bps);
  send_map(0, 1, {{planned_grant}});
  send_map(1, 1, {{make_standby()}});
  send_map(2, 1, {{make_standby(granted_cqi)}});
  renew_links({0, 1, 2}, 2, 5);
  renew_links({1, 2}, 6, 7);
  ASSERT_THAT(claims, ElementsAre(IsClaim(2, minimum)));
  EXPECT_EQ(claims[0].time, get_epoch_start(6) + 20ms);
  EXPECT_EQ(claims[0].row,
            (Claim{user, {}, minimum, claimed_floor, get_beam_units(demand_bps, channel_cqi, {})}));
}

TEST_F(Floors, MapThatIsLateByJitterStartsNoClaim) {
  start_minimum();
  renew_links({1}, 6, 6);
  run_until(615ms);
  renew_links({0}, 6, 6);
  renew_links({0, 1}, 7, 9);
  EXPECT_THAT(claims, IsEmpty());
}

TEST_F(Floors, OverdueGatewayStartsAClaimAndKeepsTheLink) {
  start_minimum();
  send_map(0, 6, {.gateway_overdue = true});
  run_until(580ms);
  EXPECT_THAT(claims, ElementsAre(IsClaim(1, minimum)));
  EXPECT_THAT(context.links, IsEmpty());
}

TEST_F(Floors, MissedProbeMovesOnlyMinimums) {
  admit_user({}, demand_bps, other_user);
  start_minimum();
  send_map(1, 6, {{{.user = other_user}}});
  send_map(0, 6, {.grants = {make_grant({10, 5}, 1, other_user)}, .probe_missed = true});
  run_until(590ms);
  ASSERT_THAT(claims, ElementsAre(IsClaim(1, minimum)));
  EXPECT_EQ(claims[0].row.user, user);
}

TEST_F(Floors, SuspicionPreemptsNothing) {
  start_minimum();
  rooms[1] = make_room(0, 100);
  claim_outcome = ClaimOutcome::full;
  for (Epoch epoch = 6; epoch < 12; ++epoch) {
    send_map(0, epoch, {.probe_missed = true});
    send_map(1, epoch);
  }
  ASSERT_FALSE(claims.empty());
  for (const auto& sent : claims) EXPECT_FALSE(sent.row.preemption_delay_epochs);
  EXPECT_EQ(get_last_event(), AdmissionEvent::admitted);
}

TEST_F(Floors, RepeatsAClaimWithoutAResultAndChangesTheNodeAfterARefusal) {
  start_minimum();
  claim_outcome.reset();
  renew_links({1}, 6, 7);
  ASSERT_THAT(claims, ElementsAre(IsClaim(1, minimum), IsClaim(1, minimum), IsClaim(1, minimum)));
  EXPECT_EQ(claims[1].time - claims[0].time, claim_result_timeout);
  EXPECT_EQ(claims[2].time, claims[1].time) << "a claim is sent twice after a loss";
  claims.clear();
  rooms[1] = make_room(0);
  rooms[3] = make_room(500);
  claim_outcome = ClaimOutcome::granted;
  send_claim_reply(AccessNodeId{1}, {{user, ClaimOutcome::full}});
  renew_links({1}, 8, 8);
  EXPECT_THAT(claims, ElementsAre(IsClaim(3, minimum), IsClaim(3, minimum)));
}

TEST_F(Floors, ClaimMovesIfItsNodeFailsBeforeTheGrant) {
  start_minimum();
  rooms[2] = make_room(500);
  renew_links({1}, 6, 6);
  run_until(800ms);
  EXPECT_THAT(claims, ElementsAre(IsClaim(1, minimum), IsClaim(2, minimum)));
}

TEST_F(Floors, CongestedHostReplacesTheSilentLinkOfAMinimum) {
  start_minimum();
  context.now = 620ms;
  renew_links({1}, 6, 10);
  EXPECT_THAT(context.links, IsEmpty());
  EXPECT_THAT(claims, ElementsAre(IsClaim(1, minimum)));
}

TEST_F(Floors, ServedClaimNeedsNoRefreshAndIsStillReported) {
  start_minimum();
  send_map(0, 6, {.no_gateway = true});
  send_map(1, 6);
  run_until(580ms);
  send_map(1, 7, {{make_last_claims_grant()}});
  run_reviews();
  send_map(0, 8, {.removed_users = {user}, .no_gateway = true});
  renew_links({1}, 8, 400);
  EXPECT_THAT(claims, ElementsAre(IsClaim(1, minimum), IsClaim(0, release)));
  EXPECT_TRUE(reports.back().row.underserved);
  EXPECT_EQ(group.get_metrics().at("min_rate_users_served"), 1);
}

TEST_F(Floors, ReleaseFollowsAFalseAlarmAndRepeatsUntilItTakesEffect) {
  start_minimum();
  renew_links({1}, 6, 6);
  run_until(630ms);
  send_map(1, 7, {{make_last_claims_grant()}});
  send_map(0, 7);
  renew_links({0, 1}, 8, 18);
  send_map(1, 19, {{make_standby()}});
  send_map(0, 19);
  renew_links({0, 1}, 20, 40);
  ASSERT_THAT(claims, ElementsAre(IsClaim(1, minimum), IsClaim(1, release), IsClaim(1, release)));
  EXPECT_EQ(claims[1].time, 680ms + suspicion_duration);
}

TEST_F(Floors, HandoverReleasesTheOldFloorOnlyAfterAMapConfirmsTheNewOne) {
  start_minimum();
  send_map(0, 6, {{make_floor_grant(planned_floor, GrantOrigin::restore)}});
  send_map(1, 6, {{make_floor_grant(planned_floor, GrantOrigin::plan, FloorKind::offered)}});
  renew_links({0, 1}, 7, 10);
  EXPECT_THAT(claims, ElementsAre(IsClaim(1, minimum)));
  send_map(1, 11, {{planned_grant}});
  send_map(0, 11);
  run_reviews();
  EXPECT_THAT(claims, ElementsAre(IsClaim(1, minimum), IsClaim(0, release)));
}

TEST_F(Floors, FailureDuringAHandoverRetainsTheOldFloor) {
  start_minimum();
  send_map(0, 6, {{make_floor_grant(planned_floor, GrantOrigin::restore)}});
  send_map(1, 6, {{make_floor_grant(planned_floor, GrantOrigin::plan, FloorKind::offered)}});
  renew_links({0}, 7, 30);
  EXPECT_THAT(claims, ElementsAre(IsClaim(1, minimum)));
  EXPECT_EQ(group.get_metrics().at("min_rate_users_served"), 1);
}

TEST_F(Floors, FadeLowersTheModulationOnTheSameLinkUntilItEnds) {
  start_minimum();
  radio.cqis.fill(5);
  run_until(500ms);
  ASSERT_THAT(claims, ElementsAre(IsClaim(0, minimum)));
  EXPECT_EQ(claims[0].row.floor, make_floor(min_rate_bps, 5));
  Grant grant = make_last_claims_grant();
  grant.floor.planned = planned_floor;
  send_map(0, 6, {{grant}});
  renew_links({0}, 7, 20);
  EXPECT_EQ(claims.size(), 1);
  radio.cqis.fill(channel_cqi);
  renew_links({0}, 21, 22);
  ASSERT_THAT(claims, ElementsAre(IsClaim(0, minimum), IsClaim(0, minimum)));
  EXPECT_EQ(claims[1].row.floor, planned_floor);
}

TEST_F(Floors, ChangesBeamBeforeThePlannedOneLeaves) {
  radio.beam_end_epoch = 30;
  start_minimum();
  renew_links({0}, 6, 28);
  ASSERT_THAT(claims, ElementsAre(IsClaim(0, minimum)));
  EXPECT_EQ(claims[0].time, get_epoch_start(30 - claim_lead_epochs));
  EXPECT_EQ(claims[0].row.floor.beam, 1);
}

TEST_F(Floors, MinimumThatOnlyBestEffortUnitsCarryClaimsAFloorInThem) {
  start_minimum();
  send_map(1, 6);
  send_map(2, 6, {{make_grant({0, 50})}});
  renew_links({1, 2}, 7, 7);
  ASSERT_THAT(claims, ElementsAre(IsClaim(2, minimum)));
  EXPECT_EQ(claims[0].row.floor, claimed_floor);
}

TEST_F(Floors, StandbyWithAReservationEvictsOneWithout) {
  admit_user({.min_rate_bps = min_rate_bps, .max_links = 2}, demand_bps);
  send_map(0, 1, {{planned_grant}});
  send_map(1, 1, {{make_standby()}});
  send_map(2, 1, {{make_standby(granted_cqi)}});
  renew_links({1, 2}, 2, 3);
  EXPECT_THAT(claims, ElementsAre(IsClaim(2, minimum)));
}

TEST_F(Floors, EvictedLinkWithAnOverdueMapIsReportedAsLost) {
  admit_user({.min_rate_bps = min_rate_bps, .max_links = 1}, demand_bps);
  send_map(0, 1, {{planned_grant}});
  send_map(1, 3, {{make_grant({0, 50})}});
  renew_links({1}, 4, 4);
  EXPECT_THAT(reports.back().row.lost_nodes, ElementsAre(AccessNodeId{0}));
}

TEST_F(Floors, NoticeMovesTheFloorBeforeItsPreemption) {
  start_minimum();
  rooms[0] = make_room(-planned_floor.unit_count);
  send_claim_reply(AccessNodeId{0}, {{user, ClaimOutcome::preempted, 0, 3}});
  run_reviews();
  EXPECT_THAT(claims, ElementsAre(IsClaim(1, minimum)));
  EXPECT_EQ(get_last_event(), AdmissionEvent::admitted);
}

TEST_F(Floors, NoticeThatFollowsAConfirmationStartsAReplacement) {
  admit_user({.min_rate_bps = min_rate_bps});
  Grant offer = make_floor_grant(planned_floor, GrantOrigin::plan, FloorKind::offered);
  offer.floor.contended = true;
  send_map(0, 1, {{offer}});
  run_until(get_epoch_start(1) + 5ms);
  ASSERT_THAT(claims, ElementsAre(IsClaim(0, minimum)));
  rooms.fill(make_room(0));
  rooms[1] = make_room(claimed_floor.unit_count);
  rooms[1]->is_reassignable = true;
  claim_outcome = ClaimOutcome::guaranteed;
  send_claim_reply(AccessNodeId{0}, {{user, ClaimOutcome::guaranteed}});
  send_claim_reply(AccessNodeId{0}, {{user, ClaimOutcome::preempted, 0, 0}});
  run_until(get_epoch_start(1) + first_map_offset - 1ms);
  EXPECT_THAT(claims, testing::Contains(IsClaim(1, replacement)));
}

TEST_F(Floors, PreemptionSuspendsAtOnceAndAClaimOfFreedUnitsResumes) {
  start_minimum();
  rooms.fill(make_room(0));
  claim_outcome = ClaimOutcome::full;
  Grant preempted = make_standby();
  preempted.floor.preempted = true;
  send_map(0, 6, {{preempted}});
  send_map(1, 6);
  run_reviews();
  EXPECT_EQ(get_last_event(), AdmissionEvent::suspended);
  renew_links({0, 1}, 7, 7);
  claims.clear();
  renew_links({0, 1}, 8, 30);
  EXPECT_THAT(claims, IsEmpty());

  rooms[3] = make_room(claimed_floor.unit_count);
  claim_outcome = ClaimOutcome::granted;
  run_until(context.now + 2 * room_query_interval);
  ASSERT_THAT(claims, ElementsAre(IsClaim(3, minimum)));
  EXPECT_EQ(get_last_event(), AdmissionEvent::suspended);
  send_map(3, 31, {{make_last_claims_grant()}});
  renew_links({0, 1}, 31, 31);
  run_reviews();
  EXPECT_EQ(get_last_event(), AdmissionEvent::resumed);
  EXPECT_EQ(group.get_metrics().at("suspensions_total"), 1);
}

TEST_F(Floors, PreemptsOnlyIfNeitherAWholeFloorNorPartsFit) {
  rooms.fill(make_room(0, 100));
  rooms[1] = make_room(claimed_floor.unit_count - 1);
  rooms[2] = make_room(1);
  admit_user({.min_rate_bps = min_rate_bps});
  run_until(context.now + 2 * room_query_interval);
  ASSERT_THAT(claims, ElementsAre(IsClaim(1, minimum), IsClaim(2, minimum)));
  EXPECT_EQ(claims[1].row.floor.unit_count, 1);
  for (const auto& sent : std::exchange(claims, {})) EXPECT_FALSE(sent.row.preemption_delay_epochs);

  rooms[1] = rooms[2] = make_room(0);
  run_until(context.now + room_lifetime);
  admit_user({.min_rate_bps = min_rate_bps}, 0, other_user);
  run_until(context.now + 2 * room_query_interval);
  ASSERT_THAT(claims, ElementsAre(IsClaim(0, minimum)));
  EXPECT_TRUE(claims[0].row.preemption_delay_epochs);
}

TEST_F(Floors, FreedUnitsGoToTheHighestWaitingRankOnlyAsAWholeFloor) {
  radio.beam_end_epoch = 0;
  rooms.fill(make_room(0));
  for (const UserId id : {other_user, user}) admit_user({.min_rate_bps = min_rate_bps}, 0, id);
  run_until(context.now + 100ms);
  EXPECT_EQ(group.get_metrics().at("suspensions_total"), 2);
  for (const int free_units : {claimed_floor.unit_count - 1, +claimed_floor.unit_count}) {
    EXPECT_THAT(claims, IsEmpty());
    rooms[2] = make_room(free_units);
    send_claim_reply(AccessNodeId{2}, {});
    rooms[2] = make_room(0);
    run_until(context.now + 100ms);
  }
  ASSERT_THAT(claims, ElementsAre(IsClaim(2, minimum)));
  EXPECT_EQ(claims[0].row.user, user);
}

TEST_F(Floors, CopyThatComesToCarryTheMinimumIsClaimedBeforeTheNextMap) {
  start_minimum();
  Grant copy = make_floor_grant(planned_floor, GrantOrigin::protection);
  copy.floor = {};
  send_map(1, 6, {{copy}});
  send_map(0, 6, {{make_standby()}});
  run_reviews();
  ASSERT_THAT(claims, testing::AllOf(testing::SizeIs(3), testing::Each(IsClaim(1, minimum))));
  EXPECT_EQ(claims[0].row.floor, planned_floor);
}

TEST_F(Floors, ContendedCopyIsClaimedOnceTheNodeOfTheFloorIsSuspected) {
  start_minimum();
  rooms.fill(make_room(0));
  Grant copy = make_floor_grant(planned_floor, GrantOrigin::protection);
  copy.floor = {.contended = true};
  send_map(1, 6, {{copy}});
  send_map(0, 6, {.probe_missed = true});
  run_reviews();
  ASSERT_THAT(claims, ElementsAre(IsClaim(1, minimum)));
  EXPECT_EQ(claims[0].row.floor, planned_floor);
}

TEST_F(Floors, DedicatedCopyIsClaimedOnceTheNodeOfTheFloorIsSuspected) {
  start_minimum();
  const Floor floor = make_floor(min_rate_bps, channel_cqi);
  send_map(1, 6, {{make_floor_grant(floor, GrantOrigin::protection, FloorKind::copy)}});
  send_map(0, 6, {.probe_missed = true});
  run_reviews();
  EXPECT_THAT(claims, ElementsAre(IsClaim(1, minimum)));
}

TEST_F(Floors, WaiterClaimsAFirstUnitAfterAShortInterruptionAndReleasesIt) {
  rooms[0] = make_room(0, 1);
  admit_user({.min_rate_bps = min_rate_bps});
  send_map(0, 1, {{make_standby()}});
  renew_links({0}, 2, 5);
  send_map(0, 6, {.probe_missed = true});
  renew_links({0}, 7, 10);
  ASSERT_THAT(claims, IsEmpty()) << "a missed probe must preempt no floor";
  rooms[0] = make_room(1);
  send_map(0, 11, {.was_interrupted = true});
  renew_links({0}, 12, 14);
  ASSERT_THAT(claims, ElementsAre(IsClaim(0, first_unit)));
  send_map(0, 15, {{make_last_claims_grant()}});
  renew_links({0}, 16, 21);
  EXPECT_EQ(claims.back().row.cap_units, 0);
}

TEST_F(Floors, LinkThatStartsAfterAnInterruptionNeedsNoRecovery) {
  radio.valid_epochs = 100;
  admit_user({}, 0, other_user);
  admit_user();
  send_map(0, 2, {{make_grant({0, 1}, 1, other_user)}});
  send_map(1, 2, {{make_standby()}});
  renew_links({1}, 3, 8);
  renew_links({0, 1}, 9, 10);
  send_map(0, 11, {{make_standby()}});
  run_reviews();
  ASSERT_EQ(group.get_links(user).size(), 2);
  EXPECT_FALSE(group.get_terminal(user).recovery_epoch);
}

TEST_F(Floors, WaiterClaimsTheUnitsOfADepartureBetweenMapsWithItsRelease) {
  rooms.fill(make_room(0));
  for (auto& room : rooms) room->is_reassignable = true;
  planned_grant.floor.contended = true;
  start_minimum();
  admit_user({.min_rate_bps = min_rate_bps}, 0, other_user);
  renew_links({0, 1}, 6, 10);
  run_until(get_epoch_start(10) + 50ms);
  claims.clear();
  group.release_admission(user);
  run_reviews();
  ASSERT_THAT(claims, ElementsAre(IsClaim(0, release), IsClaim(0, minimum)));
  EXPECT_EQ(claims[1].row.user, other_user);
  EXPECT_TRUE(is_between_maps(claims[1].time));
}

TEST_F(Floors, WaiterClaimsTheUnitsThatALowerMinimumFreesAtOnce) {
  rooms.fill(make_room(0));
  for (auto& room : rooms) room->is_reassignable = true;
  planned_grant.floor.contended = true;
  start_minimum();
  admit_user({.min_rate_bps = min_rate_bps / 4}, 0, other_user);
  const ServiceTerms terms{.min_rate_bps = min_rate_bps / 4};
  group.request_admission(user, terms);
  renew_links({0, 1}, 6, 10);
  run_until(get_epoch_start(10));
  claims.clear();
  rooms[0].reset();
  send_answer({.user = user, .sequence = 2, .terms = terms});
  run_until(context.now + 20ms);
  ASSERT_THAT(claims, ElementsAre(IsClaim(0, minimum), IsClaim(0, minimum)));
  EXPECT_EQ(claims[1].row.user, other_user);
}

TEST_F(Floors, SlowSearchesContinueInTheNextTimerCallInOrderOfRank) {
  rooms.fill(make_room(0));
  admit_user({.min_rate_bps = min_rate_bps}, 0, other_user);
  admit_user({.min_rate_bps = 2 * min_rate_bps}, 0, user);
  run_until(context.now + 100ms);
  rooms[2] = make_room(units_per_beam);
  send_claim_reply(AccessNodeId{2}, {});
  std::vector<UserId> searched_users;
  radio.on_measurement = [&](UserId id) {
    if (std::ranges::count(searched_users, id) > 0) return;
    searched_users.push_back(id);
    context.now += max_slice_duration;
  };
  context.now += min_search_interval;
  group.handle_timer();
  EXPECT_THAT(searched_users, ElementsAre(user));
  EXPECT_LE(group.get_next_timer(), context.now);
  group.handle_timer();
  EXPECT_THAT(searched_users, ElementsAre(user, other_user));
  run_until(context.now);
  ASSERT_THAT(claims, ElementsAre(IsClaim(2, minimum), IsClaim(2, minimum)));
  EXPECT_EQ(claims[1].row.user, other_user);
}

TEST_F(Floors, NodeThatAnswersNothingGetsOneRequestPerEpoch) {
  admit_user({.min_rate_bps = min_rate_bps});
  run_until(1s);
  claim_request_count = 0;
  run_until(2s);
  EXPECT_EQ(claim_request_count, node_count * (1s / epoch_duration));
}

TEST_F(Floors, ClaimsOnlyFromANodeThatHasTheTermOfItsRegion) {
  rooms[0] = BeamRoom{.free_units = units_per_beam, .fenced_regions = {RegionId{1}}};
  rooms[1] = make_room(claimed_floor.unit_count);
  admit_user({.min_rate_bps = min_rate_bps});
  run_until(context.now + 100ms);
  EXPECT_THAT(claims, ElementsAre(IsClaim(1, minimum)));
}

TEST_F(Floors, PlannedFloorWithoutSignalIsReleasedOnlyOnAContendedBeam) {
  start_minimum();
  radio.cqis.fill(0);
  renew_links({0, 1}, 6, 10);
  EXPECT_THAT(claims, IsEmpty());
  planned_grant.floor.contended = true;
  send_map(0, 11, {{planned_grant}});
  run_until(context.now + 30ms);
  EXPECT_THAT(claims, ElementsAre(IsClaim(0, release)));
}

TEST_F(Floors, ReleaseOfTheAdmissionReleasesTheFloorWithoutALeader) {
  start_minimum();
  returns_receipts = false;
  group.release_admission(user);
  run_reviews();
  EXPECT_THAT(claims, ElementsAre(IsClaim(0, release)));
}

TEST_F(Floors, RejectsAReplyAboutAUserOfAnotherHost) {
  start_minimum();
  send_claim_reply(AccessNodeId{0}, {{user, ClaimOutcome::preempted}, {UserId{2}}});
  renew_links({0, 1}, 6, 6);
  EXPECT_EQ(group.get_metrics().at("rejected_messages_total"), 1);
  EXPECT_THAT(claims, IsEmpty());
}

TEST_F(Floors, NewPriorityIsClaimedUntilTheNodeGrantsIt) {
  start_minimum();
  const ServiceTerms terms{.min_rate_bps = min_rate_bps, .priority = 1};
  group.request_admission(user, terms);
  renew_links({0, 1}, 6, 7);
  AdmissionToken token = group.get_terminal(user).admission.token;
  token.sequence = 2;
  token.priority = terms.priority;
  claim_outcome.reset();
  send_answer({.user = user, .sequence = 2, .terms = terms, .token = token});
  renew_links({0, 1}, 8, 25);
  claim_outcome = ClaimOutcome::granted;
  claims.clear();
  renew_links({0, 1}, 26, 30);
  ASSERT_THAT(claims, testing::Not(IsEmpty()));
  EXPECT_THAT(claims, testing::Each(IsClaim(0, minimum)));
  claims.clear();
  renew_links({0, 1}, 31, 50);
  EXPECT_THAT(claims, IsEmpty());
}

TEST_F(Floors, FloorOfARequestedFirstMinimumIsKeptUntilTheAnswer) {
  admit_user();
  send_map(0, 1, {{make_standby()}});
  group.request_admission(user, {.min_rate_bps = min_rate_bps});
  send_map(0, 2, {{make_floor_grant(planned_floor, GrantOrigin::plan, FloorKind::offered)}});
  renew_links({0}, 3, 6);
  EXPECT_THAT(claims, IsEmpty());
}

}  // namespace
}  // namespace skylease::terminal
