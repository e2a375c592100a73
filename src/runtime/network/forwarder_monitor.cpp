#include "runtime/network/forwarder_monitor.hpp"

#include <algorithm>

#include "runtime/network/bundle.hpp"

namespace skylease::runtime {
namespace {

std::string make_probe_bundle(Endpoint destination) {
  std::string bundle;
  append_bundle_entry({destination, "probe"}, bundle);
  return bundle;
}

}  // namespace

ForwarderMonitor::ForwarderMonitor(Endpoint forwarder, std::uint32_t ipv4_address)
    : ForwarderMonitor(forwarder, bind_udp_socket({ipv4_address, 0})) {}

ForwarderMonitor::ForwarderMonitor(Endpoint forwarder, FileDescriptor socket)
    : probe_{forwarder, make_probe_bundle(get_local_endpoint(socket))},
      socket_(std::move(socket)) {}

bool ForwarderMonitor::probe_forwarder(Time now) {
  if (now < next_probe_time_) return is_forwarding_;
  next_probe_time_ = now + probe_interval;
  if (!socket_.receive_batch().empty()) unanswered_probe_count_ = 0;
  if (unanswered_probe_count_ == 0) first_unanswered_time_ = now;
  is_forwarding_ = unanswered_probe_count_ < min_unanswered_probe_count ||
                   now < first_unanswered_time_ + silence_timeout;
  unanswered_probe_count_ = std::min(unanswered_probe_count_ + 1, min_unanswered_probe_count);
  socket_.queue_packet(probe_);
  socket_.flush_datagrams();
  return is_forwarding_;
}

}  // namespace skylease::runtime
