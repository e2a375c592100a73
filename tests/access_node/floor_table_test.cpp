#include "access_node/floor_table.hpp"

#include <gmock/gmock.h>

#include "access_node/grant_audit.hpp"
#include "core/random.hpp"

namespace skylease::access_node {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Rank make_rank(int user, FloorKind kind = FloorKind::confirmed) {
  return {.kind = kind, .user = to_id<UserId>(user)};
}

Floor make_floor(int unit_count, int beam = 0) {
  return {static_cast<BeamIndex>(beam), 10, static_cast<std::uint16_t>(unit_count)};
}

/// Places exactly the held floors of a table, and audits their grants.
struct TableHarness {
  static constexpr int user_count = 24;
  static constexpr int beam_count = 2;

  FloorTable::Entry get_entry(int user) const { return table.get_entry(to_id<UserId>(user)); }
  int get_held_units(int user) const { return get_entry(user).held.unit_count; }

  void update_links() {
    for (const UserId user : table.take_updated_users()) {
      const auto [beam, cqi, unit_count] = table.get_entry(user).held;
      placement.set_link(user, LinkShare{.beam = beam,
                                         .cqi = cqi,
                                         .cap_units = unit_count,
                                         .floor = {.unit_count = unit_count}});
    }
  }

  /// Returns the preempted users.
  std::vector<UserId> run_epoch() {
    table.take_notices(++epoch, placement);
    placement.begin_epoch(max_renewal_epochs);
    update_links();
    std::vector<UserId> preempted_users = table.grant_requests(epoch, placement);
    update_links();
    placement.place_links([](RegionId, BeamIndex) { return units_per_beam; });
    for (const GrantChange& link : placement.list_links()) {
      const Grant grant = placement.get_grant(link.user);
      EXPECT_EQ(count_units(grant), table.get_entry(link.user).held.unit_count);
      audit.add_renewal(grant, epoch);
    }
    return preempted_users;
  }

  /// Returns the units that ranks above `rank` hold on `beam`.
  int sum_higher_units(BeamIndex beam, const Rank& rank) const {
    int unit_sum = 0;
    for (int user = 0; user < user_count; ++user) {
      if (get_entry(user).rank > rank) unit_sum += get_entry(user).held.get_units_on_beam(beam);
    }
    return unit_sum;
  }

  FloorTable table;
  Placement placement{{}};
  GrantAudit audit;
  Epoch epoch = 0;
  std::uint8_t max_renewal_epochs = 1;
};

struct FloorTableTest : testing::Test, TableHarness {};

TEST_F(FloorTableTest, ListsNoRankFromAGuaranteedRequestUpwards) {
  for (const int user : {1, 3}) ASSERT_TRUE(table.hold_floor(make_rank(user), make_floor(4000)));
  ASSERT_TRUE(table.request_floor(make_rank(2), make_floor(2000), std::nullopt));
  table.guarantee_request(UserId{2});
  EXPECT_EQ(table.list_lowest_ranks(0).back().unit_count, 4000);
  EXPECT_EQ(table.list_lowest_ranks(0, false).back().unit_count, units_per_beam);
  EXPECT_FALSE(table.request_floor(make_rank(0), make_floor(4001), 0));
  run_epoch();
  EXPECT_EQ(table.list_lowest_ranks(0).back().unit_count, units_per_beam);
}

TEST_F(FloorTableTest, ReinstatedFloorKeepsItsRankAfterARefusedPlan) {
  const Rank rank{FloorKind::confirmed, 2, 70, UserId{1}};
  table.hold_floor(make_rank(0), make_floor(units_per_beam - 10));
  table.hold_floor(rank, make_floor(10));
  table.demote_floor(rank.user);
  EXPECT_FALSE(table.request_floor(make_rank(1, FloorKind::offered), make_floor(20), std::nullopt));
  table.reinstate_floor(rank.user);
  EXPECT_EQ(get_entry(1).rank, rank);
}

TEST_F(FloorTableTest, LaterRequestDoesNotTakeTheUnitsThatAnEarlierOneWaitedFor) {
  max_renewal_epochs = 3;
  for (const int user : {2, 3})
    ASSERT_TRUE(table.request_floor(make_rank(user), make_floor(units_per_beam / 2), std::nullopt));
  run_epoch();
  for (const auto& [old_user, new_user] : {std::pair(2, 1), std::pair(3, 0)}) {
    table.release_floor(to_id<UserId>(old_user));
    ASSERT_TRUE(table.request_floor(make_rank(new_user), make_floor(4000), std::nullopt));
    run_epoch();
  }
  run_epoch();
  EXPECT_EQ(get_held_units(1), 4000);
  run_epoch();
  EXPECT_EQ(get_held_units(0), 4000);
}

TEST(RankTest, OrdersByKindThenPriorityThenEarlierAdmissionThenLowerUser) {
  using enum FloorKind;
  const std::vector<Rank> ascending{{copy, 9, 1, UserId{0}},      {offered, 9, 1, UserId{0}},
                                    {confirmed, 0, 9, UserId{0}}, {confirmed, 0, 8, UserId{2}},
                                    {confirmed, 0, 8, UserId{1}}, {confirmed, 1, 9, UserId{9}},
                                    {first_unit, 0, 9, UserId{9}}};
  EXPECT_EQ(std::ranges::adjacent_find(ascending, std::greater_equal{}), ascending.end());
}

TEST_F(FloorTableTest, RequestsReserveTheirUnitsBeforeTheyAreHeld) {
  EXPECT_TRUE(table.request_floor(make_rank(1), make_floor(6000), std::nullopt));
  EXPECT_FALSE(table.request_floor(make_rank(0), make_floor(4001), std::nullopt));
  EXPECT_TRUE(table.request_floor(make_rank(0), make_floor(4000), std::nullopt));
  EXPECT_EQ(table.get_awaited_units(0), units_per_beam);
  EXPECT_THAT(run_epoch(), IsEmpty());
  EXPECT_EQ(get_held_units(0), 4000);
  EXPECT_EQ(table.get_awaited_units(0), 0);
}

TEST_F(FloorTableTest, PreemptionIsAnnouncedOnceAndWaitsForItsEpoch) {
  for (const int user : {1, 2, 3})
    table.request_floor(make_rank(user), make_floor(3000), std::nullopt);
  run_epoch();
  ASSERT_TRUE(table.request_floor(make_rank(0), make_floor(5000), epoch + 3));
  EXPECT_THAT(table.take_notices(epoch + 1, placement),
              ElementsAre(ClaimResult{UserId{2}, ClaimOutcome::preempted, 2000, 2},
                          ClaimResult{UserId{3}, ClaimOutcome::preempted, 0, 2}));
  EXPECT_THAT(table.take_notices(epoch + 1, placement), IsEmpty());
  for (int count = 0; count < 2; ++count) EXPECT_THAT(run_epoch(), IsEmpty());
  EXPECT_THAT(run_epoch(), ElementsAre(UserId{2}, UserId{3}));
  EXPECT_THAT(
      (std::array{get_held_units(0), get_held_units(1), get_held_units(2), get_held_units(3)}),
      ElementsAre(5000, 3000, 2000, 0));
}

TEST_F(FloorTableTest, ReleaseBeforeThePreemptionEpochAvoidsThePreemption) {
  for (const int user : {1, 2})
    table.request_floor(make_rank(user), make_floor(5000), std::nullopt);
  run_epoch();
  table.request_floor(make_rank(0), make_floor(5000), epoch + 5);
  table.release_floor(UserId{1});
  EXPECT_THAT(run_epoch(), IsEmpty());
  EXPECT_EQ(get_held_units(0), 5000);
  EXPECT_EQ(get_held_units(2), 5000);
}

TEST_F(FloorTableTest, SmallFloorOfALowerRankSurvivesWhereALargeOneIsCut) {
  table.request_floor(make_rank(1), make_floor(9000), std::nullopt);
  table.request_floor(make_rank(2), make_floor(100), std::nullopt);
  run_epoch();
  table.request_floor(make_rank(0), make_floor(5000), epoch);
  EXPECT_THAT(run_epoch(), ElementsAre(UserId{1}));
  EXPECT_EQ(get_held_units(1), 4900);
}

TEST_F(FloorTableTest, PreemptedCopyKeepsNoRemainder) {
  table.request_floor(make_rank(0, FloorKind::copy), make_floor(6000), std::nullopt);
  run_epoch();
  table.request_floor(make_rank(1), make_floor(5000), epoch);
  EXPECT_THAT(run_epoch(), ElementsAre(UserId{0}));
  EXPECT_EQ(get_held_units(0), 0);
}

TEST_F(FloorTableTest, DisplacedRequestIsRefusedAndKeepsItsHeldFloor) {
  table.request_floor(make_rank(1), make_floor(6000, 1), std::nullopt);
  run_epoch();
  table.request_floor(make_rank(1), make_floor(6000, 0), std::nullopt);
  table.request_floor(make_rank(0), make_floor(6000, 0), epoch);
  EXPECT_THAT(table.take_notices(epoch, placement),
              ElementsAre(ClaimResult{UserId{1}, ClaimOutcome::full}));
  EXPECT_THAT(run_epoch(), IsEmpty());
  EXPECT_EQ(get_entry(1).held, make_floor(6000, 1));
}

TEST_F(FloorTableTest, ListsTheRanksOfAFullBeamInFewRows) {
  for (int user = 0; user < units_per_beam; ++user)
    table.request_floor(make_rank(user), make_floor(1), std::nullopt);
  const std::vector<RankedUnits> rows = table.list_lowest_ranks(0);
  ASSERT_THAT(rows, testing::SizeIs(testing::AllOf(testing::Gt(10), testing::Lt(80))));
  for (const RankedUnits& row : rows)
    EXPECT_EQ(row.unit_count, units_per_beam - to_index(row.rank.user));
  EXPECT_EQ(rows.front().unit_count, 1);
  EXPECT_EQ(rows.back().unit_count, units_per_beam);
}

std::vector<FloorTable::Entry> list_entries(const TableHarness& harness) {
  std::vector<FloorTable::Entry> entries(TableHarness::user_count);
  for (int user = 0; FloorTable::Entry & entry : entries) entry = harness.get_entry(user++);
  return entries;
}

/// Expects that the operation changes no held floor, other than as its own user asks.
void apply_random_operation(TableHarness& harness, Random& random) {
  const int user = random.draw_index(TableHarness::user_count);
  std::vector<FloorTable::Entry> expected = list_entries(harness);
  Floor& expected_floor = expected[user].held;
  if (random.draw_bernoulli(0.15)) {
    harness.table.release_floor(to_id<UserId>(user));
    expected_floor = {};
  } else if (random.draw_bernoulli(0.05)) {
    harness.table.demote_floor(to_id<UserId>(user));
  } else {
    Rank rank = make_rank(user, to_id<FloorKind>(1 + random.draw_index(4)));
    rank.admission_epoch = random.draw_index(3);
    const int unit_count = 1 + random.draw_index(units_per_beam >> random.draw_index(5));
    const Floor floor = make_floor(unit_count, random.draw_index(TableHarness::beam_count));
    std::optional<Epoch> preemption_epoch;
    if (random.draw_bernoulli(0.5)) preemption_epoch = harness.epoch + random.draw_index(5);
    const bool fits = unit_count <= harness.table.get_free_units(floor.beam);
    EXPECT_TRUE(harness.table.request_floor(rank, floor, preemption_epoch) || !fits);
    if (unit_count <= expected_floor.get_units_on_beam(floor.beam)) expected_floor = floor;
  }
  harness.table.take_notices(harness.epoch + 1, harness.placement);
  for (int other = 0; other < TableHarness::user_count; ++other) {
    EXPECT_EQ(harness.get_entry(other).held, expected[other].held);
  }
}

/// Runs one epoch, and returns the number of preempted floors.
std::size_t run_checked_epoch(TableHarness& harness) {
  const std::vector<FloorTable::Entry> entries = list_entries(harness);
  const std::vector<UserId> preempted_users = harness.run_epoch();
  for (BeamIndex beam = 0; beam < TableHarness::beam_count; ++beam) {
    EXPECT_LE(harness.sum_higher_units(beam, {}), units_per_beam);
  }
  for (int user = 0; user < TableHarness::user_count; ++user) {
    const FloorTable::Entry& before = entries[user];
    const Floor held = harness.get_entry(user).held;
    if (held == before.held || (held == before.requested && !held.is_empty())) continue;
    EXPECT_THAT(preempted_users, testing::Contains(to_id<UserId>(user)));
    EXPECT_GT(harness.sum_higher_units(before.held.beam, before.rank) + before.held.unit_count,
              units_per_beam)
        << "user " << user << " in epoch " << harness.epoch;
  }
  return preempted_users.size();
}

TEST(FloorTablePropertyTest, HeldFloorsFitAndOnlyHigherRanksCutThemAndEveryRequestEnds) {
  std::size_t preemption_count = 0;
  for (std::uint64_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    TableHarness harness;
    for (int round = 0; round < 100; ++round) {
      for (int count = random.draw_index(6); count > 0; --count)
        apply_random_operation(harness, random);
      harness.max_renewal_epochs = random.draw_bernoulli(0.2) ? 3 : 1;
      preemption_count += run_checked_epoch(harness);
    }
    harness.max_renewal_epochs = 1;
    for (int count = 0; count < 5; ++count) run_checked_epoch(harness);
    EXPECT_EQ(harness.table.get_request_count(), 0);
  }
  EXPECT_GT(preemption_count, 1000);
}

}  // namespace
}  // namespace skylease::access_node
