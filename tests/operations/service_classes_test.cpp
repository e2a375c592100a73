// Simulates weights, rate limits and changes of terms from the scenario to the report.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "checker/checker.hpp"
#include "simulator/simulator.hpp"

namespace skylease {
namespace {

constexpr std::string_view network_toml = R"(
  run = { duration_s = 14, warmup_s = 5 }
  shells = [{ satellites = 48, planes = 1, altitude_km = 1800, inclination_deg = 0 }]
  gateways = [{ lat_deg = 0, lon_deg = 15 }]
)";

std::string make_population(std::string_view name, std::string_view keys) {
  return fmt::format(R"(
    [[populations]]
    name = "{}"
    count = 200
    area = {{ lat_deg = 0, lon_deg = 16, radius_km = 10 }}
    arrival_s = [0, 2]
    {}
  )",
                     name, keys);
}

nlohmann::json simulate_report(const std::string& toml) {
  const Deployment deployment(parse_scenario(std::string(network_toml) + toml));
  const Verdict verdict = check_history(deployment.scenario, deployment.network, deployment.world,
                                        simulate_deployment(deployment, {}).history,
                                        Threading::single_thread, BoundsMode::omitted);
  nlohmann::json report = nlohmann::json::parse(verdict.report_json);
  EXPECT_TRUE(report["violation_examples"].empty()) << verdict.text;
  return report;
}

TEST(ServiceClasses, BackloggedUsersGetSharesByWeightUpToTheirRateLimit) {
  const std::string backlog = "activity = 'always'\ndemand_kbps = 200000\n";
  const nlohmann::json report = simulate_report(
      "service_changes = [{ population = 'four', at_s = 3, weight = 4 }]" +
      make_population("four", backlog) + make_population("two", backlog + "weight = 2") +
      make_population("one", backlog) +
      make_population("capped", backlog + "weight = 16\nmax_rate_kbps = 500"));
  const auto get_rate_kbps = [&](const char* name) -> double {
    return report["populations"][name]["mean_rate_kbps"];
  };
  EXPECT_NEAR(get_rate_kbps("four") / get_rate_kbps("one"), 4, 0.4);
  EXPECT_NEAR(get_rate_kbps("two") / get_rate_kbps("one"), 2, 0.2);
  EXPECT_NEAR(get_rate_kbps("capped"), 475, 25);
}

TEST(ServiceClasses, ChangesCostNoMinimumAnEpoch) {
  const nlohmann::json report = simulate_report(R"(
    service_changes = [
      { population = "users", at_s = [5, 6], min_rate_kbps = 3000 },
      { population = "users", at_s = 6.5, min_rate_kbps = 4000000 },
      { population = "users", at_s = 7.5, min_rate_kbps = 500, protection = "dedicated" },
      { population = "users", at_s = 8.5, max_links = 1, priority = 2 },
      { population = "users", at_s = 10, min_rate_kbps = 0 },
      { population = "users", at_s = 11, min_rate_kbps = 2000, max_links = 3 },
    ])" + make_population("users", "min_rate_kbps = 1000"));
  EXPECT_EQ(report["admissions"]["accepted_changes"], 5 * 200);
  EXPECT_EQ(report["admissions"]["refused_changes"], 200);
  EXPECT_EQ(report["min_rate_user_epochs"]["lost"], 0);
}

}  // namespace
}  // namespace skylease
