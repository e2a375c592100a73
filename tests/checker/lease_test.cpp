// Plants leases that outlive their admission, and claims that no plan adopts.
#include "checker/planted_history.hpp"

namespace skylease::checker {
namespace {

using enum AdmissionEvent;
using LeaseTest = PlantedHistoryTest;

TEST_F(LeaseTest, GrantsMustEndWithinFiveSecondsOfTheRelease) {
  admit_user(0, 0);
  add_event(0, 10s, released, 2, 0);
  GrantRecord& grant = add_grant(0, cell_a, {149, 150});
  grant.adopted = false;
  EXPECT_EQ(count_violations(), Counts{});
  ++grant.end_epoch;
  EXPECT_EQ(count_violations(), (Counts{{"leaked_lease", 1}}));
  isolate_node(cell_a, 9s, 11s);
  EXPECT_EQ(count_violations(), Counts{});
}

TEST_F(LeaseTest, RefusedUserMayHoldUnitsOnlyForANewRequest) {
  admit_user(0, 0);
  add_event(0, 2s, released, 2, 0);
  add_event(0, 3s, request, 3, 0);
  add_event(0, 4s, refused, 3, 0);
  add_grant(0, cell_a, {295, 298}).adopted = false;
  EXPECT_EQ(count_violations(), (Counts{{"leaked_lease", 1}}));
  add_event(0, 29s, request, 4, 0);
  EXPECT_EQ(count_violations(), Counts{});
}

TEST_F(LeaseTest, AdmittedUserMustBeInTheLedgerAndEveryReservation) {
  admit_user(0, 0);
  EXPECT_EQ(count_violations(), Counts{});
  summary.audited_regions = {RegionId{}};
  EXPECT_EQ(count_violations(), (Counts{{"leaked_lease", 1}}));
  ledger = {{.in_ledger = true, .in_planner = true}};
  EXPECT_EQ(count_violations(), (Counts{{"leaked_lease", 1}}));
  ledger.front().in_forecast = true;
  EXPECT_EQ(count_violations(), Counts{});
}

TEST_F(LeaseTest, ReservationMayOutliveAReleaseOnlyForFiveSecondsWithAQuorum) {
  summary.audited_regions = {RegionId{}};
  ledger = {{.in_forecast = true}};
  admit_user(0, 0);
  add_event(0, 25'001ms, released, 2, 0);
  EXPECT_EQ(count_violations(), Counts{});
  admissions.back().time = 25s;
  EXPECT_EQ(count_violations(), (Counts{{"leaked_lease", 1}}));
  for (const int index : {0, 1}) add_fault("pause", Role::controller, index, 24s, 27s);
  EXPECT_EQ(count_violations(), Counts{});
  EXPECT_EQ(get_report()["audited_region_count"], 0);
}

/// Fast ships under one large cell, in several regions.
class TransferTest : public PlantedHistoryTest {
 protected:
  TransferTest() {
    scenario.tunables.region_user_count = 50;
    for (GroundCell& cell : scenario.ground_cells) cell.radius_km = 100;
    PopulationSpec& ships = scenario.populations.front();
    ships.kind = UserKind::ship;
    ships.count = ship_count;
    ships.speed_kmh = 2000;
    ships.area.radius_km = 60;
    scenario.run.users_per_host = ship_count / 2;
  }

  /// Admits a user that changes its region `change_count` times, all before 20 s, and lists it in
  /// two regions. Returns the grant of its last region, which starts at 25 s.
  GrantRecord& plant_transfer(int change_count) {
    const RecordedRun run = record_run();
    for (int user = 0; user < ship_count; ++user) {
      const auto id = to_id<UserId>(user);
      const auto get_region = [&](Epoch epoch) {
        return run.network.get_tile_region(run.world.get_user_tile(id, epoch));
      };
      int count = 0;
      for (Epoch epoch = 1; epoch < end_epoch; ++epoch)
        count += get_region(epoch) != get_region(epoch - 1);
      const RegionId destination = get_region(end_epoch);
      if (count != change_count || get_region(200) != destination) continue;
      const auto source = to_id<RegionId>(destination == RegionId{} ? 1 : 0);
      summary.audited_regions = {source, destination};
      for (const RegionId region : summary.audited_regions)
        ledger.push_back({.user = id, .region = region, .in_planner = true});
      admit_user(user, 0);
      add_grant(user, cell_a, {10, end_epoch}).region = source;
      GrantRecord& grant = add_grant(user, cell_b, {250, end_epoch});
      grant.region = destination;
      return grant;
    }
    throw std::logic_error("no ship has change_count changes of region");
  }

  /// Returns the violations that the final ledgers add to those of the grants.
  int count_ledger_leaks() {
    const int total_count = count_violations()["leaked_lease"];
    const std::vector<RegionId> regions = std::exchange(summary.audited_regions, {});
    const int grant_count = count_violations()["leaked_lease"];
    summary.audited_regions = regions;
    return total_count - grant_count;
  }

  static constexpr int ship_count = 200;
};

TEST_F(TransferTest, TwoRegionsMayListAUserForFiveSecondsAfterTheFirstGrantOfTheNewOne) {
  GrantRecord& grant = plant_transfer(1);
  EXPECT_EQ(count_ledger_leaks(), 0);
  --grant.start_epoch;
  EXPECT_EQ(count_ledger_leaks(), 1);
}

TEST_F(TransferTest, GrantsOfTwoRegionsAreNoTransferWithoutAMove) {
  plant_transfer(0);
  EXPECT_EQ(count_ledger_leaks(), 1);
}

TEST_F(TransferTest, RegionMayPlanForAUserInOtherTilesForTenSeconds) {
  plant_transfer(0);
  summary.audited_regions.clear();
  grants.front().end_epoch = 110;
  EXPECT_EQ(count_violations(), Counts{});
  ++grants.front().end_epoch;
  EXPECT_EQ(count_violations(), (Counts{{"leaked_lease", 1}}));
}

TEST_F(LeaseTest, ClaimMustBeAdoptedWithinTwoSecondsAcrossItsVersions) {
  admit_user(0, 0);
  add_grant(0, cell_a, {100, 110}).origin = GrantOrigin::restore;
  add_grant(0, cell_a, {110, 120}).origin = GrantOrigin::restore;
  GrantRecord& last = add_grant(0, cell_a, {120, 121});
  EXPECT_EQ(count_violations(), Counts{});
  last.origin = GrantOrigin::restore;
  EXPECT_EQ(count_violations(), (Counts{{"unadopted_claim", 1}}));
}

TEST_F(LeaseTest, ClaimNeedsNoAdoptionWithoutAPathOrAQuorum) {
  admit_user(0, 0);
  add_grant(0, cell_a, {100, 200}).origin = GrantOrigin::restore;
  isolate_node(cell_a, 11s, 15s);
  add_fault("kill", Role::controller, 0, 15s);
  EXPECT_EQ(count_violations(), (Counts{{"unadopted_claim", 1}}));
  add_fault("kill", Role::controller, 1, 16s);
  EXPECT_EQ(count_violations(), Counts{});
}

TEST_F(PlantedHistoryTest, RenewalPastTheEndOfTheRunShowsALeak) {
  admit_user(0, 0);
  add_event(0, 10s, AdmissionEvent::released, 2);
  GrantRecord& renewal = add_grant(0, cell_a, {101, end_epoch + 1});
  renewal.start_epoch = end_epoch;
  renewal.adopted = false;
  EXPECT_EQ(count_violations(), (Counts{{"leaked_lease", 1}}));
}

}  // namespace
}  // namespace skylease::checker
