#include "terminal_transport/relay_connection.hpp"

#include <fmt/format.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <system_error>

#include "core/outside_datagrams.hpp"
#include "terminal_transport/outside_channel.pb.h"

namespace skylease::terminal {
namespace {

constexpr Duration hello_interval = epoch_duration;
constexpr Duration contact_timeout = 1s;
/// The round trip of the fastest of these bounds the clock's error.
constexpr std::size_t min_clock_sample_count = 3;
constexpr std::size_t max_clock_sample_count = 50;
constexpr int receive_buffer_bytes = 4 << 20;

Time read_local_clock() {
  return std::chrono::floor<Duration>(std::chrono::steady_clock::now().time_since_epoch());
}

sockaddr_in to_socket_address(UdpEndpoint endpoint) {
  return {.sin_family = AF_INET,
          .sin_port = htons(endpoint.port),
          .sin_addr = {htonl(endpoint.ipv4_address)}};
}

}  // namespace

RelayConnection::RelayConnection(Enrolment enrolment)
    : enrolment_(std::move(enrolment)),
      keys_{enrolment_.is_key_shared ? enrolment_.key : compute_public_key(enrolment_.key),
            draw_private_key()},
      socket_(::socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)) {
  const auto bind_address = [this](std::uint32_t ipv4_address) {
    const sockaddr_in address = to_socket_address({ipv4_address, enrolment_.address.port});
    return ::bind(socket_, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
  };
  // Behind a router that forwards the port, the enrolled address is not a local one.
  if (!bind_address(enrolment_.address.ipv4_address) &&
      (errno != EADDRNOTAVAIL || !bind_address(INADDR_ANY))) {
    const int error = errno;
    ::close(socket_);
    throw std::system_error(error, std::generic_category(),
                            fmt::format("cannot bind UDP port {}", enrolment_.address.port));
  }
  ::setsockopt(socket_, SOL_SOCKET, SO_RCVBUF, &receive_buffer_bytes, sizeof receive_buffer_bytes);
}

RelayConnection::~RelayConnection() { ::close(socket_); }

bool RelayConnection::is_connected() const {
  return relay_ && read_local_clock() < relay_->contact_time + contact_timeout;
}

bool RelayConnection::has_cluster_time() const {
  return clock_samples_.size() >= min_clock_sample_count;
}

Time RelayConnection::get_time() {
  if (!has_cluster_time()) return {};
  return last_time_ = std::max(last_time_, read_local_clock() + clock_offset_);
}

void RelayConnection::send_to_endpoint(std::size_t index, std::uint16_t channel,
                                       std::string_view payload) {
  const std::string bytes = seal_datagram(
      keys_, inbound_marker,
      {id_, relay_ ? relay_->id : 0, ++last_sequence_, channel, std::string(payload)});
  const sockaddr_in address = to_socket_address(enrolment_.relays[index]);
  ::sendto(socket_, bytes.data(), bytes.size(), 0, reinterpret_cast<const sockaddr*>(&address),
           sizeof address);
}

void RelayConnection::send_datagram(std::uint16_t channel, std::string_view payload) {
  if (relay_) send_to_endpoint(relay_->endpoint_index, channel, payload);
}

void RelayConnection::handle_hello(const OutsideDatagram& datagram) {
  wire::OutsideHello hello;
  if (!hello.ParseFromString(datagram.payload)) return;
  const Time now = read_local_clock();
  const Duration round_trip = now - Time(hello.request_us());
  // An instance that is cut off still answers after its takeover.
  if (round_trip >= contact_timeout || hello.endpoint_index() >= enrolment_.relays.size() ||
      (is_connected() && hello.assignment() < relay_->assignment)) {
    return;
  }
  if (!relay_ || relay_->id != datagram.sender_id) {
    relay_ = {datagram.sender_id, hello.assignment(), datagram.sequence, hello.endpoint_index()};
    keys_.session_key =
        compute_session_key(enrolment_.key, hello.relay_public_key()).value_or(keys_.hello_key);
  }
  relay_->contact_time = now;
  if (clock_samples_.size() == max_clock_sample_count) clock_samples_.pop_front();
  clock_samples_.push_back({round_trip, Time(hello.cluster_time_us()) + round_trip / 2 - now});
  clock_offset_ = std::ranges::min(clock_samples_, {}, &ClockSample::round_trip).offset;
}

std::optional<OutsideDatagram> RelayConnection::receive_datagram() {
  for (std::array<char, 2048> buffer{};;) {
    const ssize_t size = ::recv(socket_, buffer.data(), buffer.size(), 0);
    if (size < 0) return std::nullopt;
    auto datagram =
        open_datagram(keys_, outbound_marker, {buffer.data(), static_cast<std::size_t>(size)});
    if (!datagram || datagram->receiver_id != id_) continue;
    if (datagram->channel == hello_channel) {
      handle_hello(*datagram);
    } else if (relay_ && datagram->sender_id == relay_->id &&
               datagram->sequence > relay_->last_sequence) {
      relay_->last_sequence = datagram->sequence;
      return datagram;
    }
  }
}

void RelayConnection::wait_for_input(Duration timeout) {
  const Time now = read_local_clock();
  if (now >= next_hello_time_) {
    next_hello_time_ = now + hello_interval;
    wire::OutsideHello hello;
    hello.set_request_us(now.count());
    for (std::size_t index = 0; index < enrolment_.relays.size(); ++index) {
      hello.set_endpoint_index(index);
      send_to_endpoint(index, hello_channel, hello.SerializeAsString());
    }
  }
  timeout = std::clamp(timeout, Duration::zero(), next_hello_time_ - now);
  pollfd input{socket_, POLLIN};
  const timespec interval{0, timeout / 1ns};
  ::ppoll(&input, 1, &interval, nullptr);
}

}  // namespace skylease::terminal
