#include <gmock/gmock.h>

#include <set>

#include "support/planner_driver.hpp"
#include "support/test_network.hpp"

namespace skylease::scheduler {
namespace {

/// About 200 satellites are in view of the only town.
class DenseSkyTest : public testing::Test {
 protected:
  DenseSkyTest() {
    planner.start_at(0);
    planner.begin_epoch(1);
    connect_needed_nodes(planner, network, [](AccessNodeId) { return std::vector<UserLease>(); });
  }

  /// Returns the satellites that have a lease afterwards.
  std::set<AccessNodeId> plan_users(std::uint32_t count, std::uint32_t min_rate_bps,
                                    std::uint32_t demand_bps) {
    for (std::uint32_t user = 0; user < count; ++user) {
      planner.add_user(make_report(user_count++, demand_bps), 1, {}, {min_rate_bps},
                       UserPhase::admitted);
    }
    const PassResult result = planner.run_pass([] { return false; });
    EXPECT_THAT(result.events, testing::IsEmpty());
    std::set<AccessNodeId> nodes;
    deliver_changes(planner, network, result.pass,
                    [&](AccessNodeId node, const LeaseChange&) { nodes.insert(node); });
    return nodes;
  }

  /// Reports `demand_bps` for the first `count` users. Returns the number of links that they add.
  int replan_users(std::uint32_t count, std::uint32_t demand_bps) {
    ++report_version;
    for (std::uint32_t user = 0; user < count; ++user) {
      planner.apply_report(make_report(user, demand_bps), report_version, {});
    }
    int added_count = 0;
    deliver_changes(
        planner, network, planner.run_pass([] { return false; }).pass,
        [&](AccessNodeId, const LeaseChange& change) { added_count += !change.before; });
    return added_count;
  }

  TerminalReport make_report(std::uint32_t user, std::uint32_t demand_bps) const {
    return {.user = to_id<UserId>(user),
            .demand_bps = demand_bps,
            .tile = network.subscribers.front().tile};
  }

  std::uint32_t user_count = 0;
  std::uint64_t report_version = 1;
  const Network network = make_test_network(
      {.shell = {.satellite_count = 12'000, .plane_count = 120, .phasing = 1}, .cell_count = 0});
  Tunables tunables;
  ViewCache views{network, RegionId{}, tunables.load_limits};
  Planner planner{network, tunables, get_policy("price"), RegionId{}, views, 0};
};

TEST_F(DenseSkyTest, LightLoadStaysOnOneSample) {
  EXPECT_LE(plan_users(1000, 0, 100'000).size(), SatelliteSampler::sample_size);
}

TEST_F(DenseSkyTest, BestEffortLoadExtendsThePrefixUpToItsLimit) {
  EXPECT_THAT(plan_users(5000, 0, 50'000'000).size(),
              testing::AllOf(testing::Ge(40), testing::Le(48)));
}

TEST_F(DenseSkyTest, MinimumsUseSatellitesBeyondThePrefixInsteadOfBeingSuspended) {
  EXPECT_GT(plan_users(5000, 10'000'000, 0).size(), 100);
}

TEST_F(DenseSkyTest, DemandFarBelowTheShareOfAFullBeamAddsNoLink) {
  plan_users(200, 0, 0);
  plan_users(3000, 0, 50'000'000);
  EXPECT_EQ(replan_users(200, 100'000), 0);
}

TEST_F(DenseSkyTest, CopiesCountAsLoadThatExtendsThePrefix) {
  EXPECT_GT(plan_users(3000, 1'000'000, 0).size(), SatelliteSampler::sample_size);
}

TEST_F(DenseSkyTest, PlannerNeedsOnlyPreferredSatellitesUntilTheyAreFull) {
  const auto run_epochs = [&](Epoch first_epoch, Epoch end_epoch) {
    for (Epoch epoch = first_epoch; epoch < end_epoch; ++epoch) planner.begin_epoch(epoch);
  };
  EXPECT_GT(planner.get_needed_nodes().size(), 150);
  run_epochs(2, 2 * needed_epochs);
  EXPECT_THAT(planner.get_needed_nodes().size(), testing::AllOf(testing::Ge(24), testing::Le(32)));
  for (std::uint32_t index = 0; index < network.get_access_node_count(); ++index) {
    const auto node = to_id<AccessNodeId>(index);
    if (!planner.needs_node(node)) planner.disconnect_node(node);
  }
  plan_users(100, 1'000'000, 0);
  EXPECT_LE(planner.get_needed_nodes().size(), 32);
  plan_users(1000, 10'000'000, 0);
  EXPECT_GT(planner.get_needed_nodes().size(), 150);
}

TEST_F(DenseSkyTest, FirstLeaderNeedsOnlyPreferredSatellites) {
  Planner first(network, tunables, get_policy("price"), RegionId{}, views, 0);
  first.start_at(0, /*inherits_leases=*/false);
  EXPECT_THAT(first.get_needed_nodes().size(), testing::AllOf(testing::Ge(24), testing::Le(32)));
}

Candidate make_candidate(const UserState& user, AccessNodeId node, float share_units,
                         int idle_units = 0) {
  return {.node = node,
          .cqi = 10,
          .margin_cqi = 9,
          .responsive = true,
          .share_units = share_units,
          .free_floor_units = units_per_beam,
          .idle_units = idle_units,
          .free_copy_units = idle_units,
          .valid_epochs = 60,
          .visible_epochs = 3000,
          .link = find_link(user.links, node)};
}

/// Returns whether the only user of `planner` prefers a beam of another satellite, with
/// `new_share_units` and `new_idle_units`, to its own full beams with `held_share_units`.
bool adds_link(const Planner& planner, float held_share_units, float new_share_units,
               int new_idle_units) {
  constexpr AccessNodeId new_node{12'000};
  const UserState& user = *planner.find_user(UserId{0});
  std::vector candidates{make_candidate(user, new_node, new_share_units, new_idle_units)};
  for (const PlannedLink& link : user.links) {
    candidates.emplace_back(make_candidate(user, link.node, held_share_units)).beam =
        link.lease.beam;
  }
  const std::vector<NodeLoad> nodes(
      to_index(std::ranges::max(candidates, {}, &Candidate::node).node) + 1);
  const Allocation allocation = allocate_links(user, candidates, nodes, get_policy("price"), {}, 1);
  return find_link(allocation.links, new_node) != nullptr;
}

TEST_F(DenseSkyTest, ProtectionCopyLeavesAFullBeamOnlyBelowTwiceTheCopyLevel) {
  plan_users(1, 256'000, 0);
  EXPECT_FALSE(adds_link(planner, 200, 5000, 5000));
  EXPECT_TRUE(adds_link(planner, 199, 5000, 5000));
}

TEST_F(DenseSkyTest, BurstAddsALinkOnlyForTheFullHysteresis) {
  plan_users(1, 0, 0);
  planner.apply_report(make_report(0, 1'000'000), 2, {});
  EXPECT_FALSE(adds_link(planner, 100, 125, 0));
  EXPECT_TRUE(adds_link(planner, 100, 135, 0));
}

}  // namespace
}  // namespace skylease::scheduler
