#include <set>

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

  void expect_timeout_refusal(const AdmissionRequest& overdue_request) {
    send_overdue_request(overdue_request);
    const Answer answer = host->take_answers().at(0);
    EXPECT_EQ(answer.kind, AnswerKind::refused);
    EXPECT_EQ(answer.reason, AdmissionReason::commit_timeout);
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

TEST_F(CommitTimeoutTest, RefusedUserGetsNoUnitsUntilItsNextRequest) {
  stall_and_refuse_request();
  run_for(10s);
  EXPECT_TRUE(host->take_answers().empty());
  EXPECT_EQ(request_answer(request).reason, AdmissionReason::commit_timeout);
  EXPECT_EQ(count_occupied_units(), 0);
  EXPECT_EQ(request_answer(make_request(0, 2, min_rate_bps)).kind, AnswerKind::admitted);
  EXPECT_GT(count_occupied_units(), 0);
}

TEST_F(CommitTimeoutTest, ReleaseFreesTheReservationOfARefusedUser) {
  stall_and_refuse_request();
  EXPECT_EQ(request_answer(make_release(0, 2)).kind, AnswerKind::released);
  EXPECT_EQ(get_metric(find_leader(), "served_users"), 0);
}

TEST_F(CommitTimeoutTest, SuccessorGivesARefusedUserNoUnitsUntilItsNextRequest) {
  stall_and_refuse_request();
  run_for(1s);
  apply_operation(FaultCommand::Operation::kill, find_leader());
  run_for(10s);
  ASSERT_EQ(get_metric(find_leader(), "ledger_entries"), 1);
  EXPECT_EQ(count_occupied_units(), 0);
  EXPECT_EQ(request_answer(make_request(0, 2, min_rate_bps)).kind, AnswerKind::admitted);
  EXPECT_GT(count_occupied_units(), 0);
}

TEST_F(CommitTimeoutTest, RequestThatPredatesTheTermGetsNoUnitsUntilTheTerminalAsksAgain) {
  stall_and_refuse_request();
  run_for(1s);
  apply_operation(FaultCommand::Operation::kill, find_leader());
  run_for(10s);
  const AdmissionRequest unlogged_request = make_request(1, 1, min_rate_bps);
  wire::UplinkBatch batch;
  batch.set_known_term(1);
  for (const AdmissionRequest& row : {request, unlogged_request})
    append_row(*batch.mutable_requests(), row);
  host->enqueue_batch(home_region, batch);
  run_for(3s);
  std::set<UserId> admitted_users;
  for (const Answer& answer : host->take_answers()) {
    if (answer.kind == AnswerKind::admitted) admitted_users.insert(answer.user);
  }
  EXPECT_EQ(admitted_users.size(), 2);
  EXPECT_EQ(count_occupied_units(), 0);
  EXPECT_EQ(request_answer(unlogged_request).kind, AnswerKind::admitted);
  EXPECT_GT(count_occupied_units(), 0);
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
  EXPECT_EQ(count_occupied_units(), 0);
  // The predecessor can have acknowledged its last entry, so the refusal must not outlast that.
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
