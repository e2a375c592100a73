#include "simulator/simulator.hpp"

#include <gmock/gmock.h>

#include <set>

#include "checker/checker.hpp"
#include "history/history_reader.hpp"
#include "scenario/fault_arguments.hpp"
#include "support/fault_scenario.hpp"

namespace skylease {
namespace {

constexpr std::string_view all_actions = R"(
  relay = [{ delay_ms = [20, 80], loss = 0.01, duplicate = 0.05, reorder = 0.05 }]
  faults = [
    { at_s = 3, action = "clock_step", target = "busiest:town", offset_ms = -550, name = "a" },
    { at_s = 3.1, action = "kill", target = "fault:a", duration_s = 0.5 },
    { at_s = 4, action = "hold", target = "leader:town", duration_s = 1, deliver_at_s = 7 },
    { at_s = 4.5, action = "kill", target = "leader:town", duration_s = 1, disk = "empty" },
    { at_s = 5, action = "pause", target = "gateway:g1", duration_s = 1 },
    { at_s = 6, action = "cut", target = "zone:z2", duration_s = 1 },
    { at_s = 6, action = "slow_disk", target = "follower:town", sync_ms = 50 },
    { at_s = 7, action = "full_disk", target = "follower:town", duration_s = 1 },
    { at_s = 7, action = "rerequest", target = "population:town" },
    { at_s = 8, action = "replay", target = "fault:a", window_s = [1, 3] }])";

std::vector<std::string> record_history(std::uint64_t seed, int thread_count) {
  Scenario scenario = make_fault_scenario(all_actions);
  scenario.run.seed = seed;
  const RunHistory history =
      simulate_deployment(Deployment(scenario), {.thread_count = thread_count}).history;
  EXPECT_THAT(history.summary.invalid_reasons, testing::IsEmpty());
  EXPECT_EQ(history.summary.faults.size(), 12);
  std::vector<std::string> contents(history.files.size());
  std::ranges::transform(history.files, contents.begin(), &RecordFile::contents);
  return contents;
}

TEST(SimulatorTest, HistoryDependsOnTheSeedAndNotOnTheThreadCount) {
  const std::vector<std::string> expected = record_history(1, 1);
  EXPECT_TRUE(record_history(1, 1) == expected);
  EXPECT_TRUE(record_history(1, 2) == expected);
  EXPECT_TRUE(record_history(1, 0) == expected);
  EXPECT_FALSE(record_history(2, 1) == expected);
}

TEST(SimulatorTest, StarvedHistoryDoesNotDependOnTheThreadCount) {
  const Deployment deployment(make_fault_scenario(R"(
    [[faults]]
    at_s = 1
    action = "slow_cpu"
    target = ["controller:*", "terminal_host:*", "satellite:*"]
    cpu_share = 0.005
    duration_s = 4
    [[faults]]
    at_s = 2
    action = "pause"
    target = "satellite:*"
    duration_s = 0.2
    [[faults]]
    at_s = 3
    action = "kill"
    target = "controller:*"
    duration_s = 0.2)"));
  std::vector<simulator::CpuGroupSpec> cpu_groups;
  const auto record_files = [&](int thread_count) {
    const RunHistory history =
        simulate_deployment(deployment, {.thread_count = thread_count, .cpu_groups = cpu_groups})
            .history;
    EXPECT_THAT(history.summary.invalid_reasons, testing::IsEmpty());
    EXPECT_GT(history.summary.cpu_cores.controllers, 0);
    std::vector<std::string> contents(history.files.size());
    std::ranges::transform(history.files, contents.begin(), &RecordFile::contents);
    return contents;
  };
  const std::vector<std::string> expected = record_files(1);
  EXPECT_TRUE(record_files(2) == expected);
  EXPECT_TRUE(record_files(4) == expected);

  cpu_groups = {simulator::parse_cpu_group("controller,gateway=1x0.05@0.5-4"),
                simulator::parse_cpu_group("access-node=2x0.02")};
  const std::vector<std::string> expected_with_groups = record_files(1);
  EXPECT_FALSE(expected_with_groups == expected);
  EXPECT_TRUE(record_files(4) == expected_with_groups);
}

Verdict check_simulation(const Deployment& deployment, const RunHistory& history) {
  return check_history(deployment.scenario, deployment.network, deployment.world, history,
                       Threading::single_thread);
}

TEST(SimulatorTest, TerminalHostCrashEndsItsLinksAndExcusesOnlyItsOwnDowntime) {
  const Deployment deployment(make_fault_scenario(
      "faults = [{ at_s = 3.05, action = 'kill', target = 'terminal_host:1', duration_s = 3 }]"));
  RunHistory history = simulate_deployment(deployment, {}).history;
  const Verdict verdict = check_simulation(deployment, history);
  EXPECT_EQ(verdict.exit_status, ExitStatus::promises_kept) << verdict.text;
  EXPECT_EQ(verdict.unserved_user_count_at_end, 0);

  FaultRecord& crash = history.summary.faults.at(0);
  const NodeAddress host{Role::terminal_host, 1};
  int ended_link_count = 0;
  HistoryReader(*std::ranges::find(history.files, host, &RecordFile::node))
      .visit_rows<LinkRecord>([&](const LinkRecord& link) {
        EXPECT_TRUE(link.end <= crash.start || link.start >= crash.end);
        ended_link_count += link.end == crash.start;
      });
  EXPECT_GE(ended_link_count, 50);

  crash.node = {Role::terminal_host, 0};
  EXPECT_GT(check_simulation(deployment, history).violation_count, 0);
  crash.node = host;
  crash.end = crash.start + 500ms;
  EXPECT_GT(check_simulation(deployment, history).violation_count, 0);
}

TEST(SimulatorTest, TerminalHostsAcceptNoOtherFault) {
  for (const std::string keys :
       {"action = 'pause', target = 'terminal_host:0'",
        "action = 'kill', target = 'terminal_host:2'",
        "action = 'kill', target = 'terminal_host:*', name = 'crash'",
        "action = 'slow_cpu', cpu_share = 0.1, target = 'terminal_host:0', name = 'slow'",
        "action = 'kill', target = 'host_of:terminal_host:0'"}) {
    EXPECT_THAT([&] { make_fault_scenario("faults = [{ at_s = 1, " + keys + " }]"); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr("faults.target")));
  }
}

TEST(SimulatorTest, RealProcessesRefuseACpuLimit) {
  const std::string keys = "action = 'slow_cpu', cpu_share = 0.1, target = 'leader:town'";
  const Deployment deployment(make_fault_scenario("faults = [{ at_s = 1, " + keys + " }]"));
  const auto names_simulate =
      testing::ThrowsMessage<InputError>(testing::HasSubstr("skylease simulate"));
  EXPECT_THAT([&] { reject_cpu_faults(deployment.scenario); }, names_simulate);
  const std::string injected = format_fault_keys("slow_cpu", {"leader:town", "cpu_share=0.1"});
  EXPECT_THAT([&] { parse_fault(injected, deployment.scenario, deployment.network); },
              names_simulate);
}

TEST(SimulatorTest, RecordsTheLedgerOfOnlyTheLatestLeader) {
  const Deployment deployment(
      make_fault_scenario(R"(faults = [{ at_s = 4, action = "pause", target = "leader:town" }])"));
  const RunHistory history = simulate_deployment(deployment, {}).history;
  EXPECT_EQ(history.summary.audited_regions.size(), deployment.network.regions.size());
  std::set<UserId> admitted_users;
  std::multiset<UserId> listed_users;
  for (const RecordFile& file : history.files) {
    const HistoryReader reader(file);
    reader.visit_rows<AdmissionRecord>([&](const AdmissionRecord& row) {
      if (row.event == AdmissionEvent::admitted) admitted_users.insert(row.user);
    });
    reader.visit_rows<LedgerRecord>([&](const LedgerRecord& row) {
      if (row.in_ledger && row.in_planner && row.in_forecast) listed_users.insert(row.user);
    });
  }
  EXPECT_FALSE(admitted_users.empty());
  EXPECT_THAT(listed_users, testing::ElementsAreArray(admitted_users));
}

}  // namespace
}  // namespace skylease
