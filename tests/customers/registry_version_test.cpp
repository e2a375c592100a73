// An earlier program must refuse the registry's log instead of ignoring fields that it lacks.
#include <gtest/gtest-spi.h>

#include "customer/bookings.hpp"
#include "customer/wire_terms.hpp"
#include "customers/customer_cluster.hpp"
#include "raft/log_file.hpp"
#include "registry/obligation_recorder.hpp"

namespace skylease {
namespace {

class RegistryVersionTest : public CustomerClusterTest {
 protected:
  /// Applies the stored entries to a new table, each after `edit_entry`.
  registry::CustomerTable replay_log(const auto& edit_entry) {
    const NodeAddress member = list_nodes(Role::registry).front();
    const raft::PersistentState state =
        raft::decode_file(back_up_nodes({member}).at(member).at(raft::log_file_name)).state;
    registry::CustomerTable table(deployment.network, [](const wire::Customer&) {});
    for (raft::Index index = state.log.get_base_index() + 1; index <= state.log.get_last_index();
         ++index) {
      wire::RegistryEntry entry;
      if (!entry.ParseFromString(state.log.get_entry(index).data) || entry.format_version() == 0)
        continue;
      edit_entry(entry);
      table.apply_entry(entry.SerializeAsString(),
                        [](const wire::RegistryOperation&, registry::Outcome) {});
    }
    return table;
  }

  /// Returns the highest version of a stored entry, and the version of a snapshot of those entries.
  std::pair<std::uint32_t, std::uint32_t> read_versions() {
    std::uint32_t entry_version = 0;
    registry::CustomerTable table = replay_log([&](const wire::RegistryEntry& entry) {
      entry_version = std::max(entry_version, entry.format_version());
    });
    wire::RegistrySnapshot snapshot;
    snapshot.ParseFromString(table.finish_snapshot());
    return {entry_version, snapshot.format_version()};
  }

  /// Expects that only `change` raises both versions.
  void expect_raised_versions(const wire::TerminalChange& change) {
    // No ledger has a terminal without coverage, so no region's log shows its terms.
    const std::uint32_t user = create_terminal(uncovered, {make_request()});
    EXPECT_THAT(read_versions(), testing::Pair(1, 1));
    change_terminal(user, {change});
    run_for(1s);
    EXPECT_THAT(read_versions(), testing::Pair(2, 2));
  }
};

TEST_F(RegistryVersionTest, UplinkTermsRaiseTheVersions) {
  ServiceTerms terms;
  terms.set_rates({.min_uplink_bps = 64'000}, default_uplink_ratio);
  wire::TerminalChange change;
  *change.mutable_requested_terms() = customer::to_wire_terms(terms);
  expect_raised_versions(change);
}

TEST_F(RegistryVersionTest, UplinkDemandRaisesTheVersions) {
  wire::TerminalChange change;
  change.set_uplink_demand_bps(64'000);
  expect_raised_versions(change);
}

TEST_F(RegistryVersionTest, JourneySummaryChangesNoOtherFieldOfARow) {
  wire::TerminalChange voyage = make_move(west);
  *voyage.mutable_itinerary() = customer::encode_itinerary(
      std::vector<Waypoint>{{0, to_position(west)}, {50, to_position(east)}}, 10, 0);
  const std::uint32_t user = create_terminal(west, {make_request()});
  for (const wire::TerminalChange& change : {voyage, voyage, make_move(east), make_move(east)}) {
    change_terminal(user, {change});
    run_for(1s);
  }
  wire::Customer row = replay_log([](const auto&) {}).get_rows().find_row(UserId{user}).value();
  const registry::CustomerTable earlier_table =
      replay_log([](wire::RegistryEntry& entry) { entry.clear_updates_journey_summaries(); });
  EXPECT_TRUE(row.has_journey_summary());
  row.clear_journey_summary();
  EXPECT_EQ(earlier_table.get_rows().get_encoded_row(UserId{user}), row.SerializeAsString());
}

// A table without a recorder writes the snapshot of a release without these service records.
TEST_F(RegistryVersionTest, KnownIssueEarlierSnapshotHidesADeletionFromTheServiceRecords) {
  const std::uint32_t user = create_terminal(west, {make_request(100'000)});
  run_for(2s);
  ASSERT_EQ(get_terminal(user).state(), "admitted");
  change_terminal(user, {make_deletion()});
  run_for(1s);
  registry::ObligationRecorder recorder(cluster.get_time());
  registry::CustomerTable table(
      deployment.network, [](const wire::Customer&) {}, &recorder);
  recorder.load_records(table.load_snapshot(replay_log([](const auto&) {}).finish_snapshot()));
  ASSERT_TRUE(table.get_rows().find_row(UserId{user}).value().is_deleted());
  wire::UsageBatch batch;
  batch.ParseFromString(recorder.answer_query(wire::UsageQuery().SerializeAsString()));
  EXPECT_NONFATAL_FAILURE(
      EXPECT_TRUE(std::ranges::any_of(batch.records(), &wire::UsageRecord::has_ended_minimum)),
      "has_ended_minimum");
}

}  // namespace
}  // namespace skylease
