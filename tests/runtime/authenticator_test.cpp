#include <gtest/gtest.h>

#include <set>

#include "runtime/test_cluster.hpp"

namespace skylease::runtime {
namespace {

class AuthenticatorTest : public testing::Test {
 protected:
  std::string seal_uplink(Time arrival = 0s) {
    return sender.seal_datagram(satellite, uplink, arrival, "payload").value();
  }

  TransportCounters counters;
  Authenticator sender{make_authentication(host), counters};
  Authenticator receiver{make_authentication(satellite), counters};
};

TEST_F(AuthenticatorTest, DeliversADatagramOnce) {
  const std::string bytes = seal_uplink(5ms);
  const Datagram datagram = receiver.open_datagram(bytes, 0s).value();
  EXPECT_EQ(datagram.envelope.source, host);
  EXPECT_EQ(datagram.arrival, 5ms);
  EXPECT_EQ(datagram.payload, "payload");
  EXPECT_FALSE(receiver.open_datagram(bytes, 0s));
  EXPECT_EQ(counters.replayed, 1);
}

TEST_F(AuthenticatorTest, RejectsEveryBitFlipAndTruncationWithoutChangingState) {
  const std::string bytes = seal_uplink();
  for (std::size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
    std::string damaged = bytes;
    damaged[bit / 8] ^= static_cast<char>(1 << bit % 8);
    ASSERT_FALSE(receiver.open_datagram(damaged, 0s)) << bit;
    ASSERT_FALSE(receiver.open_datagram(bytes.substr(0, bit / 8), 0s)) << bit;
  }
  EXPECT_EQ(counters.malformed + counters.forged, 16 * bytes.size());
  EXPECT_TRUE(receiver.open_datagram(bytes, 0s));
}

TEST_F(AuthenticatorTest, HidesThePayloadAndRepeatsNoNonceAfterARestartWithTheSameSequence) {
  Authenticator restarted(make_authentication(host), counters);
  std::set<std::string> nonces;
  for (int index = 0; index < 1000; ++index) {
    for (Authenticator* const incarnation : {&sender, &restarted}) {
      const std::string bytes = *incarnation->seal_datagram(satellite, uplink, 0s, "payload");
      ASSERT_EQ(bytes.find("payload"), std::string::npos);
      ASSERT_TRUE(nonces.insert(bytes.substr(bytes.size() - trailer_bytes, nonce_bytes)).second);
    }
  }
}

TEST_F(AuthenticatorTest, RejectsAnOversizedPayload) {
  const std::string payload(max_payload_bytes + 1, 'x');
  EXPECT_FALSE(receiver.open_datagram(*sender.seal_datagram(satellite, uplink, 0s, payload), 0s));
  EXPECT_EQ(counters.malformed, 1);
}

TEST_F(AuthenticatorTest, HostCredentialIsValidForNoOtherEnvelopeOrReceiver) {
  ASSERT_EQ(make_authentication(host).credential.peer_node_keys_size(), 1);
  for (const NodeAddress target : test_nodes) {
    Authenticator verifier(make_authentication(target), counters);
    for (const NodeAddress source : test_nodes) {
      for (const NodeAddress destination : test_nodes) {
        for (const auto relay : {std::optional<GatewayId>(), std::optional(GatewayId{0})}) {
          if (target == host) continue;
          const auto bytes = sender.seal_datagram(satellite, {source, destination, relay}, 0s, "");
          EXPECT_EQ(verifier.open_datagram(*bytes, 0s).has_value(),
                    target == satellite && source == host && destination == satellite && !relay);
        }
      }
    }
  }
}

TEST_F(AuthenticatorTest, RejectsReflectionAndKeysOfAnotherRun) {
  EXPECT_FALSE(sender.open_datagram(seal_uplink(), 0s));
  Authenticator other_run(make_authentication(satellite, {2}), counters);
  EXPECT_FALSE(other_run.open_datagram(seal_uplink(), 0s));
  EXPECT_EQ(counters.forged, 2);
}

TEST_F(AuthenticatorTest, DeliversAHeldDatagramAfterItsSenderRestarted) {
  const std::string held = seal_uplink(60s);
  Authenticator::Options options = make_authentication(host);
  options.first_sequence = 1'000'000;
  Authenticator restarted(options, counters);
  for (int index = 0; index < 10'000; ++index) {
    ASSERT_TRUE(receiver.open_datagram(seal_uplink(), 0s));
    ASSERT_TRUE(receiver.open_datagram(*restarted.seal_datagram(satellite, uplink, 0s, ""), 0s));
  }
  EXPECT_FALSE(receiver.open_datagram(held, 0s));
  EXPECT_TRUE(receiver.open_datagram(held, 60s));
}

TEST_F(AuthenticatorTest, RestartedReceiverRejectsOnlyWhatItCanHaveDelivered) {
  const std::string held = seal_uplink(20s);
  const std::string delivered = seal_uplink(9s);
  Authenticator::Options options = make_authentication(satellite);
  options.min_arrival = 10s;
  Authenticator restarted(options, counters);
  EXPECT_FALSE(restarted.open_datagram(delivered, 20s));
  EXPECT_EQ(counters.out_of_window, 1);
  EXPECT_TRUE(restarted.open_datagram(held, 20s));
}

TEST_F(AuthenticatorTest, LimitsTheRateOfEachSenderSeparately) {
  for (int index = 0; index < max_burst_datagrams; ++index) {
    ASSERT_TRUE(receiver.open_datagram(seal_uplink(), 0s));
  }
  EXPECT_FALSE(receiver.open_datagram(seal_uplink(), 0s));
  EXPECT_EQ(counters.rate_limited, 1);
  Authenticator relay(make_authentication(gateway), counters);
  EXPECT_TRUE(receiver.open_datagram(*relay.seal_datagram(satellite, plan, 0s, ""), 0s));
  EXPECT_TRUE(receiver.open_datagram(seal_uplink(), min_datagram_interval));
}

}  // namespace
}  // namespace skylease::runtime
