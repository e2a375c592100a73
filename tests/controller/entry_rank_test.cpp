#include <gtest/gtest.h>

#include "core/timing.hpp"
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

TEST(EntryRankTest, RankIsTheLaterOfTheAdmissionAndTheLastEntryOfATile) {
  const Deployment deployment(parse_scenario(scenario_toml));
  std::map<UserId, std::vector<AdmissionRecord>> rows_by_user;
  for (const RecordFile& file : simulate_deployment(deployment, {}).history.files) {
    HistoryReader(file).visit_rows<AdmissionRecord>([&](const AdmissionRecord& row) {
      if (row.event == AdmissionEvent::admitted) rows_by_user[row.user].push_back(row);
    });
  }
  const Time end = deployment.scenario.run.duration;
  std::size_t entry_count = 0;
  for (const auto& [user, rows] : rows_by_user) {
    std::vector<Epoch> expected_epochs{rows.front().admission_epoch};
    for (Epoch epoch = expected_epochs.front() + 1; epoch < get_epoch(end); ++epoch) {
      if (deployment.world.get_user_tile(user, epoch - 1) !=
          deployment.world.get_user_tile(user, epoch))
        expected_epochs.push_back(epoch);
    }
    std::vector<Epoch> epochs{rows.front().admission_epoch};
    for (std::size_t index = 1; index < rows.size(); ++index) {
      const AdmissionRecord& row = rows[index];
      EXPECT_EQ(row.sequence, rows.front().sequence);
      EXPECT_LT(row.time - rows[index - 1].time, 15min);
      if (row.admission_epoch == epochs.back() || row.admission_epoch >= get_epoch(end)) continue;
      // The floors for the next tile are claimed with the new rank.
      EXPECT_NEAR(get_epoch(row.time),
                  std::max(row.admission_epoch - next_tile_epochs, epochs.back()),
                  epochs.size() > 1 ? 1 : next_tile_epochs);
      epochs.push_back(row.admission_epoch);
    }
    EXPECT_EQ(epochs, expected_epochs) << "user " << to_index(user);
    EXPECT_GT(rows.back().time, end - 15min);
    entry_count += epochs.size() - 1;
  }
  EXPECT_GT(entry_count, 100);
}

}  // namespace
}  // namespace skylease::controller
