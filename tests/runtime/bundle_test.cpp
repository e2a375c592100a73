#include "runtime/network/bundle.hpp"

#include <gmock/gmock.h>
#include <netinet/in.h>
#include <poll.h>

#include "runtime/network/bundle_forwarder.hpp"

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

TEST(BundleForwarder, KeepsOrderAndPacketSizeAndDropsEntriesWithoutARoute) {
  const auto bind_socket = [](Endpoint& endpoint) {
    FileDescriptor socket = bind_udp_socket({INADDR_LOOPBACK, 0});
    endpoint = get_local_endpoint(socket);
    return socket;
  };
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

  std::vector<std::string> received;
  int packet_count = 0;
  for (pollfd descriptor{receiver.get_descriptor(), POLLIN}; received.size() < expected.size();) {
    ASSERT_EQ(::poll(&descriptor, 1, 60'000), 1);
    for (const std::string_view packet : receiver.receive_batch()) {
      ++packet_count;
      EXPECT_LE(packet.size(), max_datagram_bytes);
      const auto add_entry = [&](const BundleEntry& entry) { received.emplace_back(entry.bytes); };
      if (!visit_bundle_entries(packet, add_entry)) received.emplace_back(packet);
    }
  }
  EXPECT_EQ(received, expected);
  EXPECT_EQ(packet_count, 4);
  EXPECT_TRUE(sender.receive_batch().empty());
}

}  // namespace
}  // namespace skylease::runtime
