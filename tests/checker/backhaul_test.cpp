// Plants grants and leases above the limits of feeder links and gateways.
#include "checker/planted_history.hpp"

namespace skylease::checker {
namespace {

using enum AdmissionEvent;
using testing::HasSubstr;

/// Each gateway has the capacity for one minimum.
class BackhaulTest : public PlantedHistoryTest {
 protected:
  BackhaulTest() {
    for (GatewayInput& gateway : scenario.gateways) gateway.capacity_bps = min_rate_bps;
  }

  void add_lease(int node, int gateway, EpochSpan epochs, std::uint64_t rate_bps = min_rate_bps) {
    gateway_leases.push_back(
        {epochs.start, epochs.end, rate_bps, to_id<AccessNodeId>(node), to_id<GatewayId>(gateway)});
  }
  void serve_user(int user, int node, int gateway) {
    admit_user(user, min_rate_bps, 1s, node);
    add_grant(user, node, {10, end_epoch});
    add_lease(node, gateway, {0, end_epoch});
  }
  std::string get_first_explanation() const {
    return get_report()["violation_examples"][0]["explanation"];
  }

  const Counts one_overcommit = {{"overcommit", 1}};
};

TEST_F(BackhaulTest, GrantsAboveTheLeasesAreOvercommitAndNotDelivered) {
  serve_user(0, cell_a, 0);
  EXPECT_EQ(count_violations(), Counts{});
  gateway_leases.back().end_epoch = 100;
  add_lease(cell_a, 0, {100, 103}, min_rate_bps - 1);
  add_lease(cell_a, 0, {103, end_epoch});
  EXPECT_EQ(count_violations(), one_overcommit);
  EXPECT_THAT(get_first_explanation(), HasSubstr("its gateway leases, in epochs [100, 103)"));
  EXPECT_EQ(count_lost_epochs(), (Counts{{"gateway_loss", 3}}));
}

TEST_F(BackhaulTest, LeasesAboveTheCapacityAreOvercommit) {
  serve_user(0, cell_a, 0);
  add_lease(cell_a, 0, {50, 60});  // The rows of one node do not add.
  EXPECT_EQ(count_violations(), Counts{});
  add_lease(cell_b, 0, {50, 51}, 1);
  EXPECT_EQ(count_violations(), one_overcommit);
  EXPECT_THAT(get_first_explanation(), HasSubstr("gateway:g0 leased"));
}

TEST_F(BackhaulTest, ExcessBestEffortTrafficIsNotDelivered) {
  admit_user(0, 0);
  demand.push_back({Time(0), UserId{0}, 10 * min_rate_bps});
  add_grant(0, cell_a, {10, end_epoch}, 0, 4 * min_rate_units);
  add_lease(cell_a, 0, {0, end_epoch});
  bounds_mode = BoundsMode::computed;
  const nlohmann::json report = get_report();
  EXPECT_EQ(report["violations"]["overcommit"], 1);
  EXPECT_NEAR(report["traffic"]["delivered_gbps"], min_rate_bps / 1e9 * 290 / 300, 1e-8);
  EXPECT_NEAR(report["traffic"]["bound_gbps"], 3 * min_rate_bps / 1e9, 1e-8);
}

TEST_F(BackhaulTest, LeaseAtADeadGatewayCarriesNothing) {
  serve_user(0, cell_a, 0);
  add_fault("kill", Role::gateway, 0, 10'050ms);
  add_lease(cell_a, 1, {103, end_epoch});
  EXPECT_EQ(count_violations(), Counts{});
  EXPECT_EQ(count_lost_epochs(), (Counts{{"gateway_loss", 3}}));
  EXPECT_EQ(get_report()["backhaul"]["restore_ms"]["max"], 250);
  gateway_leases.back().start_epoch = 0;
  EXPECT_EQ(get_report()["backhaul"]["restore_ms"]["max"], 0);
}

TEST_F(BackhaulTest, SuspendedMinimumIsOwedOnlyTheSpareCapacityOfGateways) {
  plants_shortage = true;
  serve_user(0, cell_a, 0);
  admit_user(1, min_rate_bps, 2s, cell_b);
  add_event(1, 2s, suspended);
  EXPECT_EQ(count_violations(), (Counts{{"unserved_minimum", 1}}));
  scenario.gateways[1].capacity_bps = scenario.gateways[2].capacity_bps = min_rate_bps / 3;
  EXPECT_EQ(count_violations(), Counts{});
}

TEST_F(BackhaulTest, HigherPriorityMustNotWaitAtAGatewayThatLowerOnesOfOtherNodesFill) {
  plants_shortage = true;
  scenario.gateways[1].capacity_bps = scenario.gateways[2].capacity_bps = min_rate_bps / 10;
  for (const auto& [user, node] : {std::pair(0, cell_a), {2, cell_c}}) {
    admit_user(user, min_rate_bps / 2, 1s, node);
    add_grant(user, node, {10, end_epoch}, 0, min_rate_units / 2);
    add_lease(node, 0, {0, end_epoch}, min_rate_bps / 2);
  }
  admit_user(1, min_rate_bps, 2s, cell_b);
  add_event(1, 2s, suspended);
  EXPECT_EQ(count_violations()["unserved_minimum"], 0);
  for (AdmissionRecord& row : admissions) row.priority = row.user == UserId{1};
  EXPECT_EQ(count_violations()["unserved_minimum"], 1);
}

TEST_F(BackhaulTest, OnlyFullGatewaysExcuseAPreemption) {
  plants_shortage = true;
  serve_user(0, cell_a, 0);
  grants.back().end_epoch = 100;
  add_grant(0, cell_a, {100, 100}, 0, 0);
  add_grant(0, cell_a, {105, end_epoch});
  add_event(0, 9'960ms, suspended);
  add_event(0, 10'460ms, resumed);
  EXPECT_EQ(count_violations(), (Counts{{"displaced_minimum", 1}}));
  serve_user(1, cell_b, 1);
  serve_user(2, cell_c, 2);
  EXPECT_EQ(count_violations(), (Counts{{"displaced_minimum", 1}}));
  add_fault("kill", Role::gateway, 0, 9s, 9'500ms);
  EXPECT_EQ(count_violations(), Counts{});
  EXPECT_EQ(count_exemptions(), (Counts{{"backhaul_preemption", 1}}));
}

}  // namespace
}  // namespace skylease::checker
