#include "controller/change_service.hpp"

#include "controller/scripted_cluster.hpp"

namespace skylease::controller {
namespace {

constexpr std::uint32_t min_rate_bps = 256'000;

class ChangeServiceTest : public ScriptedClusterTest {
 protected:
  /// Admits minimums of users from 1 on, until not even the smallest fits.
  void fill_tile() {
    std::uint32_t user = 1;
    for (std::uint32_t rate_bps = 128 * min_rate_bps; rate_bps >= min_rate_bps; rate_bps /= 2) {
      while (request_answer(make_request(user++, 1, rate_bps)).kind == AnswerKind::admitted) {
      }
    }
  }

  const Answer first_answer = request_answer(make_request(0, 1, 8 * min_rate_bps));
};

TEST(IsIncrease, HoldsOnlyForTermsThatCanNeedMoreCapacity) {
  const ServiceTerms terms{.min_rate_bps = 500, .max_links = 2};
  EXPECT_TRUE(is_increase(terms, {501, 2}));
  EXPECT_TRUE(is_increase(terms, {500, 1}));
  EXPECT_TRUE(is_increase(terms, {500, 2, Protection::dedicated}));
  EXPECT_TRUE(is_increase(terms, {500, 2, Protection::shared, true}));
  EXPECT_FALSE(is_increase(terms, {499, 3}));
  EXPECT_FALSE(is_increase(terms, {0, 1}));
  EXPECT_FALSE(is_increase(terms, {.min_rate_bps = 500, .priority = 3, .weight = 16}));
}

TEST_F(ChangeServiceTest, IncreaseRanksAsANewAdmissionAndSurvivesAFailover) {
  const AdmissionRequest request = make_request(0, 2, 16 * min_rate_bps);
  const Answer answer = request_answer(request);
  EXPECT_EQ(answer.terms, request.terms);
  EXPECT_EQ(answer.token.value().min_rate_bps, 16 * min_rate_bps);
  EXPECT_GT(answer.token.value().admission_epoch, first_answer.token.value().admission_epoch);
  EXPECT_EQ(get_metric(find_leader(), "served_users"), 1);
  apply_operation(FaultCommand::Operation::kill, find_leader());
  run_for(2s);
  AdmissionRequest outdated = make_request(0, 3, 8 * min_rate_bps);
  outdated.keeps_terms = true;
  EXPECT_EQ(request_answer(outdated).terms, request.terms);
}

TEST_F(ChangeServiceTest, HigherUplinkMinimumLowersTheRankAtTheSamePairedRate) {
  AdmissionRequest request = make_request(0, 2);
  request.terms.set_rates({first_answer.terms.min_rate_bps, 0, min_rate_bps}, default_uplink_ratio);
  const Answer answer = request_answer(request);
  EXPECT_EQ(answer.terms, request.terms);
  EXPECT_EQ(answer.terms.min_rate_bps, first_answer.terms.min_rate_bps);
  EXPECT_GT(answer.token.value().admission_epoch, first_answer.token.value().admission_epoch);
}

TEST_F(ChangeServiceTest, RefusedIncreaseKeepsTheTermsTheRankAndTheCapacity) {
  fill_tile();
  const Answer answer = request_answer(make_request(0, 2, 16 * min_rate_bps));
  EXPECT_EQ(answer.kind, AnswerKind::admitted);
  EXPECT_EQ(answer.change_refusal, AdmissionReason::no_capacity);
  EXPECT_EQ(answer.terms, first_answer.terms);
  EXPECT_EQ(answer.token.value().admission_epoch, first_answer.token.value().admission_epoch);
  EXPECT_EQ(request_answer(make_request(1000, 1, 4 * min_rate_bps)).kind, AnswerKind::refused);
}

TEST_F(ChangeServiceTest, DecreaseInAFullTileKeepsTheAdmissionEpochAndFreesCapacity) {
  fill_tile();
  AdmissionRequest request = make_request(0, 2, min_rate_bps);
  request.terms.priority = 3;
  const Answer answer = request_answer(request);
  EXPECT_EQ(answer.terms, request.terms);
  EXPECT_EQ(answer.token.value().priority, 3);
  EXPECT_EQ(answer.token.value().admission_epoch, first_answer.token.value().admission_epoch);
  host->enqueue_floor_release(UserId{0});
  run_for(1s);
  EXPECT_EQ(request_answer(make_request(1000, 1, 4 * min_rate_bps)).kind, AnswerKind::admitted);
}

}  // namespace
}  // namespace skylease::controller
