// Service records against the checker's account of the same simulated run. The seeds are those of
// registry_search_test.cpp.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "checker/measures/outages.hpp"
#include "checker/records/host_history.hpp"
#include "checker/records/recorded_run.hpp"
#include "customer/transitions.hpp"
#include "customer/wire_terms.hpp"
#include "registry/registry_node.hpp"
#include "registry/search_cluster.hpp"
#include "registry/search_seeds.hpp"
#include "support/temporary_directory.hpp"
#include "terminal_host/terminal_host.hpp"
#include "usage/usage_report.hpp"

namespace skylease {
namespace {

using checker::EpochSet;
using customer::OutageCause;

constexpr Time end_time = 32s;
constexpr const char* fades = R"(fades = [
  { start_s = 8.03, end_s = 12, loss_db = 6, area = { lat_deg = 0, lon_deg = 12, radius_km = 300 } },
  { start_s = 15, end_s = 16.5, blocked = true, area = { lat_deg = 0, lon_deg = 8, radius_km = 150 } },
]
)";

/// What the checker finds for one user.
struct ExpectedUsage {
  EpochSet guaranteed;
  EpochSet lost;
  std::vector<checker::Outage> outages;
};

double count_bytes(const auto& service_spans, const std::vector<checker::DemandSpan>& demands) {
  double byte_count = 0;
  for (const auto& service : service_spans) {
    for (const checker::DemandSpan& demand : demands) {
      const Epoch count = std::max<Epoch>(service.epochs.clip_to(demand.epochs).get_length(), 0);
      byte_count += to_seconds(count * epoch_duration) / 8 *
                    static_cast<double>(std::min(service.rate_bps, demand.rate_bps));
    }
  }
  return byte_count;
}

std::vector<Epoch> list_bounds(const EpochSet& epochs) {
  std::vector<Epoch> bounds;
  for (const auto [start, end] : epochs) bounds.insert(bounds.end(), {start, end});
  return bounds;
}

class UsageSearchTest : public testing::TestWithParam<int> {
 protected:
  const Network& get_network() const { return cluster.get_deployment().network; }

  void send_change(const wire::TerminalChange& change) {
    wire::HostQuery query;
    *query.mutable_change_terminals()->add_changes() = change;
    for (const NodeAddress agent : cluster.list_nodes(Role::api_agent)) {
      if (!cluster.find_agent(agent)) continue;
      return cluster.call_node(agent, [&] {
        cluster.find_agent(agent)->handle_query(query, [&, change](const wire::HostAnswer& answer) {
          if (change.has_creation()) users.push_back(answer.results(0).snapshots().at(0).user());
        });
      });
    }
  }

  void draw_terms(wire::TerminalChange& change) {
    ServiceTerms terms;
    terms.max_links = 1 + random.draw_index(max_links_per_user);
    ContractRates rates;
    rates.min_downlink_bps = 128'000 * random.draw_index(5);
    rates.min_uplink_bps = 100'000 * random.draw_index(3);
    terms.set_rates(rates, default_uplink_ratio);
    *change.mutable_requested_terms() = customer::to_wire_terms(terms);
  }

  void draw_position(wire::TerminalChange& change) {
    change.mutable_position()->set_lat_deg(random.draw_uniform(-1, 1));
    change.mutable_position()->set_lon_deg(random.draw_bernoulli(near_fade_share)
                                               ? random.draw_uniform(6, 14)
                                               : random.draw_uniform(-180, 180));
  }

  void create_customers() {
    cluster.run_until(1500ms);
    for (int index = 0; index < customer_count; ++index) {
      wire::TerminalChange change;
      wire::UserInterval& population = *change.mutable_creation()->add_populations();
      population.set_first_user(get_network().user_count);
      population.set_end_user(get_network().get_end_user());
      draw_position(change);
      draw_terms(change);
      change.set_demand_bps(random.draw_index(3'000'000));
      if (index % 4 > 0) change.set_uplink_demand_bps(random.draw_index(1'000'000));
      send_change(change);
    }
    while (cluster.get_time() < 4s) {
      cluster.run_until(cluster.get_time() + epoch_duration);
      observe_step();
    }
    ASSERT_EQ(users.size(), customer_count);
  }

  virtual void change_customer() {
    wire::TerminalChange change;
    change.set_user(users[random.draw_index(users.size())]);
    const std::uint64_t choice = random.draw_index(10);
    if (choice < 2) change.set_uplink_demand_bps(random.draw_index(1'000'000));
    if (choice >= 2 && choice < 6) change.set_demand_bps(random.draw_index(3'000'000));
    if (choice == 6) draw_position(change);
    if (choice == 7) change.set_releases_admission(true);
    if (choice > 7) draw_terms(change);
    if (choice >= 6) change_epochs[change.user()].push_back(get_epoch(cluster.get_time()));
    send_change(change);
  }

  void collect_changes() {
    for (const NodeAddress node : cluster.list_nodes(Role::registry)) {
      auto* const replica = dynamic_cast<registry::RegistryNode*>(cluster.find_node(node));
      if (!replica || cluster.is_paused(node)) continue;
      wire::UsageQuery query;
      query.set_stored_batch_number(batch_numbers[node]);
      wire::UsageBatch batch;
      batch.ParseFromString(replica->read_usage(query.SerializeAsString()));
      batch_numbers[node] = batch.number();
      if (!batch.records().empty())
        store.add_records(to_filter_key(node), {batch.records().begin(), batch.records().end()});
    }
  }

  /// Does what the launchers do.
  void collect_records(bool is_final) {
    collect_changes();
    for (const NodeAddress node : cluster.list_nodes(Role::terminal_host)) {
      auto* const host = dynamic_cast<TerminalHost*>(cluster.find_node(node));
      if (!host || cluster.is_paused(node)) continue;
      wire::UsageQuery usage_query;
      usage_query.set_stored_batch_number(batch_numbers[node]);
      usage_query.set_is_final(is_final);
      wire::HostQuery query;
      query.set_read_usage(usage_query.SerializeAsString());
      wire::UsageBatch batch;
      cluster.call_node(node, [&] {
        host->handle_query(query,
                           [&](const auto& answer) { batch.ParseFromString(answer.usage()); });
      });
      // A launcher can fail to store a batch.
      if (!is_final && random.draw_bernoulli(0.1)) continue;
      batch_numbers[node] = batch.number();
      if (batch.has_customers() && stop_epochs.contains(node)) {
        wire::UsageRecord& downtime = *batch.add_records();
        downtime.set_kind(wire::UsageRecord::DOWNTIME);
        downtime.set_subject(to_index(get_host_id(node)));
        downtime.set_assignment(get_instance_index(node));
        downtime.set_end_epoch(batch.process_start_epoch());
        downtime.set_start_epoch(
            stop_epochs.extract(node).mapped().value_or(-downtime.end_epoch()));
      }
      if (batch.records().empty()) continue;
      store.add_records(node.index, {batch.records().begin(), batch.records().end()});
    }
  }

  /// Is called after each step of the simulation.
  virtual void observe_step() {}

  void run_workload(Duration fault_interval, const std::function<void()>& inject_fault) {
    create_customers();
    Time fault_time = cluster.get_time();
    Time collection_time = cluster.get_time();
    while (cluster.get_time() < end_time) {
      const Time now = cluster.get_time();
      if (now < SearchCluster::fault_end) change_customer();
      if (now >= fault_time && now < SearchCluster::fault_end) {
        inject_fault();
        fault_time = now + fault_interval;
      }
      if (now >= collection_time) {
        collect_records(/*is_final=*/false);
        collection_time = now + 1s;
      }
      cluster.run_until(std::min(end_time, now + from_seconds(random.draw_uniform(0.02, 0.15))));
      observe_step();
    }
    // The first can repeat a batch.
    for (int count = 0; count < 2; ++count) collect_records(/*is_final=*/true);
    cluster.check_promises();
  }

  FaultSpec draw_outage(double min_duration_s) {
    constexpr std::array actions{FaultAction::kill, FaultAction::pause, FaultAction::cut};
    return {.action = actions[random.draw_index(actions.size())],
            .duration = from_seconds(random.draw_uniform(min_duration_s, min_duration_s + 1))};
  }

  void inject_network_fault() {
    const auto user = to_id<UserId>(users[random.draw_index(users.size())]);
    const wire::UserSnapshot state = cluster.read_live_state(user);
    const std::optional<NodeAddress> leader = cluster.find_leader(RegionId{});
    NodeSet targets;
    if (!state.links().empty()) targets.insert({Role::access_node, state.links(0).access_node()});
    if (leader && random.draw_bernoulli(0.3)) targets.insert(*leader);
    cluster.inject_fault(draw_outage(0.5), targets);
  }

  NodeSet draw_machine_nodes() {
    return cluster.list_machine_nodes(
        random.draw_index(cluster.get_deployment().scenario.hosts.size()));
  }

  void compare_users(
      const std::function<void(const usage::TerminalUsage&, const ExpectedUsage&)>& compare) {
    World world = cluster.get_deployment().world;
    checker::add_external_users(cluster.get_history(), get_network(), world);
    const checker::RunContext context(cluster.get_deployment().scenario, get_network(), world,
                                      cluster.get_history());
    const customer::Calendar calendar{get_network().start};
    usage::UsageReader reader(store, {calendar, calendar.get_day(0),
                                      calendar.get_day(get_epoch(end_time)), get_epoch(end_time)});
    checker::Visibility visibility(context);
    for (const std::uint32_t index : users) {
      SCOPED_TRACE(testing::Message() << "user " << index);
      const auto user = to_id<UserId>(index);
      const TerminalHostId host = get_network().get_terminal_host(user);
      const checker::HostHistory history(context, host, {index, index + 1});
      checker::HostCursor cursor(history);
      const checker::UserTimeline timeline(context, visibility, user,
                                           cursor.read_user_records(user));
      ExpectedUsage expected{timeline.guaranteed, timeline.guaranteed - timeline.served,
                             find_outages(timeline, get_lost_minimum_epochs(timeline))};
      const usage::TerminalUsage usage = reader.read_terminal(user, host);
      expected_bytes += count_bytes(timeline.service, timeline.demand);
      expected_uplink_bytes += count_bytes(timeline.uplink_service, timeline.uplink_demand);
      recorded_uplink_bytes += static_cast<double>(usage.sum_days().uplink_bytes);
      recorded_bytes += static_cast<double>(usage.sum_days().downlink_bytes);
      compare(usage, expected);
    }
  }

  /// Returns the epochs in which two instances serve `user` although only one knows of a change of
  /// its position or terms. Their records can then be wrong for as long as a grant lasts.
  EpochSet find_ambiguous_epochs(UserId user) {
    EpochSet epochs;
    for (const auto& tenure : store.read_host_records(get_network().get_terminal_host(user))) {
      const Epoch start = tenure.end_epoch();
      for (const Epoch epoch : change_epochs[to_index(user)]) {
        if (tenure.assignment() > 0 && epoch >= start - 15 && epoch <= start + 2)
          epochs.add_span({start - 1, start + 3});
      }
    }
    return epochs;
  }

  /// An outage of only one side counts as one of length 0 on the other.
  void expect_agreement(const usage::TerminalUsage& usage, const ExpectedUsage& expected) {
    const EpochSet ambiguous = find_ambiguous_epochs(usage.user);
    EpochSet recorded;
    for (const usage::Outage& outage : usage.outages)
      recorded.add_span({outage.epochs.start, outage.epochs.end});
    EpochSet outages = recorded;
    outages |= expected.lost;
    for (const checker::EpochSpan outage : outages) {
      const Epoch error_epochs =
          std::abs((recorded & outage).get_length() - (expected.lost & outage).get_length());
      max_error_epochs = std::max(max_error_epochs, error_epochs);
      EXPECT_LE(error_epochs, 1 + (ambiguous & outage).get_length())
          << "in epochs " << outage.start << " to " << outage.end << "; the minimum is owed in "
          << testing::PrintToString(list_bounds(expected.guaranteed));
    }
    const usage::UsageTotals totals = usage.sum_days();
    EXPECT_EQ(totals.unknown_epochs, 0);
    EXPECT_NEAR(totals.served_epochs + totals.count_lost_epochs(), expected.guaranteed.get_length(),
                list_bounds(expected.guaranteed).size() + 1 + ambiguous.get_length());
  }

  void expect_equal_bytes() const {
    EXPECT_NEAR(recorded_bytes, expected_bytes, 0.001 * expected_bytes);
    EXPECT_NEAR(recorded_uplink_bytes, expected_uplink_bytes, 0.001 * expected_uplink_bytes);
    EXPECT_GT(expected_uplink_bytes, 0);
  }

  int customer_count = 96;
  double near_fade_share = 0.1;  ///< These customers are all under one satellite.
  Random random{static_cast<std::uint64_t>(GetParam())};
  SearchCluster cluster{random, /*has_lossy_relay=*/false, fades};
  TemporaryDirectory directory;
  usage::UsageStore store{directory.get_path() / "records"};
  std::vector<std::uint32_t> users;
  std::map<std::uint32_t, std::vector<Epoch>> change_epochs;  ///< By user.
  std::map<NodeAddress, std::uint64_t> batch_numbers;
  /// Of the killed instances. The launcher of a replaced machine does not know the epoch.
  std::map<NodeAddress, std::optional<Epoch>> stop_epochs;
  Epoch max_error_epochs = 0;  ///< Of one outage.
  double expected_bytes = 0;
  double recorded_bytes = 0;
  double expected_uplink_bytes = 0;
  double recorded_uplink_bytes = 0;
};

TEST_P(UsageSearchTest, RecordsAgreeWithTheCheckerUnderNetworkFaults) {
  run_workload(3s, [this] { inject_network_fault(); });
  std::map<checker::OutageCause, std::set<OutageCause>> causes;
  compare_users([&](const usage::TerminalUsage& usage, const ExpectedUsage& expected) {
    expect_agreement(usage, expected);
    for (const checker::Outage& outage : expected.outages) {
      for (const auto& [epochs, cause, membership_index] : usage.outages) {
        if (outage.epochs.clip_to({epochs.start, epochs.end}).get_length() > 1)
          causes[outage.cause].insert(cause);
      }
    }
  });
  expect_equal_bytes();
  EXPECT_THAT(causes[checker::OutageCause::access_node_failure],
              testing::IsSubsetOf({OutageCause::access_node_failure}));
  EXPECT_THAT(causes[checker::OutageCause::gateway_loss],
              testing::IsSubsetOf({OutageCause::gateway_loss}));
  EXPECT_THAT(causes[checker::OutageCause::fade], testing::IsSubsetOf({OutageCause::fade}));
  EXPECT_FALSE(causes.empty());
  RecordProperty("uplink_error", std::to_string(recorded_uplink_bytes / expected_uplink_bytes - 1));
  RecordProperty("byte_error", std::to_string(recorded_bytes / expected_bytes - 1));
}

TEST_P(UsageSearchTest, RecordsAgreeWithTheCheckerAcrossPlannedTakeovers) {
  run_workload(7s, [this] {
    cluster.inject_fault({.action = FaultAction::drain, .duration = 2s}, draw_machine_nodes());
  });
  compare_users(
      [this](const auto& usage, const auto& expected) { expect_agreement(usage, expected); });
  expect_equal_bytes();
}

TEST_P(UsageSearchTest, FailedInstanceNeitherAddsServiceNorHidesAnOutage) {
  run_workload(11s, [this] {
    const auto user = to_id<UserId>(users[random.draw_index(users.size())]);
    const auto instances = cluster.list_serving_instances(get_network().get_terminal_host(user));
    cluster.inject_fault(draw_outage(4), {instances.begin(), instances.end()});
  });
  Epoch downtime_epochs = 0;
  compare_users([&](const usage::TerminalUsage& usage, const ExpectedUsage& expected) {
    const usage::UsageTotals totals = usage.sum_days();
    EXPECT_LE(totals.served_epochs + totals.count_lost_epochs() + totals.unknown_epochs,
              get_epoch(end_time - 1500ms));
    // Each of the two failures costs a takeover, and the records that were not collected.
    EXPECT_LE(totals.unknown_epochs, 2 * get_epoch(6s));
    for (const usage::Outage& outage : usage.outages)
      EXPECT_LE(outage.epochs.end - outage.epochs.start, 40);
    EXPECT_GE(totals.served_epochs, expected.guaranteed.get_length() - 150);
    downtime_epochs += totals.lost_epochs[to_index(OutageCause::platform_down)];
  });
  EXPECT_GT(downtime_epochs, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, UsageSearchTest, list_search_seeds());

/// Sells terminals too, and reads what was owed to each fleet from the registry's rows.
class UsageOfFleetsTest : public UsageSearchTest {
 protected:
  struct OwedTime {
    std::map<std::string, Epoch> epochs;  ///< By fleet.
    std::optional<std::string> fleet;     ///< Absent while no minimum is owed.
    EpochSet all_epochs;
    Epoch tolerance_epochs = 0;
  };

  void change_customer() override {
    UsageSearchTest::change_customer();
    if (!random.draw_bernoulli(0.3)) return;
    wire::TerminalChange change;
    change.set_user(users[random.draw_index(users.size())]);
    change.set_fleet(fleets[random.draw_index(fleets.size())]);
    send_change(change);
  }

  /// Adds the time since the last call, by the replica that has applied the most.
  void observe_step() override {
    const registry::CustomerTable* table = nullptr;
    for (const NodeAddress node : cluster.list_nodes(Role::registry)) {
      const auto* const replica = dynamic_cast<registry::RegistryNode*>(cluster.find_node(node));
      if (!replica || replica->get_table().get_cursor().revision() < revision) continue;
      table = &replica->get_table();
      revision = table->get_cursor().revision();
    }
    const Epoch epoch = get_epoch(cluster.get_time());
    for (const std::uint32_t user : users) {
      OwedTime& owed = owed_times[user];
      if (owed.fleet) owed.epochs[*owed.fleet] += epoch - sample_epoch;
      if (owed.fleet && sample_epoch < epoch) owed.all_epochs.add_span({sample_epoch, epoch});
      const auto row = table ? table->get_rows().find_row(to_id<UserId>(user)) : std::nullopt;
      if (!row) continue;
      const bool is_pending = customer::has_request_in_flight(*row);
      const bool is_owed = customer::is_admitted(*row) &&
                           row->decision().terms().min_rate_bps() > 0 &&
                           (!is_pending || row->requested_terms().min_rate_bps() > 0);
      const auto fleet = is_owed ? std::optional(row->fleet()) : std::nullopt;
      // The terminal and the registry learn of a decision at different times.
      if (is_pending && !is_owed) owed.tolerance_epochs += epoch - sample_epoch;
      if (std::exchange(owed.fleet, fleet) != fleet) owed.tolerance_epochs += max_delay_epochs;
    }
    sample_epoch = epoch;
  }

  /// Fails one customer host with all its instances, or a whole machine.
  void inject_host_fault() {
    const std::uint64_t choice = random.draw_index(5);
    NodeSet nodes = draw_machine_nodes();
    if (choice < 2) {
      const TerminalHostId host =
          get_network().get_terminal_host(to_id<UserId>(users[random.draw_index(users.size())]));
      nodes.clear();
      for (std::uint32_t index = 0; index < get_network().get_instance_count(host); ++index)
        nodes.insert(get_instance_address(host, index));
    }
    const FaultAction action = choice < 3    ? FaultAction::kill
                               : choice == 3 ? FaultAction::cut
                                             : FaultAction::drain;
    cluster.inject_fault({.action = action, .duration = 6s}, nodes);
    replaces_disks = choice == 0;
  }

  static Epoch count_owed_epochs(const usage::UsageTotals& totals) {
    return totals.served_epochs + totals.count_lost_epochs() + totals.unknown_epochs;
  }

  /// Between a commit and its effect on a host, with the interval of the samples.
  static constexpr Epoch max_delay_epochs = 8;
  const std::vector<std::string> fleets = {"", "first", "second"};
  std::map<std::uint32_t, OwedTime> owed_times;
  std::uint64_t revision = 0;
  Epoch sample_epoch = 0;
  bool replaces_disks = false;  ///< Of the terminal hosts that the last fault kills.
};

TEST_P(UsageOfFleetsTest, EachFleetHasTheTimeThatItWasOwed) {
  cluster.add_kill_observer([this](NodeAddress node) {
    if (node.role != Role::terminal_host) return;
    stop_epochs[node] =
        replaces_disks ? std::nullopt : std::optional(get_epoch(cluster.get_time()));
    if (replaces_disks) cluster.replace_disks(node);
  });
  run_workload(9s, [this] { inject_host_fault(); });
  const customer::Calendar calendar{get_network().start};
  compare_users([&](const usage::TerminalUsage& usage, const ExpectedUsage& expected) {
    OwedTime& owed = owed_times.at(to_index(usage.user));
    std::map<std::string, usage::UsageTotals> totals;
    for (const usage::Membership& membership : usage.memberships)
      totals[membership.fleet].add_totals(usage::sum_totals(membership.days));
    for (const std::string& fleet : fleets) {
      EXPECT_NEAR(count_owed_epochs(totals[fleet]), owed.epochs[fleet], owed.tolerance_epochs)
          << "in the fleet \"" << fleet << '"';
      if (fleet.empty()) continue;
      usage::UsageReader reader(
          store, {calendar, calendar.get_day(0), calendar.get_day(0), get_epoch(end_time), fleet});
      EXPECT_EQ(
          reader.read_terminal(usage.user, get_network().get_terminal_host(usage.user)).sum_days(),
          totals[fleet]);
    }
    // Each of the three faults loses at most 4 s of records, and 3 s of a replaced host's uptime.
    const Epoch unknown_epochs = usage.sum_days().unknown_epochs;
    EXPECT_LE(unknown_epochs, 3 * get_epoch(7s));
    EpochSet recorded;
    for (const usage::Outage& outage : usage.outages)
      recorded.add_span({outage.epochs.start, outage.epochs.end});
    const Epoch tolerance_epochs = std::ssize(usage.outages) + std::ssize(expected.outages) +
                                   find_ambiguous_epochs(usage.user).get_length();
    EXPECT_LE((recorded & (expected.guaranteed - expected.lost)).get_length(), tolerance_epochs);
    // For the checker, a minimum lasts until its terminal learns of the end.
    EXPECT_LE(((expected.lost & owed.all_epochs) - recorded).get_length(),
              unknown_epochs + tolerance_epochs + owed.tolerance_epochs)
        << "the checker has the outages " << testing::PrintToString(list_bounds(expected.lost))
        << ", and the records have " << testing::PrintToString(list_bounds(recorded));
  });
  EXPECT_LE(recorded_bytes, 1.01 * expected_bytes);
}

INSTANTIATE_TEST_SUITE_P(Seeds, UsageOfFleetsTest, list_search_seeds());

class UsageOfManyCustomersTest : public UsageSearchTest {};

// Settling all accounts in turn takes 10 s here.
TEST_P(UsageOfManyCustomersTest, RecordsAreCompleteFiveSecondsAfterADeletion) {
  customer_count = 2000;
  create_customers();
  cluster.run_until(6s);
  users.resize(100);
  for (const std::uint32_t user : users) {
    wire::TerminalChange change;
    change.set_user(user);
    change.set_deletes_terminal(true);
    send_change(change);
  }
  cluster.run_until(11s);
  const auto collect_bytes = [this](bool is_final) {
    for (int count = 0; count < 10; ++count) collect_records(is_final);
    const customer::Calendar calendar{get_network().start};
    usage::UsageReader reader(store,
                              {calendar, calendar.get_day(0), calendar.get_day(0), get_epoch(11s)});
    std::uint64_t byte_count = 0;
    for (const std::uint32_t index : users) {
      const auto user = to_id<UserId>(index);
      const TerminalHostId host = get_network().get_terminal_host(user);
      byte_count += reader.read_terminal(user, host).sum_days().downlink_bytes;
    }
    return byte_count;
  };
  const std::uint64_t byte_count = collect_bytes(/*is_final=*/false);
  EXPECT_GT(byte_count, 0);
  EXPECT_EQ(byte_count, collect_bytes(/*is_final=*/true));
}

INSTANTIATE_TEST_SUITE_P(Seeds, UsageOfManyCustomersTest, testing::Values(0));

class UsageOfRestartedRegistryTest : public UsageSearchTest {};

// The scenario's small logs are compacted before the first collection.
TEST_P(UsageOfRestartedRegistryTest, UncollectedChangesSurviveInSnapshots) {
  create_customers();
  const std::vector<NodeAddress> replicas = cluster.list_nodes(Role::registry);
  cluster.inject_fault({.action = FaultAction::kill, .duration = 1s},
                       {replicas.begin(), replicas.end()});
  cluster.run_until(8s);
  collect_changes();
  const auto& rows = dynamic_cast<registry::RegistryNode&>(*cluster.find_node(replicas.front()))
                         .get_table()
                         .get_rows();
  int minimum_count = 0;
  for (const std::uint32_t index : users) {
    const auto user = to_id<UserId>(index);
    const wire::Customer row = rows.find_row(user).value();
    const bool is_owed = customer::is_admitted(row) && row.decision().terms().min_rate_bps() > 0;
    EXPECT_EQ(store.read_changes(user, 0, get_epoch(8s)).size(), is_owed) << "user " << index;
    minimum_count += is_owed;
  }
  EXPECT_GT(minimum_count, customer_count / 2);
}

INSTANTIATE_TEST_SUITE_P(Seeds, UsageOfRestartedRegistryTest, testing::Values(0));

class UsageOfKilledInstanceTest : public UsageSearchTest {};

TEST_P(UsageOfKilledInstanceTest, DowntimeStartsNoEarlierThanTheKill) {
  customer_count = 8;
  create_customers();
  const TerminalHostId host = get_network().get_terminal_host(to_id<UserId>(users.front()));
  // These fall at different offsets from the instances' polls.
  for (const Time kill_time : {4530ms, 8530ms, 12'630ms, 16'730ms}) {
    cluster.run_until(kill_time);
    const auto instances = cluster.list_serving_instances(host);
    cluster.inject_fault({.action = FaultAction::kill, .duration = 2500ms},
                         {instances.begin(), instances.end()});
    cluster.run_until(kill_time + 2400ms);
    for (int count = 0; count < 2; ++count) collect_records(/*is_final=*/true);
    usage::Records tenures = store.read_host_records(host);
    std::erase_if(tenures,
                  [](const auto& record) { return record.kind() != wire::UsageRecord::TENURE; });
    ASSERT_FALSE(tenures.empty());
    const Epoch start_epoch =
        std::ranges::max(tenures, {}, &wire::UsageRecord::assignment).start_epoch();
    EXPECT_THAT(start_epoch - get_epoch(kill_time), testing::AnyOf(0, 1, 2));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, UsageOfKilledInstanceTest, testing::Values(3));

class UsageUnderOneSatelliteTest : public UsageSearchTest {};

// Each fault hits most customers, and can count one epoch too many. See journal/service-records.md.
TEST_P(UsageUnderOneSatelliteTest, KnownIssueBytesExceedTheTolerance) {
  customer_count = 24;
  near_fade_share = 1;
  run_workload(3s, [this] { inject_network_fault(); });
  compare_users(
      [this](const auto& usage, const auto& expected) { expect_agreement(usage, expected); });
  const double error = std::abs(recorded_bytes / expected_bytes - 1);
  EXPECT_LE(error, 0.01);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(error, 0.001), "error");
}

INSTANTIATE_TEST_SUITE_P(Seeds, UsageUnderOneSatelliteTest, testing::Values(1));

class UsageAcrossTakeoversTest : public UsageSearchTest {
 protected:
  void compare_records_across_drains() {
    run_workload(7s, [this] {
      cluster.inject_fault({.action = FaultAction::drain, .duration = 2s}, draw_machine_nodes());
    });
    compare_users(
        [this](const auto& usage, const auto& expected) { expect_agreement(usage, expected); });
  }
};

TEST_P(UsageAcrossTakeoversTest, RecordsAgreeOutsideAmbiguousEpochs) {
  compare_records_across_drains();
}

/// An expected failure, which known_issues/test_stored_failures.py runs.
TEST_P(UsageAcrossTakeoversTest, DISABLED_OutagesAreMisplacedByAtMostOneEpoch) {
  compare_records_across_drains();
  EXPECT_LE(max_error_epochs, 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, UsageAcrossTakeoversTest, testing::Values(0, 5));

/// Has so many moves that some coincide with a takeover. See `find_ambiguous_epochs`.
class UsageBeforeATakeoverTest : public UsageAcrossTakeoversTest {
 protected:
  void change_customer() override {
    for (int count = 0; count < 10; ++count) {
      wire::TerminalChange change;
      change.set_user(users[random.draw_index(users.size())]);
      draw_position(change);
      change_epochs[change.user()].push_back(get_epoch(cluster.get_time()));
      send_change(change);
    }
  }
};

TEST_P(UsageBeforeATakeoverTest, KnownIssueChangeMisplacesSeveralEpochs) {
  compare_records_across_drains();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(max_error_epochs, 1), "max_error_epochs");
}

INSTANTIATE_TEST_SUITE_P(Seeds, UsageBeforeATakeoverTest, testing::Values(5));

}  // namespace
}  // namespace skylease
