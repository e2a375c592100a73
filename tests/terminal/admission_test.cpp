#include <map>

#include "terminal/group_fixture.hpp"

namespace skylease::terminal {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using enum AdmissionEvent;

class Admission : public GroupFixture {
 protected:
  Admission() {
    run_until(0s);
    group.request_admission(user, {});
    run_until(0s);
  }

  std::vector<Time> get_request_times() const {
    std::vector<Time> times(requests.size());
    std::ranges::transform(requests, times.begin(), &Transmission<AdmissionRequest>::time);
    return times;
  }

  std::vector<AdmissionEvent> get_events() const {
    std::vector<AdmissionEvent> events(context.admissions.size());
    std::ranges::transform(context.admissions, events.begin(), &AdmissionRecord::event);
    return events;
  }
};

TEST_F(Admission, FindsTheOnlyNodeWithASignalAmongManyCandidates) {
  const auto usable_node = to_id<AccessNodeId>((to_index(requests.back().node) + 1) % node_count);
  radio.candidates.assign(200, requests.back().node);
  radio.candidates.push_back(usable_node);
  radio.cqis = {};
  radio.cqis[to_index(usable_node)] = granted_cqi;
  group.request_admission(other_user, {});
  run_until(100ms);
  EXPECT_EQ(requests.back().node, usable_node);
}

TEST_F(Admission, RepeatsARequestAtAFixedIntervalAndToTheSameRegion) {
  radio.observation.tile = second_region_tile;
  leader_backlog = 2s;
  run_until(1100ms);
  EXPECT_THAT(get_request_times(), ElementsAre(0ms, 250ms, 500ms, 750ms, 1000ms));
  EXPECT_EQ(requests.back().row.sequence, 1);
  EXPECT_EQ(requests.back().region, RegionId{0});
}

TEST_F(Admission, ABacklogOfRequestsPostponesRepeatsUntilTheyAreOverdue) {
  request_backlog = 1s;
  run_until(2100ms);
  EXPECT_THAT(get_request_times(), ElementsAre(0ms, 250ms, 1250ms, 1750ms, 2000ms));
}

TEST_F(Admission, LateReceiptsLengthenTheRepeatIntervalUntilTheyArePunctualAgain) {
  const auto get_last_interval = [&] {
    return requests.back().time - requests[requests.size() - 2].time;
  };
  receipt_delay = 1s;
  run_until(6s);
  EXPECT_EQ(get_last_interval(), 700ms);
  receipt_delay = 0s;
  run_until(16s);
  EXPECT_EQ(get_last_interval(), 250ms);
}

TEST_F(Admission, ANewLeaderGetsPostponedRequestsAtOnce) {
  request_backlog = 1s;
  run_until(700ms);
  deliver_message(make_downlink(AccessNodeId{0}, {.term = 2}));
  run_until(800ms);
  EXPECT_THAT(get_request_times(), ElementsAre(0ms, 250ms, testing::Ge(700ms)));
}

TEST_F(Admission, IgnoresATimeoutRefusalThatFollowsTheAcknowledgement) {
  send_answer({.user = user, .sequence = 1});
  send_answer({user, 1, AnswerKind::refused, AdmissionReason::commit_timeout, {}, 500});
  EXPECT_EQ(context.admissions.back().event, AdmissionEvent::voided);
  EXPECT_EQ(group.get_metrics().at("admitted_users"), 1);
}

TEST_F(Admission, RetriesATimeoutRefusalWithTheSameSequenceAndRegion) {
  send_answer({user, 1, AnswerKind::refused, AdmissionReason::commit_timeout, {}, 700});
  EXPECT_TRUE(group.get_terminal(user).is_refused());
  radio.observation.tile = second_region_tile;
  run_until(800ms);
  EXPECT_THAT(get_request_times(), ElementsAre(0ms, 700ms));
  EXPECT_EQ(requests.back().row.sequence, 1);
  EXPECT_EQ(requests.back().region, RegionId{0});
}

TEST_F(Admission, AcceptsTheAcknowledgementThatFollowsATimeoutRefusal) {
  const Answer timeout{user, 1, AnswerKind::refused, AdmissionReason::commit_timeout, {}, 500};
  send_answer(timeout);
  EXPECT_EQ(group.get_metrics().at("refused_users"), 1);
  send_answer({.user = user, .sequence = 1});
  send_answer(timeout);
  run_until(1s);
  EXPECT_THAT(get_events(), ElementsAre(queued, request, refused, admitted, voided));
  EXPECT_EQ(group.get_metrics().at("admitted_users"), 1);
}

TEST_F(Admission, RecordsACommittedRefusalThatFollowsTheAcknowledgement) {
  send_answer({.user = user, .sequence = 1});
  send_answer({user, 1, AnswerKind::refused, AdmissionReason::no_capacity, {}, 500});
  EXPECT_THAT(get_events(), ElementsAre(queued, request, admitted, refused));
}

TEST_F(Admission, ReleasesAfterATimeoutRefusal) {
  send_answer({user, 1, AnswerKind::refused, AdmissionReason::commit_timeout, {}, 500});
  group.release_admission(user);
  run_until(200ms);
  EXPECT_TRUE(requests.back().row.release);
  EXPECT_EQ(requests.back().row.sequence, 2);
}

TEST_F(Admission, RepeatsWithoutReceiptsThroughOtherNodes) {
  send_answer({.user = user, .sequence = 1});
  returns_receipts = false;
  requests.clear();
  run_until(10ms);
  group.repeat_request(user);
  run_until(10ms);
  run_until(800ms);
  EXPECT_THAT(get_request_times(), ElementsAre(40ms, 290ms, 540ms, 790ms));
  EXPECT_NE(requests[0].node, requests[2].node);
  EXPECT_EQ(requests.back().row.sequence, 1);
}

TEST_F(Admission, RetriesARefusalWithTheNextSequenceAndIgnoresItsDuplicate) {
  const Answer refusal{user, 1, AnswerKind::refused, AdmissionReason::no_capacity, {}, 15'000};
  send_answer(refusal);
  EXPECT_EQ(group.get_metrics().at("refused_users"), 1);
  run_until(15s);
  EXPECT_THAT(get_request_times(), ElementsAre(0s, 15s));
  EXPECT_EQ(requests.back().row.sequence, 2);
  send_answer({.user = user, .sequence = 2});
  send_answer(refusal);
  run_until(40s);
  EXPECT_THAT(get_events(),
              ElementsAre(queued, request, refused, queued, request, admitted, refused));
  EXPECT_EQ(group.get_metrics().at("admitted_users"), 1);
  EXPECT_EQ(group.get_metrics().at("refused_users"), 0);
}

TEST_F(Admission, ReleaseDuringAnUnansweredRequestEndsReleased) {
  group.release_admission(user);
  send_answer({.user = user, .sequence = 1});
  send_map(0, 1, {{make_grant()}});
  run_until(400ms);
  send_answer({.user = user, .sequence = 2, .kind = AnswerKind::released});
  run_until(10s);
  ASSERT_EQ(requests.size(), 3);
  EXPECT_TRUE(requests[2].row.release);
  EXPECT_EQ(requests[2].row.sequence, 2);
  EXPECT_THAT(get_events(), ElementsAre(queued, request, released, admitted));
  EXPECT_EQ(group.get_metrics().at("admitted_users"), 0);
  EXPECT_FALSE(context.grants.at(0).adopted);
}

TEST_F(Admission, AdoptsAGrantBeforeTheAnswerAndDropsItOnRelease) {
  send_map(0, 1, {{make_grant()}});
  EXPECT_EQ(group.get_links(user).size(), 1);
  group.release_admission(user);
  run_until(80ms);
  EXPECT_EQ(context.links.at(0).end_reason, LinkEndReason::released);
}

TEST_F(Admission, ReportsAChangeThatPrecededTheAnswer) {
  group.set_demand(user, 5000);
  run_until(1300ms);
  EXPECT_THAT(reports, IsEmpty());
  send_answer({.user = user, .sequence = 1});
  run_until(1400ms);
  EXPECT_EQ(reports.at(0).row.demand_bps, 5000);
}

TEST_F(Admission, FollowsARedirectOnlyFromItsCurrentRegion) {
  send_answer({.user = user, .sequence = 1});
  send_answer({.user = user, .sequence = 1, .kind = AnswerKind::redirected, .region = RegionId{1}});
  send_answer({.user = user, .sequence = 1, .kind = AnswerKind::redirected, .region = RegionId{0}});
  run_until(100ms);
  EXPECT_EQ(reports.at(0).region, RegionId{1});
}

TEST_F(Admission, FollowsTheRedirectOfARequestUnderItsNextSequenceNumber) {
  send_answer({.user = user, .sequence = 1, .kind = AnswerKind::redirected, .region = RegionId{1}});
  run_until(context.get_time() + 100ms);
  EXPECT_EQ(requests.back().region, RegionId{1});
  EXPECT_EQ(requests.back().row.sequence, 2);
}

TEST_F(Admission, RepeatsItsRequestAfterARedirectOfAnEarlierAdmission) {
  send_answer({.user = user, .sequence = 1});
  run_until(100ms);
  requests.clear();
  send_answer({.user = user, .sequence = 0, .kind = AnswerKind::redirected, .region = RegionId{1}});
  run_until(200ms);
  ASSERT_EQ(requests.size(), 1);
  EXPECT_EQ(requests.front().region, RegionId{0});
}

TEST_F(Admission, NeitherSendsNorReceivesWithoutSignal) {
  radio.cqis.fill(0);
  send_answer({.user = user, .sequence = 1});
  run_until(5s);
  EXPECT_THAT(get_events(), ElementsAre(queued, request));
  radio.cqis[2] = 1;
  run_until(5200ms);
  EXPECT_EQ(requests.at(1).node, AccessNodeId{2});
}

class Flood : public GroupFixture {
 protected:
  static constexpr std::uint32_t user_count = 20'000;
  Flood() : GroupFixture(make_unthrottled_tunables(), user_count) {}
};

TEST_F(Flood, IsRepeatedInTimeByAHostThatIsBehindItsInput) {
  for (std::uint32_t id = 0; id < user_count; ++id) group.request_admission(UserId{id}, {});
  run_until(0s);
  requests.clear();
  context.input_delay = 50ms;
  run_until(1s);
  EXPECT_GE(requests.size(), 2 * user_count);
}

TEST_F(Flood, IsPacedAndSendsNoReportsBesideTheRepeatedRequests) {
  for (std::uint32_t id = 0; id < user_count; ++id) group.request_admission(UserId{id}, {});
  run_until(0s);
  for (std::uint32_t id = 0; id < user_count; ++id) send_answer({UserId{id}, 1});
  requests.clear();
  returns_receipts = false;
  for (std::uint32_t id = 0; id < user_count; ++id) group.repeat_request(UserId{id});
  run_until(700ms);

  EXPECT_EQ(requests.size(), 3 * user_count);
  EXPECT_THAT(reports, IsEmpty());
  std::map<Time, int> row_counts;
  for (const auto& transmission : requests) ++row_counts[transmission.time];
  EXPECT_THAT(row_counts, testing::Each(testing::Pair(testing::_, testing::Le(560))));
  EXPECT_LT(group.get_metrics().at("uplink_batches_total"),
            (user_count + requests.size() + reports.size()) / 40);
}

}  // namespace
}  // namespace skylease::terminal
