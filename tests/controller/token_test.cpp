#include "controller/scripted_cluster.hpp"

namespace skylease::controller {
namespace {

constexpr std::uint32_t min_rate_bps = 256'000;

class TokenTest : public ScriptedClusterTest {
 protected:
  AdmissionToken request_token(std::uint32_t sequence, RegionId region = home_region) {
    AdmissionRequest request = make_request(3, sequence, min_rate_bps);
    request.report = make_report(3, region);
    return request_answer(request, region).token.value();
  }

  std::vector<Answer> exchange_report(const TerminalReport& report, RegionId region = home_region) {
    wire::UplinkBatch batch;
    append_row(*batch.mutable_reports(), report);
    host->enqueue_batch(region, batch);
    run_for(2s);
    return host->take_answers();
  }
};

TEST_F(TokenTest, AcknowledgementHasATokenThatIsValidFor30Minutes) {
  run_for(2s);
  const AdmissionToken token = request_token(1);
  EXPECT_EQ(token.user, UserId{3});
  EXPECT_EQ(token.min_rate_bps, min_rate_bps);
  EXPECT_NEAR(token.admission_epoch, 22, 3);
  EXPECT_TRUE(is_token_valid(token_key, token, get_epoch(30min)));
  EXPECT_FALSE(is_token_valid(token_key, token, get_epoch(30min + 4s)));
}

TEST_F(TokenTest, AdmissionEpochSurvivesAFailoverAndATransferButNoRelease) {
  const std::uint32_t epoch = request_token(1).admission_epoch;
  apply_operation(FaultCommand::Operation::kill, find_leader());
  EXPECT_EQ(request_token(1).admission_epoch, epoch);
  EXPECT_EQ(request_token(2).admission_epoch, epoch);

  TerminalReport report = make_report(3, other_region);
  report.moving = true;
  ASSERT_EQ(exchange_report(report).at(0).kind, AnswerKind::redirected);
  EXPECT_EQ(request_token(2, other_region).admission_epoch, epoch);

  EXPECT_FALSE(request_answer(make_release(3, 3), other_region).token);
  EXPECT_GT(request_token(4, other_region).admission_epoch, epoch);
}

TEST_F(TokenTest, TransferToATileWithoutRoomKeepsTheAdmissionEpochDurably) {
  const std::uint32_t first_epoch = request_token(1).admission_epoch;
  TerminalReport report = make_report(3, other_region);
  report.moving = true;
  report.satellite_loss_db = 60;
  report.tile = TileId{0};
  while (network.get_tile_region(report.tile) != other_region)
    report.tile = TileId{to_index(report.tile) + 1};
  ASSERT_EQ(exchange_report(report).at(0).kind, AnswerKind::redirected);

  report.needs_token = true;
  const Answer notice = exchange_report(report, other_region).at(0);
  EXPECT_EQ(notice.sequence, 1);
  EXPECT_EQ(notice.kind, AnswerKind::admitted);
  EXPECT_EQ(notice.token.value().admission_epoch, first_epoch);

  apply_operation(FaultCommand::Operation::kill, find_leader(other_region));
  run_for(3s);
  EXPECT_EQ(exchange_report(report, other_region).at(0).token.value().admission_epoch,
            notice.token.value().admission_epoch);
}

TEST_F(TokenTest, OnlyAnAdmittedUserThatAsksGetsANewToken) {
  const AdmissionToken first_token = request_token(1);
  TerminalReport report = make_report(3);
  EXPECT_TRUE(exchange_report(report).empty());

  report.needs_token = true;
  const AdmissionToken token = exchange_report(report).at(0).token.value();
  EXPECT_TRUE(is_token_valid(token_key, token, first_token.expiry_epoch));
  EXPECT_EQ(token.admission_epoch, first_token.admission_epoch);

  ASSERT_EQ(request_answer(make_release(3, 2)).kind, AnswerKind::released);
  const std::vector<Answer> answers = exchange_report(report);
  ASSERT_EQ(answers.size(), 1);
  EXPECT_EQ(answers.front().kind, AnswerKind::unknown);
  EXPECT_FALSE(answers.front().token);
}

}  // namespace
}  // namespace skylease::controller
