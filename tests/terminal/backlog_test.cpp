#include "terminal/group_fixture.hpp"

namespace skylease::terminal {
namespace {

constexpr std::uint32_t user_count = 4000;
constexpr ServiceTerms minimum_terms{.min_rate_bps = 16'000};

/// The users from `first_minimum_index` on have a minimum, and all have a standby on node 0.
class BacklogTest : public GroupFixture {
 protected:
  BacklogTest() : GroupFixture(make_unthrottled_tunables(), user_count) {}

  void admit_users(std::uint32_t first_minimum_index) {
    const auto get_terms = [&](std::uint32_t index) {
      return index < first_minimum_index ? ServiceTerms{} : minimum_terms;
    };
    std::vector<Grant> standbys(user_count);
    for (std::uint32_t index = 0; index < user_count; ++index) {
      standbys[index].user = to_id<UserId>(index);
      group.request_admission(standbys[index].user, get_terms(index));
    }
    rooms.fill(BeamRoom{.fenced_regions = {RegionId{0}}});
    run_until(0ms);
    for (const Grant& standby : standbys)
      send_answer(
          {.user = standby.user, .sequence = 1, .terms = get_terms(to_index(standby.user))});
    send_map(0, 1, {standbys});
    renew_links({0}, 2, 10);
  }

  /// Makes all users due with a deadline, and returns them in the order of their reviews.
  std::vector<UserId> review_all_users() {
    std::vector<UserId> reviewed_users;
    group.set_review_observer(
        [&](const Terminal& terminal) { reviewed_users.push_back(terminal.user); });
    for (std::uint32_t index = 0; index < user_count; ++index)
      group.request_review(to_id<UserId>(index));
    run_until(context.now + 5ms);
    group.set_review_observer({});
    return reviewed_users;
  }

  double get_search_count() const { return group.get_metrics().at("searches_total"); }
};

TEST_F(BacklogTest, WaitersThatAreReviewedInEveryEpochSearchAboutOncePerSecond) {
  admit_users(0);
  ASSERT_EQ(group.get_metrics().at("suspensions_total"), user_count);
  const double previous_count = get_search_count();
  renew_links({0}, 11, 40);
  EXPECT_LT(get_search_count() - previous_count, 2 * 3 * user_count);
}

TEST_F(BacklogTest, MinimumsSearchOncePerEpochWhileAllNodesAreSilent) {
  for (const UserId id : {user, other_user}) admit_user(minimum_terms, 0, id);
  Grant floor = make_floor_grant(make_floor(minimum_terms.min_rate_bps));
  for (int node_index = 0; node_index < node_count; ++node_index)
    send_map(node_index, 1, {{node_index == 0 ? floor : Grant{other_user}}});
  renew_links({0, 1, 2, 3}, 2, 2);
  run_until(500ms);
  const double previous_count = get_search_count();
  claim_request_count = 0;
  run_until(1s);
  EXPECT_LE(get_search_count() - previous_count, 2 * 2 * 5);
  EXPECT_EQ(claim_request_count, 0);
}

TEST_F(BacklogTest, HighestWaitersClaimFreedUnitsAtOnce) {
  admit_users(0);
  claims.clear();
  rooms[2]->free_units = 10;
  run_until(context.now + 60ms);
  ASSERT_GE(claims.size(), 10);
  for (std::uint32_t index = 0; index < 10; ++index)
    EXPECT_EQ(claims[index].row.user, to_id<UserId>(index));
}

TEST_F(BacklogTest, MinimumIsNotReviewedBehindIdleUsers) {
  admit_users(user_count - 1);
  const std::vector<UserId> reviewed_users = review_all_users();
  ASSERT_GE(reviewed_users.size(), user_count);
  EXPECT_THAT(std::span(reviewed_users).first(2), testing::Contains(UserId{user_count - 1}));
}

TEST_F(BacklogTest, NoReviewPrecedesMapsThatWait) {
  admit_users(0);
  int review_count = 0;
  group.set_review_observer([&](const Terminal& /*terminal*/) { ++review_count; });
  context.input_delay = 2ms;
  group.request_review(UserId{0});
  run_until(context.now + 20ms);
  EXPECT_EQ(review_count, 0);
  context.input_delay = 0ms;
  run_until(context.now + 2ms);
  EXPECT_GT(review_count, 0);
}

TEST_F(BacklogTest, CopyThatCarriesAMinimumIsRetainedAheadOfABacklog) {
  admit_users(0);
  constexpr UserId last_user{user_count - 1};
  Grant copy = make_grant({0, 1}, 1, last_user);
  copy.origin = GrantOrigin::protection;
  send_map(0, 11, {{copy}});
  run_until(get_end_of_maps(context.now) - 10ms);
  // At 100 microseconds each, the reviews of all users take 4 epochs.
  group.set_review_observer([&](const Terminal& /*terminal*/) { context.now += 100us; });
  for (std::uint32_t index = 0; index < user_count; ++index)
    group.request_review(to_id<UserId>(index));
  claims.clear();
  run_until(get_epoch_start(11) + 20ms);
  ASSERT_THAT(claims, testing::Not(testing::IsEmpty()));
  EXPECT_THAT(claims[0], IsClaim(0, ClaimKind::minimum));
  EXPECT_EQ(claims[0].row.user, last_user);
}

/// The last user needs a step with a deadline while the routine reviews of the others take 4 s.
class RoutineBacklogTest : public BacklogTest {
 protected:
  static constexpr UserId last_user{user_count - 1};

  RoutineBacklogTest() { radio.valid_epochs = 100; }

  void start_backlog() {
    group.set_review_observer([&](const Terminal& /*terminal*/) { context.now += 1ms; });
    for (std::uint32_t index = 0; index < user_count; ++index)
      group.set_demand(to_id<UserId>(index), 0);
  }

  void request_admissions() {
    for (std::uint32_t index = 0; index < user_count; ++index)
      group.request_admission(to_id<UserId>(index), {});
    run_until(50ms);
    for (std::uint32_t index = 0; index + 1 < user_count; ++index)
      send_answer({.user = to_id<UserId>(index),
                   .sequence = 1,
                   .kind = AnswerKind::refused,
                   .reason = AdmissionReason::no_capacity,
                   .retry_after_ms = 20'000});
    run_until(100ms);
    requests.clear();
  }
};

TEST_F(RoutineBacklogTest, RequestIsRepeatedOnTimeAfterACommitTimeout) {
  request_admissions();
  start_backlog();
  send_answer({.user = last_user,
               .sequence = 1,
               .kind = AnswerKind::refused,
               .reason = AdmissionReason::commit_timeout,
               .retry_after_ms = 500});
  run_until(800ms);
  ASSERT_THAT(requests, testing::Not(testing::IsEmpty()));
  EXPECT_EQ(requests[0].row.report.user, last_user);
  EXPECT_GE(requests[0].time, 600ms);
}

TEST_F(RoutineBacklogTest, RetryAfterAnOverloadIsRepeatedOnlyOnceItIsOverdue) {
  request_admissions();
  send_answer({.user = last_user,
               .sequence = 1,
               .kind = AnswerKind::refused,
               .reason = AdmissionReason::commit_timeout,
               .retry_after_ms = 3000});
  run_until(4800ms);
  EXPECT_EQ(requests.size(), 1);
  run_until(5000ms);
  EXPECT_EQ(requests.size(), 2);
  run_until(5250ms);
  EXPECT_EQ(requests.size(), 3);
}

TEST_F(RoutineBacklogTest, AcknowledgedUserWithoutALinkClaimsAStandbyInTime) {
  request_admissions();
  rooms.fill(BeamRoom{.fenced_regions = {RegionId{0}}});
  start_backlog();
  send_answer({.user = last_user, .sequence = 1});
  run_until(2s);
  ASSERT_THAT(claims, testing::Not(testing::IsEmpty()));
  EXPECT_EQ(claims[0].row.user, last_user);
}

TEST_F(RoutineBacklogTest, SurveyOutlastsABacklogOfReviewsWithDeadlines) {
  request_admissions();
  rooms.fill(BeamRoom{.fenced_regions = {RegionId{0}}});
  // 300 users are due again after each review, so that two reviews of one user are 300 ms apart.
  std::vector<UserId> reviewed_users;
  group.set_review_observer([&](const Terminal& terminal) {
    context.now += 1ms;
    if (terminal.user != last_user) reviewed_users.push_back(terminal.user);
  });
  for (std::uint32_t index = 0; index < 300; ++index) group.request_review(to_id<UserId>(index));
  send_answer({.user = last_user, .sequence = 1});
  while (context.now < 4s && claims.empty()) {
    run_until(context.now + 1ms);
    for (const UserId id : std::exchange(reviewed_users, {})) group.request_review(id);
  }
  ASSERT_THAT(claims, testing::Not(testing::IsEmpty()));
  EXPECT_EQ(claims[0].row.user, last_user);
}

TEST_F(RoutineBacklogTest, RecoveryEndsAlthoughNoReviewSeesItsUnit) {
  admit_users(user_count);
  send_map(1, 11, {{{last_user}}});
  send_map(0, 11);
  renew_links({0}, 12, 14);
  ASSERT_THAT(claims, testing::ElementsAre(IsClaim(0, ClaimKind::recovery)));
  // No timer call, and so no review, occurs between the first and the last map of the unit.
  for (Epoch epoch = 15; epoch <= 15 + recovery_claim_epochs; ++epoch) {
    MapContent map;
    if (epoch == 15) map.grants = {make_claimed_grant(claims[0].row)};
    if (epoch == 15 + recovery_claim_epochs) map.grants = {{last_user}};
    context.now = get_map_time(epoch);
    deliver_message(sessions[0].make_map(epoch, map));
  }
  renew_links({0}, 16 + recovery_claim_epochs, 30);
  EXPECT_EQ(claims.size(), 1);
  EXPECT_FALSE(group.get_terminal(last_user).recovery_epoch);
}

TEST_F(RoutineBacklogTest, RecoveryIsNotReviewedBehindOtherDeadlines) {
  admit_users(user_count);
  send_map(1, 11, {{{last_user}}});
  send_map(0, 11);
  renew_links({0}, 12, 14);
  ASSERT_TRUE(group.get_terminal(last_user).recovery_epoch);
  const std::vector<UserId> reviewed_users = review_all_users();
  ASSERT_GE(reviewed_users.size(), user_count);
  EXPECT_THAT(std::span(reviewed_users).first(2), testing::Contains(last_user));
}

TEST_F(RoutineBacklogTest, ReleaseIsSentAheadOfRoutineReviews) {
  admit_users(user_count);
  start_backlog();
  requests.clear();
  group.release_admission(last_user);
  run_until(context.now + 200ms);
  ASSERT_THAT(requests, testing::Not(testing::IsEmpty()));
  EXPECT_TRUE(requests[0].row.release);
}

}  // namespace
}  // namespace skylease::terminal
