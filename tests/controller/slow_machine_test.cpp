// Whole simulated networks whose controllers have background threads and loaded machines.
#include <gtest/gtest.h>

#include <deque>
#include <nlohmann/json.hpp>

#include "checker/checker.hpp"
#include "simulator/simulator.hpp"

namespace skylease::controller {
namespace {

constexpr const char* network_toml = R"(
shells = [{ satellites = 400, planes = 20, phasing = 1 }]
gateways = [{ lat_deg = 38, lon_deg = -10, zone = "a" }, { lat_deg = 38, lon_deg = 2, zone = "b" },
            { lat_deg = 38, lon_deg = 14, zone = "c" }]
scheduler = { warm_follower_user_count = 0 }
populations = [
  { name = "town", count = 300, area = { lat_deg = 41, lon_deg = -8, radius_km = 80 }, min_rate_share = 0.5, arrival_s = [0, 25] },
  { name = "visitors", count = 50, area = { lat_deg = 41, lon_deg = -8, radius_km = 80 }, departure_s = [1, 4] },
  { name = "ships", kind = "ship", count = 20, area = { lat_deg = 41, lon_deg = -12, radius_km = 80 }, speed_kmh = 2000, min_rate_kbps = 500 }]
run = { duration_s = 30, warmup_s = 2 }
)";

struct MachineModel {
  Duration task_duration{};
  std::array<MachineLoad, 3> loads{};  ///< By controller.
};

/// Runs each task `task_duration` after its start, in whichever call of the node then reads the
/// time.
class ModelledContext final : public NodeContext {
 public:
  ModelledContext(NodeContext& base, Duration task_duration, MachineLoad load)
      : base_(base), task_duration_(task_duration), load_(load) {}

  Time get_time() override {
    for (; !tasks_.empty() && tasks_.front().first <= base_.get_time(); tasks_.pop_front()) {
      tasks_.front().second();
      ++completed_count_;
    }
    return base_.get_time();
  }
  TaskId start_task(TaskLane lane, const std::function<void()>& task) override {
    tasks_.emplace_back(base_.get_time() + task_duration_, task);
    return {lane, completed_count_ + tasks_.size()};
  }
  bool is_task_complete(TaskId task) override { return task.sequence <= completed_count_; }
  std::optional<MachineLoad> measure_machine_load() override { return load_; }

  Time get_record_time() override { return base_.get_record_time(); }
  void send_message(const Envelope& envelope, std::string_view payload) override {
    base_.send_message(envelope, payload);
  }
  void submit_write(DiskWrite write) override { base_.submit_write(std::move(write)); }
  std::uint64_t draw_random() override { return base_.draw_random(); }
  RecordSink& get_history() override { return base_.get_history(); }

 private:
  NodeContext& base_;
  Duration task_duration_;
  MachineLoad load_;
  std::deque<std::pair<Time, std::function<void()>>> tasks_;
  std::uint64_t completed_count_ = 0;
};

class SlowMachineTest : public testing::Test {
 protected:
  /// Expects that all users are admitted, and that no minimum has a gap after its first grant.
  void simulate_network(const MachineModel& model, const std::string& faults_toml = "") {
    std::deque<ModelledContext> contexts;
    SimulationOptions options;
    options.wrap_context = [&](NodeAddress node, NodeContext& base) -> NodeContext& {
      if (node.role != Role::controller) return base;
      return contexts.emplace_back(base, model.task_duration, model.loads.at(node.index));
    };
    options.inspect_cluster = [this](const simulator::VirtualCluster& cluster) {
      for (std::uint32_t index = 0; index < metrics.size(); ++index) {
        const Node* node = cluster.find_process({Role::controller, index})->get_node();
        if (node) metrics[index] = node->get_metrics();
      }
    };
    const Deployment deployment(parse_scenario(network_toml + faults_toml));
    const Verdict verdict =
        check_history(deployment.scenario, deployment.network, deployment.world,
                      simulate_deployment(deployment, options).history, Threading::single_thread);
    EXPECT_EQ(verdict.exit_status, ExitStatus::promises_kept) << verdict.text;
    const auto report = nlohmann::json::parse(verdict.report_json);
    EXPECT_EQ(report.at("audited_region_count"), 1);
    EXPECT_EQ(report.at("admissions").at("admitted"), 370);
    const auto& epochs = report.at("min_rate_user_epochs");
    EXPECT_EQ(epochs.at("lost"), epochs.at("lost_by_cause").value("first_grant", 0))
        << verdict.text;
  }

  std::array<Metrics, 3> metrics;  ///< Of each controller, at the end.
};

TEST_F(SlowMachineTest, LeadershipMovesOnceToTheLeastLoadedMachine) {
  simulate_network({.loads = {{{0.9, 0.02}, {0.5, 0.02}, {0.3, 0.02}}}});
  EXPECT_EQ(metrics[2].at("leader"), 1);
  EXPECT_EQ(metrics[0].at("load_handovers_total"), 1);
  EXPECT_EQ(metrics[1].at("last_leader_term"), 0);
}

TEST_F(SlowMachineTest, LeaderStaysIfItCausesTheDifferenceItself) {
  simulate_network({.loads = {{{0.7, 0.25}, {0.3, 0}, {0.3, 0}}}});
  EXPECT_EQ(metrics[0].at("term"), 1);
}

TEST_F(SlowMachineTest, LeadershipDoesNotMoveToAReplicaWithoutAGateway) {
  simulate_network({.loads = {{{0.9, 0}, {0.9, 0}, {0.1, 0}}}}, R"(
faults = [{ at_s = 1, action = "cut", target = "controller:0.2", peer = "gateway:*" }])");
  EXPECT_EQ(metrics[0].at("term"), 1);
}

TEST_F(SlowMachineTest, WarmFollowersTakeOverFromLeadersWithASlowForecast) {
  simulate_network({.task_duration = 300ms}, R"(
faults = [{ at_s = 6, action = "kill", target = "leader:town", duration_s = 1, disk = "empty" },
          { at_s = 12, action = "pause", target = "leader:town", duration_s = 1 }])");
  for (const Metrics& replica : metrics) {
    EXPECT_EQ(replica.at(replica.at("leader") > 0 ? "served_users" : "preloaded_users"), 320);
  }
}

}  // namespace
}  // namespace skylease::controller
