#include "terminal/group_fixture.hpp"
#include "terminal/persistence.hpp"

namespace skylease::terminal {
namespace {

class Change : public GroupFixture {
 protected:
  const AdmissionState& get_admission() { return group.get_terminal(user).admission; }

  const ServiceTerms old_terms{.min_rate_bps = 64'000};
  const ServiceTerms new_terms{.min_rate_bps = 128'000, .weight = 5, .max_rate_bps = 200'000};
};

TEST_F(Change, TimeoutKeepsTheAdmissionAndRepeatsTheRequest) {
  admit_user(old_terms);
  group.set_demand(user, 900'000);
  group.request_admission(user, new_terms);
  run_until(context.get_time() + 50ms);
  send_answer({user, 2, AnswerKind::refused, AdmissionReason::commit_timeout, {}, 500});
  EXPECT_EQ(context.admissions.back().event, AdmissionEvent::postponed);
  EXPECT_EQ(get_admission().phase, Phase::admitted);
  EXPECT_EQ(get_admission().terms, old_terms);
  requests.clear();
  run_until(context.get_time() + 600ms);
  EXPECT_EQ(requests.size(), 1);
  send_answer({.user = user, .sequence = 2, .terms = new_terms});
  run_until(context.get_time() + 50ms);
  EXPECT_EQ(get_admission().terms, new_terms);
  EXPECT_EQ(group.get_terminal(user).demand_bps, new_terms.max_rate_bps);
}

TEST_F(Change, AcknowledgementOfASupersededFirstRequestAdmitsTheTerminal) {
  group.request_admission(user, old_terms);
  run_until(50ms);
  group.request_admission(user, new_terms);
  send_answer({.user = user, .sequence = 1, .terms = old_terms});
  EXPECT_EQ(get_admission().phase, Phase::admitted);
  EXPECT_EQ(get_admission().terms, old_terms);
  EXPECT_EQ(get_admission().get_requested_terms(), new_terms);
}

TEST_F(Change, FrequentChangesDoNotStarveTheRedirectOfAFirstRequest) {
  for (std::uint32_t step = 1; step <= 8; ++step) {
    const std::uint32_t sequence = requests.empty() ? 0 : requests.back().row.sequence;
    group.request_admission(user, {.min_rate_bps = 1000 * step});
    run_until(context.get_time() + epoch_duration);
    if (sequence == 0) continue;
    send_answer({.user = user,
                 .sequence = sequence,
                 .kind = AnswerKind::redirected,
                 .region = RegionId{1}});
    ASSERT_TRUE(step > 2 || get_admission().region == RegionId{0});
  }
  EXPECT_EQ(requests.back().region, RegionId{1});
}

TEST_F(Change, StoredRowKeepsAnUndecidedChange) {
  admit_user(old_terms);
  group.request_admission(user, new_terms);
  wire::StoredAdmission row;
  encode_admission(group.get_terminal(user), row);
  const AdmissionState restored = decode_admission(row, network, get_host_users(network, 0));
  EXPECT_EQ(restored.terms, old_terms);
  EXPECT_EQ(restored.get_requested_terms(), new_terms);
}

TEST_F(Change, RestartedTerminalKeepsTheLinkLimitOfItsOpenRequest) {
  admit_user({.max_links = 2});
  group.request_admission(user, {.max_links = 1});
  group.complete_restart();
  for (const int node_index : {0, 1}) send_map(node_index, 10, {{make_standby()}});
  EXPECT_EQ(group.get_links(user).size(), 1);
}

TEST_F(Change, RowWithoutClassesHasTheDefaultClass) {
  wire::StoredAdmission row;
  row.set_min_rate_bps(old_terms.min_rate_bps);
  row.set_max_links(old_terms.max_links);
  EXPECT_EQ(decode_admission(row, network, get_host_users(network, 0)).terms, old_terms);
}

TEST_F(Change, RestartedTerminalKeepsTheFloorOfItsOpenIncrease) {
  admit_user(old_terms);
  group.request_admission(user, new_terms);
  group.complete_restart();
  send_map(0, 10, {{make_floor_grant(make_floor(new_terms.min_rate_bps))}});
  renew_links({0}, 11, 14);
  ASSERT_THAT(claims, testing::IsEmpty());
  send_answer({.user = user, .sequence = get_admission().sequence, .terms = old_terms});
  renew_links({0}, 15, 16);
  EXPECT_EQ(claims.at(0).row.floor, make_floor(old_terms.min_rate_bps));
}

/// The terminal has a granted claim on node 0 that no map shows yet, and requests other terms.
class ChangeDuringAClaim : public GroupFixture {
 protected:
  void change_terms(const ServiceTerms& terms) {
    rooms[0] = make_room(units_per_beam);
    admit_user({.min_rate_bps = 256'000});
    send_map(0, 1, {{make_standby()}});
    run_until(get_epoch_start(1));
    ASSERT_THAT(std::exchange(claims, {}), testing::ElementsAre(IsClaim(0, ClaimKind::minimum)));
    group.request_admission(user, terms);
    Answer answer{.user = user, .sequence = 2, .terms = terms};
    answer.token = {user, 2, terms.min_rate_bps, 1, 10'000, terms.priority};
    send_answer(answer);
    run_until(get_epoch_start(1) + first_map_offset);
  }
};

TEST_F(ChangeDuringAClaim, EndOfTheMinimumReleasesTheClaim) {
  change_terms({});
  EXPECT_THAT(claims, testing::ElementsAre(IsClaim(0, ClaimKind::release)));
}

TEST_F(ChangeDuringAClaim, NewRankIsClaimedWithinTheNewToken) {
  change_terms({.min_rate_bps = 64'000, .priority = 1});
  ASSERT_FALSE(claims.empty());
  for (const Transmission<Claim>& claim : claims)
    EXPECT_EQ(claim.row.floor, make_floor(64'000, claim.row.floor.cqi, claim.row.floor.beam));
}

}  // namespace
}  // namespace skylease::terminal
