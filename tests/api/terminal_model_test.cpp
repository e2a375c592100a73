// Sends random overlapping queries to a simulated cluster during faults. The answers must match the
// sequential model, and the final ledgers the answers. SKYLEASE_MODEL_SEEDS sets the number of
// runs.
#include "api/terminal_model.hpp"

#include <gmock/gmock.h>

#include "controller/controller.hpp"
#include "controller/ledger.hpp"
#include "deployment/fault_schedule.hpp"
#include "deployment/nodes.hpp"
#include "scenario/customers.hpp"
#include "simulator/virtual_cluster.hpp"
#include "terminal_host/terminal_host.hpp"

namespace skylease {
namespace {

using Operation = FaultCommand::Operation;

constexpr std::uint32_t first_external_user = 160;
constexpr Time query_end = 25s;
constexpr Time run_end = 50s;

/// The external population spans two hosts and all regions. A third host has customers.
Deployment make_deployment() {
  Scenario scenario = parse_scenario(R"(
shells = [{ satellites = 48, planes = 1, phasing = 0, inclination_deg = 1 }]
gateways = [{ lat_deg = 0, lon_deg = 9 }, { lat_deg = 4, lon_deg = 22 }, { lat_deg = -4, lon_deg = -2 }]
populations = [
  { count = 60, kind = "ship", speed_kmh = 300, min_rate_share = 0.5, min_rate_kbps = 64, arrival_s = [0, 20], departure_s = [5, 70], area = { lat_deg = 0, lon_deg = 10, radius_km = 600 } },
  { count = 100, arrival_s = [10, 24], departure_s = [10, 24], area = { lat_deg = 0, lon_deg = 10, radius_km = 600 } },
  { name = "external", external = true, count = 224, area = { lat_deg = 0, lon_deg = 10, radius_km = 900 } },
]
relay = [{ end_s = 25, loss = 0.02, duplicate = 0.05, reorder = 0.05, reorder_ms = 1000 }]
run = { duration_s = 50, users_per_host = 256 }
)");
  scenario.tunables.region_user_count = 60;
  set_customer_host_count(scenario, 1);
  return Deployment(std::move(scenario));
}

class TerminalModelTest : public testing::TestWithParam<int>, private ClusterObserver {
 protected:
  TerminalModelTest() {
    for (const NodeAddress node : deployment.nodes) {
      cluster.add_process(node, schedule.get_conditions(node));
    }
    for (const NodeAddress host : list_nodes(Role::terminal_host)) {
      cluster.execute_command({Operation::copy_disk, host});
    }
  }

  std::vector<NodeAddress> list_nodes(Role role) const {
    std::vector<NodeAddress> nodes;
    std::ranges::copy_if(deployment.nodes, std::back_inserter(nodes),
                         [&](NodeAddress node) { return node.role == role; });
    return nodes;
  }

  NodeAddress get_host_address(std::uint32_t user) const {
    return to_address(deployment.network.get_terminal_host(UserId{user}));
  }

  /// Returns null while the host is dead.
  TerminalHost* find_host(std::uint32_t user) const {
    return dynamic_cast<TerminalHost*>(cluster.find_process(get_host_address(user))->get_node());
  }

  void run_until(Time end) {
    while (schedule.get_next_time() < end) {
      cluster.run_until(schedule.get_next_time());
      for (const FaultCommand& command : schedule.take_commands(cluster.get_time())) {
        cluster.execute_command(command);
        if (command.operation == Operation::kill && command.node.role == Role::terminal_host) {
          handle_host_crash(command.node);
        }
      }
    }
    cluster.run_until(end);
  }

  void handle_host_crash(NodeAddress host) {
    for (auto& [user, user_events] : events) {
      if (get_host_address(user) == host) user_events.emplace_back();
    }
    std::erase_if(queried_users, [&](std::uint32_t user) {
      return get_host_address(user) == host && random.draw_bernoulli(0.7);
    });
    constexpr std::array operations{Operation::copy_disk, Operation::revert_disk,
                                    Operation::erase_disk};
    cluster.execute_command({operations[random.draw_index(operations.size())], host});
  }

  void inject_random_fault() {
    struct FaultKind {
      FaultAction action;
      std::optional<Role> role;  ///< Absent: all nodes, as when the launcher or its machine dies.
    };
    constexpr FaultKind kinds[] = {{FaultAction::kill, Role::terminal_host},
                                   {FaultAction::kill, Role::terminal_host},
                                   {FaultAction::slow_disk, Role::terminal_host},
                                   {FaultAction::slow_disk, Role::terminal_host},
                                   {FaultAction::full_disk, Role::terminal_host},
                                   {FaultAction::kill, Role::controller},
                                   {FaultAction::slow_disk, Role::controller},
                                   {FaultAction::hold, Role::gateway},
                                   {FaultAction::kill, Role::access_node},
                                   {FaultAction::kill, std::nullopt}};
    const FaultKind kind = kinds[random.draw_index(std::size(kinds))];
    NodeSet targets;
    for (const NodeAddress node : deployment.nodes) {
      if (!kind.role || (node.role == kind.role && random.draw_bernoulli(0.5)))
        targets.insert(node);
    }
    const Duration duration =
        from_seconds(random.draw_uniform(0.01, kind.action == FaultAction::slow_disk ? 5 : 1));
    const double max_sync_s = kind.role == Role::controller ? 3 : 1;
    schedule.inject_fault({.action = kind.action,
                           .duration = duration,
                           .deliver_at = duration + from_seconds(random.draw_uniform(0, 5)),
                           .sync_duration = from_seconds(random.draw_uniform(0, max_sync_s))},
                          targets, cluster.get_time());
  }

  wire::TerminalPosition draw_position() {
    wire::TerminalPosition position;
    position.set_lat_deg(std::round(random.draw_uniform(-4, 4)));
    position.set_lon_deg(std::round(random.draw_uniform(5, 15)));
    return position;
  }

  void create_terminal() {
    const auto host_user = static_cast<std::uint32_t>(first_external_user + random.draw_index(400));
    TerminalHost* const host = find_host(host_user);
    if (host == nullptr) return;
    wire::HostQuery query;
    query.mutable_create_terminal()->set_population_index(
        deployment.world.get_population_index(UserId{host_user}));
    *query.mutable_create_terminal()->mutable_position() = draw_position();
    host->handle_query(query, [this, query](const wire::HostAnswer& answer) {
      if (answer.snapshots().empty()) return;
      const std::uint32_t user = answer.snapshots(0).user();
      EXPECT_FALSE(events.contains(user)) << "identifier " << user << " was issued twice";
      events[user].push_back({query, answer});
      queried_users.push_back(user);
    });
  }

  wire::HostQuery draw_query(std::uint32_t user) {
    wire::HostQuery query;
    query.set_user(user);
    const std::uint64_t choice = random.draw_index(10);
    if (choice < 3) {
      *query.mutable_set_position() = draw_position();
    } else if (choice < 6) {
      query.mutable_request_admission()->set_min_rate_bps((user + random.draw_bernoulli(0.1)) % 2 *
                                                          100'000);
      query.mutable_request_admission()->set_max_links(max_links_per_user);
    } else if (choice < 8) {
      query.set_release_admission(true);
    } else if (choice < 9) {
      query.set_set_demand_bps(random.draw_index(1'000'000));
    } else if (random.draw_bernoulli(0.05)) {
      query.set_delete_terminal(true);
    } else {
      query.set_get_user(true);
    }
    return query;
  }

  void send_query(const wire::HostQuery& query) {
    TerminalHost* const host = find_host(query.user());
    if (host == nullptr) return;
    std::vector<TerminalEvent>& user_events = events.at(query.user());
    user_events.push_back({query});
    host->handle_query(
        query, [&user_events, index = user_events.size() - 1](const wire::HostAnswer& answer) {
          if (answer.storage_error().empty()) user_events[index].answer = answer;
        });
  }

  /// Returns the `min_rate_bps` of each entry that serves `user`, in all replicas of all regions.
  std::vector<std::uint32_t> list_ledger_rates(std::uint32_t user) const {
    std::vector<std::uint32_t> rates;
    for (const NodeAddress replica : list_nodes(Role::controller)) {
      const controller::LedgerEntry* entry =
          get_replica_ledger(*cluster.find_process(replica)->get_node()).find_entry(UserId{user});
      if (entry && entry->is_served()) rates.push_back(entry->terms.min_rate_bps);
    }
    return rates;
  }

  void check_final_state(std::uint32_t user) {
    wire::HostQuery query;
    query.set_user(user);
    query.set_get_user(true);
    const auto answer = std::make_shared<wire::HostAnswer>();
    const std::vector<std::uint32_t> ledger_rates = list_ledger_rates(user);
    find_host(user)->handle_query(
        query, [answer](wire::HostAnswer result) { *answer = std::move(result); });
    if (answer->snapshots().empty()) run_until(cluster.get_time() + 20ms);
    ASSERT_EQ(answer->snapshots_size(), 1);
    const wire::UserSnapshot& snapshot = answer->snapshots(0);
    if (events.contains(user)) {
      events[user].push_back({query, *answer});
      EXPECT_EQ(find_model_violation(events[user]), "");
    }
    const std::size_t replica_count = deployment.network.regions.front().replicas.size();
    EXPECT_THAT(snapshot.state(),
                testing::AnyOf("inactive", "admitted", "released", "deleted", "absent"));
    EXPECT_EQ(ledger_rates, std::vector(snapshot.state() == "admitted" ? replica_count : 0,
                                        snapshot.terms().min_rate_bps()));
  }

  /// Whether a generated user departs or changes its region shortly before `run_end`.
  bool is_in_transition(UserId user) const {
    const auto get_region = [&](Time time) {
      return deployment.network.get_tile_region(
          deployment.world.get_user_tile(user, get_epoch(time)));
    };
    return std::chrono::abs(deployment.world.get_user(user).departure - run_end) < 2s ||
           get_region(run_end - 2s) != get_region(run_end + 1s);
  }

  const Deployment deployment = make_deployment();
  Random random{static_cast<std::uint64_t>(GetParam())};
  simulator::VirtualCluster cluster{{deployment.network,
                                     [this](NodeOptions options, NodeContext& context) {
                                       return make_node(deployment.network, &deployment.world,
                                                        std::move(options), context);
                                     },
                                     random.draw_bits()},
                                    -startup_duration,
                                    1};
  FaultSchedule schedule{deployment, *this};
  std::map<std::uint32_t, std::vector<TerminalEvent>> events;  ///< By issued identifier.
  /// Terminals leave this set, because further moves and releases could remove a leaked entry.
  std::vector<std::uint32_t> queried_users;

 private:
  // The faults name their targets, so the schedule observes nothing.
  Metrics read_metrics(NodeAddress /*address*/) override { return {}; }
  std::vector<std::uint32_t> count_min_rate_users(std::size_t /*population_index*/) override {
    return {};
  }
};

TEST_P(TerminalModelTest, AnswersAndLedgersMatchTheSequentialModel) {
  ASSERT_GE(deployment.network.regions.size(), 3);
  run_until(Time::zero());
  while (cluster.get_time() < query_end) {
    if (queried_users.size() < 8 && random.draw_bernoulli(0.2)) create_terminal();
    if (!queried_users.empty()) {
      const std::uint32_t user = queried_users[random.draw_index(queried_users.size())];
      if (random.draw_bernoulli(0.05)) std::erase(queried_users, user);
      while (random.draw_bernoulli(0.6)) send_query(draw_query(user));
    }
    if (random.draw_bernoulli(0.015)) inject_random_fault();
    run_until(cluster.get_time() + from_seconds(random.draw_uniform(0, 0.05)));
  }
  run_until(run_end);
  for (const auto& process : cluster.get_processes()) {
    ASSERT_THAT(process->get_failures(), testing::IsEmpty());
  }
  for (std::uint32_t user = 0; user < deployment.network.user_count + 200; ++user) {
    SCOPED_TRACE("user " + std::to_string(user));
    if (user >= first_external_user || !is_in_transition(UserId{user})) check_final_state(user);
  }
}

int get_seed_count() {
  const char* const text = std::getenv("SKYLEASE_MODEL_SEEDS");
  return text == nullptr ? 20 : std::stoi(text);
}

INSTANTIATE_TEST_SUITE_P(Seeds, TerminalModelTest, testing::Range(0, get_seed_count()));

}  // namespace
}  // namespace skylease
