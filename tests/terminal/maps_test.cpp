#include "radio/link_budget.hpp"
#include "terminal/group_fixture.hpp"

namespace skylease::terminal {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

class Maps : public GroupFixture {
 protected:
  /// Stops the group. Returns version, start_epoch, end_epoch and unit_count of each row.
  auto get_grant_rows(bool adopted = true) {
    group.handle_stop();
    std::vector<std::tuple<Epoch, Epoch, Epoch, int>> rows;
    for (const GrantRecord& row : context.grants) {
      if (row.adopted != adopted) continue;
      rows.emplace_back(row.version, row.start_epoch, row.end_epoch, row.units.unit_count);
    }
    return rows;
  }

  std::ptrdiff_t get_peak_link_count() {
    group.handle_stop();
    std::ptrdiff_t peak_count = 0;
    for (const LinkRecord& link : context.links) {
      const auto is_concurrent = [&](const LinkRecord& other) {
        return other.start <= link.start && link.start < other.end;
      };
      peak_count = std::max(peak_count, std::ranges::count_if(context.links, is_concurrent));
    }
    return peak_count;
  }
};

TEST_F(Maps, LastRenewalAfterAReleaseIsRecordedWhenItsNodeFallsSilent) {
  admit_user();
  group.release_admission(user);
  send_map(0, 1, {{make_grant()}});
  renew_links({0}, 2, 60);
  run_until(12s);
  EXPECT_THAT(get_grant_rows(false), testing::Contains(FieldsAre(1, 60, 61, 10)));
}

TEST_F(Maps, RenewalsExtendOneRow) {
  admit_user();
  send_map(0, 1, {.grants = {make_grant({20, 10}, 3)}, .term = 7});
  renew_links({0}, 2, 9);
  ASSERT_THAT(get_grant_rows(), ElementsAre(FieldsAre(1, 1, 12, 10)));
  EXPECT_EQ(context.grants[0].term, 7);
  EXPECT_EQ(context.grants[0].rate_bps, 10 * get_unit_rate_bps(granted_cqi));
  EXPECT_EQ(context.grants[0].sent, 65ms);
  EXPECT_EQ(context.grants[0].received, 70ms);
  EXPECT_THAT(context.links, ElementsAre(FieldsAre(70ms, infinite_time, user, AccessNodeId{0},
                                                   LinkEndReason::none)));
}

TEST_F(Maps, RecordsReplacementRevocationAndRemoval) {
  admit_user();
  send_map(0, 1, {{make_standby()}});
  send_map(0, 2, {{make_grant({0, 10}, 3)}});
  send_map(0, 3, {{make_grant({0, 20}, 3)}});
  send_map(0, 4, {{make_standby()}});
  send_map(0, 5, {{make_grant({0, 30}, 3)}});
  send_map(0, 6, {.removed_users = {user}});
  EXPECT_THAT(get_grant_rows(), ElementsAre(FieldsAre(2, 2, 3, 10), FieldsAre(3, 3, 4, 20),
                                            FieldsAre(4, 4, 4, 0), FieldsAre(5, 5, 6, 30)));
  EXPECT_THAT(context.links,
              ElementsAre(FieldsAre(70ms, 600ms, user, AccessNodeId{0}, LinkEndReason::removed)));
}

TEST_F(Maps, LateMapLapsesOnlyShortGrants) {
  admit_user();
  admit_user({}, 0, other_user);
  send_map(0, 1, {{make_grant({0, 10}, 1), make_grant({10, 5}, 3, other_user)}});
  run_until(201ms);
  renew_links({0}, 2, 4);
  EXPECT_THAT(get_grant_rows(),
              ElementsAre(FieldsAre(1, 1, 2, 10), FieldsAre(1, 3, 5, 10), FieldsAre(1, 1, 7, 5)));
}

TEST_F(Maps, RenewsNothingUntilAMissingDeltaArrives) {
  admit_user();
  send_map(0, 1, {{make_grant()}});
  const SentMessage lost = sessions[0].make_map(2, {{make_grant({50, 5})}});
  send_map(0, 3);
  run_until(301ms);
  EXPECT_EQ(map_replies.back().segment().received_bitmap(), "\x02");
  deliver_message(lost);
  send_map(0, 4);
  EXPECT_THAT(get_grant_rows(), ElementsAre(FieldsAre(1, 1, 2, 10), FieldsAre(2, 4, 5, 5)));
}

TEST_F(Maps, IncompleteMapRenewsNoOtherLink) {
  admit_user();
  admit_user({}, 0, other_user);
  send_map(0, 1, {{make_grant()}});
  send_map(0, 2, {.grants = {make_grant({10, 5}, 1, other_user)}, .complete = false});
  EXPECT_THAT(get_grant_rows(), ElementsAre(FieldsAre(1, 1, 2, 10), FieldsAre(2, 2, 3, 5)));
}

TEST_F(Maps, JoinsTheRangesOfAGrantAcrossParts) {
  constexpr std::uint16_t range_count = 500;
  admit_user();
  Grant grant = make_standby(granted_cqi);
  for (int index = 0; index < range_count; ++index)
    grant.ranges.push_back({static_cast<std::uint16_t>(2 * index), 1});
  for (std::size_t first = 0; first < range_count; first += max_ranges_per_row) {
    ASSERT_THAT(group.get_links(user), IsEmpty());
    send_map(0, 1,
             {.grants = {grant},
              .complete = first + max_ranges_per_row >= range_count,
              .first_range = first});
  }
  EXPECT_EQ(group.get_links(user).at(0).grant.ranges, grant.ranges);
  EXPECT_EQ(get_grant_rows().size(), range_count);
}

TEST_F(Maps, AcknowledgesEveryFifthMap) {
  admit_user();
  send_map(0, 1, {{make_standby()}});
  renew_links({0}, 2, 17);
  ASSERT_EQ(map_replies.size(), 3);
  EXPECT_EQ(map_replies.back().segment().acknowledged(), 15);
}

TEST_F(Maps, TwoMissingMapsDropTheLinkAndTheNextMapRestoresItWithoutANewSession) {
  admit_user();
  send_map(0, 1, {{make_grant()}});
  send_map(0, 4);
  run_until(400ms);
  EXPECT_THAT(get_grant_rows(), ElementsAre(FieldsAre(1, 1, 2, 10), FieldsAre(1, 4, 5, 10)));
  ASSERT_EQ(context.links.size(), 2);
  EXPECT_THAT(context.links[0],
              FieldsAre(70ms, 310ms, user, AccessNodeId{0}, LinkEndReason::map_timeout));
  EXPECT_EQ(context.links[1].start, 370ms);
  EXPECT_FALSE(std::ranges::any_of(map_replies, &wire::MapSegment::restart_session));
}

TEST_F(Maps, WidespreadSilenceExtendsTheTimeout) {
  admit_user();
  admit_user({}, 0, other_user);
  for (const int node_index : {0, 1, 2, 3}) {
    send_map(node_index, 1, {{make_grant({0, 10}, 1, node_index < 2 ? user : other_user)}});
  }
  renew_links({0, 1, 2}, 8, 20);
  EXPECT_THAT(context.links, ElementsAre(FieldsAre(70ms, 1270ms, other_user, AccessNodeId{3},
                                                   LinkEndReason::map_timeout)));
}

TEST_F(Maps, EpochsSkippedDuringAStallOfTheHostDropNoLink) {
  admit_user();
  send_map(0, 1, {{make_grant()}});
  context.now = 850ms;
  renew_links({0}, 9, 30);
  EXPECT_THAT(context.links, IsEmpty());
  EXPECT_THAT(get_grant_rows(), ElementsAre(FieldsAre(1, 1, 2, 10), FieldsAre(1, 9, 31, 10)));
}

TEST_F(Maps, LongInterruptionRestartsTheSession) {
  admit_user();
  send_map(0, 1, {{make_grant()}});
  renew_links({0}, 40, 41);
  EXPECT_THAT(get_grant_rows(), ElementsAre(FieldsAre(1, 1, 2, 10)));
  EXPECT_TRUE(map_replies.back().restart_session());
}

TEST_F(Maps, OverdueMapIsRequestedAgain) {
  admit_user();
  send_map(0, 1, {{make_grant()}});
  run_until(get_map_time(2) + 10ms);
  EXPECT_THAT(map_replies, IsEmpty());
  run_until(get_epoch_start(2));
  EXPECT_TRUE(map_replies.at(0).map_overdue());
}

TEST_F(Maps, ExpiredMapsAfterAStallChangeTheLinkAndGiveNoRight) {
  admit_user();
  send_map(0, 1, {{make_grant()}});
  context.now = 1050ms;
  group.handle_timer();
  send_map(0, 2, {{make_grant({50, 5})}});
  renew_links({0}, 3, 12);
  EXPECT_THAT(context.links, IsEmpty());
  EXPECT_THAT(get_grant_rows(), ElementsAre(FieldsAre(1, 1, 2, 10), FieldsAre(2, 11, 13, 5)));
}

TEST_F(Maps, ChangeDuringNoGatewayIsAdoptedWhenServiceResumes) {
  admit_user();
  send_map(0, 1, {{make_grant()}});
  send_map(0, 2, {.grants = {make_grant({50, 5})}, .no_gateway = true});
  send_map(0, 3);
  EXPECT_THAT(get_grant_rows(), ElementsAre(FieldsAre(1, 1, 2, 10), FieldsAre(2, 3, 4, 5)));
}

TEST_F(Maps, LinkSurvivesOneLostRetransmissionButNotTwo) {
  admit_user();
  for (const int node_index : {0, 1}) send_map(node_index, 1, {{make_standby()}});
  const SentMessage lost = sessions[0].make_map(2);
  sessions[1].make_map(2);
  renew_links({0, 1}, 3, 4);
  deliver_message(lost);
  renew_links({0, 1}, 5, 6);
  EXPECT_THAT(context.links, ElementsAre(FieldsAre(70ms, 410ms, user, AccessNodeId{1},
                                                   LinkEndReason::map_timeout)));
}

TEST_F(Maps, StalledHostReadsBufferedMapsBeforeItDropsALink) {
  admit_user();
  send_map(0, 1, {{make_grant()}});
  context.now = 380ms;
  group.handle_timer();
  renew_links({0}, 2, 8);
  EXPECT_THAT(context.links, IsEmpty());
}

TEST_F(Maps, MapsThatWaitedInTheInputQueueKeepTheLinkAndAreAcknowledged) {
  admit_user();
  send_map(0, 1, {{make_grant()}});
  context.input_delay = 1s;
  for (Epoch epoch = 2; epoch <= 50; ++epoch) {
    context.now = get_map_time(epoch) + context.input_delay;
    deliver_message(sessions[0].make_map(epoch));
    group.handle_timer();
  }
  context.input_delay = 0s;
  run_until(context.now);
  EXPECT_THAT(context.links, IsEmpty());
  EXPECT_GE(map_replies.size(), 3);
}

TEST_F(Maps, NodeThatKeepsReturningFromShortSilencesStopsLosingItsLinks) {
  admit_user();
  send_map(0, 1, {{make_standby()}});
  send_map(1, 1, {{make_standby()}});
  for (Epoch epoch = 4; epoch < 100; epoch += 3) renew_links({0, 1}, epoch, epoch);
  EXPECT_LT(context.links.back().end, 4s);
}

TEST_F(Maps, RecordsEveryLapseOfALongSeriesOfLateMaps) {
  constexpr Epoch lapse_count = 600;
  admit_user();
  send_map(0, 1, {{make_grant()}});
  for (Epoch epoch = 2; epoch <= 2 * lapse_count; epoch += 2) {
    run_until(get_epoch_start(epoch) + 1ms);
    renew_links({0}, epoch, epoch + 1);
  }
  const auto rows = get_grant_rows();
  ASSERT_EQ(rows.size(), lapse_count + 1);
  for (Epoch index = 0; index <= lapse_count; ++index) {
    ASSERT_THAT(rows[index], FieldsAre(1, 2 * index + 1, 2 * index + 2, 10));
  }
}

TEST_F(Maps, SessionWithoutLinksDoesNotTimeOut) {
  admit_user();
  send_map(0, 1, {{make_standby()}});
  send_map(0, 2, {.removed_users = {user}});
  send_map(0, 50, {{make_grant()}});
  renew_links({0}, 51, 55);
  EXPECT_THAT(get_grant_rows(), ElementsAre(FieldsAre(50, 50, 56, 10)));
}

TEST_F(Maps, NoGatewayDropsTheLink) {
  admit_user();
  send_map(0, 1, {{make_grant({0, 10}, 3)}});
  send_map(0, 2, {.no_gateway = true});
  EXPECT_THAT(get_grant_rows(), ElementsAre(FieldsAre(1, 1, 2, 10)));
  EXPECT_EQ(context.links.at(0).end_reason, LinkEndReason::no_gateway);
}

TEST_F(Maps, NewIncarnationDoesNotRenewAnEarlierGrantWithAMatchingSequence) {
  admit_user();
  admit_user({}, 0, other_user);
  send_map(0, 1, {{make_grant()}});
  sessions[0] = {.node = AccessNodeId{0}, .incarnation = 2};
  const SentMessage lost = sessions[0].make_map(2, {{make_grant({0, 10}, 1, other_user)}});
  send_map(0, 3);
  deliver_message(lost);
  ASSERT_THAT(get_grant_rows(), ElementsAre(FieldsAre(1, 1, 2, 10), FieldsAre(2, 3, 4, 10)));
  EXPECT_EQ(context.grants[0].user, user);
  EXPECT_EQ(context.grants[1].user, other_user);
}

TEST_F(Maps, IgnoresReplayedExpiredAndFarFutureMaps) {
  admit_user();
  const SentMessage old_map = MapSession{.incarnation = 9}.make_map(1, {{make_grant({0, 99})}});
  run_until(get_map_time(2));
  const SentMessage first_map = sessions[0].make_map(2, {{make_grant()}});
  deliver_message(first_map);
  send_map(0, 3, {{make_grant({0, 20})}});
  deliver_message(first_map);
  deliver_message(old_map);
  deliver_message(MapSession(sessions[0]).make_map(50, {{make_grant({0, 98})}}));
  deliver_message(MapSession{.incarnation = 9}.make_map(50, {{make_grant({0, 97})}}));
  deliver_message(sessions[1].make_map(-10, {{make_grant({0, 96})}}));
  send_map(0, 4);
  EXPECT_THAT(get_grant_rows(), ElementsAre(FieldsAre(2, 2, 3, 10), FieldsAre(3, 3, 5, 20)));
  EXPECT_EQ(context.links.size(), 1);
}

TEST_F(Maps, RecordsALowerVersionAsDiscarded) {
  admit_user();
  send_map(0, 5, {{make_grant()}});
  send_map(0, 4, {{make_grant({0, 20}, 3)}});
  EXPECT_THAT(get_grant_rows(), ElementsAre(FieldsAre(5, 5, 6, 10)));
  EXPECT_THAT(get_grant_rows(false), ElementsAre(FieldsAre(4, 4, 7, 20)));
}

TEST_F(Maps, RejectsMalformedMessages) {
  admit_user();
  send_map(0, 1, {{make_grant(), make_grant({10, 5}, 1, UserId{2})}});
  send_map(1, 1, {.removed_users = {UserId{2}}});
  send_answer({.user = UserId{2}, .sequence = 1});
  send_answer({.user = user, .kind = AnswerKind::redirected, .region = RegionId{2}});
  deliver_message(MapSession{AccessNodeId{node_count}}.make_map(1, {{make_grant()}}));
  deliver_message({{to_address(AccessNodeId{0})}, "\xff\xff"});
  EXPECT_EQ(group.get_metrics().at("rejected_messages_total"), 6);
  EXPECT_THAT(get_grant_rows(), IsEmpty());
}

TEST_F(Maps, LinkWithoutSignalEndsAndIsAdoptedAgain) {
  admit_user();
  send_map(0, 1, {{make_grant({0, 10}, 3)}});
  renew_links({0}, 2, 3);
  radio.cqis[0] = 0;
  send_map(0, 4, {{make_grant({0, 20}, 3)}});
  send_map(0, 5, {{make_grant({0, 30}, 3)}});
  run_until(499ms);
  radio.cqis[0] = 10;
  send_map(0, 6);
  EXPECT_THAT(get_grant_rows(), ElementsAre(FieldsAre(1, 1, 3, 10), FieldsAre(5, 6, 9, 30)));
  EXPECT_THAT(get_grant_rows(false), IsEmpty());
  ASSERT_EQ(context.links.size(), 2);
  EXPECT_EQ(context.links[0].end, 300ms);
  EXPECT_EQ(context.links[0].end_reason, LinkEndReason::no_signal);
  EXPECT_EQ(context.links[1].start, 570ms);
}

TEST_F(Maps, FourthLinkAfterAMissedMapEvictsAStandby) {
  admit_user();
  send_map(0, 1, {{make_grant({0, 10}, 3)}});
  for (const int node_index : {1, 2}) send_map(node_index, 1, {{make_standby()}});
  renew_links({1, 2}, 2, 3);
  send_map(3, 3, {{make_grant()}});
  EXPECT_THAT(context.links, ElementsAre(FieldsAre(70ms, 270ms, user, AccessNodeId{1},
                                                   LinkEndReason::link_limit)));
  EXPECT_EQ(get_peak_link_count(), 3);
}

TEST_F(Maps, StandbyBeyondTheLimitWaitsForASlot) {
  admit_user({.max_links = 1});
  for (const int node_index : {0, 1}) send_map(node_index, 1, {{make_standby()}});
  EXPECT_EQ(group.get_links(user).at(0).node, AccessNodeId{0});
  send_map(0, 2, {.removed_users = {user}});
  renew_links({1}, 2, 3);
  EXPECT_EQ(group.get_links(user).at(0).node, AccessNodeId{1});
}

TEST_F(Maps, UnitsFromAnotherRegionDoNotEvictThoseOfTheOwnRegion) {
  admit_user({.max_links = 1});
  send_map(0, 1, {{make_grant({0, 10}, 3)}});
  Grant foreign_grant = make_grant({0, 10}, 3);
  foreign_grant.region = RegionId{1};
  send_map(1, 1, {{foreign_grant}});
  renew_links({0, 1}, 2, 3);
  EXPECT_EQ(group.get_links(user).at(0).node, AccessNodeId{0});
  send_map(0, 4, {.removed_users = {user}});
  renew_links({1}, 4, 5);
  EXPECT_EQ(group.get_links(user).at(0).node, AccessNodeId{1});
}

TEST_F(Maps, PartialRestoreDoesNotEvictAPlannedGrant) {
  admit_user({.min_rate_bps = 256'000, .max_links = 1});
  send_map(0, 1, {{make_grant({0, 10}, 3)}});
  Grant restored_grant = make_grant({0, 1}, 3);
  restored_grant.origin = GrantOrigin::restore;
  send_map(1, 1, {{restored_grant}});
  renew_links({0, 1}, 2, 3);
  EXPECT_EQ(group.get_links(user).at(0).node, AccessNodeId{0});
}

TEST_F(Maps, SingleLinkHandsOverWithoutAGapAndDoesNotReturn) {
  admit_user({.max_links = 1});
  send_map(0, 1, {{make_grant({0, 10}, 3)}});
  send_map(1, 2, {{make_grant({0, 20}, 3)}});
  send_map(0, 2, {{make_grant({0, 11}, 3)}});
  EXPECT_THAT(get_grant_rows(), ElementsAre(FieldsAre(1, 1, 2, 10), FieldsAre(2, 2, 5, 20)));
  EXPECT_THAT(get_grant_rows(false), ElementsAre(FieldsAre(2, 2, 5, 11)));
  EXPECT_EQ(get_peak_link_count(), 1);
}

TEST_F(Maps, EarlyRemovalFreesTheSlotOnlyFromItsEpoch) {
  admit_user({.max_links = 1});
  send_map(0, 1, {{make_grant({0, 10}, 3)}});
  send_map(0, 2);
  deliver_message(sessions[0].make_map(3, {.removed_users = {user}}));
  send_map(1, 2, {{make_grant({0, 20}, 3)}});
  EXPECT_THAT(get_grant_rows(), ElementsAre(FieldsAre(1, 1, 3, 10), FieldsAre(2, 3, 5, 20)));
}

TEST_F(Maps, EarlyGrantEvictsALinkOnlyFromItsEpoch) {
  admit_user({.max_links = 1});
  send_map(0, 1, {{make_grant({0, 10}, 3)}});
  send_map(0, 2);
  deliver_message(sessions[1].make_map(3, {{make_grant({0, 20}, 3)}}));
  EXPECT_THAT(get_grant_rows(), ElementsAre(FieldsAre(1, 1, 3, 10), FieldsAre(3, 3, 6, 20)));
}

TEST_F(Maps, EvictionAfterAnEarlyChangeKeepsTheLinkLimit) {
  admit_user({.max_links = 1});
  send_map(0, 1, {{make_grant({0, 10}, 3)}});
  send_map(0, 2);
  deliver_message(sessions[0].make_map(3, {{make_standby()}}));
  send_map(1, 2, {{make_grant({0, 20}, 3)}});
  EXPECT_THAT(get_grant_rows(),
              ElementsAre(FieldsAre(1, 1, 3, 10), FieldsAre(3, 3, 3, 0), FieldsAre(2, 3, 5, 20)));
}

TEST_F(Maps, RandomMapsAndSignalLossKeepTheLinkLimitAndGrantOrder) {
  admit_user({.max_links = 2});
  Random random(1);
  const std::array<MapContent, 5> contents{{{},
                                            {{make_standby()}},
                                            {{make_grant()}},
                                            {{make_grant({0, 5}, 3)}},
                                            {.removed_users = {user}}}};
  for (Epoch epoch = 1; epoch < 3000; ++epoch) {
    for (int index = 0; index < node_count; ++index) {
      run_until(get_map_time(epoch) + index * 11ms);
      if (random.draw_bernoulli(0.05)) sessions[index] = {sessions[index].node, random.draw_bits()};
      if (random.draw_bernoulli(0.9)) send_map(index, epoch, contents[random.draw_index(5)]);
      radio.cqis[index] = random.draw_bernoulli(0.1) ? 0 : 10;
    }
  }
  EXPECT_EQ(get_peak_link_count(), 2);
  std::array<GrantRecord, node_count> previous_rows;
  for (const GrantRecord& row : context.grants) {
    if (!row.adopted) continue;
    const GrantRecord previous = std::exchange(previous_rows[to_index(row.access_node)], row);
    ASSERT_GE(row.version, previous.version);
    ASSERT_GE(row.start_epoch, previous.end_epoch);
    ASSERT_GE(get_epoch_start(row.start_epoch), row.received);
  }
}

}  // namespace
}  // namespace skylease::terminal
