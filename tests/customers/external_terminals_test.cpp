// Drives terminal hosts as the API does, in a simulated cluster whose history the checker judges.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <numeric>

#include "api_agent/api_agent.hpp"
#include "checker/checker.hpp"
#include "checker/records/recorded_run.hpp"
#include "scenario/customers.hpp"
#include "simulator/simulator.hpp"
#include "terminal_host/terminal_host.hpp"

namespace skylease {
namespace {

constexpr std::uint32_t first_external_user = 200;
constexpr std::uint32_t terminal_count = 20;

Deployment make_deployment(std::string_view top_level_keys = "") {
  Scenario scenario = parse_scenario(std::string(top_level_keys) + R"(
shells = [{ satellites = 1200, planes = 40 }]
gateways = [{ lat_deg = 38, lon_deg = -9 }, { lat_deg = 48, lon_deg = 2 }, { lat_deg = 42, lon_deg = 12 }]
ground_cells = [{ lat_deg = 41, lon_deg = -8, radius_km = 5 }]
populations = [
  { count = 200, min_rate_kbps = 128, area = { lat_deg = 41, lon_deg = -8, radius_km = 900 } },
  { name = "external", external = true, count = 30, area = { lat_deg = 41, lon_deg = -8, radius_km = 3500 } },
]
run = { duration_s = 30 }
)");
  scenario.tunables.region_user_count = 80;
  return Deployment(std::move(scenario));
}

/// What a test can call after each second.
struct Nodes {
  /// Expects that every change succeeds.
  void send_changes(const wire::TerminalBatch& batch) const {
    wire::HostQuery query;
    *query.mutable_change_terminals() = batch;
    const NodeAddress address{Role::api_agent, 0};
    cluster.call_node(address, [&] {
      dynamic_cast<ApiAgent&>(*cluster.find_process(address)->get_node())
          .handle_query(query, [](const wire::HostAnswer& answer) {
            for (const wire::HostAnswer& result : answer.results())
              EXPECT_EQ(result.error_message(), "");
          });
    });
  }

  simulator::VirtualCluster& cluster;
  TerminalHost& host;  ///< The first.
};

/// Calls `drive_nodes(nodes, second)` after each second.
template <typename Driver>
Verdict simulate_and_check(const Deployment& deployment, Driver drive_nodes) {
  SimulationOptions options;
  options.thread_count = 1;
  options.inspect_cluster = [&](simulator::VirtualCluster& cluster) {
    Node* const node = cluster.find_process({Role::terminal_host, 0})->get_node();
    drive_nodes(Nodes{cluster, dynamic_cast<TerminalHost&>(*node)}, cluster.get_time() / 1s);
  };
  const RunHistory history = simulate_deployment(deployment, options).history;
  World world = deployment.world;
  checker::add_external_users(history, deployment.network, world);
  return check_history(deployment.scenario, deployment.network, world, history,
                       Threading::single_thread);
}

/// Adds the creation of the terminal `index` of the last population, without its position.
wire::TerminalChange& add_creation(const Deployment& deployment, std::uint32_t index,
                                   wire::TerminalBatch& batch) {
  wire::TerminalChange& change = *batch.add_changes();
  wire::UserInterval& interval = *change.mutable_creation()->add_populations();
  interval.set_first_user(deployment.world.get_populations().back().first_user);
  interval.set_end_user(deployment.world.get_populations().back().get_end_user());
  change.set_demand_bps(index % 4 < 2 ? 0 : 2'000'000);
  change.mutable_requested_terms()->set_min_rate_bps(index % 2 * 500'000);
  change.mutable_requested_terms()->set_max_links(1 + index % 3);
  return change;
}

/// The parameter is the largest offset from the cell in degrees of longitude.
class PositionJumpTest : public testing::TestWithParam<double> {};

TEST_P(PositionJumpTest, KeepsAllPromises) {
  const Deployment deployment = make_deployment();
  ASSERT_GT(deployment.network.regions.size(), 1);
  Random random(1);
  const Verdict verdict = simulate_and_check(deployment, [&](const Nodes& nodes, int second) {
    wire::TerminalBatch batch;
    for (std::uint32_t index = 0; index < terminal_count; ++index) {
      const bool moves = second >= 3 && second <= 25 && random.draw_bernoulli(0.3);
      if (second != 1 && !moves) continue;
      wire::TerminalChange& change =
          moves ? *batch.add_changes() : add_creation(deployment, index, batch);
      change.set_user(first_external_user + index);
      change.mutable_position()->set_lat_deg(
          41 + (moves ? GetParam() * random.draw_uniform(-0.4, 0.4) : 0));
      change.mutable_position()->set_lon_deg(-8 +
                                             (moves ? GetParam() * random.draw_uniform(-1, 1) : 0));
    }
    nodes.send_changes(batch);
  });
  EXPECT_EQ(verdict.exit_status, ExitStatus::promises_kept) << verdict.text;
  EXPECT_EQ(verdict.unserved_user_count_at_end, 0);
  const auto report = nlohmann::json::parse(verdict.report_json);
  EXPECT_EQ(report["user_count"], first_external_user + terminal_count);
  EXPECT_EQ(report["populations"]["external"]["admitted"], terminal_count);
}

INSTANTIATE_TEST_SUITE_P(CellsTilesAndRegions, PositionJumpTest, testing::Values(0.1, 3, 30));

void draw_global_position(Random& random, wire::TerminalPosition& position) {
  position.set_lat_deg(random.draw_uniform(-55, 55));
  position.set_lon_deg(random.draw_uniform(-180, 180));
}

/// The parameter is the seed.
class CustomerTest : public testing::TestWithParam<int> {};

TEST_P(CustomerTest, MovesAcrossTheGlobeAndDeletionsKeepAllPromises) {
  Scenario scenario = make_deployment().scenario;
  set_customer_host_count(scenario, 1);
  const Deployment deployment(scenario);
  const std::uint32_t first_customer = deployment.network.user_count;
  Random random(GetParam());
  const Verdict verdict = simulate_and_check(deployment, [&](const Nodes& nodes, int second) {
    wire::TerminalBatch batch;
    const auto add_change = [&](std::uint32_t index) {
      wire::TerminalChange* const change = batch.add_changes();
      change->set_user(first_customer + index);
      return change;
    };
    for (std::uint32_t index = 0; index < terminal_count; ++index) {
      if (second == 1) {
        draw_global_position(random, *add_creation(deployment, index, batch).mutable_position());
      } else if (second > 3 && second < 22 && random.draw_bernoulli(0.2)) {
        draw_global_position(random, *add_change(index)->mutable_position());
      } else if (second == 22 && index < terminal_count / 2) {
        add_change(index)->set_deletes_terminal(true);
      }
    }
    nodes.send_changes(batch);
  });
  EXPECT_EQ(verdict.exit_status, ExitStatus::promises_kept) << verdict.text;
  EXPECT_EQ(verdict.unserved_user_count_at_end, 0);
  const auto report = nlohmann::json::parse(verdict.report_json);
  EXPECT_EQ(report["populations"]["customers"]["admitted"], terminal_count);
  EXPECT_GT(report["restore_ms"]["min_rate"]["unplanned"]["count"].get<int>() +
                report["restore_ms"]["min_rate"]["planned"]["count"].get<int>(),
            20);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CustomerTest, testing::Range(0, 2));

int count_granted_links(const wire::UserSnapshot& snapshot) {
  int link_count = 0;
  for (const wire::LinkSnapshot& link : snapshot.links()) {
    EXPECT_EQ(link.has_expiry_us(), !link.unit_counts().empty());
    if (!link.has_expiry_us()) continue;
    ++link_count;
    EXPECT_GT(link.expiry_us(), snapshot.time_us());
    EXPECT_LE(Duration(link.expiry_us() - snapshot.time_us()), 500ms);
  }
  return link_count;
}

TEST(UserSnapshotTest, ListsUnitsOnlyUntilTheirExpiry) {
  const Deployment deployment = make_deployment(
      "faults = [{ action = 'pause', target = ['satellite:*', 'cell:*'], at_s = 9.5, duration_s = "
      "1 }]");
  std::map<int, int> granted_link_counts;
  simulate_and_check(deployment, [&](const Nodes& nodes, int second) {
    wire::HostQuery query;
    query.set_get_user(true);
    for (std::uint32_t user = 0; user < first_external_user; ++user) {
      query.set_user(user);
      nodes.host.handle_query(
          query, [&granted_link_counts, second](const wire::HostAnswer& answer) {
            granted_link_counts[second] += count_granted_links(answer.snapshots(0));
          });
    }
  });
  EXPECT_GE(granted_link_counts[9], first_external_user);
  EXPECT_EQ(granted_link_counts.at(10), 0);
  EXPECT_GE(granted_link_counts[15], first_external_user);
}

TEST(UserSnapshotTest, AbandonedWatchesDoNotBlockNewOnes) {
  Scenario scenario = make_deployment().scenario;
  scenario.populations[0].count = 1000;
  scenario.run.duration = 2s;
  int snapshot_count = 0;
  simulate_and_check(Deployment(scenario), [&](const Nodes& nodes, int second) {
    wire::HostQuery query;
    query.set_watch_after_us(Time::min().count());
    for (std::uint32_t user = 0; second == 1 && user < 1000; ++user) {
      query.set_user(user);
      nodes.host.handle_query(query, [&](const wire::HostAnswer& answer) {
        snapshot_count += answer.snapshots_size();
      });
    }
  });
  EXPECT_EQ(snapshot_count, 1000);
}

std::pair<Verdict, wire::ServiceSample> measure_service(const Deployment& deployment) {
  wire::ServiceSample totals;
  Verdict verdict = simulate_and_check(deployment, [&](const Nodes& nodes, int /*second*/) {
    wire::HostQuery query;
    query.set_get_service_samples(1);
    nodes.host.handle_query(query,
                            [&](const wire::HostAnswer& answer) { totals = answer.samples(0); });
  });
  return {std::move(verdict), std::move(totals)};
}

TEST(ServiceSamplesTest, CountTheRestoresAfterSatellitesDie) {
  for (const char* at_s : {"10.01", "10.09"}) {
    const auto [verdict, totals] = measure_service(make_deployment(
        std::string("scheduler = { protection_grants = false }\n") +
        "faults = [{ action = 'kill', target = 'satellite:*0', at_s = " + at_s + " }]"));
    const auto report = nlohmann::json::parse(verdict.report_json);
    const int expected_count = report["restore_ms"]["min_rate"]["unplanned"]["count"];
    ASSERT_GT(expected_count, 20);
    EXPECT_NEAR(std::reduce(totals.restore_counts().begin(), totals.restore_counts().end()),
                expected_count, 0.1 * expected_count);
  }
}

TEST(ServiceSamplesTest, AgreeWithTheCheckerAboutASuddenFade) {
  const Deployment deployment = make_deployment(
      "fades = [{ start_s = 10, loss_db = 10, area = { lat_deg = 41, lon_deg = -8, radius_km = 600 "
      "} }]");
  const auto [verdict, totals] = measure_service(deployment);
  constexpr double user_epochs = 200 * 300;
  const double expected_unserved_epochs = (1 - verdict.min_rate_availability) * user_epochs;
  ASSERT_GT(expected_unserved_epochs, 50);
  EXPECT_NEAR(totals.min_rate_user_epochs(), user_epochs, 0.1 * user_epochs);
  EXPECT_NEAR(totals.unserved_user_epochs(), expected_unserved_epochs,
              0.1 * expected_unserved_epochs);
  EXPECT_GT(std::reduce(totals.restore_counts().begin(), totals.restore_counts().end()), 50);
}

}  // namespace
}  // namespace skylease
