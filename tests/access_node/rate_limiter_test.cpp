#include <gtest/gtest.h>

#include "access_node/gateway_contact.hpp"
#include "access_node/lease_splitter.hpp"
#include "access_node/link_table.hpp"
#include "core/random.hpp"
#include "radio/link_budget.hpp"

namespace skylease::access_node {
namespace {

constexpr Cqi test_cqi = 10;
constexpr std::int64_t unit_bps = get_unit_rate_bps(test_cqi);

class RateLimiterTest : public testing::Test {
 protected:
  RateLimiterTest() {
    links_.enable_rate_limit(tunables_);
    set_limit(1000 * unit_bps);
  }

  static RateBudget make_budget(std::int64_t limit_bps) {
    RateBudget budget{.next_bps = limit_bps,
                      .expected_bps = limit_bps,
                      .secured_bps = limit_bps,
                      .is_scarce = true};
    budget.rates_bps.fill(limit_bps);
    return budget;
  }

  void set_limit(std::int64_t limit_bps) { links_.set_budget(make_budget(limit_bps), {limit_bps}); }

  ClaimOutcome claim_replacement(int user, Floor floor) {
    const Claim claim{.user = to_id<UserId>(user),
                      .kind = ClaimKind::replacement,
                      .floor = floor,
                      .cap_units = floor.unit_count};
    return links_.apply_claim(claim, {.kind = FloorKind::confirmed, .user = claim.user}, epoch_);
  }

  /// A lower `user` has a higher rank.
  ClaimOutcome claim_units(int user, Floor floor, int cap_units, bool may_preempt = false) {
    Claim claim{to_id<UserId>(user), RegionId{},
                floor.is_empty() ? ClaimKind::share : ClaimKind::minimum};
    claim.floor = floor;
    claim.cap_units = cap_units;
    if (may_preempt) claim.preemption_delay_epochs = 0;
    return links_.apply_claim(claim, {.kind = FloorKind::confirmed, .user = claim.user}, epoch_);
  }

  /// Returns the rate of the next epoch if every terminal uses the highest grant that any map has
  /// announced for it.
  std::int64_t place_epoch() {
    std::ranges::copy(links_.take_notices(++epoch_), std::back_inserter(notices_));
    links_.place_epoch(epoch_, UINT8_MAX);
    for (BeamIndex beam = 0; beam < default_beam_count; ++beam) {
      for (const Grant& grant : links_.get_placement().list_grants(beam)) {
        const std::int64_t rate_bps =
            std::int64_t{get_unit_rate_bps(grant.cqi)} * get_units(to_index(grant.user), beam);
        for (Epoch epoch = epoch_; epoch < epoch_ + grant.renewal_epochs; ++epoch) {
          std::int64_t& announced_bps = announced_rates_bps_[epoch][grant.user];
          announced_bps = std::max(announced_bps, rate_bps);
        }
      }
    }
    std::int64_t sum_bps = 0;
    for (const auto& [user, rate_bps] : announced_rates_bps_[epoch_]) sum_bps += rate_bps;
    return sum_bps;
  }

  int get_units(std::uint32_t user, BeamIndex beam) const {
    return links_.get_placement().get_unit_count(to_id<UserId>(user), beam);
  }

  Tunables tunables_;
  LinkTable links_{tunables_};
  Epoch epoch_ = 0;
  std::vector<ClaimResult> notices_;
  std::map<Epoch, std::map<UserId, std::int64_t>> announced_rates_bps_;
};

TEST_F(RateLimiterTest, AnnouncedGrantsNeverExceedTheLimit) {
  Random random(1);
  std::int64_t sum_bps = 0;
  for (int count = 0; count < 3000; ++count) {
    for (auto claim_count = random.draw_index(4); claim_count > 0; --claim_count) {
      const auto user = static_cast<int>(random.draw_index(30));
      Floor floor{static_cast<BeamIndex>(random.draw_index(4))};
      floor.cqi = 1 + random.draw_index(max_cqi);
      floor.unit_count = random.draw_bernoulli(0.5) ? random.draw_index(150) : 0;
      const auto cap_units = static_cast<int>(floor.unit_count + random.draw_index(500));
      claim_units(user, floor, cap_units, random.draw_bernoulli(0.3));
    }
    const std::int64_t rate_bps = place_epoch();
    ASSERT_LE(rate_bps, 1000 * unit_bps) << "epoch " << epoch_;
    sum_bps += rate_bps;
  }
  EXPECT_GT(sum_bps / 3000, 900 * unit_bps);
}

TEST_F(RateLimiterTest, FloorsComeFirstAndBeamsMeetAtOneLevel) {
  claim_units(0, {0, test_cqi, 400}, 400);
  claim_units(1, {1, test_cqi}, units_per_beam);
  claim_units(2, {2, test_cqi}, units_per_beam);
  claim_units(3, {2, test_cqi}, units_per_beam);
  place_epoch();
  EXPECT_EQ(get_units(0, 0), 400);
  for (const int unit_count : {get_units(1, 1), get_units(2, 2), get_units(3, 2)})
    EXPECT_NEAR(unit_count, 200, 2);
  std::vector<ForeignLoad> loads;
  links_.add_backhaul_loads(default_beam_count, loads);
  EXPECT_GE(loads.at(5).floor_units, units_per_beam - 600);
  EXPECT_NEAR(loads.at(5).elastic_count, units_per_beam / (200 * (1 + tunables_.share_tolerance)),
              1);
}

TEST_F(RateLimiterTest, HigherRankPreemptsOnAnotherBeamAfterANotice) {
  claim_units(1, {0, test_cqi, 500}, 500);
  claim_units(2, {1, test_cqi, 500}, 500);
  place_epoch();
  EXPECT_EQ(claim_units(3, {2, test_cqi, 500}, 500, /*may_preempt=*/true), ClaimOutcome::full);
  EXPECT_EQ(claim_units(0, {2, test_cqi, 500}, 500), ClaimOutcome::full);
  EXPECT_EQ(claim_units(0, {2, test_cqi, 500}, 500, /*may_preempt=*/true), ClaimOutcome::granted);
  for (int count = 0; count < 3; ++count) {
    EXPECT_LE(place_epoch(), 1000 * unit_bps);
    EXPECT_EQ(get_units(0, 2) + get_units(2, 1), 500);
  }
  EXPECT_EQ(get_units(0, 2), 500);
  EXPECT_EQ(get_units(1, 0), 500);
  ASSERT_FALSE(notices_.empty());
  EXPECT_EQ(notices_.front().user, UserId{2});
}

TEST_F(RateLimiterTest, LinksTakeTurnsOnTooFewUnits) {
  set_limit(2 * unit_bps);
  for (int user = 0; user < 6; ++user) claim_units(user, {0, test_cqi}, 100);
  std::vector<int> unit_sums(6);
  for (int count = 0; count < 3; ++count) {
    place_epoch();
    for (int user = 0; user < 6; ++user) unit_sums[user] += get_units(user, 0);
  }
  EXPECT_EQ(unit_sums, std::vector<int>(6, 1));
}

TEST_F(RateLimiterTest, QuarantinedRatesGoToTheOldestTurns) {
  tunables_.best_effort_grant_epochs = 3;
  LinkTable links(tunables_);
  links.enable_rate_limit(tunables_);
  links.set_budget(make_budget(0), {0});
  constexpr int user_count = 12;
  for (int user = 0; user < user_count; ++user) {
    links.apply_claim({.user = to_id<UserId>(user),
                       .kind = ClaimKind::share,
                       .floor = {0, test_cqi},
                       .cap_units = 100},
                      {}, 0);
  }
  std::vector<Epoch> last_epochs(user_count);
  for (Epoch epoch = 1; epoch < 100; ++epoch) {
    // A growing limit puts the ends of the quarantines into different epochs.
    const std::int64_t limit_bps = std::min<Epoch>(2 * epoch, 6) * unit_bps;
    links.set_budget(make_budget(limit_bps), {limit_bps});
    links.place_epoch(epoch, UINT8_MAX);
    for (int user = 0; user < user_count; ++user) {
      if (links.get_placement().get_unit_count(to_id<UserId>(user), 0) > 0)
        last_epochs[user] = epoch;
      ASSERT_LE(epoch - last_epochs[user], 8) << "user " << user;
    }
  }
}

TEST_F(RateLimiterTest, TurnsLeaveTheRateOfAWaitingFloor) {
  tunables_.best_effort_grant_epochs = 3;
  LinkTable links(tunables_);
  links.enable_rate_limit(tunables_);
  links.set_budget(make_budget(40 * unit_bps), {40 * unit_bps});
  const auto claim_link = [&](int user, ClaimKind kind, Floor floor, Epoch epoch) {
    const Claim claim{.user = to_id<UserId>(user), .kind = kind, .floor = floor, .cap_units = 100};
    links.apply_claim(claim, {.kind = FloorKind::confirmed, .user = claim.user}, epoch);
  };
  for (Epoch epoch = 1; epoch <= 25; ++epoch) {
    // Arrivals put the ends of the quarantines into different epochs.
    for (int index = 0; index < 10; ++index)
      claim_link(static_cast<int>(10 * epoch) + index, ClaimKind::share, {0, test_cqi}, epoch);
    if (epoch == 20) claim_link(0, ClaimKind::minimum, {1, test_cqi, 25}, epoch);
    links.place_epoch(epoch, UINT8_MAX);
  }
  EXPECT_EQ(links.get_floors().get_entry(UserId{0}).held.unit_count, 25);
}

TEST_F(RateLimiterTest, ClaimedMinimumTakesTheLeaseOfACopy) {
  FloorTable floors;
  floors.set_backhaul({unlimited_bps}, make_budget(500 * unit_bps));
  floors.hold_floor({.kind = FloorKind::copy, .user = UserId{1}}, {0, test_cqi, 400});
  const Rank rank{.kind = FloorKind::confirmed, .user = UserId{2}};
  floors.request_floor(rank, {1, test_cqi, 600}, std::nullopt);
  EXPECT_TRUE(floors.preempt_for_backhaul(1, links_.get_placement()).empty());
  floors.request_floor(rank, {1, test_cqi, 300}, std::nullopt);
  EXPECT_EQ(floors.preempt_for_backhaul(1, links_.get_placement()), std::vector{UserId{1}});
}

TEST_F(RateLimiterTest, FloorLastsUntilTheEpochThatLacksItsRate) {
  claim_units(0, {0, test_cqi, 500}, 500);
  place_epoch();
  for (int leased_count = 2; leased_count >= 0; --leased_count) {
    RateBudget budget = make_budget(1000 * unit_bps);
    budget.rates_bps[leased_count] = 400 * unit_bps;
    budget.shorten_renewals(500 * unit_bps);
    links_.set_budget(budget, {1000 * unit_bps});
    place_epoch();
    EXPECT_EQ(get_units(0, 0), leased_count > 0 ? 500 : 0);
    EXPECT_EQ(links_.get_placement().get_renewal_epochs(UserId{0}), std::max(leased_count, 1));
  }
}

TEST_F(RateLimiterTest, GuaranteedRequestSurvivesAFallOfTheFloorCapacity) {
  place_epoch();
  ASSERT_EQ(claim_replacement(0, {0, test_cqi, 500}), ClaimOutcome::guaranteed);
  RateBudget budget = make_budget(1000 * unit_bps);
  budget.secured_bps = 400 * unit_bps;
  links_.set_budget(budget, {400 * unit_bps});
  place_epoch();
  EXPECT_EQ(get_units(0, 0), 500);
}

TEST_F(RateLimiterTest, FloorThatARequestPreemptsGetsNoGuarantee) {
  claim_units(1, {0, test_cqi, 600}, 600);
  place_epoch();
  claim_units(0, {1, test_cqi, 600}, 600, /*may_preempt=*/true);
  EXPECT_EQ(claim_replacement(1, {0, test_cqi, 600}), ClaimOutcome::held);
}

TEST_F(RateLimiterTest, PreemptionWaitsForTheLeaseOfItsRequest) {
  claim_units(1, {0, test_cqi, 400}, 400);
  place_epoch();
  RateBudget budget = make_budget(400 * unit_bps);
  links_.set_budget(budget, {1000 * unit_bps});
  ASSERT_EQ(claim_units(0, {1, test_cqi, 800}, 800, /*may_preempt=*/true), ClaimOutcome::granted);
  for (int count = 0; count < 6; ++count) place_epoch();
  EXPECT_EQ(get_units(1, 0), 400);
  set_limit(1000 * unit_bps);
  place_epoch();
  EXPECT_EQ(get_units(0, 1), 800);
}

TEST(LeaseSplitterTest, FullGatewayGetsNoMoreFloorsThanItCarries) {
  const std::vector<GatewayOffer> offers = {{ZoneId{0}, 1000, 1000}, {ZoneId{1}, 9000, 0}};
  const std::vector<CapacityDemand> parts =
      split_demand({.minimum_bps = 3000}, offers, /*balances_floors=*/false);
  EXPECT_EQ(parts[0].minimum_bps, 1000);
  EXPECT_EQ(parts[1].minimum_bps, 2000);
}

TEST(LeaseSplitterTest, StandbyCapacityLiesWhereTheFloorsWouldMove) {
  std::vector<GatewayOffer> offers = {
      {ZoneId{0}, 8000, 5000}, {ZoneId{1}, 13'000, 0}, {ZoneId{2}, 3400, 2600}};
  const CapacityDemand demand{.minimum_bps = 7600};
  const std::vector<CapacityDemand> before = split_demand(demand, offers, false);
  const std::vector<CapacityDemand> after = split_demand(demand, std::span(offers).last(2), false);
  for (const std::size_t index : {1, 2}) {
    EXPECT_GE(before[index].minimum_bps + before[index].standby_bps + 1,
              after[index - 1].minimum_bps);
  }
}

TEST(GatewayContactTest, PredictionContinuesOnlyTheEndOfALease) {
  GatewayContact contact{.rates_bps = {{1, 900}, {5, 900}, {6, 100}, {7, 100}}};
  EXPECT_EQ(contact.predict_rate_bps(3, 1000), 0);
  EXPECT_EQ(contact.predict_rate_bps(6, 0), 100);
  EXPECT_EQ(contact.predict_rate_bps(6, 300), 400);
  EXPECT_EQ(contact.predict_rate_bps(9, 1000), 900);
  contact.floor_capacity_bps = 0;
  EXPECT_EQ(contact.predict_rate_bps(7, 1000), 100);
  EXPECT_EQ(contact.predict_rate_bps(8, 1000), 0);
}

}  // namespace
}  // namespace skylease::access_node
