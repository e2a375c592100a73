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
