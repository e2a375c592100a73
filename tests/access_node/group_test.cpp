#include "access_node/node_fixture.hpp"
#include "core/timing.hpp"
#include "protocol/user_group.hpp"

namespace skylease {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using testing::SizeIs;

/// The fixture audits each turn against all other grants of its epoch.
class GroupGrantTest : public AccessNodeTest {
 protected:
  static constexpr int active_user = 0;

  /// The active user wants the whole beam, and the other users of host 0 have standbys.
  GroupGrantTest() {
    open_session(leader);
    std::vector<UserLease> leases{make_lease(active_user, 0, units_per_beam)};
    for (std::uint32_t index = 1; index < network.get_first_user(1); ++index) {
      idle_users.push_back(UserId{index});
      leases.push_back(make_lease(static_cast<int>(index), 0, 0));
    }
    send_plan(leader, leases);
    run_for(300ms);
  }

  void send_request(BeamIndex beam, const std::vector<UserId>& users) {
    wire::Message message;
    *message.mutable_group_request()->add_groups() = encode_group(beam, users);
    deliver_message(to_address(TerminalHostId{0}), message);
  }

  std::map<UserId, std::vector<Epoch>> list_turn_epochs() {
    std::map<UserId, std::vector<Epoch>> epochs;
    for (const wire::GrantMap& map : hosts[0].maps) {
      for (const wire::GroupGrant& row : map.group_grants()) {
        const std::vector<UserId> users = decode_group(row.group()).value();
        for (const UserId user : users) epochs[user].push_back(map.epoch());
      }
    }
    return epochs;
  }

  std::vector<UserId> idle_users;
};

TEST_F(GroupGrantTest, EachStandbyGetsTwoTurnsOnAFullBeamAndTheSharesReturn) {
  ASSERT_EQ(get_units(active_user), units_per_beam);
  send_request(0, idle_users);
  send_request(1, idle_users);
  run_for(1s);
  const auto epochs = list_turn_epochs();
  EXPECT_THAT(epochs, SizeIs(idle_users.size()));
  EXPECT_THAT(epochs, Each(Pair(testing::_, ElementsAre(4, 4 + grant_confirmation_epochs))));
  EXPECT_GT(get_units(active_user), units_per_beam * 9 / 10);
  EXPECT_EQ(get_units(1), 0);
}

TEST_F(GroupGrantTest, TurnsTakeNoUnitOfAFloor) {
  send_plan(leader, {make_lease(active_user, units_per_beam, units_per_beam)});
  run_for(500ms);
  send_request(0, idle_users);
  run_for(1s);
  EXPECT_THAT(list_turn_epochs(), IsEmpty());
  EXPECT_EQ(get_units(active_user), units_per_beam);
}

TEST_F(GroupGrantTest, OnlyStandbysThatTheMapDoesNotNameGetATurn) {
  send_plan(leader, {make_lease(2, 0, 1, 1)}, {1});
  run_for(100ms);
  send_plan(leader, {make_lease(2, 0, 0)});
  send_request(1, {UserId{active_user}, UserId{1}, UserId{2}, UserId{3}});
  run_for(300ms);
  EXPECT_THAT(list_turn_epochs(),
              ElementsAre(Pair(UserId{2}, ElementsAre(6)), Pair(UserId{3}, ElementsAre(5))));
}

TEST_F(GroupGrantTest, MalformedRequestGrantsNothing) {
  send_request(0, {UserId{1}, UserId{network.get_first_user(1)}});
  send_request(0, {UserId{1}, UserId{1}});
  send_request(0, {UserId{2}, UserId{1}});
  send_request(0, {});
  send_request(default_beam_count, {UserId{1}});
  run_for(1s);
  EXPECT_EQ(get_metric("malformed_messages_total"), 5);
  EXPECT_THAT(list_turn_epochs(), IsEmpty());
}

}  // namespace
}  // namespace skylease
