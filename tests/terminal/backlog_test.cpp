#include "terminal/group_fixture.hpp"

namespace skylease::terminal {
namespace {

constexpr std::uint32_t user_count = 4000;
constexpr ServiceTerms minimum_terms{.min_rate_bps = 16'000};

/// The users from `first_minimum_index` on have a minimum, and all have a standby on node 0.
class BacklogTest : public GroupFixture {
 protected:
  BacklogTest() : GroupFixture({}, user_count) {}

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

  double get_search_count() const { return group.get_metrics().at("searches_total"); }
};

TEST_F(BacklogTest, WaitersThatAreReviewedInEveryEpochSearchAboutOncePerSecond) {
  admit_users(0);
  ASSERT_EQ(group.get_metrics().at("suspensions_total"), user_count);
  const double previous_count = get_search_count();
  renew_links({0}, 11, 40);
  EXPECT_LT(get_search_count() - previous_count, 2 * 3 * user_count);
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
  std::vector<UserId> reviewed_users;
  group.set_review_observer(
      [&](const Terminal& terminal) { reviewed_users.push_back(terminal.user); });
  for (std::uint32_t index = 0; index < user_count; ++index)
    group.request_review(to_id<UserId>(index));
  run_until(context.now + 5ms);
  ASSERT_GE(reviewed_users.size(), user_count);
  EXPECT_THAT(std::span(reviewed_users).first(2), testing::Contains(UserId{user_count - 1}));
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

}  // namespace
}  // namespace skylease::terminal
