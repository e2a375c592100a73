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

}  // namespace
}  // namespace skylease
