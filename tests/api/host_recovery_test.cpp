// A host with an older disk overrides nothing that the regions have stored.
#include "api/recovery_cluster.hpp"
#include "terminal_host/terminal_log.hpp"

namespace skylease {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class OlderDiskTest : public RecoveryClusterTest {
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
    for (const NodeAddress replica : list_replicas(region))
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
    ASSERT_EQ(find_entry(get_region(origin), user)->state, controller::LedgerState::transferred);
    wait_for_copies({user});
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
  wait_for_copies({user});
  restore_host(backup, 2s);
  command_all_replicas(RegionId{1}, Operation::restart);
  run_for(8s);
  ASSERT_THAT(list_serving_regions(user), ElementsAre(RegionId{0}));
  EXPECT_GT(find_entry(RegionId{0}, user)->admission_epoch, release_epoch);
  EXPECT_EQ(get_terminal(user).terms().min_rate_bps(), 64'000);
}

TEST_F(OlderDiskTest, AnUnverifiedMinimumIsServed) {
  const std::uint32_t user = admit_terminal(west);
  restore_host(back_up_nodes({customer_host}), 4s);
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
  for (int count = 0; count < 120; ++count) create_terminal(destination, {make_request(5'000'000)});
  run_for(3s);
  // Smaller minimums take the room that a repeated request with little loss could still use.
  for (int count = 0; count < 40; ++count) create_terminal(destination, {make_request(500'000)});
  run_for(3s);
  const auto count_large_minimums = [&] {
    const auto& entries = get_replica_ledger(get_node(list_replicas(RegionId{1})[0])).get_entries();
    return std::ranges::count_if(entries, [](const controller::LedgerEntry& each) {
      return each.is_served() && each.terms.min_rate_bps >= 5'000'000;
    });
  };
  const auto initial_count = count_large_minimums();
  const std::uint32_t move_epoch = read_entry_epoch(user);
  const controller::LedgerEntry entry = *find_entry(RegionId{1}, user);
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
  check_entry(5s);
  std::vector<wire::HostQuery> reads(4);
  reads[0].mutable_change_terminals()->add_changes()->set_user(user);
  reads[1].set_watch_after_us(0);
  reads[2].mutable_list_terminals();
  reads[3].mutable_find_names();
  for (wire::HostQuery& query : reads) {
    query.set_user(user);
    const wire::HostAnswer answer = send_query(query);
    EXPECT_TRUE((answer.results().empty() ? answer : answer.results(0)).awaits_recovery());
  }
  command_replicas(RegionId{0}, Operation::restart);
  check_entry(8s);
  EXPECT_EQ(count_large_minimums(), initial_count);
  EXPECT_NEAR(get_terminal(user).position().lon_deg(), destination.lon_deg, 1e-5);
  EXPECT_EQ(read_entry_epoch(user), move_epoch);
}

TEST_F(OlderDiskTest, AnEntryIntoACellSurvivesACrashBeforeItsEpoch) {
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
}

TEST_F(OlderDiskTest, ABatchSurvivesTheLossOfTheDiskOnceItsWaitEnds) {
  relays_queries = false;
  std::vector<std::uint32_t> users(1000);
  for (std::uint32_t& user : users) user = create_terminal(uncovered);
  relays_queries = true;
  wait_for_copies(users);
  restore_host({{customer_host, {}}}, 1ms);
  run_for(4s);
  for (const std::uint32_t user : users) ASSERT_EQ(get_terminal(user).state(), "inactive");
}

TEST_F(OlderDiskTest, ChangesFailWhileNoRegionHasAQuorum) {
  command_replicas(RegionId{0}, Operation::kill);
  command_replicas(RegionId{1}, Operation::kill);
  const Duration duration = wait_for_copies({create_terminal(west)}, /*expects_commit=*/false);
  EXPECT_GT(duration, 1500ms);
  EXPECT_LT(duration, 2200ms);
  EXPECT_LT(wait_for_copies({create_terminal(west)}, /*expects_commit=*/false), 1100ms);
}

TEST_F(OlderDiskTest, OutageOfTheCopiesRegionDelaysNoReportOfACurrentPosition) {
  const std::uint32_t user = admit_terminal(get_region(west) == RegionId{1} ? west : east);
  command_replicas(RegionId{0}, Operation::kill);
  run_for(2s);
  restore_host({}, 1ms);
  run_for(1s);
  EXPECT_FALSE(try_change(user, make_release()));
  EXPECT_GT(get_node(customer_host).get_metrics().at("reports_total"), 0);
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
