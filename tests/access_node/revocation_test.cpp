#include "access_node/node_fixture.hpp"
#include "core/timing.hpp"

namespace skylease {
namespace {

/// User 0 has revoked its best-effort lease of 100 units.
class RevocationTest : public AccessNodeTest {
 protected:
  RevocationTest() {
    open_session(leader);
    send_plan(leader, {make_lease(0, 0, 100), make_lease(1, 0, 100)});
    run_for(100ms);
    revoke_lease();
  }

  void revoke_lease() {
    send_claim({.user = UserId{0}, .kind = ClaimKind::revocation}, std::nullopt);
    run_for(200ms);
  }
};

TEST_F(RevocationTest, SuspendsTheLeaseOnlyWhileItIsRepeated) {
  for (int count = 0; count < 20; ++count) {
    EXPECT_EQ(get_units(0), 0);
    revoke_lease();
  }
  EXPECT_EQ(get_units(1), 100);
  EXPECT_THAT(leader.claim_reports, testing::IsEmpty());
  run_for(revocation_epochs * epoch_duration);
  EXPECT_EQ(get_units(0), 100);
  EXPECT_EQ(get_grant(0).origin, GrantOrigin::plan);
}

TEST_F(RevocationTest, EndsWithANewLease) {
  send_plan(leader, {make_lease(0, 0, 50)});
  run_for(100ms);
  EXPECT_EQ(get_units(0), 50);
}

TEST_F(RevocationTest, LeavesNoLinkAfterTheLease) {
  send_plan(leader, {}, {0});
  run_for(100ms);
  EXPECT_EQ(get_metric("links"), 1);
}

using ModulationRevocationTest = AccessNodeTest;

TEST_F(ModulationRevocationTest, WithholdsOnlyUnitsAtThatModulationUntilItLapses) {
  UserLease row = make_lease(0, 0, 100);
  const Claim revocation{.kind = ClaimKind::revocation, .floor = {0, row.lease.cqi}};
  open_session(leader);
  send_plan(leader, {row});
  send_claim(revocation, std::nullopt);
  run_for(200ms);
  EXPECT_EQ(get_units(0), 0);
  EXPECT_EQ(get_grant(0).cqi, row.lease.cqi);
  EXPECT_EQ(get_grant(0).origin, GrantOrigin::plan);
  --row.lease.cqi;
  send_plan(leader, {row});
  run_for(200ms);
  EXPECT_EQ(get_units(0), 100);
  send_plan(leader, {make_lease(0, 0, 100)});
  run_for(200ms);
  EXPECT_EQ(get_units(0), 0);
  run_for(revocation_epochs * epoch_duration);
  EXPECT_EQ(get_units(0), 100);
}

TEST_F(ModulationRevocationTest, EndsARequestedFloorOnlyAtThatModulation) {
  open_session(leader);
  for (const int user : {0, 1}) {
    const Claim claim = make_claim(user, 10, 10);
    send_claim(claim);
    const Floor terms{0, static_cast<Cqi>(claim.floor.cqi + user)};
    send_claim({.user = claim.user, .kind = ClaimKind::revocation, .floor = terms}, std::nullopt);
  }
  run_for(200ms);
  EXPECT_EQ(get_metric("links"), 1);
  EXPECT_EQ(get_units(1), 10);
}

TEST_F(ModulationRevocationTest, EndsAFloorAndKeepsItsAdoptionFromOfferingItAgain) {
  const Claim claim = make_claim(0, 10, 10);
  open_session(leader);
  send_claim(claim);
  run_for(200ms);
  ASSERT_EQ(get_units(0), 10);
  send_claim({.kind = ClaimKind::revocation, .floor = {0, claim.floor.cqi}}, std::nullopt);
  send_plan(leader, {make_lease(0, 10, 10)});
  run_for(200ms);
  EXPECT_EQ(get_units(0), 0);
  send_claim(claim);
  run_for(200ms);
  EXPECT_EQ(get_units(0), 10);
}

}  // namespace
}  // namespace skylease
