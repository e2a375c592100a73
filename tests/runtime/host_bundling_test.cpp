#include "runtime/hosts/host_bundling.hpp"

#include <gmock/gmock.h>
#include <poll.h>
#include <unistd.h>

#include "runtime/hosts/host_channel.hpp"

namespace skylease::runtime {
namespace {

using testing::ElementsAre;

/// One machine with bundling, and the sockets of a second one.
class HostBundlingTest : public testing::Test {
 protected:
  static constexpr std::uint16_t launcher_port = 10'000;

  static std::string receive_packet(UdpSocket& socket) {
    pollfd descriptor{socket.get_descriptor(), POLLIN};
    return ::poll(&descriptor, 1, 60'000) == 1 ? std::string(socket.receive_batch().front()) : "";
  }

  void send_packet(OutgoingDatagram packet) {
    local_node_.queue_datagram(std::move(packet));
    local_node_.flush_datagrams();
  }

  /// Returns the bundle that a local node passed to its outbound forwarder.
  std::string send_to_remote_node() {
    std::string bundle;
    for (const char* bytes : {"first", "second"}) {
      append_bundle_entry({{remote_address_, launcher_port + 1}, bytes}, bundle);
    }
    send_packet({{0x7f000001, bundling_.get_outbound_port()}, bundle});
    return bundle;
  }

  // Loopback addresses that depend on the pid keep concurrent test runs apart.
  const std::uint32_t local_address_ = 0x7f800000 | (::getpid() & 0x1fffff) << 2 | 1;
  const std::uint32_t remote_address_ = local_address_ + 1;
  const std::array<Endpoint, 2> launchers_{
      {{local_address_, launcher_port}, {remote_address_, launcher_port}}};
  HostBundling bundling_{launchers_[0], launchers_, 9000};
  UdpSocket local_node_{bind_udp_socket({local_address_, launcher_port + 1})};
  UdpSocket remote_node_{bind_udp_socket({remote_address_, launcher_port + 1})};
  UdpSocket remote_forwarder_{bind_udp_socket({remote_address_, launcher_port - 1})};
};

TEST_F(HostBundlingTest, SendsDirectlyUnlessASizeIsConfirmed) {
  const std::string bundle = send_to_remote_node();
  EXPECT_EQ(receive_packet(remote_node_), bundle);
  bundling_.confirm_size(remote_address_, 1472);
  send_to_remote_node();
  EXPECT_EQ(receive_packet(remote_forwarder_), bundle);
  bundling_.reset_size(remote_address_);
  send_to_remote_node();
  EXPECT_EQ(receive_packet(remote_node_), bundle);
}

TEST_F(HostBundlingTest, ProbesOnlySizesAboveTheLargestConfirmedOne) {
  EXPECT_THAT(bundling_.list_probe_sizes(remote_address_), ElementsAre(9000, 1472));
  bundling_.confirm_size(remote_address_, 1472);
  EXPECT_THAT(bundling_.list_probe_sizes(remote_address_), ElementsAre(9000));
  bundling_.confirm_size(remote_address_, 9000);
  bundling_.confirm_size(remote_address_, 1472);
  EXPECT_THAT(bundling_.list_probe_sizes(remote_address_), ElementsAre());
}

TEST_F(HostBundlingTest, DeliversAProbeWithoutItsPaddingAndOnlyToLocalNodes) {
  const Endpoint other_port{local_address_, launcher_port + 2};
  UdpSocket other_program(bind_udp_socket(other_port));
  bundling_.set_node_count(1);
  send_packet(bundling_.make_probe({other_port, "dropped"}, 9000));
  const OutgoingDatagram probe =
      bundling_.make_probe({{local_address_, launcher_port + 1}, "probe"}, 9000);
  EXPECT_EQ(probe.bytes.size(), 9000);
  send_packet(probe);
  EXPECT_EQ(receive_packet(local_node_), "probe");
  EXPECT_TRUE(other_program.receive_batch().empty());
}

TEST_F(HostBundlingTest, LauncherAcceptsSeveralMessagesInOneBundle) {
  asio::io_context io;
  const RunClock clock = RunClock::from_current_time(0s);
  UdpSocket remote_launcher(bind_udp_socket(launchers_[1]));
  HostChannel channel(io, clock, bind_udp_socket(launchers_[0]), {launchers_[0], launchers_[1]}, 0,
                      generate_key(), &bundling_);
  int observation_count = 0;
  channel.set_observation_handler([&](std::size_t, const auto&) { ++observation_count; });
  channel.send_observation(1, {});
  const std::string message = receive_packet(remote_launcher);
  std::string bundle;
  for (int count = 0; count < 2; ++count) append_bundle_entry({launchers_[0], message}, bundle);
  send_packet({launchers_[0], bundle});
  EXPECT_TRUE(run_until(io, 60s, [&] { return observation_count == 2; }));
}

TEST_F(HostBundlingTest, LauncherSendsDirectlyOnceOnlyPlainProbesArrive) {
  asio::io_context io;
  const RunClock clock = RunClock::from_current_time(0s);
  const Key key = generate_key();
  // Its forwarder has another port, and nothing reads `remote_forwarder_`.
  HostBundling remote_bundling({remote_address_, launcher_port + 10}, launchers_, 9000);
  const std::vector endpoints(launchers_.begin(), launchers_.end());
  HostChannel channel(io, clock, bind_udp_socket(endpoints[0]), endpoints, 0, key, &bundling_);
  HostChannel remote(io, clock, bind_udp_socket(endpoints[1]), endpoints, 1, key, &remote_bundling);
  bundling_.confirm_size(remote_address_, 9000);
  EXPECT_TRUE(run_until(io, 30s, [&] { return channel.get_bundle_bytes(1) == 0; }));
}

TEST_F(HostBundlingTest, LauncherKeepsReceivingAfterAHandlerThrows) {
  asio::io_context io;
  const RunClock clock = RunClock::from_current_time(0s);
  UdpSocket remote_launcher(bind_udp_socket(launchers_[1]));
  HostChannel channel(io, clock, bind_udp_socket(launchers_[0]), {launchers_[0], launchers_[1]}, 0,
                      generate_key(), nullptr);
  channel.set_observation_handler(
      [](std::size_t, const auto&) { throw std::runtime_error("handler failed"); });
  channel.send_observation(1, {});
  const std::string message = receive_packet(remote_launcher);
  for (int count = 0; count < 2; ++count) {
    send_packet({launchers_[0], message});
    EXPECT_THROW(run_until(io, 60s, [] { return false; }), std::runtime_error) << count;
  }
}

}  // namespace
}  // namespace skylease::runtime
