#include "controller/scripted_cluster.hpp"
#include "deployment/node_set.hpp"

namespace skylease::controller {
namespace {

using Operation = FaultCommand::Operation;

constexpr std::uint32_t min_rate_bps = 256'000;

class ControllerTest : public ScriptedClusterTest {
 protected:
  void request_admissions(std::uint32_t first_user, std::uint32_t user_count,
                          std::uint32_t sequence) {
    std::vector<AdmissionRequest> requests(user_count, make_request(0, sequence));
    for (AdmissionRequest& request : requests) request.report.user = UserId{first_user++};
    send_requests(requests);
  }

  double sum_cell_metric(const std::string& name) const {
    return get_metric(to_address(network.get_cell_id(0)), name) +
           get_metric(to_address(network.get_cell_id(1)), name);
  }
};

TEST_F(ControllerTest, LeaderWithoutAQuorumAnswersOnlyTheCommittedSequenceFromMemory) {
  ASSERT_EQ(request_answer(make_request(0, 1)).kind, AnswerKind::admitted);
  const NodeAddress leader = find_leader();
  // The leader cannot know whether a successor has committed a release with sequence 2.
  set_conditions(leader, make_cut(Role::controller));
  send_to_current_leader({make_request(0, 3), make_request(0, 1)});
  run_for(300ms);
  ASSERT_EQ(get_metric(leader, "leader"), 1);
  run_for(3s);
  const std::vector<Answer> answers = host->take_answers();
  ASSERT_EQ(answers.size(), 1);
  EXPECT_EQ(answers.front().sequence, 1);
}

TEST_F(ControllerTest, DeposedLeaderDoesNotAdmitAUserThatReleasedThroughItsSuccessor) {
  ASSERT_EQ(request_answer(make_request(0, 1)).kind, AnswerKind::admitted);
  const NodeAddress deposed = find_leader();
  set_conditions(deposed, make_cut(Role::controller));
  apply_operation(Operation::pause, deposed);
  ASSERT_EQ(request_answer(make_release(0, 2)).kind, AnswerKind::released);

  wire::UplinkBatch batch;
  batch.set_batch_id(100);
  append_row(*batch.mutable_requests(), make_request(0, 3));
  wire::Message message;
  message.mutable_uplink()->set_batch(batch.SerializeAsString());
  apply_operation(Operation::resume, deposed);
  ASSERT_EQ(get_metric(deposed, "leader"), 1);
  cluster.find_process(deposed)->get_node()->handle_message(
      {to_address(network.get_cell_id(0)), deposed, GatewayId{0}}, message.SerializeAsString());
  run_for(2s);
  EXPECT_EQ(get_metric(deposed, "malformed_messages_total"), 0);
  EXPECT_TRUE(host->take_answers().empty());
  EXPECT_EQ(sum_cell_metric("leases"), 0);
}

TEST_F(ControllerTest, ReplayedReleaseDoesNotEraseALaterAdmission) {
  ASSERT_EQ(request_answer(make_request(0, 1)).kind, AnswerKind::admitted);
  ASSERT_EQ(request_answer(make_release(0, 2)).kind, AnswerKind::released);
  ASSERT_EQ(request_answer(make_request(0, 3, min_rate_bps)).kind, AnswerKind::admitted);
  const auto replay_release = [&] {
    send_requests({make_release(0, 2)});
    run_for(1s);
    EXPECT_EQ(get_metric(find_leader(), "served_users"), 1);
    EXPECT_EQ(request_answer(make_request(0, 3)).terms.min_rate_bps, min_rate_bps);
  };
  replay_release();
  apply_operation(Operation::kill, find_leader());
  run_for(2s);
  replay_release();
}

TEST_F(ControllerTest, RedirectsAReleaseOnlyWithAQuorum) {
  ASSERT_EQ(request_answer(make_request(0, 1)).kind, AnswerKind::admitted);
  TerminalReport report = make_report(0, other_region);
  report.moving = true;
  wire::UplinkBatch batch;
  append_row(*batch.mutable_reports(), report);
  host->enqueue_batch(home_region, batch);
  run_for(2s);
  const Answer redirect = request_answer(make_release(0, 2));
  EXPECT_EQ(redirect.kind, AnswerKind::redirected);
  EXPECT_EQ(redirect.sequence, 2);

  set_conditions(find_leader(), make_cut(Role::controller));
  send_to_current_leader({make_release(0, 2)});
  run_for(3s);
  EXPECT_TRUE(host->take_answers().empty());
}

TEST_F(ControllerTest, LeaderCutFromAllGatewaysHandsOver) {
  ASSERT_EQ(request_answer(make_request(0, 1)).kind, AnswerKind::admitted);
  const NodeAddress first_leader = find_leader();
  set_conditions(first_leader, make_cut(Role::gateway));
  run_for(200ms);
  const double plan_count = sum_cell_metric("accepted_plans_total");
  run_for(1400ms);
  EXPECT_NE(find_leader(), first_leader);
  EXPECT_GT(sum_cell_metric("accepted_plans_total"), plan_count);
}

TEST_F(ControllerTest, SuccessorThatMissedACommitKeepsTheLeasesOfItsUser) {
  ASSERT_EQ(request_answer(make_request(0, 1, min_rate_bps)).kind, AnswerKind::admitted);
  const NodeAddress first_leader = find_leader();
  wire::NodeConditions slow_disk;
  slow_disk.set_sync_us(Duration(200ms).count());
  for (const ControllerId id : network.get_region(home_region).replicas) {
    set_conditions(to_address(id), slow_disk);
  }
  send_requests({make_request(1, 1, min_rate_bps)});
  for (int step = 0; step < 3000 && get_metric(first_leader, "ledger_entries") < 2; ++step) {
    run_for(1ms);
  }
  ASSERT_EQ(get_metric(first_leader, "ledger_entries"), 2);

  // The followers store the entry, but do not learn that it is committed.
  wire::NodeConditions conditions = slow_disk;
  wire::CutCondition& cut = *conditions.add_cuts();
  *cut.mutable_peers() = make_node_filter({first_leader});
  cut.set_inbound(true);
  for (const ControllerId id : network.get_region(home_region).replicas) {
    set_conditions(to_address(id), conditions);
  }
  for (int step = 0; step < 300; ++step) {
    run_for(10ms);
    ASSERT_EQ(sum_cell_metric("leases"), 4) << "step " << step;
  }
  EXPECT_NE(find_leader(), first_leader);
  EXPECT_EQ(request_answer(make_release(1, 2)).kind, AnswerKind::released);
  EXPECT_EQ(sum_cell_metric("leases"), 2);
}

TEST_F(ControllerTest, LeaderBlockedInASyncRevokesNothingAfterItWasDeposed) {
  ASSERT_EQ(request_answer(make_request(0, 1, min_rate_bps)).kind, AnswerKind::admitted);
  const NodeAddress deposed = find_leader();
  wire::NodeConditions conditions = make_cut(Role::controller);
  conditions.set_sync_us(Duration(5s).count());
  set_conditions(deposed, conditions);
  send_to_current_leader({make_release(0, 2)});
  run_for(150ms);
  apply_operation(Operation::pause, deposed);
  run_for(5s);
  ASSERT_NE(find_leader(), deposed);
  ASSERT_EQ(get_metric(deposed, "leader"), 1);

  apply_operation(Operation::resume, deposed);
  for (int step = 0; step < 100; ++step) {
    if (step == 50) set_conditions(deposed, {});
    run_for(20ms);
    ASSERT_EQ(sum_cell_metric("leases"), 2) << "step " << step;
  }
  EXPECT_TRUE(host->take_answers().empty());
  EXPECT_EQ(request_answer(make_request(0, 1)).terms.min_rate_bps, min_rate_bps);
}

TEST_F(ControllerTest, HostCannotSendRowsForTheUserOfAnotherHost) {
  wire::UplinkBatch requests;
  append_row(*requests.mutable_requests(), make_request(users_per_host, 1));
  wire::UplinkBatch reports;
  append_row(*reports.mutable_reports(), make_report(users_per_host));
  for (const std::uint32_t claimed_host : {0, 1}) {
    host->enqueue_batch(home_region, requests, claimed_host);
    host->enqueue_batch(home_region, reports, claimed_host);
  }
  run_for(1s);
  EXPECT_EQ(get_metric(find_leader(), "malformed_messages_total"), 4);
  EXPECT_EQ(get_metric(find_leader(), "ledger_entries"), 0);
  EXPECT_EQ(request_answer(make_request(users_per_host - 1, 1)).kind, AnswerKind::admitted);
}

TEST_F(ControllerTest, AnswersABurstWithoutRepetitionsAndRejectsItsMalformedBatch) {
  constexpr std::uint32_t user_count = 20'000;
  request_admissions(0, user_count, 1);
  send_requests({make_request(user_count, 1), make_request(users_per_host, 1)});
  run_for(2s);
  EXPECT_EQ(host->take_answers().size(), user_count);
  EXPECT_EQ(get_metric(find_leader(), "malformed_messages_total"), 1);
  EXPECT_EQ(get_metric(find_leader(), "ledger_entries"), user_count);
}

TEST_F(ControllerTest, ReplicaWithAnEmptyDiskInstallsALedgerOf200000UsersUnderLoad) {
  // The log is compacted each time it has doubled, so repeated requests put all users in a
  // snapshot.
  std::uint32_t user_count = 200'000;
  request_admissions(0, user_count, 1);
  run_for(3s);
  request_admissions(0, user_count, 2);
  run_for(3s);
  const NodeAddress leader = find_leader();
  ASSERT_EQ(get_metric(leader, "served_users"), user_count);

  const NodeAddress follower = to_address(network.get_region(home_region).replicas[1]);
  for (const Operation operation : {Operation::kill, Operation::erase_disk, Operation::restart}) {
    apply_operation(operation, follower);
  }
  for (; user_count < 240'000; user_count += 2000) {
    request_admissions(user_count, 2000, 1);
    run_for(100ms);
  }
  EXPECT_EQ(get_metric(follower, "voting"), 1);
  run_for(1s);
  EXPECT_EQ(host->take_answers().size(), 200'000 + user_count);

  apply_operation(Operation::kill, leader);
  run_for(1s);
  EXPECT_EQ(get_metric(follower, "served_users"), user_count);
}

/// The parameters are the region whose leader is killed, and the time from the first report.
class TransferTest : public ControllerTest,
                     public testing::WithParamInterface<std::tuple<int, int>> {
 protected:
  void report_crossing(RegionId destination) {
    TerminalReport report = make_report(0, other_region);
    report.moving = true;
    wire::UplinkBatch batch;
    append_row(*batch.mutable_reports(), report);
    host->enqueue_batch(destination, batch);
  }

  bool take_redirect() {
    return std::ranges::any_of(host->take_answers(), [](const Answer& answer) {
      return answer.kind == AnswerKind::redirected && answer.region == other_region;
    });
  }
};

/// An undisturbed transfer takes less, so the kill times span all of its steps.
constexpr int last_kill_delay_ms = 900;

TEST_P(TransferTest, CompletesWhenALeaderIsKilled) {
  const auto [region_index, kill_delay_ms] = GetParam();
  ASSERT_EQ(request_answer(make_request(0, 1, min_rate_bps)).kind, AnswerKind::admitted);
  report_crossing(home_region);
  run_for(kill_delay_ms * 1ms);
  bool redirected = take_redirect();
  EXPECT_TRUE(redirected || kill_delay_ms < last_kill_delay_ms);
  apply_operation(Operation::kill, find_leader(to_id<RegionId>(region_index)));
  for (int step = 0; step < 70; ++step) {
    report_crossing(redirected ? other_region : home_region);
    run_for(100ms);
    redirected |= take_redirect();
    ASSERT_GT(sum_cell_metric("links"), 0) << "step " << step;
  }
  EXPECT_TRUE(redirected);
  EXPECT_EQ(get_metric(find_leader(home_region), "served_users"), 0);
  EXPECT_EQ(get_metric(find_leader(other_region), "served_users"), 1);
  EXPECT_EQ(request_answer(make_request(0, 1), other_region).terms.min_rate_bps, min_rate_bps);
}

INSTANTIATE_TEST_SUITE_P(AtEachStep, TransferTest,
                         testing::Combine(testing::Values(0, 1),
                                          testing::Range(0, last_kill_delay_ms + 1, 20)));

}  // namespace
}  // namespace skylease::controller
