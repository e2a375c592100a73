#include <gtest/gtest.h>

#include "controller/controller.hpp"
#include "protocol/messages.pb.h"
#include "raft/host.hpp"
#include "support/fake_context.hpp"
#include "support/test_network.hpp"

namespace skylease::controller {
namespace {

std::string make_relayed_message(std::uint32_t source, std::uint32_t destination,
                                 const wire::Message& payload) {
  wire::Message message;
  wire::RelayedMessage& relayed = *message.mutable_relayed_message();
  relayed.set_source(source);
  relayed.set_destination(destination);
  relayed.set_hears_destination(true);
  relayed.set_payload(payload.SerializeAsString());
  return message.SerializeAsString();
}

/// Member 1 of the first region receives the messages.
class PeerRouterTest : public testing::Test {
 protected:
  PeerRouterTest() { query.mutable_successor_query(); }

  NodeAddress get_member(std::size_t member_index, std::size_t region_index = 0) const {
    return to_address(network.regions[region_index].replicas.at(member_index));
  }

  bool is_accepted(NodeAddress sender, const std::string& payload) {
    const double malformed_count = node->get_metrics().at("malformed_messages_total");
    node->handle_message({sender, get_member(1)}, payload);
    return node->get_metrics().at("malformed_messages_total") == malformed_count;
  }

  const Network network = make_test_network({.towns = {{41, -8}, {50, 20}}, .region_count = 2});
  FakeContext context;
  std::unique_ptr<Node> node = make_controller(network, {.address = get_member(1)}, context);
  wire::Message query;
};

TEST_F(PeerRouterTest, AcceptsOnlyPathsThroughThreeDifferentMembers) {
  const std::size_t member_count = network.regions[0].replicas.size();
  const auto is_third_member = [&](std::uint32_t index) {
    return index != 1 && index != 2 && index < member_count;
  };
  for (std::uint32_t source = 0; source <= member_count; ++source) {
    for (std::uint32_t destination = 0; destination <= member_count; ++destination) {
      const bool is_first_hop = source == 2 && is_third_member(destination);
      const bool is_second_hop = destination == 1 && is_third_member(source);
      EXPECT_EQ(is_accepted(get_member(2), make_relayed_message(source, destination, query)),
                is_first_hop || is_second_hop)
          << "source " << source << ", destination " << destination;
    }
  }
}

TEST_F(PeerRouterTest, RejectsOtherRegionsAndNestedRelays) {
  EXPECT_FALSE(is_accepted(get_member(2, 1), make_relayed_message(0, 1, query)));
  wire::Message nested;
  ASSERT_TRUE(nested.ParseFromString(make_relayed_message(0, 1, query)));
  EXPECT_FALSE(is_accepted(get_member(2), make_relayed_message(0, 1, nested)));
}

TEST_F(PeerRouterTest, ForwardsTheLargestRaftMessageInOneDatagram) {
  wire::Message message;
  message.set_raft(std::string(raft::max_message_bytes, 'x'));
  const std::string payload = make_relayed_message(2, 3, message);
  ASSERT_LE(payload.size(), max_payload_bytes);
  ASSERT_TRUE(is_accepted(get_member(2), payload));
  EXPECT_EQ(context.messages.back().envelope.destination, get_member(3));
  EXPECT_EQ(context.messages.back().payload, payload);
}

}  // namespace
}  // namespace skylease::controller
