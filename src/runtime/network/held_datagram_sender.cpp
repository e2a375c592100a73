#include "runtime/network/held_datagram_sender.hpp"

namespace skylease::runtime {
namespace {

constexpr std::size_t max_held_datagrams = 1 << 20;
/// All datagrams of a `hold` arrive at one instant. They are sent early and at a limited rate, so
/// that they collect in the receivers' queues instead of overflowing their socket buffers.
constexpr Duration lead_time = 250ms;
constexpr Duration pacing_interval = 1ms;
constexpr int datagrams_per_interval = 128;

}  // namespace

HeldDatagramSender::HeldDatagramSender(asio::io_context& io, const RunClock& clock,
                                       std::uint32_t ipv4_address)
    : clock_(clock),
      socket_(bind_udp_socket({ipv4_address, 0})),
      timer_(io, clock, [this] { return send_due_datagrams(); }) {}

void HeldDatagramSender::add_datagram(const wire::HeldDatagram& held) {
  if (queue_.size() >= max_held_datagrams) {
    ++drop_count_;
    return;
  }
  const Time departure = Time(held.arrival_us()) - lead_time;
  if (departure < queue_.get_next_time()) timer_.schedule_call(departure);
  queue_.push_item(
      departure, {{held.ipv4_address(), static_cast<std::uint16_t>(held.port())}, held.datagram()});
}

Time HeldDatagramSender::send_due_datagrams() {
  const Time now = clock_.get_time();
  for (int count = 0; count < datagrams_per_interval && queue_.get_next_time() <= now; ++count) {
    socket_.queue_datagram(queue_.pop_item());
  }
  socket_.flush_datagrams();
  return std::max(queue_.get_next_time(), now + pacing_interval);
}

}  // namespace skylease::runtime
