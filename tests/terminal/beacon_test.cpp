#include "terminal/group_fixture.hpp"

namespace skylease::terminal {
namespace {

using testing::IsEmpty;

class Beacons : public GroupFixture {
 protected:
  /// Node 0 offers `grant` and sends beacons. Node 1 has a standby.
  void start_user(const Grant& grant = make_grant()) {
    admit_user({}, 1'000'000);
    send_map(0, 1, {{grant}});
    send_map(1, 1, {{make_standby()}});
  }

  void send_beacon(Time time, bool is_last = false) {
    run_until(time);
    wire::Message message;
    message.mutable_beacon()->set_last(is_last);
    group.handle_message({to_address(AccessNodeId{0}), to_address(TerminalHostId{0})},
                         message.SerializeAsString());
  }

  void run_epochs(Epoch first_epoch, Epoch last_epoch) {
    for (Epoch epoch = first_epoch; epoch <= last_epoch; ++epoch) {
      renew_links({0, 1}, epoch, epoch);
      send_beacon(get_epoch_start(epoch) + 20ms);
    }
  }
};

TEST_F(Beacons, MissingBeaconStartsARestoreBeforeTheNextMaps) {
  start_user();
  run_epochs(2, 11);
  renew_links({0, 1}, 12, 12);
  run_until(1250ms);
  ASSERT_EQ(claims.size(), 1);
  EXPECT_EQ(claims[0].time, 1235ms);
  EXPECT_EQ(claims[0].node, AccessNodeId{1});
}

TEST_F(Beacons, UserWithDemandRestoresAlthoughTheFailedNodeGaveItNoUnits) {
  Grant waiting_grant = make_standby(granted_cqi);
  waiting_grant.floor.planned = waiting_grant.get_floor();
  start_user(waiting_grant);
  run_epochs(2, 11);
  renew_links({0, 1}, 12, 12);
  run_until(1250ms);
  EXPECT_EQ(claims.size(), 1);
}

TEST_F(Beacons, LateBeaconUndoesTheRestoreAndTheNextMissingOneIsIgnored) {
  start_user();
  run_epochs(2, 11);
  renew_links({0, 1}, 12, 12);
  send_beacon(1240ms);
  send_map(0, 13);
  send_map(1, 13, {{make_claimed_grant(claims.at(0).row)}});
  send_beacon(1320ms);
  send_map(0, 14);
  send_map(1, 14, {{make_standby()}});
  send_beacon(1420ms);
  run_epochs(15, 15);
  renew_links({0, 1}, 16, 18);
  ASSERT_THAT(claims,
              testing::ElementsAre(IsClaim(1, ClaimKind::share), IsClaim(1, ClaimKind::release)));
  EXPECT_LE(claims[1].time, get_map_time(13) + 10ms);
  EXPECT_THAT(context.links, IsEmpty());
}

TEST_F(Beacons, NoBeaconIsExpectedAfterTheLastOne) {
  start_user();
  run_epochs(2, 11);
  renew_links({0, 1}, 12, 12);
  send_beacon(1220ms, true);
  renew_links({0, 1}, 13, 15);
  EXPECT_THAT(claims, IsEmpty());
}

}  // namespace
}  // namespace skylease::terminal
