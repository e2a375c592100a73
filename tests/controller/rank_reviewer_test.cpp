#include <gtest/gtest.h>

#include "history/history_reader.hpp"
#include "simulator/simulator.hpp"

namespace skylease::controller {
namespace {

/// The ships of a full harbour drift by one tile, while a convoy from another region approaches.
constexpr const char* scenario_toml = R"(
run = { duration_s = 1200 }
shells = [{ satellites = 400, planes = 20, phasing = 1 }]
gateways = [{ lat_deg = 38, lon_deg = -10, zone = "a" }, { lat_deg = 38, lon_deg = 2, zone = "b" },
            { lat_deg = 38, lon_deg = 14, zone = "c" }]
scheduler = { region_user_count = 30 }
populations = [
  { name = "harbour", kind = "ship", count = 40, area = { lat_deg = 41, lon_deg = -12, radius_km = 5 }, heading_deg = 0, speed_kmh = 150, min_rate_kbps = 60000, arrival_s = [0, 2] },
  { name = "convoy", kind = "ship", count = 20, area = { lat_deg = 31, lon_deg = -12, radius_km = 5 }, heading_deg = 0, speed_kmh = 2000, min_rate_kbps = 60000, arrival_s = [0, 2] }]
relay = [{ start_s = 10, loss = 0.1 }]
faults = [{ at_s = 1100, action = "kill", target = "controller:*", duration_s = 1 }]
)";
constexpr std::uint32_t first_convoy_user = 40;

TEST(RankReviewerTest, LeaderLowersOnlyTheRanksOfUsersThatEnterAFullArea) {
  const Deployment deployment(parse_scenario(scenario_toml));
  std::map<UserId, AdmissionRecord> last_rows;
  std::map<UserId, Epoch> rank_epochs;
  int lowered_count = 0;
  int early_notice_count = 0;
  const auto check_row = [&](const AdmissionRecord& row) {
    if (row.event != AdmissionEvent::admitted) return;
    const AdmissionRecord previous =
        std::exchange(last_rows.try_emplace(row.user, row).first->second, row);
    EXPECT_EQ(row.sequence, previous.sequence);
    EXPECT_LT(row.time - previous.time, 15min);
    Epoch& rank_epoch = rank_epochs.try_emplace(row.user, row.admission_epoch).first->second;
    if (row.admission_epoch > rank_epoch) {
      rank_epoch = row.admission_epoch;
      // The terminal and the leader both lower a rank to the exact epoch of a tile change.
      EXPECT_NE(deployment.world.get_user_tile(row.user, rank_epoch - 1),
                deployment.world.get_user_tile(row.user, rank_epoch));
    }
    // Only the leader gives this reason.
    if (row.reason != AdmissionReason::no_capacity || previous.reason == row.reason) return;
    EXPECT_GE(to_index(row.user), first_convoy_user);
    const Epoch epoch = get_epoch(row.time);
    EXPECT_NEAR(row.admission_epoch, epoch, 50);
    ++lowered_count;
    early_notice_count += deployment.world.get_user_tile(row.user, epoch) !=
                          deployment.world.get_user_tile(row.user, epoch + 20);
  };
  for (const RecordFile& file : simulate_deployment(deployment, {}).history.files) {
    HistoryReader(file).visit_rows<AdmissionRecord>(check_row);
  }
  // The others follow a transfer or the failover.
  EXPECT_GT(early_notice_count, lowered_count / 2);
  for (const auto& [user, row] : last_rows)
    EXPECT_GT(row.time, deployment.scenario.run.duration - 15min);
}

}  // namespace
}  // namespace skylease::controller
