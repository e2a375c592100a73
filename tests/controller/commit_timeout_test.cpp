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

  /// Returns the answers that arrive within one repeat interval.
  std::vector<Answer> send_overdue_request(const AdmissionRequest& request,
                                           bool is_admitted = false) {
    wire::UplinkBatch batch;
    append_row(*batch.mutable_requests(), request);
    host->enqueue_batch(home_region, batch, 0,
                        OverdueRequest{request.report.user, request.sequence, is_admitted});
    run_for(300ms);
    return host->take_answers();
  }

  void expect_timeout_refusal(const AdmissionRequest& overdue_request) {
    const Answer answer = send_overdue_request(overdue_request).at(0);
    EXPECT_EQ(answer.kind, AnswerKind::refused);
    EXPECT_EQ(answer.reason, AdmissionReason::commit_timeout);
    EXPECT_GE(answer.retry_after_ms, 500);
  }

  /// Kills the leader while no vote can be synced, and lets the access node notice its silence.
  void stall_election() {
    run_for(500ms);
    set_sync_duration(60s);
    apply_operation(FaultCommand::Operation::kill, find_leader());
    host->enqueue_batch(home_region, {});
    run_for(300ms);
  }

  /// Leaves the admission of `request` uncommitted in every log, and the request refused.
  void stall_and_refuse_request() {
    set_sync_duration(6s);
    send_requests({request});
    run_for(3500ms);
    ASSERT_TRUE(host->take_answers().empty());
    expect_timeout_refusal(request);
    set_sync_duration(0s);
  }

  /// Elects a leader that cannot commit the last entry of its predecessor, which is for `pending`.
  void elect_stalled_leader(const AdmissionRequest& pending) {
    const NodeAddress old_leader = find_leader();
    const double last_index = get_metric(old_leader, "last_log_index");
    const auto all_replicas = [&](const auto& predicate) {
      return std::ranges::all_of(network.get_region(home_region).replicas, [&](ControllerId id) {
        return to_address(id) == old_leader || predicate(to_address(id));
      });
    };
    send_to_current_leader({pending});
    const auto has_entry = [&](NodeAddress node) {
      return get_metric(node, "last_log_index") > last_index;
    };
    while (!all_replicas(has_entry)) run_for(2ms);
    apply_operation(FaultCommand::Operation::kill, old_leader);
    while (all_replicas([&](NodeAddress node) { return get_metric(node, "leader") == 0; })) {
      run_for(2ms);
    }
    set_sync_duration(6s);
    run_for(1s);
    ASSERT_TRUE(host->take_answers().empty());
  }

  double count_occupied_units() const {
    return get_metric(to_address(network.get_cell_id(0)), "occupied_units") +
           get_metric(to_address(network.get_cell_id(1)), "occupied_units");
  }

  const AdmissionRequest request = make_request(0, 1, min_rate_bps);
};

TEST_F(CommitTimeoutTest, AdmissionThatCommitsAfterTheRefusalIsAcknowledged) {
  stall_and_refuse_request();
  run_for(10s);
  EXPECT_EQ(host->take_answers().at(0).kind, AnswerKind::admitted);
  EXPECT_GT(count_occupied_units(), 0);
}

TEST_F(CommitTimeoutTest, SuccessorAcknowledgesTheAdmissionOfARefusedUser) {
  stall_and_refuse_request();
  run_for(1s);
  apply_operation(FaultCommand::Operation::kill, find_leader());
  run_for(10s);
  EXPECT_EQ(request_answer(request).kind, AnswerKind::admitted);
  EXPECT_GT(count_occupied_units(), 0);
}

TEST_F(CommitTimeoutTest, UserThatReleasesBeforeItsAdmissionCommitsGetsNoUnits) {
  stall_and_refuse_request();
  send_requests({make_release(0, 2)});
  run_for(10s);
  ASSERT_EQ(get_metric(find_leader(), "ledger_entries"), 1);
  EXPECT_EQ(get_metric(find_leader(), "served_users"), 0);
  EXPECT_EQ(get_metric(to_address(network.get_cell_id(0)), "leases"), 0);
  EXPECT_EQ(get_metric(to_address(network.get_cell_id(1)), "leases"), 0);
  EXPECT_EQ(request_answer(make_release(0, 2)).kind, AnswerKind::released);
}

TEST_F(CommitTimeoutTest, RepeatedReleaseEndsTheLeasesBeforeItCommits) {
  ASSERT_EQ(request_answer(request).kind, AnswerKind::admitted);
  set_sync_duration(6s);
  send_requests({make_release(0, 2)});
  run_for(250ms);
  send_requests({make_release(0, 2)});
  const NodeAddress nearest_cell = to_address(network.get_cell_id(1));
  host->enqueue_floor_release(UserId{0}, nearest_cell);
  run_for(1s);
  EXPECT_EQ(get_metric(nearest_cell, "leases"), 0);
  EXPECT_EQ(get_metric(to_address(network.get_cell_id(0)), "leases"), 0);
  EXPECT_EQ(count_occupied_units(), 0);
  EXPECT_TRUE(host->take_answers().empty());
}

TEST_F(CommitTimeoutTest, ReplicasRefuseANewUserDuringAnElection) {
  stall_election();
  expect_timeout_refusal(request);
}

TEST_F(CommitTimeoutTest, ReplicasAcknowledgeAnAdmittedUserDuringAnElection) {
  ASSERT_EQ(request_answer(request).kind, AnswerKind::admitted);
  stall_election();
  EXPECT_EQ(send_overdue_request(request, true).at(0).kind, AnswerKind::admitted);
}

TEST_F(CommitTimeoutTest, ReplicasNeverRefuseAnAdmittedUserThatTheyDoNotKnow) {
  stall_election();
  EXPECT_TRUE(send_overdue_request(request, true).empty());
}

// Such an entry could commit after another leader has acknowledged the admission.
TEST_F(CommitTimeoutTest, RefusalAppendsNoLogEntry) {
  stall_and_refuse_request();
  const double last_index = get_metric(find_leader(), "last_log_index");
  run_for(10s);
  EXPECT_EQ(get_metric(find_leader(), "last_log_index"), last_index);
}

TEST_F(CommitTimeoutTest, LeaderRefusesBeforeItsFirstCommit) {
  const AdmissionRequest pending = make_request(1, 1);
  elect_stalled_leader(pending);
  expect_timeout_refusal(pending);
  expect_timeout_refusal(request);
  set_sync_duration(0s);
  run_for(10s);
  EXPECT_EQ(request_answer(pending).kind, AnswerKind::admitted);
}

TEST_F(CommitTimeoutTest, LeaderAnswersARepeatedRequestBeforeItsFirstCommit) {
  ASSERT_EQ(request_answer(request).kind, AnswerKind::admitted);
  elect_stalled_leader(make_request(1, 1));
  send_requests({request});
  run_for(300ms);
  EXPECT_EQ(host->take_answers().at(0).kind, AnswerKind::admitted);
}

TEST_F(CommitTimeoutTest, LeaderServesAnAcknowledgedUserBeforeItsFirstCommit) {
  elect_stalled_leader(request);
  EXPECT_EQ(count_occupied_units(), 0);
  TerminalReport report = request.report;
  report.underserved = true;
  wire::UplinkBatch batch;
  append_row(*batch.mutable_reports(), report);
  host->enqueue_batch(home_region, batch);
  run_for(500ms);
  ASSERT_EQ(get_metric(find_leader(), "ledger_entries"), 0);
  EXPECT_GT(count_occupied_units(), 0);
}

TEST_F(CommitTimeoutTest, DelayedOverdueRequestDoesNotWithdrawAnAcknowledgedAdmission) {
  ASSERT_EQ(request_answer(request).kind, AnswerKind::admitted);
  set_sync_duration(6s);
  send_requests({make_request(1, 1)});
  run_for(2s);
  EXPECT_EQ(send_overdue_request(request).at(0).kind, AnswerKind::admitted);
  set_sync_duration(0s);
  run_for(10s);
  EXPECT_EQ(get_metric(find_leader(), "served_users"), 2);
}

}  // namespace
}  // namespace skylease::controller
