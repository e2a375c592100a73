// What a region sends to the registry, and what it does while that has no quorum.
#include "controller/scripted_cluster.hpp"

namespace skylease::controller {
namespace {

constexpr std::uint32_t min_rate_bps = 256'000;

using HoldTest = ScriptedClusterTest;

TEST_F(HoldTest, BurstIsChargedWithOneRowPerAdmission) {
  constexpr std::uint32_t user_count = 3000;
  constexpr std::uint32_t rate_bps = 8000;
  const NodeAddress registry{Role::registry, 0};
  std::vector<AdmissionRequest> requests(user_count);
  for (std::uint32_t user = 0; user < user_count; ++user)
    requests[user] = make_request(user, 1, rate_bps);
  send_requests(requests);
  run_for(4s);
  const double admitted_count = get_metric(find_leader(), "committed_minimums");
  ASSERT_GT(admitted_count, 2000);
  EXPECT_EQ(get_metric(registry, "charged_minimum_bps"), admitted_count * rate_bps);
  // An entry has 25 to 30 rows.
  EXPECT_LT(get_metric(registry, "last_log_index"), 1.5 * user_count / 30);

  EXPECT_EQ(request_answer(make_release(0, 2)).kind, AnswerKind::released);
  run_for(1s);
  EXPECT_EQ(get_metric(registry, "charged_minimum_bps"), (admitted_count - 1) * rate_bps);
}

class RegistryOutageTest : public ScriptedClusterTest {
 protected:
  RegistryOutageTest() {
    EXPECT_EQ(request_answer(make_request(0, 1, min_rate_bps)).kind, AnswerKind::admitted);
    command_registry(FaultCommand::Operation::kill);
  }

  void command_registry(FaultCommand::Operation operation) {
    for (NodeAddress node{Role::registry}; node.index < network.get_node_count(node.role);
         ++node.index) {
      apply_operation(operation, node);
    }
  }

  /// Restarts the registry, and returns the sum of the minimums that it then charges.
  double measure_charged_rate_bps() {
    command_registry(FaultCommand::Operation::restart);
    run_for(4s);
    double rate_bps = 0;
    for (std::uint32_t index = 0; index < network.get_node_count(Role::registry); ++index)
      rate_bps += get_metric({Role::registry, index}, "charged_minimum_bps");
    return rate_bps;
  }
};

TEST_F(RegistryOutageTest, OnlyNewAndHigherMinimumsWait) {
  send_requests({make_request(1, 1, min_rate_bps)});
  EXPECT_EQ(request_answer(make_request(0, 2, 2 * min_rate_bps)).reason,
            AdmissionReason::commit_timeout);
  EXPECT_EQ(request_answer(make_request(2, 1)).kind, AnswerKind::admitted);
  send_requests({make_request(0, 3, min_rate_bps / 2)});
  run_for(1s);
  EXPECT_TRUE(std::ranges::any_of(host->take_answers(), [](const Answer& answer) {
    return answer.sequence == 3 && answer.terms.min_rate_bps == min_rate_bps / 2;
  }));
  EXPECT_EQ(get_metric(find_leader(), "committed_minimums"), 1);
  EXPECT_EQ(measure_charged_rate_bps(), 1.5 * min_rate_bps);
  EXPECT_EQ(get_metric(find_leader(), "committed_minimums"), 2);
}

TEST_F(RegistryOutageTest, ReleaseEndsARequestThatWaitsForAHold) {
  send_requests({make_request(1, 1, min_rate_bps)});
  run_for(1s);
  EXPECT_EQ(request_answer(make_release(1, 2)).kind, AnswerKind::released);
  EXPECT_EQ(request_answer(make_release(0, 2)).kind, AnswerKind::released);
  EXPECT_EQ(measure_charged_rate_bps(), 0);
  EXPECT_EQ(get_metric(find_leader(), "committed_minimums"), 0);
}

}  // namespace
}  // namespace skylease::controller
