#include "runtime/network/bundle.hpp"

#include <gmock/gmock.h>
#include <netinet/in.h>
#include <poll.h>

#include <latch>

#include "protocol/messages.pb.h"
#include "runtime/network/bundle_forwarder.hpp"
#include "runtime/test_cluster.hpp"

namespace skylease::runtime {
namespace {

TEST(Bundle, YieldsOnlyCompleteEntries) {
  std::string bundle;
  append_bundle_entry({{1, 2}, "first"}, bundle);
  const std::size_t first_end = bundle.size();
  append_bundle_entry({{3, 4}, "second"}, bundle);
  for (std::size_t size = 0; size <= bundle.size(); ++size) {
    int entry_count = 0;
    const bool is_valid =
        visit_bundle_entries(bundle.substr(0, size), [&](const BundleEntry&) { ++entry_count; });
    EXPECT_EQ(is_valid, size == 1 || size == first_end || size == bundle.size());
    EXPECT_EQ(entry_count, (size >= first_end) + (size == bundle.size()));
  }
}

FileDescriptor bind_socket(Endpoint& endpoint) {
  FileDescriptor socket = bind_udp_socket({INADDR_LOOPBACK, 0});
  endpoint = get_local_endpoint(socket);
  return socket;
}

void expect_datagrams(UdpSocket& receiver, const std::vector<std::string>& expected,
                      int expected_packet_count) {
  std::vector<std::string> received;
  int packet_count = 0;
  for (pollfd descriptor{receiver.get_descriptor(), POLLIN}; received.size() < expected.size();) {
    ASSERT_EQ(::poll(&descriptor, 1, 60'000), 1);
    for (const std::string_view packet : receiver.receive_batch()) {
      ++packet_count;
      EXPECT_LE(packet.size(), max_datagram_bytes);
      visit_datagrams(packet, [&](std::string_view bytes) { received.emplace_back(bytes); });
    }
  }
  EXPECT_EQ(received, expected);
  EXPECT_EQ(packet_count, expected_packet_count);
}

TEST(LocalBundles, JoinTheDatagramsOfEachDestinationInOrderUpToThePacketSize) {
  Endpoint first;
  Endpoint second;
  UdpSocket first_receiver(bind_socket(first));
  UdpSocket second_receiver(bind_socket(second));
  UdpSocket sender(bind_udp_socket({INADDR_LOOPBACK, 0}));
  const auto expect_packets = [&](const std::vector<std::string>& datagrams, int packet_count) {
    for (const std::string& bytes : datagrams) {
      sender.queue_datagram({first, bytes});
      sender.queue_datagram({second, bytes});
    }
    sender.flush_datagrams();
    expect_datagrams(first_receiver, datagrams, packet_count);
    expect_datagrams(second_receiver, datagrams, packet_count);
  };
  expect_packets({"a", "b", "c"}, 3);
  sender.enable_local_bundles();
  expect_packets({"a", "b", "c"}, 1);
  const std::string largest_partner(max_datagram_bytes - 2 * sizeof(BundleEntryHeader) - 2, 'x');
  expect_packets({"a", largest_partner}, 1);
  expect_packets({"a", largest_partner + "x", "b", "c"}, 3);
}

TEST(BundleForwarder, KeepsOrderAndPacketSizeAndDropsEntriesWithoutARoute) {
  Endpoint allowed;
  Endpoint forbidden;
  Endpoint input;
  Endpoint output;
  UdpSocket receiver(bind_socket(allowed), max_bundle_bytes);
  UdpSocket sender(bind_socket(forbidden));
  const BundleForwarder forwarder(
      bind_socket(input), bind_socket(output), [=](Endpoint destination) {
        return destination.port == allowed.port ? std::optional(BundleRoute{destination})
                                                : std::nullopt;
      });

  std::vector<std::string> expected{std::string(max_datagram_bytes, 'x')};
  for (int index = 0; index < 300; ++index) expected.push_back(std::to_string(index));
  std::string bundle;
  append_bundle_entry({forbidden, "dropped"}, bundle);
  for (const std::string& bytes : expected) append_bundle_entry({allowed, bytes}, bundle);
  sender.queue_datagram({input, bundle});
  sender.flush_datagrams();

  expect_datagrams(receiver, expected, 4);
  EXPECT_TRUE(sender.receive_batch().empty());
}

TEST(BundleForwarder, DiscardsOnlyBulkDatagramsThatWaitedForIt) {
  Endpoint destination;
  Endpoint input;
  Endpoint output;
  UdpSocket receiver(bind_socket(destination), max_bundle_bytes);
  UdpSocket sender(bind_udp_socket({INADDR_LOOPBACK, 0}));
  std::latch is_stalled(1);
  std::latch may_continue(1);
  const BundleForwarder forwarder(bind_socket(input), bind_socket(output),
                                  [&](Endpoint endpoint) -> std::optional<BundleRoute> {
                                    if (endpoint == destination) return BundleRoute{endpoint};
                                    is_stalled.count_down();
                                    may_continue.wait();
                                    return std::nullopt;
                                  });
  const auto send_bundle = [&](Endpoint endpoint, const std::vector<std::string>& datagrams) {
    std::string bundle;
    for (const std::string& bytes : datagrams) append_bundle_entry({endpoint, bytes}, bundle);
    sender.queue_datagram({input, bundle});
    sender.flush_datagrams();
  };
  send_bundle({}, {"stall"});
  is_stalled.wait();

  TransportCounters counters;
  Authenticator authenticator(make_authentication(host), counters);
  const auto seal_message = [&](const wire::Message& message) {
    return authenticator.seal_datagram(satellite, uplink, 0s, message.SerializeAsString()).value();
  };
  wire::Message requests;
  requests.mutable_uplink()->set_batch("rows");
  wire::Message claims;
  claims.mutable_claim_request();
  const std::string claim_datagram = seal_message(claims);
  send_bundle(destination, {seal_message(requests), claim_datagram});
  std::this_thread::sleep_for(200ms);
  may_continue.count_down();

  expect_datagrams(receiver, {claim_datagram}, 1);
  EXPECT_EQ(forwarder.read_drop_count(), 1);
}

}  // namespace
}  // namespace skylease::runtime
