#include "controller/scripted_cluster.hpp"

namespace skylease::controller {
namespace {

constexpr std::uint32_t min_rate_bps = 256'000;

class CommitTimeoutTest : public ScriptedClusterTest {
 protected:
  void set_sync_duration(Duration duration) {
    wire::NodeConditions conditions;
    conditions.set_sync_us(duration.count());
    for (const ControllerId replica : network.get_region(home_region).replicas) {
      set_conditions(to_address(replica), conditions);
    }
  }

  void send_overdue_request(const AdmissionRequest& request) {
    wire::UplinkBatch batch;
    append_row(*batch.mutable_requests(), request);
    append_row(*batch.mutable_overdue_requests(),
               OverdueRequest{request.report.user, request.sequence});
    host->enqueue_batch(home_region, batch);
    run_for(300ms);
  }

  const AdmissionRequest request = make_request(0, 1, min_rate_bps);
};

TEST_F(CommitTimeoutTest, RefusalIsFinalAlthoughTheAdmissionCommitsLater) {
  set_sync_duration(6s);
  send_requests({request});
  run_for(3500ms);
  ASSERT_TRUE(host->take_answers().empty());
  send_overdue_request(request);
  const std::vector<Answer> answers = host->take_answers();
  ASSERT_FALSE(answers.empty());
  EXPECT_EQ(answers[0].kind, AnswerKind::refused);
  EXPECT_EQ(answers[0].reason, AdmissionReason::commit_timeout);

  set_sync_duration(0s);
  run_for(10s);
  EXPECT_TRUE(host->take_answers().empty());
  EXPECT_EQ(get_metric(find_leader(), "served_users"), 0);
  apply_operation(FaultCommand::Operation::kill, find_leader());
  EXPECT_EQ(request_answer(request).reason, AdmissionReason::commit_timeout);
  EXPECT_EQ(request_answer(make_request(0, 2, min_rate_bps)).kind, AnswerKind::admitted);
}

TEST_F(CommitTimeoutTest, OverdueRequestIsAdmittedWhileCommitsAreTimely) {
  send_overdue_request(request);
  run_for(1s);
  EXPECT_EQ(host->take_answers().at(0).kind, AnswerKind::admitted);
}

TEST_F(CommitTimeoutTest, DelayedOverdueRequestDoesNotWithdrawAnAcknowledgedAdmission) {
  ASSERT_EQ(request_answer(request).kind, AnswerKind::admitted);
  set_sync_duration(6s);
  send_requests({make_request(1, 1)});
  run_for(2s);
  send_overdue_request(request);
  EXPECT_EQ(host->take_answers().at(0).kind, AnswerKind::admitted);
  set_sync_duration(0s);
  run_for(10s);
  EXPECT_EQ(get_metric(find_leader(), "served_users"), 2);
}

}  // namespace
}  // namespace skylease::controller
