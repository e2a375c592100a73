// The first start after an upgrade from a version without the registry.
#include "customers/customer_cluster.hpp"
#include "registry/settings_merge.hpp"
#include "terminal_host/terminal_log.hpp"

namespace skylease {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ImportTest : public CustomerClusterTest {
 protected:
  /// Stops the host, and returns its log as format version 3 has it.
  wire::TerminalLogRecord read_old_log() {
    run_for(1s);
    wire::TerminalLogRecord log = terminal_host::read_terminal_log(
        back_up_nodes({customer_host}).at(customer_host),
        terminal::get_host_users(deployment.network, customer_host.index));
    std::map<std::uint32_t, wire::Customer> rows;
    for (const std::string& bytes : log.customers()) {
      wire::Customer row;
      row.ParseFromString(bytes);
      rows[row.user()] = row;
    }
    for (const auto& [user, row] : rows) {
      wire::ExternalTerminal& settings = *log.add_external_terminals();
      settings.set_user(user);
      settings.set_revision(1);
      settings.set_name(row.name());
      settings.set_is_deleted(row.is_deleted());
      settings.set_is_stationary(true);
      *settings.mutable_position() = row.position();
      if (row.has_desired_terms()) *settings.mutable_terms() = row.desired_terms();
    }
    log.clear_customers();
    log.clear_cursor();
    log.clear_previous_revision();
    log.set_format_version(3);
    return log;
  }

  /// Starts the host from `log`, beside a registry without a log.
  void upgrade_cluster(const wire::TerminalLogRecord& log) {
    upgrade_cluster(DiskImage{{"terminals.log", terminal_host::encode_log_record(log)}});
  }

  void upgrade_cluster(const DiskImage& host_disk) {
    std::map<NodeAddress, DiskImage> disks{{customer_host, host_disk}};
    for (const NodeAddress member : list_nodes(Role::registry)) disks[member] = {};
    creates_registry = true;
    restore_nodes(disks);
    creates_registry = false;
  }
};

TEST_F(ImportTest, KeepsIdentifiersSettingsAdmissionsAndRanks) {
  const std::uint32_t admitted = create_terminal(east, {make_request(), make_naming("ferry")});
  const std::uint32_t released = admit_terminal(west);
  const std::uint32_t inactive = create_terminal(uncovered);
  const std::uint32_t deleted = admit_terminal(west);
  change_terminal(released, {make_release()});
  change_terminal(deleted, {make_deletion()});
  const wire::TerminalLogRecord log = read_old_log();
  const std::uint32_t admission_epoch = find_entry(get_region(east), admitted)->admission_epoch;
  upgrade_cluster(log);
  EXPECT_EQ(create_terminal(west), deleted + 1);
  EXPECT_EQ(try_change(inactive, {make_naming("ferry")}).error(), wire::HostAnswer::CONFLICT);
  restore_host({{customer_host, {}}}, 3s);
  EXPECT_EQ(get_terminal(admitted).state(), "admitted");
  EXPECT_EQ(get_terminal(admitted).name(), "ferry");
  EXPECT_EQ(find_entry(get_region(east), admitted)->admission_epoch, admission_epoch);
  EXPECT_EQ(get_terminal(released).state(), "released");
  EXPECT_EQ(get_terminal(inactive).state(), "inactive");
  EXPECT_EQ(get_terminal(deleted).state(), "deleted");
}

TEST_F(ImportTest, ServesAndKeepsOldTerminalsWhileARegionBlocksTheImport) {
  const std::uint32_t user = admit_terminal(west);
  const wire::TerminalLogRecord log = read_old_log();
  command_replicas(get_region(east), Operation::kill);
  run_for(1s);
  upgrade_cluster(log);
  run_for(2s);
  EXPECT_EQ(try_change(user, {make_deletion()}).error(), wire::HostAnswer::UNAVAILABLE);
  restore_host({}, 2s);
  EXPECT_TRUE(read_terminal(user).is_stale());
  EXPECT_EQ(get_node(customer_host).get_metrics().at("min_rate_users_served"), 1);
  restart_nodes(list_nodes(Role::registry));
  command_replicas(get_region(east), Operation::restart);
  run_for(5s);
  EXPECT_EQ(change_terminal(user, {make_naming("ferry")}).state(), "admitted");
}

TEST_F(ImportTest, CompletesTheRequestsAndReleasesThatNoLedgerHas) {
  const std::uint32_t deleted = admit_terminal(west);
  const std::uint32_t changed = admit_terminal(west);
  wire::TerminalLogRecord log = read_old_log();
  log.mutable_external_terminals(0)->set_is_deleted(true);
  log.mutable_external_terminals(1)->mutable_terms()->set_min_rate_bps(300'000);
  upgrade_cluster(log);
  run_for(6s);
  EXPECT_THAT(list_serving_regions(deleted), IsEmpty());
  EXPECT_EQ(find_entry(get_region(west), changed)->terms.min_rate_bps, 300'000);
}

TEST_F(ImportTest, NoNameIsGivenOutWhileAHostIsNotImported) {
  wire::TerminalLogRecord log = read_old_log();
  upgrade_cluster(log);
  command_nodes({customer_host}, Operation::kill);
  run_for(3s);
  EXPECT_THAT(try_change(0, {make_creation(west, {make_naming("ferry")})}).error_message(),
              testing::HasSubstr("the name can belong"));
}

TEST_F(ImportTest, DamagedLogIsNamedAndNotImported) {
  const std::uint32_t user = admit_terminal(west);
  std::string data = terminal_host::encode_log_record(read_old_log());
  data[data.size() / 2] ^= 1;
  upgrade_cluster(DiskImage{{"terminals.log", data}});
  run_for(3s);
  EXPECT_THAT(try_change(user, {make_deletion()}).error_message(), testing::HasSubstr("damaged"));
}

TEST_F(ImportTest, TwoTerminalsKeepOneName) {
  const std::vector<std::uint32_t> users = create_terminals(2, west);
  wire::TerminalLogRecord log = read_old_log();
  for (wire::ExternalTerminal& settings : *log.mutable_external_terminals())
    settings.set_name("ferry");
  upgrade_cluster(log);
  for (const std::uint32_t user : users)
    EXPECT_EQ(change_terminal(user, {make_naming("ferry"), make_move(east)}).name(), "ferry");
  EXPECT_EQ(get_node(list_nodes(Role::registry).front()).get_metrics().at("duplicate_names"), 1);
}

TEST_F(ImportTest, TerminalWithoutALogIsRebuiltFromItsEntry) {
  const std::uint32_t user = admit_terminal(east);
  upgrade_cluster(DiskImage());
  run_for(5s);
  EXPECT_EQ(get_terminal(user).state(), "admitted");
  EXPECT_NEAR(get_terminal(user).position().lon_deg(), east.lon_deg, 1e-3);
  EXPECT_THAT(list_serving_regions(user), ElementsAre(get_region(east)));
}

TEST(SettingsMergeTest, EachFieldKeepsItsLastChangeAndADeletionIsFinal) {
  // Version 20 changed the name, and version 30 the demand, both after version 10.
  wire::ExternalTerminal renamed;
  renamed.set_revision(20);
  renamed.set_name("ferry");
  for (const int age : {10, 10, 10, 10, 0, 10}) renamed.add_field_ages(age);
  wire::ExternalTerminal merged;
  merged.set_revision(30);
  merged.set_demand_bps(500);
  for (const int age : {20, 20, 20, 0, 20, 20}) merged.add_field_ages(age);
  registry::merge_settings(merged, renamed);
  EXPECT_EQ(merged.name(), "ferry");
  EXPECT_EQ(merged.demand_bps(), 500);
  wire::ExternalTerminal deleted;
  deleted.set_revision(15);
  deleted.set_is_deleted(true);
  registry::merge_settings(merged, deleted);
  EXPECT_TRUE(merged.is_deleted());
}

}  // namespace
}  // namespace skylease
