// The answers to requests for minimums are true, and stay true after a move.
#include "customers/current_reason.hpp"
#include "customers/minimum_cluster.hpp"
#include "radio/link_budget.hpp"

namespace skylease {
namespace {

class AdmissionAnswerTest : public testing::Test, protected MinimumCluster {
 protected:
  static wire::TerminalChange make_protected_request() {
    wire::TerminalChange request = make_request();
    request.mutable_requested_terms()->set_require_protection(true);
    return request;
  }

  AdmissionReason get_reason(std::uint32_t user) {
    const wire::UserSnapshot snapshot = get_terminal(user);
    EXPECT_EQ(snapshot.state(), "admitted");
    return to_id<AdmissionReason>(snapshot.reason());
  }
};

TEST_F(AdmissionAnswerTest, FirstMinimumInAnEmptyAreaIsProtected) {
  for (const double lon_deg : {110, 160, -150, -100}) {
    const std::uint32_t user =
        create_terminal({0, lon_deg}, {lon_deg > 0 ? make_request() : make_protected_request()});
    run_for(2s);
    EXPECT_EQ(get_reason(user), AdmissionReason::none) << "lon_deg = " << lon_deg;
  }
}

TEST_F(AdmissionAnswerTest, MinimumIsProtectedWhileAGatewayFails) {
  for (std::uint32_t index = 0; index < 3; ++index) {
    const NodeAddress gateway{Role::gateway, index};
    std::vector<std::uint32_t> users;
    for (int step = 0; step < 16; ++step) {
      if (step == 6) kill_nodes({gateway});
      for (const double lon_deg : {10, 100, -120}) {
        for (const wire::TerminalChange& request : {make_request(), make_protected_request()})
          users.push_back(create_terminal({0, lon_deg}, {request}));
      }
      run_for(80ms);
    }
    run_for(3s);
    for (const std::uint32_t user : users) {
      EXPECT_EQ(get_reason(user), AdmissionReason::none) << "gateway " << index;
      change_terminal(user, {make_release()});
    }
    cluster.execute_command({Operation::restart, gateway});
    run_for(3s);
  }
}

TEST(AdmissionAnswer, WaitForAHoldPostponesTheRepeatsOfARequest) {
  // Only a generated user sends its requests by radio.
  constexpr Time arrival = 8s;
  Scenario scenario = make_minimum_deployment().scenario;
  PopulationSpec late_user = scenario.populations.front();
  late_user.name = "late";
  late_user.count = 1;
  late_user.min_rate_share = 1;
  late_user.arrival_s = {to_seconds(arrival), to_seconds(arrival)};
  scenario.populations.insert(scenario.populations.begin(), late_user);
  MinimumCluster cluster{Deployment(std::move(scenario))};
  const auto read_metric = [&](const char* name) {
    const TerminalHostId host = cluster.deployment.network.get_terminal_host(UserId{0});
    return cluster.get_node(to_address(host)).get_metrics().at(name);
  };
  const auto command_registry = [&](MinimumCluster::Operation operation) {
    for (const NodeAddress replica : cluster.list_nodes(Role::registry))
      cluster.cluster.execute_command({operation, replica});
  };
  cluster.cluster.run_until(arrival - 1ms);
  command_registry(MinimumCluster::Operation::pause);
  const double initial_request_count = read_metric("requests_total");
  const double initial_user_count = read_metric("admitted_users");
  constexpr Duration wait = 1900ms;
  cluster.run_for(wait);
  ASSERT_EQ(read_metric("admitted_users"), initial_user_count);
  const double request_count = read_metric("requests_total") - initial_request_count;
  EXPECT_GT(request_count, 0);
  EXPECT_LT(request_count, wait / request_repeat_interval);
  command_registry(MinimumCluster::Operation::resume);
  cluster.run_for(3s);
  EXPECT_EQ(read_metric("admitted_users"), initial_user_count + 1);
}

TEST(AdmissionAnswer, SingleLinkCanRaiseAMinimumThatFillsMostOfItsCell) {
  for (const char* second_cell : {"", "{ lat_deg = 50.01, lon_deg = 0 }"}) {
    MinimumCluster cluster(
        fmt::format("ground_cells = [{{ lat_deg = 50, lon_deg = 0 }}, {}]", second_cell));
    const std::uint32_t user = cluster.create_terminal({50, 0});
    for (const std::uint32_t rate_bps : {400'000'000, 410'000'000}) {
      wire::TerminalChange request = CustomerCluster::make_request(rate_bps);
      request.mutable_requested_terms()->set_max_links(1);
      cluster.change_terminal(user, {request});
      cluster.run_for(3s);
      const wire::UserSnapshot snapshot = cluster.get_terminal(user);
      EXPECT_EQ(snapshot.state(), "admitted");
      EXPECT_EQ(snapshot.terms().min_rate_bps(), rate_bps) << second_cell;
    }
  }
}

TEST_F(AdmissionAnswerTest, ProtectionMarkFollowsAMove) {
  constexpr LatLon equator{0, 70};
  constexpr LatLon edge{12.6, 70};
  for (const wire::TerminalChange& request : {make_request(), make_protected_request()}) {
    const std::uint32_t user = create_terminal(equator, {request});
    run_for(2s);
    const std::uint32_t admission_epoch = find_entry(get_region(equator), user)->admission_epoch;
    change_terminal(user, {make_move(edge)});
    run_for(3s);
    EXPECT_EQ(read_current_reason(*this, user), AdmissionReason::unprotected);
    change_terminal(user, {make_move(equator)});
    run_for(3s);
    EXPECT_EQ(read_current_reason(*this, user), AdmissionReason::none);
    EXPECT_EQ(find_entry(get_region(equator), user)->admission_epoch, admission_epoch);
  }
}

TEST_F(AdmissionAnswerTest, FirstGrantPrecedesTheAcknowledgementAfterAFailover) {
  constexpr LatLon town{0, 70};
  const RegionId region = get_region(town);
  // A restart of all replicas makes the requests overdue.
  for (const bool kills_all : {false, true}) {
    std::vector<std::uint32_t> users;
    const auto check_new_answers = [&] {
      std::erase_if(users, [&](std::uint32_t user) {
        const wire::UserSnapshot snapshot = get_terminal(user);
        if (snapshot.state() != "admitted") return false;
        EXPECT_TRUE(has_units(snapshot)) << "user " << user;
        return true;
      });
    };
    std::vector<NodeAddress> killed_nodes;
    for (int step = 0; step < 400; ++step) {
      if (step < 50) users.push_back(create_terminal(town, {make_request()}));
      if (step == 50) {
        killed_nodes = kills_all ? list_replicas(region) : std::vector{find_leader(region)};
        kill_nodes(killed_nodes);
      }
      if (step == 150) {
        for (const NodeAddress node : killed_nodes)
          cluster.execute_command({Operation::restart, node});
      }
      run_for(20ms);
      check_new_answers();
    }
    EXPECT_THAT(users, testing::IsEmpty());
  }
}

TEST_F(AdmissionAnswerTest, MoveDuringARefusedChangeIsTransferred) {
  constexpr LatLon western_town{0, 0};
  constexpr LatLon eastern_town{0, 70};
  const std::vector<std::uint32_t> users = request_minimums(western_town, 20);
  run_for(3s);
  for (std::size_t index = 0; index < users.size(); ++index) {
    change_terminal(users[index], {make_request(4'000'000'000)});
    run_for(5ms * index);
    change_terminal(users[index], {make_move(eastern_town)});
  }
  run_for(5s);
  for (const std::uint32_t user : users)
    EXPECT_THAT(list_serving_regions(user), testing::ElementsAre(get_region(eastern_town)));
}

TEST_F(AdmissionAnswerTest, TransferExceedsTheRateLimitOnlyDuringTheHandover) {
  constexpr std::uint32_t max_rate_bps = 2'000'000;
  wire::TerminalChange request = make_request(max_rate_bps / 2);
  request.mutable_requested_terms()->set_max_rate_bps(max_rate_bps);
  wire::TerminalChange demand;
  demand.set_demand_bps(50'000'000);
  const std::uint32_t user = create_terminal({0, 8}, {request, demand});
  run_for(3s);
  change_terminal(user, {make_move({0, 12})});
  int excess_epoch_count = 0;
  for (int epoch = 0; epoch < 60; ++epoch) {
    run_for(epoch_duration);
    std::uint32_t rate_bps = 0;
    const wire::UserSnapshot snapshot = get_terminal(user);
    for (const wire::LinkSnapshot& link : snapshot.links()) {
      if (link.origin() == to_index(GrantOrigin::protection)) continue;
      for (const std::uint32_t unit_count : link.unit_counts())
        rate_bps += unit_count * get_unit_rate_bps(link.cqi());
    }
    EXPECT_GE(rate_bps, max_rate_bps / 2) << "epoch " << epoch;
    excess_epoch_count += rate_bps > max_rate_bps * 11 / 10;
  }
  EXPECT_THAT(list_serving_regions(user), testing::ElementsAre(get_region({0, 12})));
  EXPECT_LE(excess_epoch_count, 10);
}

}  // namespace
}  // namespace skylease
