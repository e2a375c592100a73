// What a region does while the registry has no quorum.
#include "controller/scripted_cluster.hpp"

namespace skylease::controller {
namespace {

constexpr std::uint32_t min_rate_bps = 256'000;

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
