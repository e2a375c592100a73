// Cluster time after restarts with wrong wall clocks.
#include <gmock/gmock.h>

#include <deque>

#include "protocol/messages.pb.h"
#include "simulator/simulator.hpp"
#include "support/fault_scenario.hpp"

namespace skylease {
namespace {

/// Adds `error` to the time responses that a node sends before `end`.
class FalseTimeContext final : public NodeContext {
 public:
  FalseTimeContext(NodeContext& base, Duration error, Time end)
      : base_(base), error_(error), end_(end) {}

  void send_message(const Envelope& envelope, std::string_view payload) override {
    wire::Message message;
    if (get_time() >= end_ || !message.ParseFromString(std::string(payload)) ||
        !message.has_time_response()) {
      return base_.send_message(envelope, payload);
    }
    wire::TimeResponse& response = *message.mutable_time_response();
    response.set_time_us(response.time_us() + error_.count());
    base_.send_message(envelope, message.SerializeAsString());
  }
  Time get_time() override { return base_.get_time(); }
  Time get_record_time() override { return base_.get_record_time(); }
  void submit_write(DiskWrite write) override { base_.submit_write(std::move(write)); }
  std::uint64_t draw_random() override { return base_.draw_random(); }
  RecordSink& get_history() override { return base_.get_history(); }

 private:
  NodeContext& base_;
  Duration error_;
  Time end_;
};

class ClusterTimeTest : public testing::Test {
 protected:
  void simulate_faults(std::string_view faults, Duration duration) {
    Scenario scenario = make_fault_scenario(fmt::format("faults = [{}]", faults));
    scenario.run.duration = duration;
    options.inspect_cluster = [this](simulator::VirtualCluster& cluster) {
      for (const auto& process : cluster.get_processes()) {
        if (process->get_node() == nullptr) continue;
        for (const auto& [name, value] : process->get_node()->get_metrics())
          values_[{cluster.get_time(), process->get_address().role, name}].push_back(value);
      }
    };
    ASSERT_THAT(simulate_deployment(Deployment(scenario), options).node_failures,
                testing::IsEmpty());
  }

  /// Returns the metric `name` of each running node of `role` at the whole second `time`.
  const std::vector<double>& get_values(Time time, Role role, const std::string& name) const {
    return values_.at({time, role, name});
  }

  void falsify_time_responses(Role role, Duration error, Time end) {
    options.wrap_context = [=, this](NodeAddress address, NodeContext& base) -> NodeContext& {
      return address.role == role ? contexts_.emplace_back(base, error, end) : base;
    };
  }

  SimulationOptions options;

 private:
  std::deque<FalseTimeContext> contexts_;
  std::map<std::tuple<Time, Role, std::string>, std::vector<double>> values_;
};

using testing::Contains;
using testing::DoubleNear;
using testing::Each;

TEST_F(ClusterTimeTest, IsolatedZoneStaysUnconfirmedAndStepsAfterTheCut) {
  simulate_faults(R"(
    { at_s = 2, action = "clock_step", target = "zone:z0", offset_ms = 600000 },
    { at_s = 2, action = "cut", target = "zone:z0", duration_s = 26 },
    { at_s = 2.1, action = "kill", target = "zone:z0", duration_s = 0 })",
                  30s);
  EXPECT_NEAR(get_values(30s, Role::gateway, "clock_offset_seconds")[0], -600, 0.02);
  for (const Role role : {Role::gateway, Role::controller}) {
    EXPECT_THAT(get_values(27s, role, "clock_unconfirmed"), Contains(1).Times(1));
    EXPECT_THAT(get_values(30s, role, "clock_unconfirmed"), Each(0));
  }
}

TEST_F(ClusterTimeTest, NoReplicaLeadsUntilARunningClockConfirmsItsTime) {
  simulate_faults(R"(
    { at_s = 2, action = "clock_step", target = ["gateway:*", "controller:*"], offset_ms = 60000 },
    { at_s = 2, action = "cut", target = ["satellite:*", "cell:*"], duration_s = 26 },
    { at_s = 2.1, action = "kill", target = ["gateway:*", "controller:*"], duration_s = 0 })",
                  30s);
  EXPECT_THAT(get_values(27s, Role::controller, "ready"), Each(0));
  EXPECT_THAT(get_values(30s, Role::controller, "ready"), Contains(1));
  EXPECT_THAT(get_values(30s, Role::gateway, "clock_offset_seconds"), Each(DoubleNear(-60, 0.02)));
}

// Access nodes keep the samples of the dead gateway, so no terminal host ends their calibration.
TEST_F(ClusterTimeTest, GatewaysConfirmControllersWhileAccessNodesCalibrate) {
  simulate_faults(R"(
    { at_s = 2, action = "clock_step", target = "*", offset_ms = 60000 },
    { at_s = 2.1, action = "kill", target = ["satellite:*", "cell:*"], duration_s = 0 },
    { at_s = 3.1, action = "kill", target = "zone:z0" },
    { at_s = 3.1, action = "kill", target = ["gateway:*", "controller:*"], duration_s = 0 })",
                  6s);
  EXPECT_THAT(get_values(5s, Role::controller, "clock_unconfirmed"), Each(0));
  EXPECT_THAT(get_values(5s, Role::gateway, "clock_offset_seconds"), Each(DoubleNear(-60, 0.03)));
}

TEST_F(ClusterTimeTest, IdleSatellitesAdoptTheTimeOfTerminalHostsThatStartLate) {
  simulate_faults(R"(
    { at_s = 2, action = "clock_step", target = "*", offset_ms = 60000 },
    { at_s = 2, action = "kill", target = "terminal_host:*", duration_s = 23 },
    { at_s = 2.1, action = "kill", target = "*", duration_s = 0 })",
                  29s);
  EXPECT_THAT(get_values(24s, Role::access_node, "serving"), Each(0));
  EXPECT_THAT(get_values(29s, Role::access_node, "clock_offset_seconds"),
              Each(DoubleNear(-60, 0.03)));
  EXPECT_EQ(get_values(29s, Role::terminal_host, "min_rate_users_served"),
            get_values(29s, Role::terminal_host, "min_rate_users"));
}

TEST_F(ClusterTimeTest, BiasedMidpointsDoNotAccumulate) {
  falsify_time_responses(Role::gateway, 500us, infinite_time);
  simulate_faults(R"(
    { at_s = 2, action = "clock_step", target = ["gateway:*", "controller:*"], offset_ms = 100 },
    { at_s = 3, action = "kill", target = ["gateway:*", "controller:*"], duration_s = 0, spread_s = 40 })",
                  120s);
  EXPECT_EQ(get_values(120s, Role::gateway, "clock_offset_seconds"),
            get_values(60s, Role::gateway, "clock_offset_seconds"));
}

class ClusterDriftTest : public ClusterTimeTest, public testing::WithParamInterface<int> {};

TEST_P(ClusterDriftTest, ClusterTimeReturnsToTheTimeOfTerminalHosts) {
  const Duration error = GetParam() * 1ms;
  falsify_time_responses(Role::terminal_host, error, 8s);
  simulate_faults(R"({ at_s = 2, action = "kill", target = "*", duration_s = 0 })", 200s);
  EXPECT_THAT(get_values(7s, Role::gateway, "clock_offset_seconds"),
              Each(DoubleNear(to_seconds(error), 0.02)));
  EXPECT_EQ(std::ranges::count(get_values(15s, Role::access_node, "clock_unconfirmed"), 1) > 0,
            std::chrono::abs(error) > 250ms);
  EXPECT_THAT(get_values(200s, Role::gateway, "clock_offset_seconds"), Each(DoubleNear(0, 0.04)));
  EXPECT_THAT(get_values(200s, Role::access_node, "clock_unconfirmed"), Each(0));
}

INSTANTIATE_TEST_SUITE_P(ErrorMs, ClusterDriftTest, testing::Values(-400, 150));

}  // namespace
}  // namespace skylease
