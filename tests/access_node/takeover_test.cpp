#include "access_node/node_fixture.hpp"

namespace skylease {
namespace {

class TakeoverTest : public AccessNodeTest {
 protected:
  static constexpr Assignment successor_assignment = make_assignment(1, 1);

  TakeoverTest() {
    network.customer_host_count = 1;
    network.standby_count = 2;
    open_session(leader);
    send_assigned_claim(0, make_claim(user, 100, 100));
    run_for(500ms);
  }

  void send_assigned_claim(Assignment assignment, const Claim& claim) {
    wire::Message message = make_claim_request(claim, make_token(claim.user));
    message.set_assignment(assignment);
    deliver_message(get_assigned_address(host, assignment), message);
  }
  void send_notice(NodeAddress source, Assignment assignment) {
    wire::Message message;
    message.mutable_assignment_notice();
    message.set_assignment(assignment);
    deliver_message(source, message);
  }
  void start_successor() {
    send_notice(get_assigned_address(host, successor_assignment), successor_assignment);
  }
  ScriptedHost& get_instance(std::uint32_t index) {
    return hosts[get_instance_address(host, index).index];
  }
  std::set<Assignment> list_notices(std::uint32_t instance_index) const {
    std::set<Assignment> assignments;
    for (const ObservedMessage& notice : select_messages(wire::Message::kAssignmentNotice)) {
      if (notice.envelope.destination == get_instance_address(host, instance_index))
        assignments.insert(notice.message.assignment());
    }
    return assignments;
  }

  int user = static_cast<int>(network.user_count);
  TerminalHostId host = to_id<TerminalHostId>(network.get_first_customer_host());
};

TEST_F(TakeoverTest, SuccessorInheritsTheFloorWhenTheLastGrantExpires) {
  const Grant grant = get_instance(0).grants.at(to_id<UserId>(user));
  start_successor();
  run_for(1s);
  EXPECT_THAT(list_notices(0), testing::ElementsAre(successor_assignment));
  ASSERT_FALSE(get_instance(1).maps.empty());
  EXPECT_EQ(get_instance(1).maps.front().epoch(),
            get_instance(0).maps.back().epoch() + grant.renewal_epochs);
  EXPECT_EQ(get_instance(1).grants.at(to_id<UserId>(user)).ranges, grant.ranges);
  EXPECT_EQ(select_messages(wire::Message::kMapSegment).back().message.assignment(),
            successor_assignment);
}

TEST_F(TakeoverTest, SupersededInstanceCannotEndTheFloor) {
  start_successor();
  run_for(500ms);
  messages.clear();
  send_assigned_claim(0, make_release(user));
  EXPECT_THAT(list_notices(0), testing::ElementsAre(successor_assignment));
  run_for(500ms);
  EXPECT_EQ(get_instance(1).grants.size(), 1);
}

TEST_F(TakeoverTest, NodeWithLinksKeepsAskingTheStandbys) {
  messages.clear();
  run_for(1s);
  EXPECT_THAT(list_notices(0), testing::IsEmpty());
  EXPECT_THAT(list_notices(1), testing::ElementsAre(0));
  EXPECT_THAT(list_notices(2), testing::ElementsAre(0));
}

TEST_F(TakeoverTest, InstanceCannotStateTheAssignmentOfAnother) {
  send_notice(get_instance_address(host, 2), successor_assignment);
  send_notice(get_instance_address(host, 3), make_assignment(1, 3));
  run_for(500ms);
  EXPECT_EQ(get_metric("malformed_messages_total"), 2);
  EXPECT_THAT(get_instance(1).maps, testing::IsEmpty());
}

}  // namespace
}  // namespace skylease
