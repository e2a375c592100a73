// A host with an older disk overrides nothing that the registry has committed.
#include <gtest/gtest-spi.h>

#include "customers/customer_cluster.hpp"
#include "terminal_host/terminal_log.hpp"

namespace skylease {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class OlderDiskTest : public CustomerClusterTest {
 protected:
  /// Restarts the customer host, and returns the epoch by which `user` ranks.
  std::uint32_t read_entry_epoch(std::uint32_t user) {
    const wire::TerminalLogRecord log = terminal_host::read_terminal_log(
        back_up_nodes({customer_host}).at(customer_host),
        terminal::get_host_users(deployment.network, customer_host.index));
    return std::ranges::find(log.admissions().rbegin(), log.admissions().rend(), user,
                             &wire::StoredAdmission::user)
        ->entry_epoch();
  }

  void command_all_replicas(RegionId region, Operation operation) {
    command_nodes(list_replicas(region), operation);
  }
};

TEST_F(OlderDiskTest, NoChangeWaitsForAnotherRegion) {
  const LatLon position = get_region(west) == RegionId{0} ? west : east;
  const std::uint32_t current = admit_terminal(position);
  const std::uint32_t deleted = admit_terminal(position);
  const auto backup = back_up_nodes({customer_host});
  change_terminal(deleted, {make_deletion()});
  const std::uint32_t added = admit_terminal(position);
  command_replicas(RegionId{1}, Operation::kill);
  restore_host(backup, 1ms);
  EXPECT_EQ(read_terminal(deleted).snapshots(0).state(), "deleted");
  change_terminal(current, {make_request(200'000), make_naming("ferry")});
  change_terminal(added, {make_deletion()});
  EXPECT_EQ(try_change(deleted, {make_request()}).error(), wire::HostAnswer::NOT_FOUND);
  run_for(2s);
  EXPECT_EQ(find_entry(RegionId{0}, current)->terms.min_rate_bps, 200'000);
  EXPECT_THAT(list_serving_regions(deleted), IsEmpty());
  EXPECT_THAT(list_serving_regions(added), IsEmpty());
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

TEST_F(OlderDiskTest, MinimumsThatALedgerHasLostKeepTheirRanks) {
  const RegionId region = get_region(west);
  const std::uint32_t raised = admit_terminal(west);
  const auto backup = back_up_nodes(list_replicas(region));
  change_terminal(raised, {make_request(200'000)});
  const std::uint32_t added = admit_terminal(west);
  const std::vector<LedgerEntry> entries{*find_entry(region, raised), *find_entry(region, added)};
  restore_nodes(backup);
  run_for(20s);
  for (const LedgerEntry& expected : entries) {
    const LedgerEntry* const entry = find_entry(region, to_index(expected.user));
    ASSERT_TRUE(entry && entry->terms == expected.terms);
    EXPECT_EQ(entry->admission_epoch, expected.admission_epoch);
  }
}

// Without the registry, a host cannot tell an old disk from a current one, and must serve.
TEST_F(OlderDiskTest, KnownIssueWithoutTheRegistryAMinimumIsServedAtItsOldPosition) {
  const std::uint32_t user = admit_terminal(west);
  const auto backup = back_up_nodes({customer_host});
  change_terminal(user, {make_move(uncovered)});
  run_for(2s);
  command_nodes(list_nodes(Role::registry), Operation::kill);
  restore_host(backup, 3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_terminal(user).links_size(), 0), "links_size");
  command_nodes(list_nodes(Role::registry), Operation::restart);
  run_for(6s);
  EXPECT_EQ(get_terminal(user).links_size(), 0);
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
  for (std::uint32_t index = 0; index < 20; ++index) {
    change_terminal(user, {make_release(), make_request(200'000 + 1000 * index)});
    run_for(200ms);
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

TEST_F(OlderDiskTest, AnUncoveredTerminalGetsTheTermsOfItsLedger) {
  for (const std::uint32_t initial_rate_bps : {0, 100'000}) {
    const std::uint32_t user = create_terminal(west, {make_request(initial_rate_bps)});
    run_for(2s);
    const auto backup = back_up_nodes({customer_host});
    change_terminal(user, {make_request(256'000)});
    run_for(2s);
    change_terminal(user, {make_move(uncovered)});
    run_for(1s);
    restore_host(backup, 100ms);
    run_for(4s);
    EXPECT_EQ(get_terminal(user).terms().min_rate_bps(), 256'000);
    EXPECT_FALSE(get_terminal(user).is_changing());
  }
}

TEST_F(OlderDiskTest, ACommittedReleaseBeforeAQueuedRequestIsNotRepeated) {
  const RegionId region = get_region(west);
  const std::uint32_t user = admit_terminal(west);
  command_all_replicas(region, Operation::pause);
  change_terminal(user, {make_release()});
  change_terminal(user, {make_request()});
  run_for(500ms);
  const auto backup = back_up_nodes({customer_host});
  command_all_replicas(region, Operation::resume);
  run_for(5s);
  ASSERT_EQ(get_terminal(user).state(), "admitted");
  const Epoch admission_epoch = find_entry(region, user)->admission_epoch;
  restore_host(backup, 100ms);
  run_for(5s);
  EXPECT_EQ(get_terminal(user).state(), "admitted");
  EXPECT_EQ(find_entry(region, user)->admission_epoch, admission_epoch);
}

TEST_F(OlderDiskTest, ARedirectedRequestIsNoAdmission) {
  for (const auto& [origin, destination] : {std::pair(west, east), std::pair(east, west)}) {
    const std::uint32_t user = create_terminal(origin);
    const auto backup = back_up_nodes({customer_host});
    command_all_replicas(get_region(origin), Operation::kill);
    run_for(2s);
    change_terminal(user, {make_request(3'000'000'000)});
    run_for(500ms);
    change_terminal(user, {make_move(destination)});
    run_for(500ms);
    command_all_replicas(get_region(origin), Operation::restart);
    for (int step = 0; step < 500 && find_entry(get_region(destination), user) == nullptr; ++step)
      run_for(20ms);
    ASSERT_NE(find_entry(get_region(origin), user), nullptr);
    ASSERT_EQ(find_entry(get_region(origin), user)->state, LedgerState::transferred);
    restore_host(backup, 100ms);
    run_for(4s);
    EXPECT_EQ(get_terminal(user).state(), "refused");
    EXPECT_EQ(get_terminal(user).terms().min_rate_bps(), 3'000'000'000);
    EXPECT_THAT(list_serving_regions(user), IsEmpty());
  }
}

TEST_F(OlderDiskTest, AReleaseThatTheLedgerLacksPrecedesTheNextRequest) {
  const LatLon origin = get_region(west) == RegionId{1} ? west : east;
  const LatLon destination = origin == west ? east : west;
  const std::uint32_t user = create_terminal(origin);
  const auto backup = back_up_nodes({customer_host});
  change_terminal(user, {make_request()});
  run_for(2s);
  command_all_replicas(RegionId{1}, Operation::kill);
  const Epoch release_epoch = get_epoch(cluster.get_time());
  change_terminal(user, {make_release(), make_move(destination), make_request(64'000)});
  restore_host(backup, 4s);
  EXPECT_EQ(find_entry(RegionId{0}, user), nullptr);
  command_all_replicas(RegionId{1}, Operation::restart);
  run_for(8s);
  ASSERT_THAT(list_serving_regions(user), ElementsAre(RegionId{0}));
  EXPECT_GT(find_entry(RegionId{0}, user)->admission_epoch, release_epoch);
  EXPECT_EQ(get_terminal(user).terms().min_rate_bps(), 64'000);
}

TEST_F(OlderDiskTest, AMinimumIsServedFromTheCacheWithoutTheRegistry) {
  const std::uint32_t user = admit_terminal(west);
  const auto backup = back_up_nodes({customer_host});
  command_nodes(list_nodes(Role::registry), Operation::kill);
  restore_host(backup, 2s);
  const wire::UserSnapshot snapshot = get_terminal(user);
  EXPECT_TRUE(std::ranges::any_of(snapshot.links(), &wire::LinkSnapshot::has_expiry_us));
}

TEST_F(OlderDiskTest, AnOutdatedPositionIsNotShownAndChangesNoLoadOrRank) {
  const LatLon origin = get_region(west) == RegionId{1} ? west : east;
  const LatLon destination{0, origin == west ? -30.0 : 50.0};
  admit_terminal(destination);
  const std::uint32_t user = create_terminal(origin, {make_request(10'000'000)});
  run_for(2s);
  const auto backup = back_up_nodes({customer_host});
  change_terminal(user, {make_move(destination)});
  run_for(3s);
  create_terminals(120, destination, {make_request(5'000'000)});
  run_for(3s);
  // Smaller minimums take the room that a repeated request with little loss could still use.
  create_terminals(40, destination, {make_request(500'000)});
  run_for(3s);
  const auto count_large_minimums = [&] {
    const auto& entries = get_replica_ledger(get_node(list_replicas(RegionId{1})[0])).get_entries();
    return std::ranges::count_if(entries, [](const LedgerEntry& each) {
      return each.is_served() && each.terms.min_rate_bps >= 5'000'000;
    });
  };
  const auto initial_count = count_large_minimums();
  const std::uint32_t move_epoch = read_entry_epoch(user);
  const LedgerEntry entry = *find_entry(RegionId{1}, user);
  ASSERT_GT(get_node(customer_host).get_metrics().at("refused_users"), 0);
  ASSERT_EQ(entry.tile, get_tile(to_position(destination)));
  const auto check_entry = [&](Duration duration) {
    for (const Time end = cluster.get_time() + duration; cluster.get_time() < end; run_for(20ms)) {
      ASSERT_EQ(find_entry(RegionId{1}, user)->tile, entry.tile);
      ASSERT_EQ(find_entry(RegionId{1}, user)->admission_epoch, entry.admission_epoch);
    }
  };
  command_replicas(RegionId{0}, Operation::kill);
  restore_host(backup, 1ms);
  EXPECT_EQ(read_terminal(user).snapshots(0).position().lon_deg(), destination.lon_deg);
  check_entry(5s);
  command_replicas(RegionId{0}, Operation::restart);
  check_entry(8s);
  EXPECT_EQ(count_large_minimums(), initial_count);
  EXPECT_NEAR(get_terminal(user).position().lon_deg(), destination.lon_deg, 1e-5);
  EXPECT_EQ(read_entry_epoch(user), move_epoch);
}

TEST_F(OlderDiskTest, AnEntryIntoACellSurvivesACrashBeforeItsEpochAndALostDisk) {
  LatLon inside = cell;
  LatLon outside = cell;
  while (deployment.network.cells[0].covers_point(to_position(outside)))
    inside = std::exchange(outside, {outside.lat_deg + 1e-3, outside.lon_deg});
  ASSERT_EQ(get_tile(to_position(inside)), get_tile(to_position(outside)));
  const std::uint32_t user = admit_terminal(inside);
  change_terminal(user, {make_move(outside)});
  run_for(1s);
  const Epoch entry_epoch = get_epoch(cluster.get_time()) + 1;
  change_terminal(user, {make_move(inside)});
  restart_nodes({customer_host});
  run_for(1s);
  EXPECT_EQ(read_entry_epoch(user), entry_epoch);
  restore_host({{customer_host, {}}}, 1s);
  EXPECT_EQ(read_entry_epoch(user), entry_epoch);
}

TEST_F(OlderDiskTest, ABatchSurvivesTheLossOfTheDisk) {
  const std::vector<std::uint32_t> users = create_terminals(1000, uncovered);
  restore_host({{customer_host, {}}}, 1s);
  for (const std::uint32_t user : users) ASSERT_EQ(get_terminal(user).state(), "inactive");
}

TEST_F(OlderDiskTest, ADamagedCacheIsReplaced) {
  const std::uint32_t user = admit_terminal(west);
  auto backup = back_up_nodes({customer_host});
  for (auto& [name, data] : backup.at(customer_host)) data[data.size() / 4] ^= 1;
  restore_host(backup, 2s);
  EXPECT_THAT(get_terminal(user).links(), testing::Not(IsEmpty()));
  command_nodes(list_nodes(Role::registry), Operation::kill);
  restore_host({}, 2s);
  EXPECT_EQ(get_terminal(user).state(), "admitted");
}

TEST_F(OlderDiskTest, ARefusedChangeKeepsItsReason) {
  const std::uint32_t user = admit_terminal(west);
  const auto backup = back_up_nodes({customer_host});
  for (const std::uint32_t min_rate_bps : {200'000U, 3'000'000'000U}) {
    change_terminal(user, {make_request(min_rate_bps)});
    run_for(2s);
  }
  for (const DiskImage& disk : {backup.at(customer_host), DiskImage()}) {
    restore_host({{customer_host, disk}}, 4s);
    EXPECT_EQ(get_terminal(user).terms().min_rate_bps(), 200'000);
    EXPECT_EQ(get_terminal(user).change_refusal(), to_index(AdmissionReason::no_capacity));
    change_terminal(user, {make_move({0, 0.001})});
    run_for(1s);
  }
}

TEST_F(OlderDiskTest, AMoveThatTheLedgerLacksIsReportedAfterARestart) {
  const RegionId region = get_region(west);
  const LatLon destination{0, west.lon_deg - 2};
  wire::TerminalChange demand;
  demand.set_demand_bps(500'000);
  const std::array users{create_terminal(west, {make_request(0), demand}),
                         create_terminal(west, {make_request(), demand})};
  run_for(2s);
  command_replicas(region, Operation::kill);
  for (const std::uint32_t user : users) change_terminal(user, {make_move(destination)});
  restore_host({}, 1s);
  command_replicas(region, Operation::restart);
  run_for(8s);
  for (const std::uint32_t user : users) {
    EXPECT_EQ(find_entry(region, user)->tile, get_tile(to_position(destination)));
    const wire::UserSnapshot snapshot = get_terminal(user);
    EXPECT_TRUE(std::ranges::any_of(snapshot.links(), &wire::LinkSnapshot::has_expiry_us));
  }
}

}  // namespace
}  // namespace skylease
