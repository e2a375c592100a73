// Random API calls during random faults. SKYLEASE_REGISTRY_FIRST_SEED and
// SKYLEASE_REGISTRY_SEED_COUNT select the seeds. See journal/registry-customers.md.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "controller/controller.hpp"
#include "controller/ledger.hpp"
#include "customer/transitions.hpp"
#include "registry/api_workload.hpp"
#include "registry/booking_workload.hpp"
#include "registry/charge_audit.hpp"
#include "registry/registry_node.hpp"
#include "registry/search_seeds.hpp"
#include "registry/service_probe.hpp"

namespace skylease {
namespace {

using Operation = FaultCommand::Operation;
using testing::IsEmpty;

/// A refused request is repeated within 20 s, and a repair takes a few passes over the ledgers.
constexpr Duration healing_duration = 22s;
constexpr std::size_t backup_copy_id = 1000;

class RegistrySearchTest : public testing::TestWithParam<int> {
 protected:
  void start_cluster(bool has_lossy_relay) {
    cluster.emplace(random, has_lossy_relay);
    workload.emplace(*cluster, random);
    cluster->run_until(1s);
  }

  const Network& get_network() const { return cluster->get_deployment().network; }
  Duration draw_duration(double min_s, double max_s) {
    return from_seconds(random.draw_uniform(min_s, max_s));
  }
  template <typename Values>
  auto draw_element(const Values& values) {
    return std::data(values)[random.draw_index(std::size(values))];
  }

  /// Calls `inject_fault()` about every `fault_gap_s`, and then lets the cluster heal.
  template <typename Injector>
  void run_workload(double min_gap_s, double max_gap_s, const Injector& inject_fault) {
    for (Time fault_time = 2s + draw_duration(0, max_gap_s);
         cluster->get_time() < SearchCluster::fault_end;) {
      if (cluster->get_time() >= fault_time) {
        inject_fault();
        fault_time = cluster->get_time() + draw_duration(min_gap_s, max_gap_s);
      }
      if (!has_rollback && uncharged_minimum.empty())
        uncharged_minimum = find_uncharged_minimum(*cluster);
      workload->start_random_call();
      workload->send_calls();
      if (bookings) bookings->send_calls(/*starts_calls=*/true);
      cluster->run_until(cluster->get_time() + draw_duration(0.002, 0.05));
    }
    finish_calls(SearchCluster::fault_end + healing_duration);
    workload->read_all_terminals();
    finish_calls(cluster->get_time() + 2s);
    // A vehicle can be changing its tile, and a refused request is repeated.
    for (int count = 0; count < 40 && !find_charge_difference(*cluster).empty(); ++count)
      finish_calls(cluster->get_time() + 50ms);
  }

  void finish_calls(Time end) {
    for (; cluster->get_time() < end; cluster->run_until(cluster->get_time() + 50ms)) {
      workload->send_calls();
      if (bookings) bookings->send_calls(/*starts_calls=*/false);
    }
  }

  FaultSpec draw_outage(double max_duration_s) {
    constexpr std::array actions{FaultAction::kill, FaultAction::pause, FaultAction::cut};
    return {.action = draw_element(actions), .duration = draw_duration(0.05, max_duration_s)};
  }

  void inject_single_fault() {
    constexpr std::array roles{Role::registry, Role::controller, Role::gateway};
    const std::optional<NodeAddress> leader = cluster->find_leader(std::nullopt);
    cluster->inject_fault(draw_outage(2.5),
                          {leader && random.draw_bernoulli(0.5)
                               ? *leader
                               : draw_element(cluster->list_nodes(draw_element(roles)))});
  }

  /// Makes the killed `targets` restart with empty disks, or with the copies of an earlier fault.
  void inject_disk_loss(FaultSpec spec, const NodeSet& targets) {
    spec.action = FaultAction::kill;
    cluster->inject_fault(spec, targets);
    cluster->run_until(cluster->get_time() + 2ms);
    cluster->execute_command(
        random.draw_bernoulli(0.5) ? Operation::erase_disk : Operation::revert_disk,
        {targets.begin(), targets.end()}, backup_copy_id);
  }

  void inject_overlapping_fault() {
    FaultSpec spec = draw_outage(4);
    if (!std::exchange(has_backup, true) || random.draw_bernoulli(0.3))
      cluster->execute_command(Operation::copy_disk, cluster->get_deployment().nodes,
                               backup_copy_id);
    NodeSet targets;
    const std::uint64_t choice = random.draw_index(11);
    if (choice < 3) {
      targets = cluster->list_machine_nodes(
          random.draw_index(cluster->get_deployment().scenario.hosts.size()));
      // A machine has a minority of each group, unless a move has brought it a second replica.
      if (cluster->is_healthy() && cluster->get_deployment().scenario.changes.empty() &&
          random.draw_bernoulli(0.7)) {
        return inject_disk_loss(spec, targets);
      }
    } else if (choice < 5) {
      targets = {draw_element(cluster->list_nodes(Role::terminal_host))};
      if (random.draw_bernoulli(0.4)) return inject_disk_loss(spec, targets);
    } else if (choice == 10) {
      const bool is_total = random.draw_bernoulli(0.5);
      for (const NodeAddress node : cluster->get_deployment().nodes) {
        if (is_total || (node.role == Role::access_node && random.draw_bernoulli(0.5)))
          targets.insert(node);
      }
    } else if (const auto leader = cluster->find_leader(std::nullopt); leader && choice < 7) {
      targets = {*leader};
    } else {
      constexpr std::array roles{Role::registry,      Role::registry,  Role::controller,
                                 Role::terminal_host, Role::api_agent, Role::gateway};
      for (const NodeAddress node : cluster->list_nodes(draw_element(roles))) {
        if (random.draw_bernoulli(0.5)) targets.insert(node);
      }
      constexpr std::array actions{FaultAction::slow_disk, FaultAction::full_disk,
                                   FaultAction::hold};
      if (random.draw_bernoulli(0.5)) spec.action = draw_element(actions);
      spec.deliver_at = *spec.duration + draw_duration(0, 5);
      spec.sync_duration = draw_duration(0, 1.5);
    }
    if (random.draw_bernoulli(0.3))
      spec.direction = random.draw_bernoulli(0.5) ? CutDirection::in : CutDirection::out;
    if (!targets.empty()) cluster->inject_fault(spec, targets);
  }

  /// Returns the nodes of a machine, without the hosts of generated users, which have no standby.
  NodeSet draw_machine_nodes() {
    const NodeAddress instance = get_instance_address(
        to_id<TerminalHostId>(get_network().get_first_customer_host() + random.draw_index(2)),
        random.draw_bernoulli(0.2));
    NodeSet nodes;
    for (const NodeAddress node :
         cluster->list_machine_nodes(cluster->get_deployment().get_host_index(instance))) {
      if (node.role != Role::terminal_host || get_network().has_standbys(get_host_id(node)))
        nodes.insert(node);
    }
    return nodes;
  }

  /// True only after a move has brought one of three machines a second replica.
  bool has_registry_majority(const NodeSet& nodes) const {
    int balance = 0;
    for (const NodeAddress member : cluster->list_members(std::nullopt)) {
      if (cluster->find_node(member)->get_metrics().at("voting") > 0)
        balance += nodes.contains(member) ? 1 : -1;
    }
    return balance >= 0;
  }

  /// Adds the next `duration` to `epochs_without_quorum`, if `node` serves a terminal host.
  void omit_served_host(NodeAddress node, Duration duration) {
    if (node.role != Role::terminal_host) return;
    const TerminalHostId host = get_host_id(node);
    if (std::ranges::count(cluster->list_serving_instances(host), node) == 0) return;
    const Time end = cluster->get_time() + duration;
    for (Time time = cluster->get_time(); time < end; time += epoch_duration)
      epochs_without_quorum.emplace(host, get_epoch(time));
  }

  /// Fails one machine at a time, for longer than a takeover needs.
  void inject_machine_fault() {
    if (!cluster->is_healthy()) return;
    FaultSpec spec = draw_outage(1);
    spec.duration = draw_duration(1, 9);
    const NodeSet targets = draw_machine_nodes();
    if (has_registry_majority(targets)) {
      for (const NodeAddress node : targets) omit_served_host(node, *spec.duration);
    }
    cluster->inject_fault(spec, targets);
    // A machine has a minority of each group, unless a move has brought it a second replica.
    if (spec.action != FaultAction::kill || random.draw_bernoulli(0.5) ||
        !cluster->get_deployment().scenario.changes.empty())
      return;
    cluster->run_until(cluster->get_time() + 2ms);
    cluster->execute_command(Operation::erase_disk, {targets.begin(), targets.end()});
  }

  /// Restarts a group from the disks that were copied earlier, as `restore` and `recover` do.
  void roll_back_group(std::optional<RegionId> region) {
    has_rollback = true;
    const std::vector<NodeAddress> members = cluster->list_members(region);
    cluster->execute_command(Operation::kill, members);
    cluster->execute_command(Operation::revert_disk, members, backup_copy_id);
    cluster->execute_command(Operation::restart, members);
    cluster->run_until(cluster->get_time() + 4ms);
    const auto term = static_cast<Term>(cluster->get_time().count());
    for (const NodeAddress member : members) {
      cluster->call_node(member, [&] {
        Node& node = *cluster->find_node(member);
        region ? raise_replica_term(node, term)
               : dynamic_cast<registry::RegistryNode&>(node).raise_term(term);
      });
    }
  }

  void run_with_rollback(std::optional<RegionId> region) {
    run_workload(2, 7, [&] {
      if (std::exchange(has_backup, true)) return roll_back_group(region);
      cluster->execute_command(Operation::copy_disk, cluster->list_members(region), backup_copy_id);
      // The rollback then also loses an assignment.
      if (!region && random.draw_bernoulli(0.5)) {
        cluster->inject_fault({.action = FaultAction::cut, .duration = draw_duration(2, 15)},
                              {{Role::terminal_host, get_network().get_first_customer_host()}});
      }
    });
  }

  void check_histories() const {
    EXPECT_FALSE(workload->has_open_calls());
    for (const std::vector<ApiCall>& calls : workload->list_group_histories()) {
      EXPECT_EQ(find_linearizability_violation(calls), "");
      // A restored ledger decides the admissions that it has lost again.
      EXPECT_EQ(has_rollback ? "" : find_lost_admission(calls), "");
      for (const ApiCall& call : calls) {
        if (call.start < SearchCluster::fault_end + healing_duration) continue;
        EXPECT_FALSE(call.answer->is_stale() || call.answer->is_host_silent());
      }
    }
  }

  void check_identifiers() const {
    const std::vector<std::uint32_t>& users = workload->get_created_users();
    EXPECT_GT(users.size(), 3);
    EXPECT_EQ(std::set(users.begin(), users.end()).size(), users.size());
  }

  const registry::CustomerTable& get_table(NodeAddress member) const {
    return dynamic_cast<registry::RegistryNode&>(*cluster->find_node(member)).get_table();
  }

  /// Returns the entries that serve each user. Expects that each leader plans and charges those.
  std::multimap<UserId, LedgerEntry> list_served_entries(const customer::CustomerRows& rows) const {
    std::multimap<UserId, LedgerEntry> entries;
    for (std::size_t index = 0; index < get_network().regions.size(); ++index) {
      const Node& leader =
          *cluster->find_node(cluster->find_leader(to_id<RegionId>(index)).value());
      const LeaderAudit audit = audit_leader(leader).value();
      for (const LedgerRecord& row : audit.rows) {
        if (!cluster->get_deployment().world.is_external(row.user)) continue;
        if (row.in_ledger)
          entries.emplace(row.user, *get_replica_ledger(leader).find_entry(row.user));
        EXPECT_TRUE((row.in_ledger && row.in_planner && row.in_forecast) ||
                    !rows.contains(row.user))
            << "user " << to_index(row.user) << " in region " << index << ": " << row.in_ledger
            << row.in_planner << row.in_forecast;
      }
    }
    return entries;
  }

  void check_customer(const wire::Customer& row,
                      const std::multimap<UserId, LedgerEntry>& entries) const {
    SCOPED_TRACE(testing::Message()
                 << "user " << row.user() << " in phase " << row.phase() << " of generation "
                 << row.generation() << ", region " << row.region() << ", at "
                 << row.position().lat_deg() << ", " << row.position().lon_deg() << ", minimum "
                 << row.desired_terms().min_rate_bps() << ", requested "
                 << row.requested_terms().min_rate_bps());
    const auto user = to_id<UserId>(row.user());
    const bool is_covered = row.position().lat_deg() < 10;
    const std::uint32_t min_rate_bps = row.desired_terms().min_rate_bps();
    EXPECT_NE(row.phase(), wire::Customer::RELEASING);
    if (row.requests_admission() && (!is_covered || min_rate_bps > 1'000'000)) {
      // A request without a signal waits, and so does the repair of a ledger that went back.
      EXPECT_LE(entries.count(user), is_covered || !has_rollback ? 1 : 2);
      return;
    }
    ASSERT_EQ(row.phase() == wire::Customer::ADMITTED, row.requests_admission());
    ASSERT_EQ(entries.count(user), row.requests_admission() ? 1 : 0);
    const wire::UserSnapshot snapshot = cluster->read_live_state(user);
    EXPECT_EQ(snapshot.revision(), row.revision());
    EXPECT_EQ(snapshot.links().empty(), !row.requests_admission());
    if (!row.requests_admission()) return;
    EXPECT_EQ(entries.find(user)->second.terms.min_rate_bps, min_rate_bps);
    EXPECT_EQ(snapshot.state(), "admitted");
    if (snapshot.demand_bps() == 0) return;
    EXPECT_TRUE(std::ranges::any_of(snapshot.links(), &wire::LinkSnapshot::has_expiry_us));
  }

  void check_generated_users() const {
    std::multiset<UserId> ledger_users;
    for (std::size_t index = 0; index < get_network().regions.size(); ++index) {
      const NodeAddress leader = cluster->find_leader(to_id<RegionId>(index)).value();
      const LeaderAudit audit = audit_leader(*cluster->find_node(leader)).value();
      for (const LedgerRecord& row : audit.rows) {
        if (row.in_ledger) ledger_users.insert(row.user);
      }
    }
    for (std::uint32_t index = 0; !cluster->get_deployment().world.is_external(UserId{index});
         ++index) {
      const std::string state = cluster->read_live_state(UserId{index}).state();
      EXPECT_EQ(ledger_users.count(UserId{index}), state == "admitted" || state == "suspended")
          << "generated user " << index << " is " << state;
    }
  }

  /// Expects that only the assigned instance of each customer host serves.
  void check_assignments() const {
    const registry::CustomerTable& table = get_table(cluster->find_leader(std::nullopt).value());
    for (std::uint32_t index = get_network().get_first_customer_host();
         index < get_network().get_terminal_host_count(); ++index) {
      const auto host = to_id<TerminalHostId>(index);
      EXPECT_THAT(cluster->list_serving_instances(host),
                  testing::ElementsAre(get_assigned_address(host, table.get_assignment(host))));
    }
  }

  /// `allows_users_without_row` is for a registry that has lost committed changes.
  void check_final_state(bool allows_users_without_row = false) const {
    ASSERT_THAT(cluster->list_node_failures(), IsEmpty());
    check_identifiers();
    EXPECT_EQ(uncharged_minimum, "");
    EXPECT_EQ(find_charge_difference(*cluster), "");
    check_assignments();
    // Nothing releases a generated user again that a restored ledger has regained.
    if (!has_rollback) check_generated_users();
    const registry::CustomerTable& table = get_table(cluster->find_leader(std::nullopt).value());
    const customer::CustomerRows& rows = table.get_rows();
    const auto entries = list_served_entries(rows);
    for (std::optional<UserId> user = rows.find_next_user(0, UINT32_MAX); user;
         user = rows.find_next_user(to_index(*user) + 1, UINT32_MAX)) {
      check_customer(*rows.find_row(*user), entries);
      for (const NodeAddress member : cluster->list_members(std::nullopt)) {
        const registry::CustomerTable& other = get_table(member);
        if (other.get_cursor().revision() != table.get_cursor().revision()) continue;
        EXPECT_EQ(other.get_rows().get_encoded_row(*user), rows.get_encoded_row(*user));
      }
    }
    for (const auto& [user, entry] : entries)
      EXPECT_TRUE(allows_users_without_row || rows.contains(user)) << "user " << to_index(user);
  }

  void check_machine_failures() {
    start_cluster(/*has_lossy_relay=*/false);
    const ServiceProbe probe(*cluster);
    run_workload(1, 6, [this] { inject_machine_fault(); });
    check_histories();
    check_final_state();
    const Verdict verdict = cluster->check_promises();
    EXPECT_EQ(verdict.violation_count, 0) << verdict.text;
    EXPECT_LE(probe.find_longest_outage(epochs_without_quorum), 5s);
  }

  void check_registry_rollback() {
    start_cluster(random.draw_bernoulli(0.5));
    run_with_rollback(std::nullopt);
    check_final_state(/*allows_users_without_row=*/true);
  }

  Random random{static_cast<std::uint64_t>(GetParam())};
  std::optional<SearchCluster> cluster;
  std::optional<ApiWorkload> workload;
  std::optional<BookingWorkload> bookings;
  std::string uncharged_minimum;     ///< The first that was seen.
  HostEpochs epochs_without_quorum;  ///< Of the registry, which a takeover needs.
  bool has_backup = false;
  bool has_rollback = false;
};

TEST_P(RegistrySearchTest, SingleFaultsFailNoCallAndBreakNoPromise) {
  start_cluster(/*has_lossy_relay=*/false);
  run_workload(6, 8, [this] { inject_single_fault(); });
  check_histories();
  check_final_state();
  EXPECT_EQ(workload->get_failure_count(), 0);
  EXPECT_LT(workload->get_longest_change(), 2s);
  const Verdict verdict = cluster->check_promises();
  EXPECT_EQ(verdict.exit_status, ExitStatus::promises_kept) << verdict.text;
}

TEST_P(RegistrySearchTest, OverlappingFaultsKeepCallsLinearizable) {
  start_cluster(random.draw_bernoulli(0.7));
  run_workload(0.1, 3, [this] { inject_overlapping_fault(); });
  check_histories();
  check_final_state();
  const Verdict verdict = cluster->check_promises();
  const nlohmann::json violations = nlohmann::json::parse(verdict.report_json)["violations"];
  for (const char* kind : {"double_grant", "stale_term", "version_regression"})
    EXPECT_EQ(violations[kind], 0) << verdict.text;
}

TEST_P(RegistrySearchTest, FailedMachinesCustomersAreServedWithin5Seconds) {
  check_machine_failures();
}

TEST_P(RegistrySearchTest, HandoversCostAMinimumAtMost300Milliseconds) {
  start_cluster(/*has_lossy_relay=*/false);
  const ServiceProbe probe(*cluster);
  run_workload(1, 6, [this] {
    if (!cluster->is_healthy()) return;
    cluster->inject_fault({.action = FaultAction::drain, .duration = draw_duration(1, 6)},
                          draw_machine_nodes());
  });
  check_histories();
  check_final_state();
  const Verdict verdict = cluster->check_promises();
  EXPECT_EQ(verdict.exit_status, ExitStatus::promises_kept) << verdict.text;
  EXPECT_GT(probe.count_takeovers(), 0);
  EXPECT_LE(probe.find_longest_outage(), 300ms);
}

TEST_P(RegistrySearchTest, RestoredRegionConvergesToTheRows) {
  start_cluster(random.draw_bernoulli(0.5));
  run_with_rollback(to_id<RegionId>(random.draw_index(2)));
  check_histories();
  check_final_state();
}

TEST_P(RegistrySearchTest, RestoredRegistryReusesNoIdentifierAndConverges) {
  check_registry_rollback();
}

TEST_P(RegistrySearchTest, BookedRanksSurviveSingleFaultsAndTakeovers) {
  start_cluster(/*has_lossy_relay=*/false);
  bookings.emplace(*cluster, random);
  const bool fails_machines = random.draw_bernoulli(0.5);
  run_workload(6, 8, [&] { fails_machines ? inject_machine_fault() : inject_single_fault(); });
  EXPECT_THAT(bookings->list_problems(), IsEmpty());
  check_final_state();
  const Verdict verdict = cluster->check_promises();
  EXPECT_EQ(verdict.violation_count, 0) << verdict.text;
}

TEST_P(RegistrySearchTest, BookingsTakeEffectOnceUnderOverlappingFaults) {
  start_cluster(random.draw_bernoulli(0.7));
  bookings.emplace(*cluster, random);
  run_workload(0.1, 3, [this] { inject_overlapping_fault(); });
  EXPECT_THAT(bookings->list_problems(), IsEmpty());
  check_final_state();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RegistrySearchTest, list_search_seeds(),
                         testing::PrintToStringParamName());

/// In these seeds, a paused instance resumes with moves in its queue, and later serves again.
class QueuedMoveTest : public RegistrySearchTest {};

TEST_P(QueuedMoveTest, SupersededInstanceLowersNoRank) { check_machine_failures(); }

INSTANTIATE_TEST_SUITE_P(FormerFailures, QueuedMoveTest, testing::Values(7000000, 7000013, 7000105),
                         testing::PrintToStringParamName());

class UnrecordedReleaseTest : public RegistrySearchTest {};

TEST_P(UnrecordedReleaseTest, RefusalAfterATakeoverIsNoLostAdmission) { check_machine_failures(); }

INSTANTIATE_TEST_SUITE_P(FormerFailures, UnrecordedReleaseTest, testing::Values(7000227),
                         testing::PrintToStringParamName());

/// In this seed, a superseded instance that lacks a row is the first to poll a restored registry.
class LostAssignmentTest : public RegistrySearchTest {};

TEST_P(LostAssignmentTest, SupersededInstanceGetsNoCreation) { check_registry_rollback(); }

INSTANTIATE_TEST_SUITE_P(FormerFailures, LostAssignmentTest, testing::Values(7000112),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace skylease
