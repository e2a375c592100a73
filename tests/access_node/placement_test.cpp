#include "access_node/placement.hpp"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "access_node/grant_audit.hpp"
#include "core/random.hpp"

namespace skylease::access_node {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

LinkShare make_share(int floor_units, int cap_units, int beam = 0) {
  LinkShare share{.beam = static_cast<BeamIndex>(beam), .cqi = 10};
  share.floor_units = share.requested_floor_units = floor_units;
  share.cap_units = cap_units;
  return share;
}

LinkShare make_copy(int unit_count) {
  LinkShare share = make_share(0, unit_count);
  share.origin = GrantOrigin::protection;
  share.is_copy = true;
  return share;
}

/// Follows a placement through its changes only, and audits the grants of every epoch.
struct PlacementHarness {
  explicit PlacementHarness(const Tunables& tunables = {}) : placement(tunables) {}

  void set_shares(int first_user, int user_count, std::optional<LinkShare> share, int stride = 1) {
    for (int index = 0; index < user_count; ++index) updates[first_user + index * stride] = share;
  }

  /// Returns the number of changed grants.
  std::size_t run_epochs(int epoch_count = 1) {
    std::size_t change_count = 0;
    for (; epoch_count > 0; --epoch_count, ++epoch) {
      std::vector<LinkUpdate> batch;
      batch.reserve(updates.size());
      for (const auto& [user, share] : updates) batch.push_back({to_id<UserId>(user), share});
      updates.clear();
      const auto get_level = [&](RegionId, BeamIndex) { return plan_level; };
      for (const GrantChange& change : placement.place_epoch(batch, get_level)) {
        EXPECT_EQ(change.old_region.has_value(), grants.erase(change.user) > 0);
        if (change.new_region) grants.emplace(change.user, placement.get_grant(change.user));
        ++change_count;
      }
      for (const auto& [user, grant] : grants) audit.add_renewal(grant, epoch);
    }
    return change_count;
  }

  const Grant& get_grant(int user) const { return grants.at(to_id<UserId>(user)); }
  int get_units(int user) const { return count_units(get_grant(user)); }
  int get_total_units() const {
    int unit_count = 0;
    for (const auto& [user, grant] : grants) unit_count += count_units(grant);
    return unit_count;
  }

  Placement placement;
  std::map<int, std::optional<LinkShare>> updates;
  std::map<UserId, Grant> grants;
  GrantAudit audit;
  Epoch epoch = 0;
  int plan_level = units_per_beam;
};

struct PlacementTest : testing::Test, PlacementHarness {};

TEST_F(PlacementTest, ClampsThePlanLevelToFloorAndCap) {
  plan_level = 50;
  updates = {{0, make_share(0, 20)},
             {1, make_share(0, 900)},
             {2, make_share(80, 900)},
             {3, make_share(0, 0)}};
  EXPECT_EQ(run_epochs(), 4);
  EXPECT_THAT((std::array{get_units(0), get_units(1), get_units(2), get_units(3)}),
              testing::ElementsAre(20, 50, 80, 0));
}

TEST(PlacementUtilisationTest, LeasesASaturatedBeamAtFractionalLevels) {
  for (const int user_count : {1, 3, 101, 1400, 3700, 6700, 9999}) {
    PlacementHarness harness;
    harness.plan_level = units_per_beam / user_count;
    harness.set_shares(0, user_count, make_share(0, units_per_beam));
    harness.run_epochs();
    EXPECT_GE(harness.get_total_units(), 9900) << user_count;
  }
}

TEST_F(PlacementTest, SharesFairlyWhenCapsBarelyExceedTheBeam) {
  set_shares(0, 100, make_share(0, 101));
  run_epochs();
  for (int user = 0; user < 100; ++user) EXPECT_THAT(get_units(user), AllOf(Ge(75), Le(101)));
}

TEST_F(PlacementTest, DoesNotAnnounceAnUnchangedGrant) {
  set_shares(0, 100, make_share(0, 500));
  run_epochs();
  set_shares(0, 100, make_share(0, 700));
  EXPECT_EQ(run_epochs(5), 0);
}

TEST_F(PlacementTest, OneArrivalChangesFewGrants) {
  set_shares(0, 200, make_share(0, 500));
  run_epochs();
  updates[200] = make_share(0, 500);
  EXPECT_LE(run_epochs(5), 25);
  EXPECT_GE(get_units(200), 38);
}

TEST_F(PlacementTest, RefillsTheBeamAfterDepartures) {
  set_shares(0, 200, make_share(0, 500));
  run_epochs();
  set_shares(0, 20, std::nullopt, 10);
  run_epochs();
  EXPECT_GE(get_total_units(), 9700);
}

TEST_F(PlacementTest, ServesNewFloorsAndFirstUnitsDespiteAQuarantine) {
  updates = {{0, make_share(6000, 6000)}, {1, make_share(0, units_per_beam)}};
  run_epochs();
  updates = {{0, std::nullopt}, {2, make_share(3000, 3000)}, {3, make_share(0, 500)}};
  run_epochs();
  EXPECT_EQ(get_units(2), 3000);
  EXPECT_GE(get_units(3), 1);
  EXPECT_GE(get_units(1), 1);
  run_epochs(2);
  EXPECT_GE(get_total_units(), 9700);
}

TEST_F(PlacementTest, ReusesUnitsOnlyAfterTheirLastAnnouncedEpoch) {
  updates[0] = make_share(units_per_beam, units_per_beam);
  run_epochs();
  updates = {{0, std::nullopt}, {1, make_share(0, units_per_beam)}};
  run_epochs(2);
  EXPECT_EQ(get_units(1), 0);
  run_epochs();
  EXPECT_EQ(get_units(1), units_per_beam);
}

TEST_F(PlacementTest, ChangingTheLeaseTypeDoesNotMoveTheExpiryBack) {
  updates[0] = make_share(10, units_per_beam);
  run_epochs();
  updates[0] = make_share(0, units_per_beam);
  run_epochs();
  updates = {{0, std::nullopt}, {1, make_share(0, units_per_beam)}};
  run_epochs();
  EXPECT_EQ(get_units(1), 0);
  run_epochs();
  EXPECT_EQ(get_units(1), units_per_beam);
}

TEST_F(PlacementTest, FloorKeepsItsOldBeamUntilTheNewOneHasRoom) {
  updates = {{0, make_share(500, 500, 0)}, {1, make_share(9800, 9800, 1)}};
  run_epochs();
  updates = {{0, make_share(500, 500, 1)}, {1, std::nullopt}};
  for (const int expected_beam : {0, 0, 1}) {
    run_epochs();
    EXPECT_EQ(get_grant(0).beam, expected_beam);
    EXPECT_EQ(get_units(0), 500);
  }
}

TEST_F(PlacementTest, GrowingFloorKeepsItsModulationUntilItIsPlacedInFull) {
  updates = {{0, make_share(500, 500)}, {1, make_share(9400, 9400)}};
  run_epochs();
  updates = {{0, make_share(900, 900)}, {1, std::nullopt}};
  updates[0]->cqi = 6;
  EXPECT_EQ(run_epochs(2), 1);
  EXPECT_EQ(get_grant(0).cqi, 10);
  run_epochs();
  EXPECT_EQ(get_grant(0).cqi, 6);
  EXPECT_EQ(get_units(0), 900);
}

TEST_F(PlacementTest, FloorsThatExchangeFullBeamsDoNotDeadlock) {
  updates = {{0, make_share(9000, 9000, 0)}, {1, make_share(9000, 9000, 1)}};
  run_epochs();
  updates = {{0, make_share(9000, 9000, 1)}, {1, make_share(9000, 9000, 0)}};
  run_epochs(12);
  EXPECT_EQ(get_grant(0).beam, 1);
  EXPECT_EQ(get_total_units(), 18'000);
}

TEST_F(PlacementTest, MovesBestEffortGrantsForAFloorInOneEpoch) {
  set_shares(0, 5000, make_share(0, 2));
  run_epochs();
  set_shares(0, 2500, std::nullopt, 2);
  updates[5000] = make_share(400, 400);
  EXPECT_LE(run_epochs(), 2500 + 1 + 101);
  EXPECT_EQ(get_units(5000), 400);
  EXPECT_EQ(get_total_units(), 5400);
}

TEST_F(PlacementTest, MovesOtherFloorsWithoutAGapWhenTheyFragmentTheBeam) {
  set_shares(0, 5000, make_share(2, 2));
  run_epochs();
  set_shares(0, 2500, std::nullopt, 2);
  updates[5000] = make_share(4000, 4000);
  // The quarantine of the removed floors, and then that of the moved ones.
  for (int count = 0; count < 5; ++count) {
    run_epochs();
    for (int user = 1; user < 5000; user += 2) ASSERT_EQ(get_units(user), 2);
  }
  EXPECT_EQ(get_units(5000), 4000);
}

TEST_F(PlacementTest, LeasesTakeTurnsWhenTheyOutnumberUnits) {
  constexpr int user_count = 2500;
  set_shares(0, user_count, make_share(0, 50));
  updates[user_count] = make_share(9000, 9500);
  std::vector<int> wait_epochs(user_count);
  for (int count = 0; count < 30; ++count) {
    run_epochs();
    EXPECT_EQ(get_total_units(), units_per_beam);
    EXPECT_EQ(get_units(user_count), 9000);
    for (int user = 0; user < user_count; ++user) {
      wait_epochs[user] = get_units(user) > 0 ? 0 : wait_epochs[user] + 1;
    }
    ASSERT_LE(std::ranges::max(wait_epochs), 3);
  }
}

TEST_F(PlacementTest, RepeatedRestoreOfAnIdleUserPrecedesSecondTurns) {
  LinkShare restore = make_share(0, 1);
  restore.origin = GrantOrigin::restore;
  set_shares(0, 500, restore);
  updates[500] = make_share(9900, 9900);
  run_epochs(6);
  ASSERT_EQ(get_units(499), 0);
  updates[499] = restore;
  run_epochs();
  EXPECT_EQ(get_units(499), 1);
}

TEST_F(PlacementTest, FloorLendsFirstUnitsOnceWhenFloorsFillTheBeam) {
  updates = {{0, make_share(4000, 4000)}, {1, make_share(6000, 6000)}};
  run_epochs();
  set_shares(2, 30, make_share(0, 50));
  std::set<int> served_users;
  int gap_epochs = 0;
  for (int count = 0; count < 30; ++count) {
    run_epochs();
    ASSERT_EQ(get_units(0), 4000);
    ASSERT_GE(get_units(1), 6000 - 30);
    gap_epochs += get_units(1) < 6000;
    for (int user = 2; user < 32; ++user) {
      if (count < 5 && get_units(user) > 0) served_users.insert(user);
    }
  }
  EXPECT_EQ(served_users.size(), 30);
  EXPECT_EQ(gap_epochs, 3);
}

TEST_F(PlacementTest, FloorLendsToARestoreButNotToNewDemand) {
  updates = {{0, make_share(units_per_beam, units_per_beam)}, {1, make_share(0, 0)}};
  run_epochs();
  LinkShare share = make_share(0, 50);
  updates[1] = share;
  for (int count = 0; count < 20; ++count) {
    run_epochs();
    ASSERT_EQ(get_units(0), units_per_beam);
  }
  share.origin = GrantOrigin::restore;
  updates[1] = share;
  run_epochs(5);
  EXPECT_EQ(get_units(1), 1);
}

TEST_F(PlacementTest, RestoreWithoutRoomForItsFloorChangesModulationAtOnce) {
  updates = {{0, make_share(500, 500)}, {1, make_share(9400, 9400)}};
  run_epochs();
  LinkShare restore = make_share(900, 900);
  restore.floor_units = 500;
  restore.cqi = 6;
  restore.origin = GrantOrigin::restore;
  updates[0] = restore;
  run_epochs();
  EXPECT_EQ(get_grant(0).cqi, 6);
}

TEST_F(PlacementTest, RearrangementInAShortageLeavesNoQuarantineAndEndsAfterTwoSeconds) {
  placement.set_shortage(true);
  updates = {{0, make_share(9000, 9000)}, {1, make_share(499, 499)}, {3, make_share(499, 499, 1)}};
  run_epochs();
  EXPECT_EQ(get_grant(1).renewal_epochs, 1);
  EXPECT_EQ(get_grant(3).renewal_epochs, 3);
  updates = {{0, std::nullopt}, {2, make_share(9000, 9000)}};
  run_epochs();
  EXPECT_EQ(get_units(2), 9000);
  run_epochs(20);
  EXPECT_EQ(get_grant(1).renewal_epochs, 3);
  EXPECT_EQ(get_grant(2).renewal_epochs, 3);
}

TEST_F(PlacementTest, UnusedLargeFloorLeavesNoQuarantineWhenItsPlanArrives) {
  updates = {{0, make_share(9000, 9000)}};
  run_epochs();
  EXPECT_EQ(get_grant(0).renewal_epochs, 3);
  placement.note_unused_grant(UserId{0});
  run_epochs(2);
  updates = {{0, std::nullopt}, {1, make_share(9000, 9000)}};
  run_epochs();
  EXPECT_EQ(get_units(1), 9000);
}

TEST_F(PlacementTest, RearrangementDuringATransitionShortensTheNewGrant) {
  updates = {{0, make_share(500, 500)}, {1, make_share(9400, 9400)}, {2, make_share(9, 9, 1)}};
  run_epochs();
  updates = {{0, make_share(900, 900)}, {1, std::nullopt}, {2, make_share(900, 900)}};
  updates[0]->cqi = updates[2]->cqi = 6;
  run_epochs();
  placement.note_unused_grant(UserId{0});
  run_epochs(2);
  for (const int user : {0, 2}) {
    EXPECT_EQ(get_grant(user).cqi, 6);
    EXPECT_EQ(get_grant(user).renewal_epochs, 1);
  }
}

TEST(PlacementRenewalTest, BestEffortGrantsLastOneEpochWhileFloorsHoldMostOfTheBeam) {
  PlacementHarness harness({.best_effort_grant_epochs = 3});
  harness.updates[0] = make_share(0, 100);
  for (const int floor_units : {5000, 5001, 5000}) {
    harness.updates[1] = make_share(floor_units, floor_units);
    harness.run_epochs();
    EXPECT_EQ(harness.get_grant(0).renewal_epochs, floor_units > 5000 ? 1 : 3);
  }
}

TEST(PlacementCopyTest, HighestCopyLevelLeavesCopiesOnlyIdleUnits) {
  PlacementHarness harness({.copy_level_units = units_per_beam});
  harness.updates = {{0, make_copy(300)}, {1, make_share(0, 9000)}};
  harness.run_epochs();
  EXPECT_EQ(harness.get_units(0), 300);
  harness.updates[2] = make_share(0, 800);
  harness.run_epochs();
  EXPECT_EQ(harness.get_units(0), 0);
  EXPECT_EQ(harness.get_units(2), 800);
  harness.updates[2] = std::nullopt;
  harness.run_epochs();
  EXPECT_EQ(harness.get_units(0), 300);
}

TEST_F(PlacementTest, CopyTakesUnitsOnlyFromSharesAboveTheCopyLevel) {
  updates[0] = make_copy(300);
  set_shares(1, 90, make_share(0, 500));
  run_epochs();
  EXPECT_EQ(get_units(0), 300);
  EXPECT_GE(get_total_units(), 9750);
  set_shares(91, 8, make_share(0, 500));
  run_epochs();
  EXPECT_EQ(get_units(0), 0);
  EXPECT_GE(get_total_units(), 9750);
  set_shares(91, 8, std::nullopt);
  run_epochs();
  EXPECT_EQ(get_units(0), 300);
}

TEST_F(PlacementTest, BecomesIdleWhenTheLastQuarantineEnds) {
  updates[0] = make_share(10, 10);
  run_epochs();
  updates[0] = std::nullopt;
  run_epochs();
  EXPECT_FALSE(placement.is_idle());
  run_epochs(2);
  EXPECT_TRUE(placement.is_idle());
}

std::optional<LinkShare> draw_share(Random& random, int user_count) {
  if (random.draw_bernoulli(0.15)) return std::nullopt;
  const auto draw_units = [&](int mean_units) {
    const int limit = random.draw_bernoulli(0.02) ? 40 * mean_units : 2 * mean_units;
    return std::min<int>(1 + random.draw_index(limit + 1), units_per_beam);
  };
  const int cap_units = draw_units(40'000 / user_count);
  if (random.draw_bernoulli(0.1)) return make_copy(cap_units);
  if (random.draw_bernoulli(0.1)) return make_share(0, 0);
  const int floor_units = random.draw_bernoulli(0.4) ? draw_units(30'000 / user_count) : 0;
  LinkShare share = make_share(floor_units, std::max(floor_units, cap_units), random.draw_index(2));
  share.region = to_id<RegionId>(random.draw_index(2));
  return share;
}

void expect_shares_served(const PlacementHarness& harness, const std::map<int, LinkShare>& shares) {
  std::array<int, 2> minimum_sums{};
  for (const auto& [user, share] : shares) {
    minimum_sums[share.beam] += std::max<int>(share.floor_units, 1);
  }
  ASSERT_EQ(harness.grants.size(), shares.size());
  for (const auto& [user, share] : shares) {
    ASSERT_EQ(harness.get_grant(user).beam, share.beam);
    ASSERT_TRUE(harness.get_grant(user).ranges ==
                harness.placement.get_grant(to_id<UserId>(user)).ranges);
    ASSERT_LE(harness.get_units(user), share.cap_units);
    if (minimum_sums[share.beam] > units_per_beam || share.is_copy || share.cap_units == 0)
      continue;
    ASSERT_GE(harness.get_units(user), std::max<int>(share.floor_units, 1)) << "user " << user;
  }
}

TEST(PlacementPropertyTest, NeverOverlapsWhileProbationsAndRearrangementsChangeRenewals) {
  for (std::uint64_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    Tunables tunables;
    tunables.min_rate_grant_epochs = 1 + random.draw_index(5);
    tunables.best_effort_grant_epochs = 1 + random.draw_index(3);
    PlacementHarness harness(tunables);
    const int user_count = 4 << random.draw_index(4);
    for (int round = 0; round < 120; ++round) {
      for (int count = random.draw_index(3); count > 0; --count) {
        std::optional<LinkShare> share = draw_share(random, user_count);
        if (share && (share->floor_units > 0 || share->is_copy)) {
          share->cqi = 9 + random.draw_index(2);
          share->probationary = random.draw_bernoulli(0.3);
          share->minimum_units = share->cap_units;
        }
        harness.updates[random.draw_index(user_count)] = share;
      }
      if (random.draw_bernoulli(0.05)) {
        harness.placement.note_unused_grant(to_id<UserId>(random.draw_index(user_count)));
      }
      harness.placement.set_shortage(random.draw_bernoulli(0.05));
      harness.run_epochs();
      for (const auto& [user, grant] : harness.grants) {
        const Grant placed_grant = harness.placement.get_grant(user);
        ASSERT_TRUE(grant.ranges == placed_grant.ranges);
        ASSERT_TRUE(grant.ranges.empty() || grant.renewal_epochs == placed_grant.renewal_epochs);
      }
    }
  }
}

TEST(PlacementPropertyTest, NeverOverlapsAndServesAllFloorsThatFit) {
  for (std::uint64_t seed = 0; seed < 60 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    Tunables tunables;
    if (seed % 2 == 1) {
      tunables.min_rate_grant_epochs = 1 + random.draw_index(5);
      tunables.best_effort_grant_epochs = 1 + random.draw_index(3);
      tunables.share_tolerance = 0.3 * random.draw_index(4);
    }
    PlacementHarness harness(tunables);
    std::map<int, LinkShare> shares;
    const int user_count = 4 << random.draw_index(11);
    for (int round = 1; round <= 120; ++round) {
      for (int count = random.draw_index(user_count / 4 + 2); count > 0; --count) {
        const int user = random.draw_index(user_count);
        const std::optional<LinkShare> share = harness.updates[user] =
            draw_share(random, user_count);
        shares.erase(user);
        if (share) shares[user] = *share;
      }
      if (random.draw_bernoulli(0.1)) harness.plan_level = units_per_beam >> random.draw_index(15);
      harness.placement.set_shortage(round % 11 < static_cast<int>(seed % 8));
      harness.run_epochs();
      if (round % 40 != 0) continue;
      harness.run_epochs(20);
      expect_shares_served(harness, shares);
    }
  }
}

}  // namespace
}  // namespace skylease::access_node
