// An earlier program must refuse the registry's log instead of ignoring fields that it lacks.
#include "customer/wire_terms.hpp"
#include "customers/customer_cluster.hpp"
#include "raft/log_file.hpp"

namespace skylease {
namespace {

class RegistryVersionTest : public CustomerClusterTest {
 protected:
  /// Returns the highest version of a stored entry, and the version of a snapshot of those entries.
  std::pair<std::uint32_t, std::uint32_t> read_versions() {
    const NodeAddress member = list_nodes(Role::registry).front();
    const raft::PersistentState state =
        raft::decode_file(back_up_nodes({member}).at(member).at(raft::log_file_name)).state;
    registry::CustomerTable table(deployment.network, [](const wire::Customer&) {});
    std::uint32_t entry_version = 0;
    for (raft::Index index = state.log.get_base_index() + 1; index <= state.log.get_last_index();
         ++index) {
      const raft::Entry& stored = state.log.get_entry(index);
      wire::RegistryEntry entry;
      if (!entry.ParseFromString(stored.data) || entry.format_version() == 0) continue;
      entry_version = std::max(entry_version, entry.format_version());
      table.apply_entry(stored.data, [](const wire::RegistryOperation&, registry::Outcome) {});
    }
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

}  // namespace
}  // namespace skylease
