// The region that stores the copies of terminals has no quorum, or slow disks.
#include "api/recovery_cluster.hpp"

namespace skylease {
namespace {

using CopyOutageTest = RecoveryClusterTest;

TEST_F(CopyOutageTest, OutageOfTheCopiesRegionDelaysNoMoveThatTheLedgerLacks) {
  const LatLon origin = get_region(west) == RegionId{1} ? west : east;
  const LatLon destination{0, origin.lon_deg + (origin == west ? -2 : 2)};
  wire::HostQuery demand;
  demand.set_set_demand_bps(500'000);
  const std::array users{create_terminal(origin, {make_request(0), demand}),
                         create_terminal(origin, {make_request(), demand})};
  run_for(2s);
  command_replicas(RegionId{0}, Operation::kill);
  command_replicas(RegionId{1}, Operation::kill);
  for (const std::uint32_t user : users) change_terminal(user, {make_move(destination)});
  restore_host({}, 1s);
  command_replicas(RegionId{1}, Operation::restart);
  cluster.run_until(cluster.get_time() + 4s);
  for (const std::uint32_t user : users)
    ASSERT_EQ(find_entry(RegionId{1}, user)->tile, get_tile(to_position(origin)));
  run_for(4s);
  for (const std::uint32_t user : users) {
    EXPECT_EQ(find_entry(RegionId{1}, user)->tile, get_tile(to_position(destination)));
    const wire::UserSnapshot snapshot = get_terminal(user);
    EXPECT_TRUE(std::ranges::any_of(snapshot.links(), &wire::LinkSnapshot::has_expiry_us));
  }
}

TEST_F(RecoveryClusterTest, ARefusedChangeAfterAnAcceptedOneKeepsItsReason) {
  const std::uint32_t user = admit_terminal(west);
  const auto backup = back_up_nodes({customer_host});
  for (const std::uint32_t min_rate_bps : {200'000U, 3'000'000'000U}) {
    change_terminal(user, {make_request(min_rate_bps)});
    run_for(2s);
  }
  restore_host(backup, 100ms);
  run_for(4s);
  EXPECT_EQ(get_terminal(user).terms().min_rate_bps(), 200'000);
  EXPECT_EQ(get_terminal(user).change_refusal(), to_index(AdmissionReason::no_capacity));
}

TEST_F(RecoveryClusterTest, ARefusedChangeKeepsItsReason) {
  const std::uint32_t user = admit_terminal(west);
  const auto backup = back_up_nodes({customer_host});
  change_terminal(user, {make_request(3'000'000'000)});
  run_for(2s);
  for (const DiskImage& disk : {backup.at(customer_host), DiskImage()}) {
    restore_host({{customer_host, disk}}, 100ms);
    run_for(4s);
    EXPECT_EQ(get_terminal(user).change_refusal(), to_index(AdmissionReason::no_capacity));
    change_terminal(user, {make_move({0, 0.001})});
    run_for(1s);
  }
}

TEST_F(CopyOutageTest, TermsThatALedgerLostStayInForce) {
  const RegionId region{1};
  const std::uint32_t user = admit_terminal(get_region(west) == region ? west : east);
  const auto backup = back_up_nodes(list_replicas(region));
  change_terminal(user, {make_request(300'000)});
  run_for(3s);
  command_replicas(RegionId{0}, Operation::kill);
  run_for(2s);
  relays_queries = false;
  restore_nodes(backup);
  for (const auto& [replica, disk] : backup) raise_replica_term(get_node(replica), 1000);
  restore_host({}, 1ms);
  relays_queries = true;
  for (int step = 0; step < 80; ++step) {
    run_for(100ms);
    EXPECT_EQ(get_terminal(user).terms().min_rate_bps(), 300'000);
  }
  EXPECT_EQ(find_entry(region, user)->terms.min_rate_bps, 300'000);
  command_replicas(RegionId{0}, Operation::restart);
  run_for(8s);
  EXPECT_EQ(get_terminal(user).terms().min_rate_bps(), 300'000);
  EXPECT_EQ(find_entry(region, user)->terms.min_rate_bps, 300'000);
}

TEST_F(CopyOutageTest, ARefusalOfAnOutdatedChangeOverridesNoCopy) {
  const std::uint32_t user = admit_terminal(get_region(west) == RegionId{1} ? west : east);
  change_terminal(user, {make_request(3'000'000'000)});
  const auto backup = back_up_nodes({customer_host});
  wire::HostQuery naming;
  naming.set_set_name("ferry");
  change_terminal(user, {naming});
  wait_for_copies({user});
  command_replicas(RegionId{0}, Operation::kill);
  run_for(2s);
  restore_host(backup, 1ms);
  run_for(8s);
  command_replicas(RegionId{0}, Operation::restart);
  run_for(8s);
  EXPECT_EQ(get_terminal(user).name(), "ferry");
  EXPECT_EQ(get_terminal(user).change_refusal(), to_index(AdmissionReason::no_capacity));
}

/// The parameter states whether the host's disk is lost, instead of replaced by an older one.
class FallbackCopyTest : public RecoveryClusterTest, public testing::WithParamInterface<bool> {};

TEST_P(FallbackCopyTest, ChangesSurviveInAnotherRegion) {
  const std::uint32_t moved = admit_terminal(west);
  const std::uint32_t deleted = admit_terminal(west);
  auto backup = back_up_nodes({customer_host});
  if (GetParam()) backup.at(customer_host).clear();
  command_replicas(RegionId{0}, Operation::kill);
  change_terminal(moved, {make_move(uncovered)});
  EXPECT_LT(wait_for_copies({moved}), 3s);
  change_terminal(deleted, {make_deletion()});
  const std::uint32_t created = create_terminal(uncovered);
  EXPECT_LT(wait_for_copies({deleted, created}), 1s);
  relays_queries = false;
  command_replicas(RegionId{0}, Operation::restart);
  restore_host(backup, 6s);
  relays_queries = true;
  wire::HostQuery read;
  read.mutable_change_terminals()->add_changes()->set_user(moved);
  while (send_query(read).results(0).awaits_recovery()) run_for(20ms);
  EXPECT_NEAR(get_terminal(moved).position().lat_deg(), uncovered.lat_deg, 1e-5);
  run_for(5s);
  EXPECT_EQ(get_terminal(deleted).state(), "deleted");
  EXPECT_THAT(list_serving_regions(deleted), testing::IsEmpty());
  EXPECT_EQ(get_terminal(created).state(), "inactive");
}

INSTANTIATE_TEST_SUITE_P(OlderOrLostDisk, FallbackCopyTest, testing::Bool());

/// Only region 1 has some changes, and it is silent while the host restarts from an older disk.
class SilentFallbackRegionTest : public RecoveryClusterTest {
 protected:
  static wire::HostQuery make_demand(std::uint32_t demand_bps) {
    wire::HostQuery query;
    query.set_set_demand_bps(demand_bps);
    return query;
  }

  void store_in_fallback_region(const std::map<std::uint32_t, Commands>& changes) {
    backup = back_up_nodes({customer_host});
    // A surviving leader would append the copies, and commit them later.
    const std::vector<NodeAddress> replicas = list_replicas(RegionId{0});
    for (const NodeAddress replica : replicas) cluster.execute_command({Operation::kill, replica});
    for (const auto& [user, commands] : changes) {
      change_terminal(user, commands);
      wait_for_copies({user});
    }
    relays_queries = false;
    command_replicas(RegionId{1}, Operation::kill);
    for (const NodeAddress replica : replicas)
      cluster.execute_command({Operation::restart, replica});
    restore_host(backup, 6s);
    relays_queries = true;
  }

  const LatLon origin = get_region(west) == RegionId{0} ? west : east;
  const LatLon destination{1, origin.lon_deg};
  std::map<NodeAddress, DiskImage> backup;
};

TEST_F(SilentFallbackRegionTest, EachFieldKeepsItsLastChange) {
  const std::uint32_t moved = admit_terminal(origin);
  const std::uint32_t deleted = admit_terminal(origin);
  const std::uint32_t released = admit_terminal(origin);
  const std::uint32_t raised = admit_terminal(origin);
  Commands labels(2);
  labels[0].set_set_name("ferry");
  labels[1].set_set_fleet("north");
  store_in_fallback_region(
      {{moved, {make_move(destination), make_demand(300'000), labels[0], labels[1]}},
       {deleted, {make_deletion()}},
       {released, {make_release()}},
       {raised, {make_move(destination), make_request(200'000), make_demand(400'000)}}});
  change_terminal(moved, {make_demand(500'000), make_request(150'000)});
  change_terminal(deleted, {make_request(150'000)});
  change_terminal(released, {make_move(destination)});
  change_terminal(raised, {make_move(origin)});
  wait_for_copies({moved, deleted, released, raised});
  const auto check_terminals = [&] {
    run_for(8s);
    EXPECT_NEAR(get_terminal(moved).position().lat_deg(), destination.lat_deg, 1e-5);
    EXPECT_EQ(get_terminal(moved).demand_bps(), 500'000);
    EXPECT_EQ(get_terminal(moved).terms().min_rate_bps(), 150'000);
    EXPECT_EQ(get_terminal(moved).name(), "ferry");
    EXPECT_EQ(get_terminal(moved).fleet(), "north");
    EXPECT_EQ(get_terminal(deleted).state(), "deleted");
    EXPECT_THAT(list_serving_regions(deleted), testing::IsEmpty());
    EXPECT_EQ(get_terminal(released).state(), "released");
    EXPECT_NEAR(get_terminal(released).position().lat_deg(), destination.lat_deg, 1e-5);
    EXPECT_THAT(list_serving_regions(released), testing::IsEmpty());
    EXPECT_NEAR(get_terminal(raised).position().lat_deg(), origin.lat_deg, 1e-5);
    EXPECT_EQ(get_terminal(raised).terms().min_rate_bps(), 200'000);
    EXPECT_EQ(get_terminal(raised).demand_bps(), 400'000);
  };
  command_replicas(RegionId{1}, Operation::restart);
  check_terminals();
  restore_host(backup, 1s);
  check_terminals();
}

TEST_F(SilentFallbackRegionTest, ALostDiskIsRebuiltFromBothCopies) {
  const std::uint32_t user = admit_terminal(origin);
  store_in_fallback_region({{user, {make_move(destination)}}});
  change_terminal(user, {make_demand(500'000)});
  wait_for_copies({user});
  restore_host({{customer_host, {}}}, 1s);
  command_replicas(RegionId{1}, Operation::restart);
  run_for(8s);
  EXPECT_NEAR(get_terminal(user).position().lat_deg(), destination.lat_deg, 1e-5);
  EXPECT_EQ(get_terminal(user).demand_bps(), 500'000);
}

TEST_F(SilentFallbackRegionTest, AnUnmergedCopyIsNotOverwritten) {
  const std::uint32_t user = admit_terminal(origin);
  store_in_fallback_region({{user, {make_move(destination)}}});
  run_for(3s);
  command_replicas(RegionId{0}, Operation::kill);
  change_terminal(user, {make_demand(500'000)});
  run_for(3s);
  command_replicas(RegionId{1}, Operation::restart);
  run_for(8s);
  restore_host({}, 1s);
  command_replicas(RegionId{0}, Operation::restart);
  run_for(8s);
  EXPECT_NEAR(get_terminal(user).position().lat_deg(), destination.lat_deg, 1e-5);
  EXPECT_EQ(get_terminal(user).demand_bps(), 500'000);
}

TEST_F(CopyOutageTest, ChangeWaitsForSlowDisks) {
  FaultCommand command{.operation = Operation::control};
  command.control.mutable_set_conditions()->set_sync_us(Duration(2500ms).count());
  for (const NodeAddress replica : list_nodes(Role::controller)) {
    command.node = replica;
    cluster.execute_command(command);
  }
  const std::uint32_t user = create_terminal(uncovered);
  wait_for_copies({user});
  wire::LedgerQuery query;
  query.add_sent_copies()->set_user(user);
  EXPECT_TRUE(std::ranges::any_of(list_nodes(Role::controller), [&](NodeAddress replica) {
    const auto answer = answer_ledger_query(get_node(replica), query);
    return answer && !answer->committed_copies().empty();
  }));
}

}  // namespace
}  // namespace skylease
