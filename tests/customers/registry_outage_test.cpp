// What works, and what the API says, without the registry or without a terminal host.
#include <gtest/gtest-spi.h>

#include "customers/customer_cluster.hpp"
#include "history/history_reader.hpp"

namespace skylease {
namespace {

using wire::HostAnswer;

class RegistryOutageTest : public CustomerClusterTest {
 protected:
  void command_registry(Operation operation) {
    command_nodes(list_nodes(Role::registry), operation);
  }

  bool has_units(std::uint32_t user) {
    const wire::UserSnapshot snapshot = get_terminal(user);
    return std::ranges::any_of(snapshot.links(), &wire::LinkSnapshot::has_expiry_us);
  }

  /// Returns a user that its region has acknowledged. The region is paused, so the registry cannot
  /// get that decision.
  std::uint32_t admit_without_registry() {
    const std::uint32_t user = create_terminal(west, {make_request()});
    while (find_entry(get_region(west), user) == nullptr) run_for(1ms);
    command_registry(Operation::kill);
    run_for(4s);
    command_nodes(list_replicas(get_region(west)), Operation::pause);
    command_registry(Operation::restart);
    run_for(4s);
    return user;
  }

  /// Makes the registry replace `generation` without a decision, by a report of a later one.
  void restate_request(std::uint32_t user, std::uint32_t generation) {
    wire::RegistryCall call;
    append_row(*call.mutable_measured()->add_requests()->mutable_row(),
               AdmissionRequest{.report = {.user = UserId{user}}, .sequence = generation + 1});
    wire::RpcDatagram datagram;
    datagram.set_fragment_count(1);
    datagram.set_data(call.SerializeAsString());
    for (const NodeAddress member : list_nodes(Role::registry)) {
      cluster.call_node(member, [&] {
        get_node(member).handle_message({customer_host, member}, datagram.SerializeAsString());
      });
    }
  }

  HostAnswer find_name(const std::string& name) {
    wire::HostQuery query;
    query.mutable_find_name()->set_name(name);
    query.mutable_find_name()->add_hosts(customer_host.index);
    return send_query(query);
  }

  HostAnswer list_terminals() {
    wire::HostQuery query;
    query.set_user(deployment.network.user_count);
    query.mutable_list_terminals()->set_max_count(10);
    return send_query(query);
  }
};

TEST_F(RegistryOutageTest, MinimumOutlivesItsTokenAFailoverAndARestartOfItsHost) {
  const std::uint32_t user = admit_terminal(west);
  command_registry(Operation::kill);
  restart_nodes({list_replicas(get_region(west)).front(), customer_host});
  run_for(2s);
  for (const Time end = cluster.get_time() + token_lifetime + 1min; cluster.get_time() < end;) {
    run_for(10s);
    ASSERT_TRUE(has_units(user)) << to_seconds(cluster.get_time()) << " s";
  }
}

TEST_F(RegistryOutageTest, AcknowledgementThatTheRegistryMissedIsShownAndAwaitsNoAnswer) {
  const std::uint32_t user = create_terminal(west, {make_request()});
  while (find_entry(get_region(west), user) == nullptr) run_for(1ms);
  command_registry(Operation::kill);
  run_for(1s);
  ASSERT_EQ(get_terminal(user).state(), "requesting");
  run_for(12s);
  EXPECT_EQ(get_terminal(user).state(), "admitted");
  EXPECT_TRUE(has_units(user));
  command_registry(Operation::restart);
  run_for(6s);
  const HostAnswer answer = read_terminal(user);
  EXPECT_FALSE(answer.is_stale());
  EXPECT_EQ(answer.snapshots().at(0).state(), "admitted");
  std::vector<AdmissionEvent> events;
  for (const RecordFile& file : cluster.stop_nodes()) {
    HistoryReader(file).visit_rows<AdmissionRecord>([&](const AdmissionRecord& record) {
      if (to_index(record.user) == user) events.push_back(record.event);
    });
  }
  const auto acknowledgement = std::ranges::find(events, AdmissionEvent::admitted);
  ASSERT_NE(acknowledgement, events.end());
  EXPECT_EQ(std::count(acknowledgement, events.end(), AdmissionEvent::request), 0);
}

TEST_F(RegistryOutageTest, AcknowledgementThatTheRegistryLacksStaysShownAndIsMarkedAsStale) {
  const std::uint32_t user = admit_without_registry();
  const auto expect_admission = [](const wire::UserSnapshot& snapshot, bool is_stale) {
    EXPECT_EQ(snapshot.state(), "admitted");
    EXPECT_EQ(snapshot.terms().min_rate_bps(), 100'000);
    EXPECT_EQ(snapshot.is_stale(), is_stale);
  };
  expect_admission(read_terminal(user).snapshots(0), /*is_stale=*/true);
  for (const wire::TerminalChange& change :
       {make_naming("ferry"), make_request(), make_request(200'000), make_request()}) {
    const wire::UserSnapshot response = change_terminal(user, {change});
    expect_admission(response, /*is_stale=*/true);
    EXPECT_EQ(response.is_changing(), change.requested_terms().min_rate_bps() == 200'000);
    expect_admission(read_terminal(user).snapshots(0), /*is_stale=*/true);
  }
  command_nodes(list_replicas(get_region(west)), Operation::resume);
  run_for(6s);
  expect_admission(read_terminal(user).snapshots(0), /*is_stale=*/false);
}

TEST_F(RegistryOutageTest, AcknowledgedTermsClampTheDemandOfAStaleResponse) {
  const std::uint32_t user = admit_without_registry();
  for (const std::uint32_t demand_bps : {0, 150'000, 300'000}) {
    wire::TerminalChange change = make_request(200'000);
    change.set_demand_bps(demand_bps);
    const wire::UserSnapshot response = change_terminal(user, {change});
    ASSERT_TRUE(response.is_stale());
    EXPECT_EQ(response.terms().min_rate_bps(), 100'000);
    EXPECT_EQ(response.demand_bps(), std::max(demand_bps, 100'000U));
  }
}

TEST_F(RegistryOutageTest, RestartedHostStillShowsAnAcknowledgementThatTheRegistryLacks) {
  const std::uint32_t user = admit_without_registry();
  restart_nodes({customer_host});
  run_for(1s);
  EXPECT_EQ(read_terminal(user).snapshots().at(0).state(), "admitted");
}

TEST_F(RegistryOutageTest, AcknowledgementStaysShownWhenTheRegistryStartsTheNextGeneration) {
  const std::uint32_t user = admit_without_registry();
  const std::uint32_t generation =
      change_terminal(user, {make_request(200'000)}).pending_generation();
  restate_request(user, generation);
  run_for(1s);
  const wire::UserSnapshot snapshot = read_terminal(user).snapshots().at(0);
  ASSERT_GT(snapshot.pending_generation(), generation);
  EXPECT_EQ(snapshot.state(), "admitted");
  EXPECT_EQ(snapshot.terms().min_rate_bps(), 100'000);
  EXPECT_TRUE(snapshot.is_changing());
}

// See journal/bugs/requesting-after-admitted.md.
TEST_F(RegistryOutageTest, KnownIssueSilentHostShowsRequestingAfterAdmitted) {
  const std::uint32_t user = admit_without_registry();
  const auto read_state = [&] { return read_terminal(user).snapshots().at(0).state(); };
  ASSERT_EQ(read_state(), "admitted");
  command_nodes({customer_host}, Operation::kill);
  run_for(1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(read_state(), "admitted"), "requesting");
}

TEST_F(RegistryOutageTest, MinimumOutlastsItsTokenWhileItsRegionIsDown) {
  const std::uint32_t user = admit_terminal(west);
  command_nodes(list_nodes(Role::controller), Operation::kill);
  run_for(token_lifetime / 2);
  ASSERT_EQ(get_terminal(user).state(), "admitted");
  for (int count = 0; count < 60; ++count) {
    run_for(token_lifetime / 60);
    ASSERT_EQ(get_terminal(user).state(), "admitted") << count;
  }
}

TEST_F(RegistryOutageTest, ReadsAreMarkedAsStale) {
  const std::uint32_t user = create_terminal(west, {make_naming("ferry")});
  EXPECT_FALSE(read_terminal(user).is_stale());
  command_registry(Operation::kill);
  run_for(1s);
  for (const HostAnswer& answer : {read_terminal(user), find_name("ferry"), list_terminals()}) {
    EXPECT_TRUE(answer.is_stale());
    EXPECT_EQ(answer.snapshots().at(0).name(), "ferry");
    EXPECT_TRUE(answer.snapshots().at(0).is_stale());
  }
  EXPECT_EQ(read_terminal(user + 1).error(), HostAnswer::UNAVAILABLE);
  EXPECT_EQ(find_name("tug").error(), HostAnswer::UNAVAILABLE);
}

TEST_F(RegistryOutageTest, FailedChangeSaysWhetherItCanStillTakeEffect) {
  const std::uint32_t user = create_terminal(west);
  const std::vector<NodeAddress> members = list_nodes(Role::registry);
  const std::vector followers(members.begin() + 1, members.end());
  command_nodes(followers, Operation::pause);
  EXPECT_EQ(try_change(user, {make_naming("proposed")}).error(), HostAnswer::OUTCOME_UNKNOWN);
  EXPECT_EQ(try_change(user, {make_deletion()}).error(), HostAnswer::UNAVAILABLE);
  command_nodes(followers, Operation::resume);
  run_for(3s);
  EXPECT_EQ(read_terminal(user).snapshots(0).state(), "inactive");
}

TEST_F(RegistryOutageTest, RepeatedKeyHasOneEffectAcrossLeaders) {
  wire::TerminalChange creation = make_creation(west);
  creation.set_idempotency_key(7);
  const std::uint32_t user = change_terminal(0, {creation}).user();
  restart_nodes(list_nodes(Role::registry));
  EXPECT_EQ(change_terminal(0, {creation}).user(), user);
  EXPECT_EQ(create_terminal(west), user + 1);
}

TEST_F(RegistryOutageTest, CustomersOfADeadHostAreReadAndChanged) {
  const std::uint32_t user = admit_terminal(west);
  command_nodes({customer_host}, Operation::kill);
  const Time start = cluster.get_time();
  EXPECT_TRUE(change_terminal(user, {make_naming("ferry"), make_request(50'000)}).is_host_silent());
  EXPECT_LT(cluster.get_time() - start, 2s);
  run_for(2s);
  for (const HostAnswer& answer : {read_terminal(user), find_name("ferry"), list_terminals()}) {
    EXPECT_FALSE(answer.is_stale());
    EXPECT_EQ(answer.snapshots().at(0).terms().min_rate_bps(), 50'000);
    EXPECT_TRUE(answer.snapshots().at(0).is_host_silent());
  }
  EXPECT_EQ(find_entry(get_region(west), user)->terms.min_rate_bps, 50'000);
  EXPECT_EQ(try_change(0, {make_creation(west)}).error(), HostAnswer::UNAVAILABLE);
}

TEST_F(RegistryOutageTest, HostThatIsCutOffFollowsItsRegion) {
  const std::uint32_t changed = admit_terminal(west);
  const std::uint32_t released = admit_terminal(west);
  FaultCommand command{Operation::control, customer_host};
  wire::CutCondition& cut = *command.control.mutable_set_conditions()->add_cuts();
  const std::vector<NodeAddress> members = list_nodes(Role::registry);
  *cut.mutable_peers() = make_node_filter({members.begin(), members.end()});
  cut.set_inbound(true);
  cluster.execute_command(command);
  change_terminal(changed, {make_request(50'000)});
  change_terminal(released, {make_release()});
  EXPECT_EQ(read_terminal(released).snapshots(0).state(), "released");
  run_for(20s);
  EXPECT_TRUE(has_units(changed));
  EXPECT_FALSE(has_units(released));
  EXPECT_EQ(get_node(customer_host).get_metrics().at("admitted_users"), 1);
  EXPECT_EQ(get_node(customer_host).get_metrics().at("min_rate_users_served"), 1);
}

TEST(CustomerHostChoiceTest, CreationsAvoidADeadHostAndThenEvenOutTheCounts) {
  Scenario scenario = CustomerCluster::make_deployment().scenario;
  set_customer_host_count(scenario, 2);
  CustomerCluster customers{Deployment(std::move(scenario))};
  const auto count_on_last_host = [&](std::size_t creation_count) {
    return std::ranges::count_if(
        customers.create_terminals(creation_count, CustomerCluster::west), [&](std::uint32_t user) {
          return to_address(customers.deployment.network.get_terminal_host(UserId{user})) ==
                 customers.customer_host;
        });
  };
  customers.command_nodes({customers.customer_host}, FaultCommand::Operation::kill);
  customers.run_for(2s);
  EXPECT_EQ(count_on_last_host(3), 0);
  customers.command_nodes({customers.customer_host}, FaultCommand::Operation::restart);
  customers.run_for(2s);
  EXPECT_EQ(count_on_last_host(3), 3);
  EXPECT_EQ(count_on_last_host(4), 2);
}

using ThrottleTest = CustomerClusterTest;

TEST_F(ThrottleTest, MovesBetweenTilesHaveARateLimitAndOtherChangesDoNot) {
  constexpr int count = 3000;
  const std::vector<std::uint32_t> users = create_terminals(count, uncovered);
  const auto measure_change = [&](const wire::TerminalChange& change) {
    Commands changes;
    for (const std::uint32_t user : users) changes.push_back(merge_commands(user, {change}));
    const Time start = cluster.get_time();
    const HostAnswer answer = send_changes(changes);
    EXPECT_EQ(std::ranges::count(answer.results(), HostAnswer::NONE, &HostAnswer::error), count);
    return cluster.get_time() - start;
  };
  const Duration min_duration =
      (count - registry::max_tile_move_burst) * registry::tile_move_interval;
  EXPECT_GE(measure_change(make_move({-uncovered.lat_deg, 0})), min_duration);
  EXPECT_LT(measure_change(make_move({-uncovered.lat_deg, 1e-5})), min_duration / 2);
  EXPECT_LT(measure_change(make_deletion()), min_duration / 2);
}

TEST(OverloadedHostTest, ChangesOfAdmissionsAreThrottledUntilItCatchesUp) {
  CustomerCluster customers(CustomerCluster::make_deployment(), 1, /*charges_work=*/true);
  const std::vector<std::uint32_t> users =
      customers.create_terminals(4000, CustomerCluster::west, {CustomerCluster::make_request(0)});
  const auto count_throttled_changes = [&](std::uint32_t min_rate_bps) {
    CustomerCluster::Commands changes;
    for (const std::uint32_t user : users)
      changes.push_back(
          CustomerCluster::merge_commands(user, {CustomerCluster::make_request(min_rate_bps)}));
    return std::ranges::count(customers.send_changes(changes).results(), HostAnswer::THROTTLED,
                              &HostAnswer::error);
  };
  FaultCommand command{FaultCommand::Operation::control, customers.customer_host};
  wire::CpuLimit& limit = *command.control.mutable_set_conditions()->add_cpu_limits();
  limit.set_end_us((customers.cluster.get_time() + 8s).count());
  limit.set_share(0.02);
  customers.cluster.execute_command(command);
  int throttled_count = 0;
  for (std::uint32_t round = 0; round < 4 && throttled_count == 0; ++round) {
    customers.run_for(500ms);
    throttled_count = count_throttled_changes(8000 + round);
  }
  EXPECT_GT(throttled_count, 0);
  customers.run_for(15s);
  EXPECT_EQ(count_throttled_changes(9000), 0);
}

TEST_F(ThrottleTest, ThrottledChangeHasNoEffect) {
  const std::vector<std::uint32_t> users = create_terminals(12'000, uncovered);
  wire::TerminalChange change = make_move({-uncovered.lat_deg, 0});
  change.set_fleet("moved");
  Commands changes;
  for (const std::uint32_t user : users) changes.push_back(merge_commands(user, {change}));
  const HostAnswer answer = send_changes(changes);
  EXPECT_GT(std::ranges::count(answer.results(), HostAnswer::THROTTLED, &HostAnswer::error), 0);
  run_for(1s);
  for (int index = 0; index < answer.results_size(); ++index) {
    const bool is_applied = answer.results(index).error() == HostAnswer::NONE;
    const wire::UserSnapshot snapshot = get_terminal(users[index]);
    ASSERT_EQ(snapshot.fleet(), is_applied ? "moved" : "");
    ASSERT_EQ(snapshot.position().lat_deg() < 0, is_applied);
  }
}

}  // namespace
}  // namespace skylease
