#include "simulator/simulator.hpp"

#include <gmock/gmock.h>

#include <set>

#include "history/history_reader.hpp"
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
  EXPECT_EQ(history.summary.faults.size(), 11);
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
