// A claim that follows an early map takes effect one epoch later than on other access nodes.
#include "core/timing.hpp"
#include "terminal/group_fixture.hpp"

namespace skylease::terminal {
namespace {

using enum ClaimKind;

class EarlyMapTest : public GroupFixture {
 protected:
  void send_early_map(int node_index, Epoch epoch, Duration lead, const MapContent& content) {
    run_until(get_epoch_start(epoch) - lead + 5ms);
    SentMessage sent = sessions[node_index].make_map(epoch, content);
    wire::Message message;
    ASSERT_TRUE(message.ParseFromString(sent.payload));
    message.mutable_map_segment()->set_lead_ms(static_cast<std::int32_t>(lead / 1ms));
    sent.payload = message.SerializeAsString();
    deliver_message(sent);
  }
};

TEST_F(EarlyMapTest, FloorInAMapThatPrecededItsReleaseDoesNotCount) {
  constexpr std::uint32_t min_rate_bps = 256'000;
  const Floor floor = make_floor(min_rate_bps);
  admit_user({.min_rate_bps = min_rate_bps});
  send_map(0, 1, {{make_floor_grant(floor)}});
  renew_links({0}, 2, 20);
  send_early_map(1, 21, 90ms, {{make_floor_grant(floor, GrantOrigin::restore)}});
  run_until(get_epoch_start(20) + first_map_offset - 1ms);
  ASSERT_THAT(std::exchange(claims, {}), testing::Contains(IsClaim(1, release)));

  // The result of an earlier claim in the same request.
  send_claim_reply(AccessNodeId{1}, {{user, ClaimOutcome::granted}});
  send_map(0, 21, {{make_floor_grant(floor, GrantOrigin::restore)}});
  run_until(get_epoch_start(21));
  EXPECT_THAT(claims, testing::Not(testing::Contains(testing::Field(
                          &Transmission<Claim>::row, testing::Field(&Claim::kind, release)))));
}

}  // namespace
}  // namespace skylease::terminal
