// The capacity at a border is sold once, whichever leaders fail or are cut off.
#include "customers/minimum_cluster.hpp"
#include "deployment/node_set.hpp"
#include "forecast/capacity_forecast.hpp"

namespace skylease {
namespace {

/// The first two share beams, and are in different regions.
constexpr LatLon western_border{0, 9.3};
constexpr LatLon eastern_border{0, 10.7};
constexpr LatLon distant_area{0, 70};

class BorderLoadTest : public testing::Test, protected MinimumCluster {
 protected:
  void SetUp() override { ASSERT_NE(get_region(western_border), get_region(eastern_border)); }

  void set_conditions(const std::vector<NodeAddress>& nodes,
                      const wire::NodeConditions& conditions) {
    for (const NodeAddress node : nodes) {
      FaultCommand command{Operation::control, node};
      *command.control.mutable_set_conditions() = conditions;
      cluster.execute_command(command);
    }
  }

  void cut_from_eastern_replicas(const std::vector<NodeAddress>& nodes) {
    cut_nodes(nodes, eastern_replicas);
  }

  void cut_nodes(const std::vector<NodeAddress>& nodes, const std::vector<NodeAddress>& peers) {
    wire::NodeConditions conditions;
    wire::CutCondition& cut = *conditions.add_cuts();
    *cut.mutable_peers() = make_node_filter({peers.begin(), peers.end()});
    cut.set_inbound(true);
    cut.set_outbound(true);
    set_conditions(nodes, conditions);
  }

  std::vector<std::uint32_t> request_on_both_sides(int count) {
    std::vector<std::uint32_t> users;
    Commands changes;
    for (int index = 0; index < 2 * count; ++index) {
      users.push_back(create_terminal(index < count ? western_border : eastern_border));
      changes.push_back(merge_commands(users.back(), {make_request(min_rate_bps)}));
    }
    send_changes(changes);
    return users;
  }

  /// Requests `count` minimums on each side at once. Returns how many are admitted after
  /// `duration`.
  int admit_on_both_sides(int count, Duration duration) {
    const std::vector<std::uint32_t> users = request_on_both_sides(count);
    run_for(duration);
    for (const std::uint32_t user : users) EXPECT_NE(get_terminal(user).state(), "requesting");
    return count_admitted(users);
  }

  /// Returns how many minimums one forecast admits: first the admitted ones, then the refused ones.
  int compute_shared_capacity() const {
    CapacityForecast forecast(deployment.network, {}, ForecastHorizon{});
    int capacity = 0;
    for (const bool is_served : {true, false}) {
      for (const NodeAddress replica : {western_replicas.front(), eastern_replicas.front()}) {
        for (const auto& entry : get_replica_ledger(get_node(replica)).get_entries()) {
          const AdmissionLoad load{entry.tile, entry.terms, entry.loss_db};
          if (entry.is_served() != is_served || entry.terms.min_rate_bps != min_rate_bps ||
              !forecast.evaluate_request(load, 0).admitted) {
            continue;
          }
          forecast.add_load(load);
          ++capacity;
        }
      }
    }
    return capacity;
  }

  const std::vector<NodeAddress> western_replicas = list_replicas(get_region(western_border));
  const std::vector<NodeAddress> eastern_replicas = list_replicas(get_region(eastern_border));
};

int measure_headroom_beside_full_area() {
  MinimumCluster cluster;
  cluster.fill_area(eastern_border);
  return cluster.measure_headroom(western_border);
}

TEST_F(BorderLoadTest, RestartedRegionCountsTheAdmissionsThatItMissed) {
  kill_nodes(western_replicas);
  fill_area(eastern_border);
  run_for(3s);
  restart_nodes(western_replicas);
  EXPECT_NEAR(measure_headroom(western_border), measure_headroom_beside_full_area(), 2);
}

TEST_F(BorderLoadTest, RestartedRegionKeepsTheLoadsOfALeaderlessNeighbour) {
  fill_area(eastern_border);
  kill_nodes(eastern_replicas);
  restart_nodes(western_replicas);
  EXPECT_NEAR(measure_headroom(western_border), measure_headroom_beside_full_area(), 2);
}

TEST_F(BorderLoadTest, NewLeaderWaitsForTheMovesThatNoLeaderSaw) {
  const std::vector<std::uint32_t> users = request_minimums({0, 40}, 70);
  request_minimums(distant_area, 1);
  run_for(3s);
  ASSERT_EQ(count_admitted(users), 70);
  ASSERT_EQ(get_region({0, 40}), get_region(distant_area));
  kill_nodes(eastern_replicas);
  for (const std::uint32_t user : users) change_terminal(user, {make_move(distant_area)});
  const std::vector<std::uint32_t> newcomers = request_minimums(distant_area, 120);
  run_for(3s);
  restart_nodes(eastern_replicas);
  run_for(5s);
  EXPECT_LE(count_admitted(newcomers), MinimumCluster().measure_headroom(distant_area) - 69);
}

TEST_F(BorderLoadTest, NewLeaderThatIsCutFromItsNeighbourCountsItsLatestAdmissions) {
  request_minimums(eastern_border, 1);
  run_for(2s);
  const NodeAddress leader = find_leader(get_region(western_border));
  std::vector<NodeAddress> followers = western_replicas;
  std::erase(followers, leader);
  cut_from_eastern_replicas(followers);
  fill_area(eastern_border);
  kill_nodes({leader});
  run_for(2s);
  EXPECT_NEAR(measure_headroom(western_border), measure_headroom_beside_full_area(), 2);
}

TEST_F(BorderLoadTest, ConcurrentRequestsShareTheCapacityDespiteLossAndReordering) {
  wire::NodeConditions conditions;
  wire::RelayCondition& relay = *conditions.add_relay();
  relay.mutable_window()->set_end_us(Duration(100s).count());
  *relay.mutable_targets() = make_node_filter({eastern_replicas.begin(), eastern_replicas.end()});
  relay.set_loss(0.1);
  relay.set_duplicate(0.3);
  relay.set_reorder(0.3);
  relay.set_reorder_us(Duration(200ms).count());
  set_conditions(list_nodes(Role::controller), conditions);
  int admitted_count = 0;
  for (const int count : {10, 10, 60}) admitted_count += admit_on_both_sides(count, 5s);
  EXPECT_NEAR(admitted_count, compute_shared_capacity(), 2);
}

TEST_F(BorderLoadTest, LeaderlessNeighbourDelaysNoRequest) {
  admit_terminal(eastern_border);
  kill_nodes(eastern_replicas);
  const std::vector<std::uint32_t> users = request_minimums(western_border, 5);
  run_for(1s);
  EXPECT_EQ(count_admitted(users), 5);
}

TEST_F(BorderLoadTest, NewRegistryLeaderKeepsTheChargesOfALeaderlessRegion) {
  fill_area(eastern_border);
  kill_nodes(eastern_replicas);
  restart_nodes(list_nodes(Role::registry));
  EXPECT_NEAR(measure_headroom(western_border), measure_headroom_beside_full_area(), 2);
}

TEST_F(BorderLoadTest, RestoredRegistryAdmitsNothingBesideAnUnreadLedger) {
  const auto backup = back_up_nodes(list_nodes(Role::registry));
  fill_area(eastern_border);
  kill_nodes(eastern_replicas);
  restore_nodes(backup);
  for (const NodeAddress member : list_nodes(Role::registry)) {
    cluster.call_node(member, [&] {
      dynamic_cast<registry::RegistryNode&>(get_node(member))
          .raise_term(cluster.get_time().count());
    });
  }
  const std::vector<std::uint32_t> users = request_minimums(western_border, 120);
  const std::vector<std::uint32_t> distant_users = request_minimums({0, -30}, 5);
  ASSERT_EQ(get_region({0, -30}), get_region(western_border));
  run_for(5s);
  EXPECT_EQ(count_admitted(users), 0);
  EXPECT_EQ(count_admitted(distant_users), 5);
  restart_nodes(eastern_replicas);
  run_for(5s);
  EXPECT_NEAR(count_admitted(users), measure_headroom_beside_full_area(), 2);
}

TEST_F(BorderLoadTest, BorderIsSoldOnceWhicheverLeaderFailsDuringTheRequests) {
  const std::vector<NodeAddress> registry = list_nodes(Role::registry);
  cut_from_eastern_replicas(western_replicas);
  std::vector<std::uint32_t> users;
  int round = 0;
  for (const auto& group : {registry, western_replicas, eastern_replicas, registry,
                            eastern_replicas, western_replicas}) {
    std::ranges::copy(request_on_both_sides(20), std::back_inserter(users));
    run_for(++round * 40ms);
    restart_nodes({std::ranges::max(group, {}, [&](NodeAddress replica) {
      return get_node(replica).get_metrics().at("leader");
    })});
    cut_from_eastern_replicas(western_replicas);
    run_for(3s);
  }
  EXPECT_NEAR(count_admitted(users), compute_shared_capacity(), 2);
}

TEST_F(BorderLoadTest, LeadersThatAreCutOffShareTheCapacity) {
  cut_from_eastern_replicas(western_replicas);
  const int admitted_count = admit_on_both_sides(100, 5s);
  EXPECT_NEAR(admitted_count, compute_shared_capacity(), 2);
}

TEST_F(BorderLoadTest, NewLeadersThatAreCutOffShareTheCapacity) {
  restart_nodes(list_nodes(Role::controller));
  cut_from_eastern_replicas(western_replicas);
  const int admitted_count = admit_on_both_sides(100, 5s);
  EXPECT_NEAR(admitted_count, compute_shared_capacity(), 2);
}

TEST_F(BorderLoadTest, LeadersWithoutACommonGatewayShareTheCapacity) {
  const std::vector<NodeAddress> gateways = list_nodes(Role::gateway);
  std::vector<NodeAddress> peers = eastern_replicas;
  peers.push_back(gateways[0]);
  cut_nodes(western_replicas, peers);
  cut_nodes(eastern_replicas, {gateways[1], gateways[2]});
  run_for(3s);
  const int admitted_count = admit_on_both_sides(100, 5s);
  EXPECT_NEAR(admitted_count, compute_shared_capacity(), 2);
}

TEST_F(BorderLoadTest, LeadersWithoutACommonAccessNodeAdmitNoMoreThanFits) {
  std::array<std::vector<NodeAddress>, 2> peers{eastern_replicas};
  for (const NodeAddress node : list_nodes(Role::access_node))
    peers[node.index % 2].push_back(node);
  cut_nodes(western_replicas, peers[0]);
  cut_nodes(eastern_replicas, peers[1]);
  run_for(3s);
  const std::vector<std::uint32_t> users = request_on_both_sides(100);
  run_for(5s);
  EXPECT_LE(count_admitted(users), compute_shared_capacity() + 2);
  const auto is_postponed = [&](std::uint32_t user) {
    return get_terminal(user).reason() == to_index(AdmissionReason::commit_timeout);
  };
  set_conditions(list_nodes(Role::controller), {});
  run_for(5s);
  EXPECT_EQ(std::ranges::count_if(users, is_postponed), 0);
  EXPECT_NEAR(count_admitted(users), compute_shared_capacity(), 2);
}

TEST_F(BorderLoadTest, RegionsShareTheCapacityAfterACut) {
  cut_from_eastern_replicas(western_replicas);
  ASSERT_EQ(admit_on_both_sides(1, 3s), 2);
  set_conditions(western_replicas, {});
  run_for(300ms);
  const int admitted_count = 2 + admit_on_both_sides(100, 3s);
  EXPECT_NEAR(admitted_count, compute_shared_capacity(), 2);
}

/// Returns the headroom beside minimums that have left coverage in rain.
int measure_headroom_in_rain(int rain_start_s, bool restarts_region) {
  MinimumCluster cluster(fmt::format(R"([[fades]]
start_s = {}
loss_db = 6
area = {{ lat_deg = 0, lon_deg = 70, radius_km = 50 }})",
                                     rain_start_s));
  const std::vector<std::uint32_t> users = cluster.request_minimums(distant_area, 45);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.count_admitted(users), users.size());
  for (const std::uint32_t user : users)
    cluster.change_terminal(user, {CustomerCluster::make_move(CustomerCluster::uncovered)});
  cluster.run_for(3s);
  if (restarts_region)
    cluster.restart_nodes(cluster.list_replicas(cluster.get_region(distant_area)));
  cluster.run_for(3s);
  return cluster.measure_headroom(distant_area);
}

TEST(BorderLoad, NewLeaderChargesTheRainOverSilentUsers) {
  // The rain begins before or after the admissions.
  for (const int start_s : {0, 5}) {
    EXPECT_NEAR(measure_headroom_in_rain(start_s, true), measure_headroom_in_rain(start_s, false),
                2)
        << "start_s = " << start_s;
  }
}

TEST(BorderLoad, LeaderCrashAtTheEndOfASplitRemovesNoCapacity) {
  const RegionId parent = MinimumCluster().get_region(distant_area);
  MinimumCluster cluster(make_split_toml(parent, 8s));
  const RegionId child{2};
  const LatLon area = cluster.get_region(distant_area) == child ? distant_area : LatLon{0, 20};
  ASSERT_EQ(cluster.get_region(area), child);
  const std::vector<std::uint32_t> users = cluster.request_minimums(area, 70);
  const auto is_transferred = [&](std::uint32_t user) {
    const LedgerEntry* entry = cluster.find_entry(parent, user);
    return entry && entry->state == LedgerState::transferred;
  };
  while (!std::ranges::all_of(users, is_transferred)) {
    ASSERT_LT(cluster.cluster.get_time(), 30s);
    cluster.run_for(100ms);
  }
  cluster.restart_nodes({cluster.find_leader(parent)});
  for (const std::uint32_t user : users)
    cluster.change_terminal(user, {CustomerCluster::make_deletion()});
  cluster.run_for(5s);
  EXPECT_NEAR(cluster.measure_headroom(area), MinimumCluster().measure_headroom(area), 2);
}

}  // namespace
}  // namespace skylease
