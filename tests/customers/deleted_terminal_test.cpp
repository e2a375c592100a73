// A host frees its deleted customers, and keeps only their tombstones.
#include <gtest/gtest-spi.h>
#include <malloc.h>

#include "customers/customer_cluster.hpp"

namespace skylease {
namespace {

using testing::IsEmpty;

class DeletedTerminalTest : public CustomerClusterTest {
 protected:
  std::uint32_t create_deleted_terminal() {
    const std::uint32_t user = admit_terminal(west);
    change_terminal(user, {make_deletion()});
    run_for(3s);
    return user;
  }

  /// Returns the bytes that the destruction of the customer host frees, and restarts it.
  std::int64_t measure_host_bytes() {
    const auto get_heap_bytes = [] {
      return static_cast<std::int64_t>(mallinfo2().uordblks + mallinfo2().hblkhd);
    };
    const std::int64_t initial_bytes = get_heap_bytes();
    cluster.execute_command({Operation::kill, customer_host});
    cluster.run_until(cluster.get_time() + 1ms);
    const std::int64_t byte_count = initial_bytes - get_heap_bytes();
    restore_host({}, 1ms);
    run_for(6s);
    return byte_count;
  }
};

TEST_F(DeletedTerminalTest, HostKeepsUnder300BytesOfEach) {
  constexpr int batch_count = 20;
  constexpr int batch_size = 500;
  const std::int64_t initial_bytes = measure_host_bytes();
  if (mallinfo2().uordblks == 0) GTEST_SKIP() << "mallinfo2 does not report a sanitizer's heap";
  for (int batch = 0; batch < batch_count; ++batch) {
    Commands deletions;
    for (const std::uint32_t user : create_terminals(batch_size, west, {make_request(0)}))
      deletions.push_back(merge_commands(user, {make_deletion()}));
    ASSERT_EQ(send_changes(deletions).results(batch_size - 1).snapshots(0).state(), "deleted");
    run_for(1s);
  }
  // The second measurement follows a restart, which loads every terminal.
  for (int count = 0; count < 2; ++count) {
    const std::int64_t kept_bytes = measure_host_bytes() - initial_bytes;
    EXPECT_LT(kept_bytes, 300 * batch_count * batch_size);
    // Known issue: tombstones are never freed.
    EXPECT_NONFATAL_FAILURE(EXPECT_LT(kept_bytes, 16 * batch_count * batch_size), "kept_bytes");
  }
}

TEST_F(DeletedTerminalTest, TombstoneIsListedOnceWithItsSettings) {
  Commands commands{make_request(), {}, {}};
  commands[1].set_name("ferry");
  commands[2].set_fleet("north");
  const std::uint32_t user = create_terminal(east, commands);
  run_for(2s);
  wire::HostQuery query;
  query.set_user(user);
  wire::TerminalListing& listing = *query.mutable_list_terminals();
  listing.set_max_count(10);
  listing.set_fleet("north");
  listing.set_changed_after(send_query(query).page().change_number());
  change_terminal(user, {make_deletion()});
  run_for(3s);
  const wire::HostAnswer answer = send_query(query);
  ASSERT_EQ(answer.snapshots_size(), 1);
  EXPECT_EQ(answer.snapshots(0).state(), "deleted");
  EXPECT_EQ(answer.snapshots(0).name(), "ferry");
  EXPECT_EQ(answer.snapshots(0).terms().min_rate_bps(), 100'000);
  EXPECT_NEAR(answer.snapshots(0).position().lon_deg(), east.lon_deg, 1e-5);
  for (const std::int64_t change_number : {answer.page().change_number(), std::int64_t{0}}) {
    listing.set_changed_after(change_number);
    EXPECT_THAT(send_query(query).snapshots(), IsEmpty());
  }
}

TEST_F(DeletedTerminalTest, OtherTerminalsKeepTheirService) {
  const std::uint32_t deleted = admit_terminal(west);
  const std::uint32_t user = admit_terminal(east);
  change_terminal(deleted, {make_deletion()});
  run_for(3s);
  create_terminal(uncovered, {make_request()});
  run_for(3s);
  EXPECT_THAT(list_serving_regions(user), testing::ElementsAre(get_region(east)));
  const wire::UserSnapshot snapshot = get_terminal(user);
  EXPECT_TRUE(std::ranges::any_of(snapshot.links(), &wire::LinkSnapshot::has_expiry_us));
}

TEST_F(DeletedTerminalTest, IdentifierIsNotReusedAfterASnapshot) {
  const std::uint32_t user = create_deleted_terminal();
  const std::uint32_t next_user = create_terminal(uncovered);
  EXPECT_GT(next_user, user);
  wire::TerminalChange demand;
  // These appends exceed the budget, so the log is replaced by a snapshot.
  for (int count = 0; count < 50; ++count) {
    demand.set_demand_bps(count);
    change_terminal(next_user, {demand});
    run_for(epoch_duration);
  }
  restore_host({}, 1ms);
  EXPECT_EQ(get_terminal(user).state(), "deleted");
}

TEST_F(DeletedTerminalTest, OlderLedgerReleasesIt) {
  const std::uint32_t user = admit_terminal(west);
  const auto backup = back_up_nodes(list_nodes(Role::controller));
  change_terminal(user, {make_deletion()});
  run_for(3s);
  restore_nodes(backup);
  for (const auto& [replica, disk] : backup) raise_replica_term(get_node(replica), 1000);
  run_for(10s);
  EXPECT_THAT(list_serving_regions(user), IsEmpty());
  restore_host({{customer_host, {}}}, 1ms);
  run_for(4s);
  EXPECT_EQ(get_terminal(user).state(), "deleted");
}

}  // namespace
}  // namespace skylease
