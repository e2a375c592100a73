#include <cmath>

#include "scheduler/planner_fixture.hpp"

namespace skylease::scheduler {
namespace {

using testing::DoubleNear;
using testing::ElementsAre;

constexpr std::uint32_t unit_rate_bps = get_unit_rate_bps(reference_cqi);
constexpr int unlimited_units = 3 * units_per_beam;
constexpr std::size_t node_count = 4;

/// Access nodes with one beam each, on which all users have `reference_cqi`.
class JointAllocatorTest : public testing::TestWithParam<std::string> {
 protected:
  JointAllocatorTest() {
    for (NodeLoad& node : nodes) node.connect(1);
    visible_epochs.fill(2000);
  }

  UserState make_user(std::uint32_t id, const std::vector<int>& linked_nodes,
                      int demand_units = unlimited_units) {
    UserState user{.id = to_id<UserId>(id), .demand_bps = demand_units * unit_rate_bps};
    for (const int node : linked_nodes) {
      user.links.push_back({to_id<AccessNodeId>(node)});
      nodes[node].adopt_lease({});
    }
    return user;
  }

  /// Adds users with one link and unlimited demand.
  void add_load(const std::array<int, node_count>& user_counts) {
    for (std::size_t node = 0; node < node_count; ++node) {
      for (int count = 0; count < user_counts[node]; ++count) {
        nodes[node].adopt_lease({.cqi = reference_cqi, .cap_units = units_per_beam});
      }
    }
  }

  /// Returns false if the allocator leaves the user to the general one.
  bool plan_user(UserState& user, SearchScope scope = SearchScope::linked_nodes) {
    std::vector<Candidate> candidates;
    for (std::size_t index = 0; index < node_count; ++index) {
      const auto node = to_id<AccessNodeId>(index);
      const PlannedLink* link = find_link(user.links, node);
      if (!link && scope == SearchScope::linked_nodes) continue;
      candidates.push_back({.node = node,
                            .cqi = reference_cqi,
                            .responsive = true,
                            .valid_epochs = 50,
                            .visible_epochs = visible_epochs[index],
                            .link = link});
    }
    const std::optional<JointAllocation> allocation = allocator.allocate_links(user, candidates);
    if (!allocation) return false;
    for (const PlannedLink& link : std::exchange(user.links, allocation->links)) {
      nodes[to_index(link.node)].release_lease(user.id, link.lease);
    }
    for (const PlannedLink& link : user.links) nodes[to_index(link.node)].adopt_lease(link.lease);
    allocator.record_split(user, *allocation);
    return true;
  }

  /// Returns the cap by access node, or -1 without a link.
  static std::vector<double> get_caps(const UserState& user) {
    std::vector<double> caps(node_count, -1);
    for (const PlannedLink& link : user.links) caps[to_index(link.node)] = link.lease.cap_units;
    return caps;
  }

  Tunables tunables;
  std::vector<NodeLoad> nodes = std::vector<NodeLoad>(node_count);
  std::array<int, node_count> visible_epochs{};
  JointAllocator allocator{tunables, get_policy(GetParam()), nodes};
};

TEST_P(JointAllocatorTest, GivesASplitUserTheSameTotalAsTheOthers) {
  add_load({1, 1, 0, 0});
  UserState user = make_user(0, {0, 1});
  ASSERT_TRUE(plan_user(user));
  EXPECT_THAT(get_caps(user), ElementsAre(3334, 3334, -1, -1));
}

TEST_P(JointAllocatorTest, MultipliesTheTotalByTheWeight) {
  add_load({1, 1, 0, 0});
  UserState user = make_user(0, {0, 1});
  user.terms.weight = 3;
  ASSERT_TRUE(plan_user(user));
  EXPECT_THAT(get_caps(user), ElementsAre(DoubleNear(6000, 1), DoubleNear(6000, 1), -1, -1));
  EXPECT_EQ(user.links[0].lease.weight, 3);
}

TEST_P(JointAllocatorTest, CountsTheRateOfAnotherUserOnItsOtherLinks) {
  UserState split_user = make_user(0, {0, 1});
  ASSERT_TRUE(plan_user(split_user));
  add_load({0, 0, 1, 0});
  UserState user = make_user(1, {1, 2});
  ASSERT_TRUE(plan_user(user));
  EXPECT_THAT(get_caps(user), ElementsAre(-1, units_per_beam, 0, -1));
  ASSERT_TRUE(plan_user(split_user));
  EXPECT_THAT(get_caps(split_user), ElementsAre(units_per_beam, 0, -1, -1));
  for (const NodeLoad& node : nodes) EXPECT_TRUE(node.get_beam(0).splits.empty());
}

TEST_P(JointAllocatorTest, TakesIdleUnitsFirstAndNoMoreThanTheDemand) {
  nodes[0].adopt_lease({.cqi = reference_cqi, .floor_units = 7000, .cap_units = 7000});
  add_load({0, 1, 0, 0});
  UserState user = make_user(0, {0, 1}, 4000);
  ASSERT_TRUE(plan_user(user));
  EXPECT_THAT(get_caps(user), ElementsAre(DoubleNear(3000, 1), DoubleNear(1000, 1), -1, -1));
}

TEST_P(JointAllocatorTest, ReleasesTheLeastUsefulLinkBeforeItAddsABetterOne) {
  add_load({1, 5, 1, 0});
  UserState user = make_user(0, {0, 1, 2});
  ASSERT_TRUE(plan_user(user, SearchScope::all_nodes));
  EXPECT_THAT(get_caps(user), ElementsAre(3334, -1, 3334, -1));
  ASSERT_TRUE(plan_user(user, SearchScope::all_nodes));
  EXPECT_THAT(get_caps(user), ElementsAre(0, -1, 0, units_per_beam));
}

TEST_P(JointAllocatorTest, ReplacesALinkOnlyByOneThatStaysInViewLongEnough) {
  add_load({140, 140, 140, 100});
  UserState user = make_user(0, {0, 1, 2});
  visible_epochs[3] = 100;
  ASSERT_TRUE(plan_user(user, SearchScope::all_nodes));
  EXPECT_EQ(user.links.size(), 3);
  visible_epochs[3] = 2000;
  ASSERT_TRUE(plan_user(user, SearchScope::all_nodes));
  EXPECT_EQ(user.links.size(), 2);
}

TEST_P(JointAllocatorTest, MovesTrafficToAHeldLinkForAGainThatIsNotWorthANewLink) {
  add_load({100, 105, 200, 200});
  UserState user = make_user(0, {0, 1, 2});
  ASSERT_TRUE(plan_user(user));
  EXPECT_THAT(get_caps(user), ElementsAre(units_per_beam, 0, 0, -1));
  add_load({10, 0, 0, 0});
  ASSERT_TRUE(plan_user(user));
  EXPECT_THAT(get_caps(user), ElementsAre(0, units_per_beam, 0, -1));
  UserState unlinked_user = make_user(1, {0, 2, 3});
  ASSERT_TRUE(plan_user(unlinked_user, SearchScope::all_nodes));
  EXPECT_THAT(get_caps(unlinked_user), ElementsAre(units_per_beam, -1, 0, 0));
}

TEST_P(JointAllocatorTest, DeclinesAUserThatGetsNoWholeUnit) {
  nodes[0].adopt_lease({0, reference_cqi, units_per_beam, units_per_beam});
  add_load({0, 2 * units_per_beam, 0, 0});
  UserState user = make_user(0, {0, 1});
  EXPECT_FALSE(plan_user(user));
}

INSTANTIATE_TEST_SUITE_P(Policies, JointAllocatorTest, testing::Values("joint", "marginal"));

class JointPlannerTest : public PlannerTest {};

TEST_P(JointPlannerTest, FillsTheBeamsInViewWithinTheLinkLimitWhileSatellitesSet) {
  constexpr std::uint32_t user_count = 8;
  constexpr std::uint32_t demand_bps = 3'000'000'000;
  for (std::uint32_t user = 0; user < user_count; ++user) add_user(user, 0, demand_bps);
  double visible_units = 0;
  double leased_units = 0;
  while (epoch < 4000) {
    run_epoch();
    for (std::uint32_t user = 0; user < user_count; ++user) {
      ASSERT_THAT(find_nodes(user).size(), testing::AnyOf(2, 3)) << "epoch " << epoch;
      ASSERT_GT(get_cap_rate_bps(make_report(user)), 0) << "epoch " << epoch;
    }
    for (const BeamPass& pass : coverage.get_view(make_report(0).tile, epoch).passes) {
      if (pass.start_epoch > epoch || pass.end_epoch <= epoch + max_handover_lead_epochs) continue;
      visible_units += units_per_beam;
      leased_units +=
          units_per_beam -
          planner->get_node(pass.access_node).get_beam(pass.beam).water.get_idle_units();
    }
  }
  EXPECT_GT(leased_units / visible_units, 0.97);
}

INSTANTIATE_TEST_SUITE_P(Policies, JointPlannerTest, testing::Values("joint", "marginal"));

}  // namespace
}  // namespace skylease::scheduler
