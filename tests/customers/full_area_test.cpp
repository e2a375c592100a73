// Customers move, change their terms, release and return between full and open areas of several
// regions, during splits and crashes. Afterwards, ledgers, planners and forecasts must agree with
// the terminals. SKYLEASE_FULL_AREA_SEEDS sets the number of runs.
#include <fmt/format.h>

#include <set>

#include "customers/customer_cluster.hpp"

namespace skylease {
namespace {

/// No two share a beam. Each of the first two regions has one area of each kind.
constexpr std::array<LatLon, 4> areas{{{0, 0}, {0, 20}, {0, -12}, {0, 32}}};
constexpr std::size_t full_area_count = 2;
constexpr std::uint32_t large_rate_bps = 8'000'000;
constexpr std::uint32_t small_rate_bps = 1'000'000;
constexpr std::array<std::uint32_t, 4> min_rates_bps{0, 64'000, large_rate_bps, large_rate_bps};
constexpr std::size_t roamer_count = 32;
constexpr Time fault_start = 10s;
constexpr Time fault_end = 40s;
/// In minimums of `large_rate_bps`, of which an area holds about 55. The count depends on the order
/// of earlier requests, by up to 3 without any fault.
constexpr int capacity_tolerance = 4;

Deployment make_split_deployment(Random& random) {
  std::string toml = R"(
shells = [{ satellites = 48, planes = 1, phasing = 0, inclination_deg = 1 }]
gateways = [{ lat_deg = 0, lon_deg = 9 }, { lat_deg = 4, lon_deg = 22 }, { lat_deg = -4, lon_deg = -2 }]
run = { duration_s = 100 }
scheduler = { region_user_count = 20 }
)";
  for (const LatLon& area : areas) {
    toml += fmt::format(
        "[[populations]]\ncount = 10\narrival_s = [0, 1]\n"
        "area = {{ lat_deg = 0, lon_deg = {}, radius_km = 1 }}\n",
        area.lon_deg);
  }
  double split_s = to_seconds(fault_start);
  for (const int region : {0, 1}) {
    split_s += random.draw_uniform(0, to_seconds(fault_end - fault_start) / 2);
    if (random.draw_bernoulli(0.5))
      toml += fmt::format("[[changes]]\nat_s = {:.3f}\naction = \"split\"\nregion = {}\n", split_s,
                          region);
  }
  Scenario scenario = parse_scenario(toml);
  set_customer_host_count(scenario, 1);
  return Deployment(std::move(scenario));
}

bool is_admitted(const wire::UserSnapshot& snapshot) {
  return snapshot.state() == "admitted" || snapshot.state() == "suspended";
}

wire::UserSnapshot wait_for_answer(CustomerCluster& cluster, std::uint32_t user) {
  const Time deadline = cluster.cluster.get_time() + 5s;
  while (cluster.get_terminal(user).state() == "requesting" &&
         cluster.cluster.get_time() < deadline)
    cluster.run_for(100ms);
  return cluster.get_terminal(user);
}

/// Requests minimums in `area` until one is refused. Returns the admitted terminals.
std::vector<std::uint32_t> fill_area(CustomerCluster& cluster, const LatLon& area,
                                     std::uint32_t rate_bps) {
  constexpr std::size_t batch_size = 16;
  std::vector<std::uint32_t> admitted_users;
  for (bool has_refusal = false; !has_refusal;) {
    std::array<std::uint32_t, batch_size> users{};
    for (std::uint32_t& user : users)
      user = cluster.create_terminal(area, {CustomerCluster::make_request(rate_bps)});
    for (const std::uint32_t user : users) {
      const wire::UserSnapshot snapshot = wait_for_answer(cluster, user);
      if (is_admitted(snapshot)) {
        admitted_users.push_back(user);
        continue;
      }
      EXPECT_EQ(snapshot.reason(), static_cast<std::uint32_t>(AdmissionReason::no_capacity));
      cluster.change_terminal(user, {CustomerCluster::make_deletion()});
      has_refusal = true;
    }
  }
  return admitted_users;
}

/// Returns the large minimums that each area admits. A refusal also depends on the present
/// positions of the satellites, so each area is filled at several times.
std::array<double, areas.size()> measure_headroom(CustomerCluster& cluster) {
  std::array<double, areas.size()> counts{};
  for (int round = 0; round < 3; ++round) {
    for (std::size_t index = 0; index < areas.size(); ++index)
      counts[index] += fill_area(cluster, areas[index], large_rate_bps).size();
    cluster.run_for(5s);
  }
  return counts;
}

struct Roamer {
  std::uint32_t user = 0;
  std::optional<std::size_t> area_index;  ///< Absent outside coverage.
  /// It has requested `large_rate_bps` in an open area since its release.
  bool may_have_large_rate = false;
  bool is_deleted = false;
};

class FullAreaTest : public testing::TestWithParam<int> {
 protected:
  using Commands = CustomerCluster::Commands;

  void add_roamer() {
    const std::size_t area_index = random.draw_index(areas.size());
    roamers.push_back({cluster.create_terminal(areas[area_index]), area_index});
  }

  void change_roamer(Roamer& roamer) {
    Commands commands;
    if (random.draw_bernoulli(0.5)) {
      roamer.area_index = random.draw_index(areas.size());
      if (random.draw_bernoulli(0.15)) roamer.area_index.reset();
      commands.push_back(CustomerCluster::make_move(
          roamer.area_index ? areas[*roamer.area_index] : CustomerCluster::uncovered));
    }
    if (random.draw_bernoulli(roamer.area_index ? 0.01 : 0.2)) {
      commands.push_back(CustomerCluster::make_deletion());
      roamer.is_deleted = true;
    } else if (random.draw_bernoulli(0.2)) {
      commands.push_back(CustomerCluster::make_release());
      roamer.may_have_large_rate = false;
    } else if (random.draw_bernoulli(0.5)) {
      commands.push_back(
          CustomerCluster::make_request(min_rates_bps[random.draw_index(min_rates_bps.size())]));
    }
    cluster.change_terminal(roamer.user, commands);
    // A refused terminal repeats its request wherever it is.
    roamer.may_have_large_rate |= roamer.area_index >= full_area_count;
  }

  void crash_random_nodes() {
    std::vector<NodeAddress> nodes = cluster.deployment.nodes;
    const std::uint64_t choice = random.draw_index(6);
    if (choice < 4) {
      std::erase_if(nodes, [&](NodeAddress node) {
        return node.role != Role::controller || !audit_leader(cluster.get_node(node)) ||
               random.draw_bernoulli(0.4);
      });
    } else if (choice < 5) {
      nodes = {cluster.customer_host};
    }
    cluster.restart_nodes(nodes);
  }

  void run_with_faults() {
    while (cluster.cluster.get_time() < fault_end) {
      const auto is_active = [](const Roamer& roamer) { return !roamer.is_deleted; };
      if (std::ranges::count_if(roamers, is_active) < std::ssize(roamers) &&
          random.draw_bernoulli(0.01))
        add_roamer();
      Roamer& roamer = roamers[random.draw_index(roamers.size())];
      while (!roamer.is_deleted && random.draw_bernoulli(0.5)) {
        change_roamer(roamer);
        cluster.run_for(from_seconds(random.draw_uniform(0, 0.1)));
      }
      if (random.draw_bernoulli(0.015)) crash_random_nodes();
      cluster.run_for(from_seconds(random.draw_uniform(0, 0.05)));
      record_overadmissions();
    }
  }

  void record_overadmissions() {
    for (const Roamer& roamer : roamers) {
      if (roamer.may_have_large_rate || roamer.is_deleted) continue;
      const wire::UserSnapshot snapshot = cluster.get_terminal(roamer.user);
      if (is_admitted(snapshot) && snapshot.terms().min_rate_bps() == large_rate_bps)
        overadmitted_users.insert(roamer.user);
    }
  }

  /// Returns the rows of all leaders by user.
  std::map<std::uint32_t, std::vector<LedgerRecord>> audit_leaders() const {
    std::map<std::uint32_t, std::vector<LedgerRecord>> rows;
    std::size_t leader_count = 0;
    for (const NodeAddress replica : cluster.list_nodes(Role::controller)) {
      const std::optional<LeaderAudit> audit = audit_leader(cluster.get_node(replica));
      if (!audit) continue;
      ++leader_count;
      for (const LedgerRecord& row : audit->rows) rows[to_index(row.user)].push_back(row);
    }
    EXPECT_EQ(leader_count, cluster.deployment.network.regions.size());
    return rows;
  }

  void check_terminal(std::uint32_t user, const std::vector<LedgerRecord>& rows) {
    const wire::UserSnapshot snapshot = cluster.get_terminal(user);
    SCOPED_TRACE(fmt::format("user {} is {} at lon_deg = {}", user, snapshot.state(),
                             snapshot.position().lon_deg()));
    EXPECT_NE(snapshot.state(), "requesting");
    EXPECT_FALSE(snapshot.is_changing());
    ASSERT_EQ(rows.size(), is_admitted(snapshot) ? 1 : 0);
    if (rows.empty()) return;
    const LatLon position{snapshot.position().lat_deg(), snapshot.position().lon_deg()};
    ASSERT_EQ(rows[0].region, cluster.get_region(position));
    ASSERT_TRUE(rows[0].in_ledger && rows[0].in_planner && rows[0].in_forecast);
    const LedgerEntry& entry = *cluster.find_entry(rows[0].region, user);
    EXPECT_EQ(entry.tile, get_tile(to_position(position)));
    EXPECT_EQ(entry.terms.min_rate_bps, snapshot.terms().min_rate_bps());
  }

  /// Gives each admitted roamer a terminal with the same position and minimum in `fresh_cluster`.
  void copy_roamers(CustomerCluster& fresh_cluster) {
    for (const Roamer& roamer : roamers) {
      const wire::UserSnapshot snapshot = cluster.get_terminal(roamer.user);
      if (!is_admitted(snapshot)) continue;
      fresh_cluster.create_terminal(
          areas[*roamer.area_index],
          {CustomerCluster::make_request(snapshot.terms().min_rate_bps())});
    }
    fresh_cluster.run_for(2s);
  }

  const std::uint64_t seed = GetParam();
  Random random{seed};
  CustomerCluster cluster{make_split_deployment(random), seed};
  std::vector<Roamer> roamers;
  /// The roamers that have had a large minimum that no open area admitted.
  std::set<std::uint32_t> overadmitted_users;
};

TEST_P(FullAreaTest, CrashesAndMovesNeitherCreateNorRemoveCapacity) {
  std::vector<std::uint32_t> residents;
  for (std::size_t index = 0; index < full_area_count; ++index) {
    // A roamer with little loss would fit in the room that large minimums leave.
    for (const std::uint32_t rate_bps : {large_rate_bps, small_rate_bps})
      std::ranges::copy(fill_area(cluster, areas[index], rate_bps), std::back_inserter(residents));
  }
  ASSERT_GT(residents.size(), full_area_count * roamer_count);
  while (roamers.size() < roamer_count) add_roamer();
  run_with_faults();

  // A leader cannot know the tile of a terminal outside coverage.
  for (Roamer& roamer : roamers) {
    if (roamer.is_deleted || roamer.area_index) continue;
    roamer.area_index = 0;
    cluster.change_terminal(roamer.user, {CustomerCluster::make_move(areas[0])});
  }
  cluster.run_for(20s);
  record_overadmissions();
  EXPECT_THAT(overadmitted_users, testing::IsEmpty());
  auto rows = audit_leaders();
  for (std::uint32_t user = residents.front(); user <= roamers.back().user; ++user) {
    // A refused terminal repeats its request.
    if (cluster.get_terminal(user).state() == "requesting") {
      wait_for_answer(cluster, user);
      rows = audit_leaders();
    }
    check_terminal(user, rows[user]);
  }

  for (const Roamer& roamer : roamers) {
    if (wait_for_answer(cluster, roamer.user).state() == "refused")
      cluster.change_terminal(roamer.user, {CustomerCluster::make_release()});
  }
  for (const std::uint32_t user : residents) {
    EXPECT_TRUE(is_admitted(cluster.get_terminal(user))) << "user " << user;
    cluster.change_terminal(user, {CustomerCluster::make_deletion()});
  }
  cluster.run_for(5s);
  Random same_random{seed};
  CustomerCluster fresh_cluster{make_split_deployment(same_random), seed};
  fresh_cluster.run_for(cluster.cluster.get_time() - fresh_cluster.cluster.get_time() - 2s);
  copy_roamers(fresh_cluster);
  EXPECT_THAT(measure_headroom(cluster), testing::Pointwise(testing::DoubleNear(capacity_tolerance),
                                                            measure_headroom(fresh_cluster)));
  for (const auto& process : cluster.cluster.get_processes())
    EXPECT_THAT(process->get_failures(), testing::IsEmpty());
}

int get_seed_count() {
  const char* const text = std::getenv("SKYLEASE_FULL_AREA_SEEDS");
  return text == nullptr ? 12 : std::stoi(text);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FullAreaTest, testing::Range(0, get_seed_count()));

}  // namespace
}  // namespace skylease
