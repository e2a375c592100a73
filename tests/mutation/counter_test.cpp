// Each test asserts one counter of a small simulation, so that its failure under an edit of
// mutations.toml shows that this counter detects the defect.
#include <gtest/gtest.h>

#include <iostream>
#include <nlohmann/json.hpp>

#include "checker/checker.hpp"
#include "history/file_io.hpp"
#include "simulator/simulator.hpp"

namespace skylease {
namespace {

/// All but one of the satellites over a town fail just after the last admissions, which leaves too
/// few units. Departures then free units for the waiting users.
constexpr std::string_view scenario_toml = R"(
  run = { duration_s = 30, warmup_s = 4 }
  shells = [{ satellites = 48, planes = 1, altitude_km = 1800, inclination_deg = 0 }]
  gateways = [
    { zone = "a", lat_deg = 0, lon_deg = 10 },
    { zone = "b", lat_deg = 0, lon_deg = 15 },
    { zone = "c", lat_deg = 0, lon_deg = 20 },
  ]

  [[faults]]
  at_s = 4.5
  action = "kill"
  target = "satellite:*"
  except = "satellite:main.0.2"

  # These have the lower ranks, but also the lower user numbers.
  [[populations]]
  name = "late"
  count = 100
  area = { lat_deg = 0, lon_deg = 16, radius_km = 10 }
  min_rate_kbps = 8000
  arrival_s = [3, 3.5]

  [[populations]]
  name = "early"
  count = 60
  area = { lat_deg = 0, lon_deg = 16, radius_km = 10 }
  min_rate_kbps = 8000
  arrival_s = [0, 2]
  departure_s = [10, 20]

  # A terminal releases its own floor, so only a best-effort lease leaks units.
  [[populations]]
  name = "best_effort"
  count = 20
  area = { lat_deg = 0, lon_deg = 16, radius_km = 500 }
  arrival_s = [0, 2]
  departure_s = [10, 20]
)";

int count_scenario_violations(const std::string& counter, const std::string& toml) {
  const Deployment deployment(parse_scenario(toml));
  const SimulationResult simulation = simulate_deployment(deployment, {});
  const Verdict verdict = check_history(deployment.scenario, deployment.network, deployment.world,
                                        simulation.history, Threading::single_thread);
  std::cout << verdict.text;
  return nlohmann::json::parse(verdict.report_json).at("violations").at(counter);
}

int count_violations(const std::string& counter, const std::string& added_toml = "") {
  return count_scenario_violations(counter, std::string(scenario_toml) + added_toml);
}

TEST(CounterTest, DeparturesFreeUnitsForTheFirstPossibleMap) {
  EXPECT_EQ(count_scenario_violations("unserved_minimum", history::read_file(DEPARTURES_PATH)), 0);
}

TEST(CounterTest, WaitingUsersGetFreedUnitsByRank) {
  EXPECT_EQ(count_violations("unserved_minimum"), 0);
}

TEST(CounterTest, PlansEndNoWorkingFloor) { EXPECT_EQ(count_violations("displaced_minimum"), 0); }

TEST(CounterTest, LateArrivalsDisplaceNoEarlierAdmission) {
  EXPECT_EQ(count_violations("overcommit"), 0);
}

TEST(CounterTest, HigherPrioritiesAreServedFirst) {
  EXPECT_EQ(count_violations("unserved_minimum",
                             "[[service_changes]]\npopulation = 'late'\nat_s = 0\npriority = 1"),
            0);
}

TEST(CounterTest, ReleasesEndLeases) { EXPECT_EQ(count_violations("leaked_lease"), 0); }

TEST(CounterTest, PlansAdoptClaims) { EXPECT_EQ(count_violations("unadopted_claim"), 0); }

}  // namespace
}  // namespace skylease
