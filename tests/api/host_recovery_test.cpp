// A host with an older disk overrides nothing that the regions have stored.
#include "api/customer_cluster.hpp"

namespace skylease {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class OlderDiskTest : public CustomerClusterTest {
 protected:
  /// Restarts the customer host as the launcher does, and relays no query for `duration`.
  void restore_host(const std::map<NodeAddress, DiskImage>& backup, Duration duration) {
    cluster.execute_command({Operation::kill, customer_host});
    cluster.run_until(cluster.get_time() + 100ms);
    restored_disks = backup;
    ledger_answers.clear();
    cluster.execute_command({Operation::restart, customer_host});
    cluster.run_until(cluster.get_time() + 1ms);
    dynamic_cast<TerminalHost&>(get_node(customer_host)).start_reconciliation();
    cluster.run_until(cluster.get_time() + duration);
  }

  bool try_change(std::uint32_t user, const wire::HostQuery& command) {
    wire::HostQuery query;
    wire::TerminalChange& change = *query.mutable_change_terminals()->add_changes();
    change.set_user(user);
    *change.add_commands() = command;
    return !send_query(query).results(0).awaits_recovery();
  }

  void command_replicas(RegionId region, Operation operation) {
    for (const NodeAddress replica : list_replicas(region) | std::views::drop(1))
      cluster.execute_command({operation, replica});
  }
};

TEST_F(OlderDiskTest, OnlyChangesOfOutdatedTerminalsWaitForAnotherRegion) {
  const LatLon position = get_region(west) == RegionId{0} ? west : east;
  const std::uint32_t current = admit_terminal(position);
  const std::uint32_t deleted = admit_terminal(position);
  const auto backup = back_up_nodes({customer_host});
  change_terminal(deleted, {make_deletion()});
  const std::uint32_t added = admit_terminal(position);
  command_replicas(RegionId{1}, Operation::kill);
  restore_host(backup, 1s);
  EXPECT_FALSE(try_change(current, make_request(200'000)));
  run_for(2s);
  wire::HostQuery naming;
  naming.set_set_name("ferry");
  EXPECT_TRUE(try_change(current, make_request(200'000)));
  EXPECT_FALSE(try_change(current, naming));
  EXPECT_FALSE(try_change(deleted, make_request(200'000)));
  EXPECT_FALSE(try_change(added, make_deletion()));
  run_for(2s);
  EXPECT_EQ(find_entry(RegionId{0}, current)->terms.min_rate_bps, 200'000);
  EXPECT_THAT(list_serving_regions(deleted), IsEmpty());
  command_replicas(RegionId{1}, Operation::restart);
  run_for(6s);
  EXPECT_EQ(get_terminal(deleted).state(), "deleted");
  EXPECT_TRUE(try_change(current, naming));
  EXPECT_TRUE(try_change(added, make_deletion()));
}

TEST_F(OlderDiskTest, OutageOfTheCopiesRegionDelaysNoRequestElsewhere) {
  const LatLon position = get_region(west) == RegionId{0} ? east : west;
  const std::uint32_t user = create_terminal(position, {make_request(3'000'000'000)});
  run_for(1s);
  ASSERT_EQ(get_terminal(user).state(), "refused");
  command_replicas(RegionId{0}, Operation::kill);
  run_for(2s);
  const std::uint32_t sequence = find_entry(RegionId{1}, user)->sequence;
  restore_host({}, 1ms);
  run_for(4s);
  EXPECT_GT(find_entry(RegionId{1}, user)->sequence, sequence);
}

TEST_F(OlderDiskTest, AnAdmissionInAnotherRegionKeepsItsRank) {
  const std::uint32_t user = admit_terminal(west);
  const auto backup = back_up_nodes({customer_host});
  change_terminal(user, {make_release()});
  run_for(2s);
  change_terminal(user, {make_move(east), make_request()});
  run_for(2s);
  const std::uint32_t admission_epoch = find_entry(get_region(east), user)->admission_epoch;
  restore_host(backup, 2s);
  EXPECT_THAT(list_serving_regions(user), ElementsAre(get_region(east)));
  run_for(10s);
  EXPECT_THAT(list_serving_regions(user), ElementsAre(get_region(east)));
  EXPECT_EQ(find_entry(get_region(east), user)->admission_epoch, admission_epoch);
  EXPECT_EQ(get_terminal(user).state(), "admitted");
  EXPECT_THAT(get_terminal(user).links(), testing::Not(IsEmpty()));
}

TEST_F(OlderDiskTest, AStoredReleaseDoesNotEndALaterAdmission) {
  const std::uint32_t user = admit_terminal(west);
  change_terminal(user, {make_release()});
  const auto backup = back_up_nodes({customer_host});
  change_terminal(user, {make_request()});
  run_for(2s);
  const std::uint32_t admission_epoch = find_entry(get_region(west), user)->admission_epoch;
  restore_host(backup, 2s);
  run_for(5s);
  ASSERT_THAT(list_serving_regions(user), ElementsAre(get_region(west)));
  EXPECT_EQ(find_entry(get_region(west), user)->admission_epoch, admission_epoch);
}

TEST_F(OlderDiskTest, SequenceNumbersContinueAboveThoseOfTheLedger) {
  const std::uint32_t user = admit_terminal(west);
  const auto backup = back_up_nodes({customer_host});
  for (std::uint32_t index = 0; index < 3; ++index) {
    Commands commands;
    while (commands.size() < 1000)
      commands.push_back(make_request(200'000 + 1000 * (commands.size() % 2)));
    change_terminal(user, commands);
  }
  run_for(2s);
  restore_host(backup, 100ms);
  run_for(3s);
  change_terminal(user, {make_deletion()});
  run_for(3s);
  EXPECT_THAT(list_serving_regions(user), IsEmpty());
}

TEST_F(OlderDiskTest, ARefusedChangeIsNotRepeated) {
  const std::uint32_t user = admit_terminal(west);
  change_terminal(user, {make_request(3'000'000'000)});
  run_for(2s);
  ASSERT_NE(get_terminal(user).change_refusal(), 0);
  restore_host({{customer_host, {}}}, 100ms);
  for (int step = 0; step < 200; ++step) {
    run_for(20ms);
    ASSERT_FALSE(get_terminal(user).is_changing());
  }
  EXPECT_EQ(get_terminal(user).state(), "admitted");
  EXPECT_EQ(get_terminal(user).terms().min_rate_bps(), 100'000);
}

TEST_F(OlderDiskTest, AnUnverifiedMinimumIsServed) {
  const std::uint32_t user = admit_terminal(west);
  restore_host(back_up_nodes({customer_host}), 4s);
  const wire::UserSnapshot snapshot = get_terminal(user);
  EXPECT_TRUE(std::ranges::any_of(snapshot.links(), &wire::LinkSnapshot::has_expiry_us));
}

TEST_F(OlderDiskTest, ADeletedTerminalReleasesAnAdmissionThatOnlyTheLedgerHas) {
  const std::uint32_t user = create_terminal(west);
  const auto backup = back_up_nodes({customer_host});
  relays_queries = false;  // No region gets the copy with the request.
  change_terminal(user, {make_request()});
  run_for(2s);
  relays_queries = true;
  restore_nodes(backup);
  change_terminal(user, {make_deletion()});
  run_for(10s);
  EXPECT_THAT(list_serving_regions(user), IsEmpty());
}

}  // namespace
}  // namespace skylease
