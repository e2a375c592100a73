#include "deployment/fault_schedule.hpp"

#include <gmock/gmock.h>

#include "deployment/nodes.hpp"
#include "support/fault_scenario.hpp"

namespace skylease {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class FaultScheduleTest : public testing::Test, private ClusterObserver {
 protected:
  /// Runs the whole schedule and returns its commands as "SECONDS OPERATION NODE".
  std::vector<std::string> run_schedule(std::string_view toml) {
    constexpr std::string_view operation_names[] = {
        "kill", "restart", "pause", "resume", "copy_disk", "revert_disk", "erase_disk", "control"};
    deployment.emplace(make_fault_scenario(toml));
    schedule.emplace(*deployment, static_cast<ClusterObserver&>(*this));
    std::vector<std::string> lines;
    for (Time now = schedule->get_next_time(); now != infinite_time;
         now = schedule->get_next_time()) {
      for (const FaultCommand& command : schedule->take_commands(now)) {
        controls.push_back(command.control);
        lines.push_back(fmt::format("{} {} {}", to_seconds(now),
                                    operation_names[to_index(command.operation)],
                                    get_node_name(deployment->network, command.node)));
      }
    }
    return lines;
  }

  std::map<std::uint32_t, Metrics> metrics = {{2, {{"leader", 1}, {"term", 5}}}};
  std::vector<std::uint32_t> user_counts;
  std::optional<Deployment> deployment;
  std::optional<FaultSchedule> schedule;
  std::vector<wire::NodeControl> controls;

 private:
  Metrics read_metrics(NodeAddress address) override { return metrics[address.index]; }
  std::vector<std::uint32_t> count_min_rate_users(std::size_t /*population_index*/) override {
    return user_counts;
  }
};

TEST_F(FaultScheduleTest, OverlappingKillsRestartOnceAfterTheLast) {
  EXPECT_THAT(run_schedule(R"(faults = [
    { at_s = 1, action = "kill", target = "leader:town", duration_s = 4, name = "a" },
    { at_s = 2, action = "kill", target = "fault:a", duration_s = 1, disk = "empty" }])"),
              ElementsAre("1 kill controller:0.2", "3 erase_disk controller:0.2",
                          "5 restart controller:0.2"));
  const FaultRecord& record = schedule->get_records().at(1);
  EXPECT_EQ(std::tie(record.start, record.end, record.action, record.node_name, record.region),
            std::tuple(2s, 3s, "kill", "controller:0.2", RegionId{0}));
}

TEST_F(FaultScheduleTest, PauseThatOutlastsAKillAppliesToTheNewProcess) {
  EXPECT_THAT(run_schedule(R"(faults = [
    { at_s = 1, action = "pause", target = "cell:porto", duration_s = 5 },
    { at_s = 1.5, action = "pause", target = "cell:porto", duration_s = 1 },
    { at_s = 2, action = "kill", target = "cell:porto", duration_s = 1 }])"),
              ElementsAre("1 pause cell:porto", "2 kill cell:porto", "3 restart cell:porto",
                          "3 pause cell:porto", "6 resume cell:porto"));
}

TEST_F(FaultScheduleTest, OldDiskIsCopiedOnEveryReplicaThatCanBecomeTheTarget) {
  const auto lines = run_schedule(R"([[faults]]
    at_s = 4
    action = "kill"
    target = "leader:town"
    duration_s = 1
    disk = "old"
    disk_at_s = 1)");
  EXPECT_THAT(lines, Contains(testing::StartsWith("1 copy_disk controller:")).Times(5));
  EXPECT_THAT(std::vector(lines.begin() + 5, lines.end()),
              ElementsAre("4 kill controller:0.2", "5 revert_disk controller:0.2",
                          "5 restart controller:0.2"));
}

TEST_F(FaultScheduleTest, SpreadsStartsAndEndsOverTargetsWithoutExceptions) {
  EXPECT_THAT(run_schedule(R"([[faults]]
    at_s = 1
    action = "pause"
    target = "gateway:*"
    except = ["zone:z0", "gateway:*1", "gateway:g2"]
    duration_s = 2
    spread_s = 1
    end_spread_s = 4)"),
              ElementsAre("1 pause gateway:g3", "1.5 pause gateway:g4", "3 resume gateway:g3",
                          "5 resume gateway:g4"));
}

TEST_F(FaultScheduleTest, SimultaneousFaultsObserveTheStateBeforeAllOfThem) {
  metrics[1] = {{"leader", 1}, {"term", 4}};
  EXPECT_THAT(run_schedule(R"(faults = [
    { at_s = 1, action = "kill", target = "leader:town" },
    { at_s = 1, action = "kill", target = ["leader:town", "follower:town"] }])"),
              ElementsAre("1 kill controller:0.2", "1 kill controller:0.0"));
}

TEST_F(FaultScheduleTest, WithoutALeaderSelectsTheLiveReplicaThatLedLast) {
  metrics[1] = {{"term", 5}, {"last_leader_term", 4}};
  metrics[3] = {{"term", 6}, {"last_leader_term", 2}};
  EXPECT_THAT(run_schedule(R"(faults = [
    { at_s = 1, action = "kill", target = "leader:town" },
    { at_s = 2, action = "kill", target = "leader:town" }])"),
              ElementsAre("1 kill controller:0.2", "2 kill controller:0.1"));
}

TEST_F(FaultScheduleTest, BusiestSkipsDeadSatellitesAndMissesWhenNoneCarriesUsers) {
  user_counts = {0, 3, 9};
  run_schedule(R"(faults = [
    { at_s = 1, action = "kill", target = "busiest:town" },
    { at_s = 2, action = "kill", target = "busiest:town" },
    { at_s = 3, action = "kill", target = "busiest:town" }])");
  ASSERT_EQ(schedule->get_records().size(), 2);
  EXPECT_EQ(schedule->get_records()[0].node_name, "satellite:main.0.2");
  EXPECT_EQ(schedule->get_records()[1].node_name, "satellite:main.0.1");
  EXPECT_EQ(schedule->get_records()[1].end, infinite_time);
  EXPECT_THAT(schedule->list_missed_faults(), ElementsAre(HasSubstr("fault 3 (kill at 3 s)")));
}

TEST_F(FaultScheduleTest, OnlyTheFirstHostAndHostsOfPossibleTargetsReportAMiss) {
  user_counts = {};
  run_schedule(R"(faults = [{ at_s = 1, action = "kill", target = "busiest:town" }]
    hosts = [{ name = "first", roles = ["terminal-host"] },
             { name = "space", roles = ["access-node"] },
             { name = "ground", roles = ["controller", "gateway"] }])");
  EXPECT_EQ(schedule->list_missed_faults(0).size(), 1);
  EXPECT_EQ(schedule->list_missed_faults(1).size(), 1);
  EXPECT_TRUE(schedule->list_missed_faults(2).empty());
}

TEST_F(FaultScheduleTest, ConditionsCombineAndSurviveARestart) {
  EXPECT_THAT(run_schedule(R"(faults = [
    { at_s = 1, action = "clock_step", target = "cell:*", offset_ms = -500, duration_s = 6 },
    { at_s = 2, action = "kill", target = "cell:*", duration_s = 2 },
    { at_s = 3, action = "clock_step", target = "cell:*", offset_ms = -50 },
    { at_s = 3, action = "slow_disk", target = "cell:*", sync_ms = 70 },
    { at_s = 3, action = "full_disk", target = "cell:*" }])"),
              ElementsAre("1 control cell:porto", "2 kill cell:porto", "4 restart cell:porto",
                          "7 control cell:porto"));
  EXPECT_EQ(controls.at(2).set_conditions().clock_offset_us(), -550'000);
  EXPECT_EQ(controls.at(2).set_conditions().sync_us(), 70'000);
  EXPECT_TRUE(controls.at(2).set_conditions().disk_full());
  EXPECT_EQ(controls.at(3).set_conditions().clock_offset_us(), -50'000);
}

TEST_F(FaultScheduleTest, CutZoneKeepsItsInternalPaths) {
  run_schedule(R"(faults = [{ at_s = 1, action = "cut", target = "zone:z1", direction = "in" }])");
  ASSERT_EQ(controls.size(), 3);  // A controller, a gateway and a replica of the registry.
  const wire::CutCondition& cut = controls[0].set_conditions().cuts(0);
  EXPECT_TRUE(cut.inbound() && !cut.outbound());
  const FaultRecord& record = schedule->get_records().at(0);
  EXPECT_TRUE(record.cuts_inbound && !record.cuts_outbound);
  for (const std::uint32_t index : {0, 1}) {
    const NodeAddress gateway{Role::gateway, index};
    EXPECT_EQ(matches_node(cut.peers(), gateway), index == 0);
    EXPECT_EQ(std::ranges::binary_search(record.peers, gateway), index == 0);
  }
}

TEST_F(FaultScheduleTest, HoldCarriesItsDeliveryTime) {
  run_schedule(R"(faults = [
    { at_s = 1, action = "hold", target = "leader:town", duration_s = 1, deliver_at_s = 6 }])");
  ASSERT_EQ(controls.size(), 2);
  EXPECT_EQ(controls[0].set_conditions().holds(0).delivery_us(), 6'000'000);
  EXPECT_THAT(controls[1].set_conditions().holds(), IsEmpty());
}

TEST_F(FaultScheduleTest, ReplayCapturesOnlyOnCandidates) {
  EXPECT_THAT(run_schedule(R"(faults = [
    { at_s = 5, action = "replay", target = "leader:town", window_s = [1, 2] }])"),
              ElementsAre("5 control controller:0.2"));
  EXPECT_EQ(controls.at(0).replay().end_us(), 2'000'000);
  EXPECT_EQ(schedule->get_conditions({Role::controller, 4}).capture_windows_size(), 1);
  EXPECT_EQ(schedule->get_conditions({Role::gateway, 0}).capture_windows_size(), 0);
}

TEST_F(FaultScheduleTest, RerequestReachesEveryHostOfThePopulation) {
  EXPECT_THAT(run_schedule(R"(faults = [
    { at_s = 5, action = "rerequest", target = "population:town" }])"),
              ElementsAre("5 control terminal_host:0", "5 control terminal_host:1"));
  EXPECT_TRUE(controls.at(0).has_repeat_requests());
}

TEST_F(FaultScheduleTest, HostSelectorsFollowThePlacement) {
  EXPECT_THAT(run_schedule(R"(
    hosts = [{ name = "a", address = "127.0.0.1", roles = ["controller"] },
             { name = "b", address = "127.0.0.1" },
             { name = "c", address = "127.0.0.1", roles = ["controller"] }]
    faults = [{ at_s = 1, action = "kill", target = "host_of:follower:town" },
              { at_s = 2, action = "kill", target = "host:c" }])"),
              ElementsAre("1 kill controller:0.0", "1 kill controller:0.3", "1 kill registry:0",
                          "1 kill registry:3", "2 kill controller:0.2", "2 kill registry:2"));
}

TEST_F(FaultScheduleTest, RelayEntryWithALiveSelectorIsSentToAllNodesAtItsStart) {
  const auto lines = run_schedule(R"(relay = [{ start_s = 3, target = "leader:town", loss = 1 }])");
  EXPECT_THAT(lines, Contains(testing::StartsWith("3 control")).Times(deployment->nodes.size()));
  EXPECT_THAT(controls.at(0).set_conditions().relay(0).targets().sorted_keys(),
              ElementsAre(to_filter_key({Role::controller, 2})));
}

}  // namespace
}  // namespace skylease
