// Tells a node whether its launcher still forwards datagrams. See docs/machines.md.
#pragma once

#include "core/time.hpp"
#include "runtime/network/udp_socket.hpp"

namespace skylease::runtime {

/// Sends probes to itself through the outbound forwarder. A late probe counts as an answer too, so
/// a forwarder with a backlog does not count as stopped.
class ForwarderMonitor {
 public:
  static constexpr Duration probe_interval = 50ms;
  static constexpr Duration silence_timeout = 500ms;
  /// A pause of the caller lets `silence_timeout` expire, but adds no probes.
  static constexpr int min_unanswered_probe_count = 5;

  /// `ipv4_address` is that of this machine's nodes.
  ForwarderMonitor(Endpoint forwarder, std::uint32_t ipv4_address);

  /// Reads the answers and sends a probe, if one is due. Returns false while the forwarder is
  /// stopped.
  bool probe_forwarder(Time now);

 private:
  ForwarderMonitor(Endpoint forwarder, FileDescriptor socket);

  OutgoingDatagram probe_;
  UdpSocket socket_;
  Time next_probe_time_ = Time::min();
  Time first_unanswered_time_{};
  int unanswered_probe_count_ = 0;
  bool is_forwarding_ = true;
};

}  // namespace skylease::runtime
