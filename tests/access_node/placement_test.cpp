#include <gmock/gmock.h>

#include <map>

#include "access_node/grant_audit.hpp"
#include "access_node/link_table.hpp"
#include "core/random.hpp"
#include "radio/shared_copy.hpp"

namespace skylease::access_node {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

RegionLease make_share(int floor_units, int cap_units, int beam = 0) {
  return {.lease = {static_cast<BeamIndex>(beam), 10, static_cast<std::uint16_t>(floor_units),
                    static_cast<std::uint16_t>(cap_units)}};
}

RegionLease make_copy(int unit_count, CopyOptions options = {}) {
  RegionLease share = make_share(0, 0);
  share.lease.reserve_units = unit_count;
  share.lease.protection = true;
  share.lease.weight = options.to_weight();
  return share;
}

/// Acts as the leaders, and as terminals that claim each planned floor and release all others.
/// Follows the placement through its changes only, and audits the grants of every epoch.
struct PlacementHarness {
  explicit PlacementHarness(const Tunables& tunables = {}) : links(tunables) {}

  void set_shares(int first_user, int user_count, std::optional<RegionLease> share,
                  int stride = 1) {
    for (int index = 0; index < user_count; ++index) updates[first_user + index * stride] = share;
  }

  void apply_plan(RegionId region) {
    DecodedPlan plan;
    for (const auto& [index, share] : updates) {
      const auto user = to_id<UserId>(index);
      if (share && share->region == region) {
        plan.leases.push_back({user, share->lease});
      } else {
        plan.removed_users.push_back(user);
      }
    }
    for (const auto& [user, share] : shares) {
      if (share.region == region) plan.digest += hash_lease({user, share.lease});
    }
    plan.levels = {{0, plan_level}, {1, plan_level}};
    EXPECT_TRUE(links.apply_plan(region, plan, /*starts_session=*/false));
  }

  void release_floor(UserId user) { links.apply_claim({.user = user}, {}, epoch); }

  void apply_updates() {
    for (const auto& [index, share] : updates) {
      const auto user = to_id<UserId>(index);
      shares.erase(user);
      if (share) shares[user] = *share;
      if (!share || share->lease.floor_units == 0) release_floor(user);
    }
    for (const RegionId region : {RegionId{0}, RegionId{1}}) apply_plan(region);
    updates.clear();
    for (const auto& [user, share] : shares) {
      const Floor floor = share.lease.get_floor();
      if (floor.is_empty()) continue;
      links.apply_claim({user, share.region, ClaimKind::minimum, floor, share.lease.cap_units},
                        {.kind = FloorKind::confirmed, .user = user}, epoch);
    }
  }

  /// Returns the number of changed grants.
  std::size_t run_epochs(int epoch_count = 1) {
    std::size_t change_count = 0;
    for (; epoch_count > 0; --epoch_count, ++epoch) {
      apply_updates();
      for (const GrantChange& change : links.place_epoch(epoch, max_renewal_epochs)) {
        EXPECT_EQ(change.old_region.has_value(), grants.erase(change.user) > 0);
        if (change.new_region)
          grants.emplace(change.user, links.get_placement().get_grant(change.user));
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

  LinkTable links;
  std::map<int, std::optional<RegionLease>> updates;
  std::map<UserId, RegionLease> shares;
  std::map<UserId, Grant> grants;
  GrantAudit audit;
  Epoch epoch = 0;
  std::uint16_t plan_level = units_per_beam;
  std::uint8_t max_renewal_epochs = UINT8_MAX;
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
  updates[0] = make_share(9000, units_per_beam);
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
  updates[0]->lease.cqi = 6;
  run_epochs(2);
  EXPECT_GE(get_units(0), 500);
  EXPECT_EQ(get_grant(0).cqi, 10);
  run_epochs();
  EXPECT_EQ(get_grant(0).cqi, 6);
  EXPECT_EQ(get_units(0), 900);
}

TEST_F(PlacementTest, FloorsExchangeFullBeamsOnceOneIsReleased) {
  updates = {{0, make_share(9000, 9000, 0)}, {1, make_share(9000, 9000, 1)}};
  run_epochs();
  updates = {{0, make_share(9000, 9000, 1)}, {1, make_share(9000, 9000, 0)}};
  run_epochs(6);
  EXPECT_EQ(get_grant(0).beam, 0);
  EXPECT_EQ(get_total_units(), 18'000);
  release_floor(UserId{0});
  run_epochs(6);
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

TEST_F(PlacementTest, PlacesAFloorWithoutAGapBetweenFloorsThatFragmentTheBeam) {
  set_shares(0, 5000, make_share(2, 2));
  run_epochs();
  set_shares(0, 2500, std::nullopt, 2);
  updates[5000] = make_share(4000, 4000);
  // The quarantine of the removed floors.
  for (int count = 0; count < 3; ++count) {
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

TEST_F(PlacementTest, NewDemandTakesNoUnitFromAFloor) {
  updates = {{0, make_share(units_per_beam, units_per_beam)}, {1, make_share(0, 0)}};
  run_epochs();
  updates[1] = make_share(0, 50);
  for (int count = 0; count < 20; ++count) {
    run_epochs();
    ASSERT_EQ(get_units(0), units_per_beam);
  }
}

TEST_F(PlacementTest, ContentionLeavesNoQuarantineAndEndsAfterTwoSeconds) {
  updates = {{0, make_share(9500, 9500)}, {1, make_share(499, 499)}, {3, make_share(499, 499, 1)}};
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

TEST_F(PlacementTest, EndOfContentionChangesFewGrantsInEachMap) {
  set_shares(0, 2000, make_share(5, 5));
  run_epochs();
  set_shares(0, 100, std::nullopt);
  run_epochs();
  for (Epoch index = 0; index < 2 * contention_epochs; ++index) {
    ASSERT_LT(links.place_epoch(epoch++, max_renewal_epochs).size(), 300);
    const std::vector<Grant> grants = links.get_placement().list_grants(0);
    ASSERT_EQ(links.get_placement().has_contended_beam(),
              std::ranges::count(grants, 1, &Grant::renewal_epochs) > 0);
  }
  EXPECT_FALSE(links.get_placement().has_contended_beam());
}

TEST(PlacementRenewalTest, FloorWaitsForOneRenewalOfLongBestEffortGrants) {
  PlacementHarness harness({.best_effort_grant_epochs = 3});
  harness.set_shares(1, 1000, make_share(0, 100));
  harness.run_epochs();
  EXPECT_EQ(harness.get_grant(1).renewal_epochs, 3);
  harness.updates[0] = make_share(5001, 5001);
  harness.run_epochs(3);
  EXPECT_EQ(harness.get_units(0), 5001);
  EXPECT_EQ(harness.get_grant(0).floor.unit_count, 5001);
}

TEST(PlacementCopyTest, HighestCopyLevelLeavesCopiesOnlyIdleUnits) {
  PlacementHarness harness({.copy_level_units = units_per_beam, .copy_share = 0});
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

TEST(PlacementCopyTest, CopyTakesUnitsOnlyFromSharesAboveTheCopyLevel) {
  PlacementHarness harness({.copy_share = 0});
  harness.updates[0] = make_copy(300);
  harness.set_shares(1, 90, make_share(0, 500));
  harness.run_epochs();
  EXPECT_EQ(harness.get_units(0), 300);
  EXPECT_GE(harness.get_total_units(), 9750);
  harness.set_shares(91, 8, make_share(0, 500));
  harness.run_epochs();
  EXPECT_EQ(harness.get_units(0), 0);
  EXPECT_GE(harness.get_total_units(), 9750);
  harness.set_shares(91, 8, std::nullopt);
  harness.run_epochs();
  EXPECT_EQ(harness.get_units(0), 300);
}

TEST(PlacementCopyTest, SmallestCopiesOfAFullBeamGetAShareOfWhatFloorsLeave) {
  PlacementHarness harness({.copy_share = 0.2});
  harness.set_shares(2, 500, make_share(0, 500));
  harness.updates[0] = make_copy(700);
  harness.updates[1] = make_copy(1000);
  harness.run_epochs();
  EXPECT_EQ(harness.get_units(0), 700);
  EXPECT_EQ(harness.get_units(1), 1000);
  harness.updates[502] = make_share(5000, 5000);
  harness.run_epochs(5);
  EXPECT_EQ(harness.get_units(502), 5000);
  EXPECT_EQ(harness.get_units(0), 700);
  EXPECT_EQ(harness.get_units(1), 0);
}

TEST(PlacementCopyTest, CopiesLeaveEachOtherRequestTwoUnits) {
  PlacementHarness harness({.copy_share = 0.2});
  harness.set_shares(2, 4800, make_share(0, 500));
  harness.updates[0] = make_copy(200);
  harness.updates[1] = make_copy(300);
  harness.run_epochs();
  EXPECT_EQ(harness.get_units(0), 200);
  EXPECT_EQ(harness.get_units(1), 0);
}

TEST(PlacementCopyTest, CopyWithPriorityDisplacesTheLargestOtherCopy) {
  PlacementHarness harness({.copy_share = 0.2});
  harness.set_shares(3, 500, make_share(0, 500));
  harness.updates[0] = make_copy(500);
  harness.updates[1] = make_copy(800);
  harness.run_epochs();
  harness.updates[2] = make_copy(900, {.has_priority = true});
  harness.run_epochs(2);
  EXPECT_EQ(harness.get_units(0), 500);
  EXPECT_EQ(harness.get_units(1), 0);
  EXPECT_EQ(harness.get_units(2), 900);
  harness.updates[2] = make_copy(2100, {.has_priority = true});
  harness.run_epochs(2);
  EXPECT_EQ(harness.get_units(1), 800);
  EXPECT_EQ(harness.get_units(2), 0);
}

TEST(PlacementCopyTest, WideMarginKeepsTheRateOfTheCopyAndTheHeadroomOfItsReservation) {
  PlacementHarness harness;
  harness.updates[0] = make_copy(1000, {.has_wide_margin = true});
  harness.run_epochs();
  const Cqi cqi = harness.get_grant(0).cqi;
  EXPECT_LE(get_cqi_threshold_db(cqi), get_cqi_threshold_db(10) - 6);
  EXPECT_EQ(harness.get_units(0), get_required_units(1000 * get_unit_rate_bps(10), cqi));
  RegionLease reservation = make_share(9000, 9000);
  reservation.lease.tentative = true;
  const UserLease row{UserId{1}, reservation.lease};
  DecodedPlan plan;
  plan.leases = {row};
  plan.digest = hash_lease(row) + hash_lease({UserId{0}, harness.shares.at(UserId{0}).lease});
  EXPECT_THAT(harness.links.apply_plan({}, plan, false), testing::Optional(testing::IsEmpty()));
}

TEST_F(PlacementTest, BecomesIdleWhenTheLastQuarantineEnds) {
  updates[0] = make_share(10, 10);
  run_epochs();
  updates[0] = std::nullopt;
  run_epochs();
  EXPECT_FALSE(links.is_idle());
  run_epochs(2);
  EXPECT_TRUE(links.is_idle());
}

std::optional<RegionLease> draw_share(Random& random, int user_count) {
  if (random.draw_bernoulli(0.15)) return std::nullopt;
  const auto draw_units = [&](int mean_units) {
    const int limit = random.draw_bernoulli(0.02) ? 40 * mean_units : 2 * mean_units;
    return std::min<int>(1 + random.draw_index(limit + 1), units_per_beam);
  };
  const int cap_units = draw_units(40'000 / user_count);
  if (random.draw_bernoulli(0.1)) return make_copy(cap_units);
  if (random.draw_bernoulli(0.1)) return make_share(0, 0);
  const int floor_units = random.draw_bernoulli(0.4) ? draw_units(30'000 / user_count) : 0;
  RegionLease share =
      make_share(floor_units, std::max(floor_units, cap_units), random.draw_index(2));
  share.region = to_id<RegionId>(random.draw_index(2));
  return share;
}

void expect_shares_served(const PlacementHarness& harness) {
  // A floor that does not fit its new beam stays on its previous one.
  std::array<int, 2> minimum_sums{};
  ASSERT_EQ(harness.grants.size(), harness.shares.size());
  for (const auto& [user, share] : harness.shares) {
    minimum_sums[share.lease.beam] += std::max<int>(share.lease.floor_units, 1);
    const Floor held = harness.grants.at(user).get_floor();
    if (held.beam != share.lease.beam) minimum_sums[held.beam] += held.unit_count;
  }
  for (const auto& [user, share] : harness.shares) {
    const Lease& lease = share.lease;
    const Grant& grant = harness.grants.at(user);
    ASSERT_TRUE(grant.ranges == harness.links.get_placement().get_grant(user).ranges);
    ASSERT_GE(count_units(grant), grant.floor.unit_count);
    const bool is_full = minimum_sums[lease.beam] > units_per_beam;
    if (is_full && grant.floor.unit_count > 0 && grant.get_floor() != lease.get_floor()) continue;
    ASSERT_EQ(grant.beam, lease.beam);
    ASSERT_LE(count_units(grant), std::max(lease.cap_units, lease.reserve_units));
    if (is_full || lease.cap_units == 0) continue;
    ASSERT_GE(count_units(grant), std::max<int>(lease.floor_units, 1)) << "user " << to_index(user);
  }
}

TEST(PlacementPropertyTest, NeverOverlapsWhileContentionAndClockErrorsChangeRenewals) {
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
        std::optional<RegionLease> share = draw_share(random, user_count);
        if (share) share->lease.cqi = 9 + random.draw_index(2);
        harness.updates[random.draw_index(user_count)] = share;
      }
      harness.max_renewal_epochs =
          random.draw_bernoulli(0.1) ? 1 + random.draw_index(3) : UINT8_MAX;
      harness.run_epochs();
      for (const auto& [user, grant] : harness.grants) {
        const Grant placed_grant = harness.links.get_placement().get_grant(user);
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
    const int user_count = 4 << random.draw_index(11);
    for (int round = 1; round <= 120; ++round) {
      for (int count = random.draw_index(user_count / 4 + 2); count > 0; --count) {
        const int user = random.draw_index(user_count);
        harness.updates[user] = draw_share(random, user_count);
      }
      if (random.draw_bernoulli(0.1)) harness.plan_level = units_per_beam >> random.draw_index(15);
      harness.run_epochs();
      if (round % 40 != 0) continue;
      harness.run_epochs(20);
      expect_shares_served(harness);
    }
  }
}

TEST_F(PlacementTest, DividesAFullBeamInProportionToWeights) {
  constexpr int users_per_weight = 20;
  for (const int weight : {1, 2, 4}) {
    RegionLease share = make_share(0, units_per_beam);
    share.lease.weight = weight;
    set_shares(weight * users_per_weight, users_per_weight, share);
    run_epochs(5);
  }
  for (const int weight : {1, 2, 4}) {
    int unit_count = 0;
    for (int index = 0; index < users_per_weight; ++index)
      unit_count += get_units(weight * users_per_weight + index);
    const double expected_units = weight * units_per_beam / 7.0;
    EXPECT_NEAR(unit_count, expected_units, 0.03 * expected_units);
  }
}

}  // namespace
}  // namespace skylease::access_node
