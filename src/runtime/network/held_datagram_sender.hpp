#pragma once

#include "runtime/launcher.pb.h"
#include "runtime/network/delay_queue.hpp"
#include "runtime/network/udp_socket.hpp"
#include "runtime/system/event_sources.hpp"

namespace skylease::runtime {

/// Keeps datagrams with long delays in the launcher, where they survive a kill of either end, and
/// sends them shortly before their arrival time.
class HeldDatagramSender {
 public:
  HeldDatagramSender(asio::io_context& io, const RunClock& clock, std::uint32_t ipv4_address);

  void add_datagram(const wire::HeldDatagram& held);
  /// Returns how many datagrams exceeded the capacity of the queue.
  std::uint64_t get_drop_count() const { return drop_count_; }

 private:
  Time send_due_datagrams();

  const RunClock& clock_;
  UdpSocket socket_;
  DelayQueue<OutgoingDatagram> queue_;
  RepeatingTimer timer_;
  std::uint64_t drop_count_ = 0;
};

}  // namespace skylease::runtime
