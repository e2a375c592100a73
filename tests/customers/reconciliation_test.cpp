// Terminals and ledgers converge without a radio, and after either has lost state.
#include <gtest/gtest-spi.h>

#include "customers/customer_cluster.hpp"

namespace skylease {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using ReconciliationTest = CustomerClusterTest;

TEST_F(ReconciliationTest, ReleasesAndDeletionsOutsideCoverageEndTheAdmissions) {
  const std::uint32_t released = admit_terminal(west);
  const std::uint32_t deleted = admit_terminal(east);
  for (const std::uint32_t user : {released, deleted})
    change_terminal(user, {make_move(uncovered)});
  run_for(1s);
  change_terminal(released, {make_release()});
  change_terminal(deleted, {make_deletion()});
  run_for(3s);
  EXPECT_THAT(list_serving_regions(released), IsEmpty());
  EXPECT_THAT(list_serving_regions(deleted), IsEmpty());
  change_terminal(released, {make_move(east), make_request()});
  run_for(3s);
  EXPECT_THAT(list_serving_regions(released), ElementsAre(get_region(east)));
}

TEST_F(ReconciliationTest, DeletionIsReleasedWithoutItsHostAndSilentTerminalIsNot) {
  const std::uint32_t silent = admit_terminal(west);
  const std::uint32_t deleted = admit_terminal(west);
  command_nodes({customer_host}, Operation::kill);
  EXPECT_EQ(change_terminal(deleted, {make_deletion()}).state(), "deleted");
  run_for(10s);
  EXPECT_THAT(list_serving_regions(deleted), IsEmpty());
  EXPECT_THAT(list_serving_regions(silent), ElementsAre(get_region(west)));
}

TEST_F(ReconciliationTest, UsersOfAnEmptyLedgerRequestAgainWithoutACommand) {
  const std::uint32_t customer = admit_terminal(west);
  std::map<NodeAddress, DiskImage> empty_disks;
  for (const NodeAddress replica : list_replicas(get_region(west))) empty_disks[replica] = {};
  restore_nodes(empty_disks);
  run_for(2s);
  for (const auto& [replica, disk] : empty_disks)
    force_replica_recovery(get_node(replica), 1000, true, {{0, 1, 2}});
  run_for(25s);
  EXPECT_THAT(list_serving_regions(customer), ElementsAre(get_region(west)));
  for (std::uint32_t user = 0; user < subscriber_count; ++user)
    EXPECT_EQ(list_serving_regions(user).size(), 1) << "user " << user;
}

TEST_F(ReconciliationTest, RestoredLedgerGetsLaterAdmissionsChangesReleasesAndTransfers) {
  ASSERT_NE(get_region(west), get_region(east));
  const std::uint32_t deleted = admit_terminal(west);
  const std::uint32_t changed = admit_terminal(west);
  const std::uint32_t moved = admit_terminal(west);
  const auto backup = back_up_nodes(list_replicas(get_region(west)));
  change_terminal(deleted, {make_deletion()});
  change_terminal(changed, {make_request(300'000)});
  change_terminal(moved, {make_move(east)});
  const std::uint32_t added = admit_terminal(west);
  ASSERT_THAT(list_serving_regions(deleted), IsEmpty());
  restore_nodes(backup);
  for (const auto& [replica, disk] : backup) raise_replica_term(get_node(replica), 1000);
  run_for(25s);
  EXPECT_THAT(list_serving_regions(deleted), IsEmpty());
  EXPECT_EQ(find_entry(get_region(west), changed)->terms.min_rate_bps, 300'000);
  EXPECT_THAT(list_serving_regions(moved), ElementsAre(get_region(east)));
  EXPECT_THAT(list_serving_regions(added), ElementsAre(get_region(west)));
}

TEST_F(ReconciliationTest, RestoredRedirectGetsTheUserThatReturnedAndChangedItsTerms) {
  const std::uint32_t user = admit_terminal(west);
  change_terminal(user, {make_move(east)});
  run_for(5s);
  const auto backup = back_up_nodes(list_replicas(get_region(west)));
  change_terminal(user, {make_request(200'000)});
  run_for(2s);
  change_terminal(user, {make_move(west)});
  run_for(5s);
  restore_nodes(backup);
  for (const auto& [replica, disk] : backup) raise_replica_term(get_node(replica), 1000);
  run_for(25s);
  ASSERT_THAT(list_serving_regions(user), ElementsAre(get_region(west)));
  EXPECT_EQ(find_entry(get_region(west), user)->terms.min_rate_bps, 200'000);
}

TEST_F(ReconciliationTest, ChangeThatARestoredLedgerRefusesEndsNoAdmission) {
  const auto backup = back_up_nodes(list_replicas(get_region(west)));
  const std::uint32_t user = admit_terminal(west);
  restore_nodes(backup);
  for (const auto& [replica, disk] : backup) raise_replica_term(get_node(replica), 1000);
  const std::uint32_t min_rate_bps = get_terminal(user).terms().min_rate_bps();
  change_terminal(user, {make_request(3'000'000'000)});
  for (const Time end = cluster.get_time() + 6s; cluster.get_time() < end; run_for(20ms))
    ASSERT_EQ(get_terminal(user).state(), "admitted");
  EXPECT_EQ(get_terminal(user).change_refusal(), to_index(AdmissionReason::no_capacity));
  ASSERT_THAT(list_serving_regions(user), ElementsAre(get_region(west)));
  EXPECT_EQ(find_entry(get_region(west), user)->terms.min_rate_bps, min_rate_bps);
}

TEST_F(ReconciliationTest, RegainedMinimumsInAResoldAreaGetNoLinkAndEnd) {
  const auto fill_area = [this] {
    std::vector<std::uint32_t> users = create_terminals(100, west, {make_request(8'000'000)});
    run_for(5s);
    std::erase_if(users, [this](std::uint32_t user) {
      if (get_terminal(user).state() == "admitted") return false;
      change_terminal(user, {make_deletion()});
      return true;
    });
    return users;
  };
  const std::vector<std::uint32_t> deleted_users = fill_area();
  ASSERT_LT(deleted_users.size(), 100);
  const auto backup = back_up_nodes(list_replicas(get_region(west)));
  for (const std::uint32_t user : deleted_users) change_terminal(user, {make_deletion()});
  run_for(3s);
  const std::vector<std::uint32_t> later_users = fill_area();
  ASSERT_GT(later_users.size(), deleted_users.size() / 2);
  restore_nodes(backup);
  for (const auto& [replica, disk] : backup) raise_replica_term(get_node(replica), 1000);
  std::size_t max_entry_count = 0;
  for (const Time end = cluster.get_time() + 3s; cluster.get_time() < end; run_for(100ms)) {
    std::size_t entry_count = 0;
    for (const std::uint32_t user : deleted_users) {
      ASSERT_THAT(get_terminal(user).links(), IsEmpty());
      entry_count += list_serving_regions(user).size();
    }
    max_entry_count = std::max(max_entry_count, entry_count);
  }
  EXPECT_GT(max_entry_count, 0);
  for (const std::uint32_t user : deleted_users) EXPECT_THAT(list_serving_regions(user), IsEmpty());
}

// See journal/bugs/recovered-region-regains-minimums.md.
TEST_F(ReconciliationTest, KnownIssueSecondEntryStaysWhileAHigherMinimumAwaitsASignal) {
  const std::uint32_t user = admit_terminal(west);
  const auto backup = back_up_nodes(list_replicas(get_region(west)));
  change_terminal(user, {make_move(east)});
  run_for(5s);
  change_terminal(user, {make_move(uncovered), make_request(300'000)});
  restore_nodes(backup);
  for (const auto& [replica, disk] : backup) raise_replica_term(get_node(replica), 1000);
  run_for(10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(list_serving_regions(user).size(), 1), "list_serving_regions");
  change_terminal(user, {make_move(east)});
  run_for(10s);
  EXPECT_THAT(list_serving_regions(user), ElementsAre(get_region(east)));
}

/// The parameter states whether the host repeats its request because of a restart.
class RevertedTermsTest : public CustomerClusterTest, public testing::WithParamInterface<bool> {};

TEST_P(RevertedTermsTest, RepeatedRequestKeepsTermsThatTheLedgerLost) {
  const RegionId region{1};
  const std::uint32_t user = admit_terminal(get_region(west) == region ? west : east);
  const auto backup = back_up_nodes(list_replicas(region));
  change_terminal(user, {make_request(300'000)});
  run_for(3s);
  restore_nodes(backup);
  for (const auto& [replica, disk] : backup) raise_replica_term(get_node(replica), 1000);
  if (GetParam()) {
    cluster.execute_command({Operation::kill, customer_host});
    cluster.run_until(cluster.get_time() + 100ms);
    cluster.execute_command({Operation::restart, customer_host});
    run_for(1ms);
  } else {
    cluster.call_node(customer_host, [this] {
      dynamic_cast<TerminalHost&>(get_node(customer_host)).repeat_requests(2);
    });
  }
  for (const Time end = cluster.get_time() + 8s; cluster.get_time() < end; run_for(20ms))
    ASSERT_EQ(get_terminal(user).terms().min_rate_bps(), 300'000);
  EXPECT_EQ(find_entry(region, user)->terms.min_rate_bps, 300'000);
}

INSTANTIATE_TEST_SUITE_P(RunningOrRestartedHost, RevertedTermsTest, testing::Bool());

/// The parameter states whether the host's disk is lost, instead of replaced by an older one.
class HostRecoveryTest : public CustomerClusterTest, public testing::WithParamInterface<bool> {};

TEST_P(HostRecoveryTest, KeepsConfirmedSettings) {
  const std::uint32_t moved = admit_terminal(west);
  const std::uint32_t deleted = admit_terminal(west);
  const std::uint32_t released = admit_terminal(west);
  const std::uint32_t admitted = create_terminal(east);
  auto backup = back_up_nodes({customer_host});
  if (GetParam()) backup[customer_host] = {};

  Commands commands(3);
  commands[0].set_name("ferry");
  commands[1].set_fleet("north");
  commands[2].set_demand_bps(700'000);
  commands.push_back(make_move({1, 2}));
  change_terminal(moved, commands);
  change_terminal(deleted, {make_deletion()});
  change_terminal(released, {make_release()});
  change_terminal(admitted, {make_request()});
  const std::uint32_t refused = create_terminal(west, {make_request(3'000'000'000)});
  const std::uint32_t last_user = create_terminals(300, uncovered).back();
  run_for(2s);
  const std::uint32_t admission_epoch = find_entry(get_region(east), admitted)->admission_epoch;
  restore_nodes(backup);
  run_for(4s);

  const wire::UserSnapshot snapshot = get_terminal(moved);
  EXPECT_EQ(snapshot.state(), "admitted");
  EXPECT_EQ(snapshot.name(), "ferry");
  EXPECT_EQ(snapshot.fleet(), "north");
  EXPECT_EQ(snapshot.demand_bps(), 700'000);
  EXPECT_NEAR(snapshot.position().lon_deg(), 2, 1e-5);
  EXPECT_EQ(get_terminal(deleted).state(), "deleted");
  EXPECT_THAT(list_serving_regions(deleted), IsEmpty());
  EXPECT_EQ(get_terminal(released).state(), "released");
  EXPECT_THAT(list_serving_regions(released), IsEmpty());
  EXPECT_EQ(get_terminal(admitted).state(), "admitted");
  EXPECT_EQ(find_entry(get_region(east), admitted)->admission_epoch, admission_epoch);
  EXPECT_EQ(get_terminal(refused).state(), "refused");
  EXPECT_EQ(get_terminal(last_user).state(), "inactive");
  EXPECT_EQ(create_terminal(west), last_user + 1);
}

INSTANTIATE_TEST_SUITE_P(LostOrOlderDisk, HostRecoveryTest, testing::Bool());

}  // namespace
}  // namespace skylease
