#include "runtime/network/udp_socket.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <linux/sock_diag.h>
#include <sys/socket.h>

#include <array>
#include <cstring>
#include <ranges>

#include "core/errors.hpp"
#include "runtime/network/bundle.hpp"

namespace skylease::runtime {
namespace {

/// A limit, not an allocation. The kernel caps it at `net.core.rmem_max` and `wmem_max`.
constexpr int socket_buffer_bytes = 16 << 20;

sockaddr_in to_socket_address(Endpoint endpoint) {
  return {AF_INET, htons(endpoint.port), {htonl(endpoint.ipv4_address)}};
}

/// Returns the number of packets that the kernel did not accept.
std::size_t send_batch(int descriptor, std::vector<OutgoingDatagram>& packets) {
  std::array<sockaddr_in, UdpSocket::batch_size> addresses;
  std::array<iovec, UdpSocket::batch_size> slots;
  std::array<mmsghdr, UdpSocket::batch_size> headers;
  for (std::size_t index = 0; index < packets.size(); ++index) {
    addresses[index] = to_socket_address(packets[index].destination);
    slots[index] = {packets[index].bytes.data(), packets[index].bytes.size()};
    headers[index] = {.msg_hdr = {.msg_name = &addresses[index],
                                  .msg_namelen = sizeof(sockaddr_in),
                                  .msg_iov = &slots[index],
                                  .msg_iovlen = 1}};
  }
  std::size_t error_count = 0;
  for (std::size_t index = 0; index < packets.size();) {
    const int count = ::sendmmsg(descriptor, &headers[index], packets.size() - index, MSG_DONTWAIT);
    // An error, such as a full buffer or a missing route, is the loss of one datagram.
    if (count <= 0) ++error_count;
    index += std::max(count, 1);
  }
  return error_count;
}

}  // namespace

std::string to_string(Endpoint endpoint) {
  const sockaddr_in address = to_socket_address(endpoint);
  std::array<char, INET_ADDRSTRLEN> text{};
  return fmt::format("{}:{}", ::inet_ntop(AF_INET, &address.sin_addr, text.data(), text.size()),
                     endpoint.port);
}

FileDescriptor bind_udp_socket(Endpoint endpoint) {
  FileDescriptor socket(
      check_system_call(::socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket"));
  for (const int option : {SO_RCVBUF, SO_SNDBUF}) {
    check_system_call(::setsockopt(socket.get(), SOL_SOCKET, option, &socket_buffer_bytes,
                                   sizeof socket_buffer_bytes),
                      "setsockopt");
  }
  const sockaddr_in address = to_socket_address(endpoint);
  if (::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) < 0) {
    const char* const reason = std::strerror(errno);
    throw InputError(fmt::format("cannot bind UDP endpoint {}: {}", to_string(endpoint), reason));
  }
  return socket;
}

Endpoint get_local_endpoint(const FileDescriptor& socket) {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  check_system_call(::getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address), &size),
                    "getsockname");
  return {ntohl(address.sin_addr.s_addr), ntohs(address.sin_port)};
}

// The buffer is not initialised, so a node without bursts never touches most of its pages.
UdpSocket::UdpSocket(FileDescriptor socket, std::size_t max_received_bytes)
    : socket_(std::move(socket)),
      slot_bytes_(max_received_bytes + 1),
      own_ipv4_address_(get_local_endpoint(socket_).ipv4_address),
      receive_buffer_(std::make_unique_for_overwrite<char[]>(batch_size * slot_bytes_)) {}

UdpSocket::Batch UdpSocket::receive_batch() {
  std::array<iovec, batch_size> slots;
  std::array<mmsghdr, batch_size> headers;
  for (std::size_t index = 0; index < batch_size; ++index) {
    slots[index] = {&receive_buffer_[index * slot_bytes_], slot_bytes_};
    headers[index] = {.msg_hdr = {.msg_iov = &slots[index], .msg_iovlen = 1}};
  }
  const int count = ::recvmmsg(socket_.get(), headers.data(), batch_size, MSG_DONTWAIT, nullptr);
  if (count < 0 && errno != EAGAIN) check_system_call(count, "recvmmsg");
  Batch batch;
  for (int index = 0; index < count; ++index) {
    batch.emplace_back(&receive_buffer_[index * slot_bytes_], headers[index].msg_len);
  }
  return batch;
}

void UdpSocket::set_forwarder(Endpoint forwarder) { bundle_.destination = forwarder; }

void UdpSocket::queue_datagram(OutgoingDatagram datagram) {
  const bool is_local = datagram.destination.ipv4_address == own_ipv4_address_;
  if (is_local && has_local_bundles_ && try_extend_packet(datagram)) return;
  if (is_local || bundle_.destination.port == 0) return queue_packet(std::move(datagram));
  const BundleEntry entry{datagram.destination, datagram.bytes};
  if (!fits_bundle(entry, bundle_.bytes, max_bundle_bytes)) queue_bundle();
  append_bundle_entry(entry, bundle_.bytes);
}

bool UdpSocket::try_extend_packet(const OutgoingDatagram& datagram) {
  const auto packets = std::views::reverse(outgoing_);
  const auto packet =
      std::ranges::find(packets, datagram.destination, &OutgoingDatagram::destination);
  if (packet == packets.end()) return false;
  const BundleEntry entry{datagram.destination, datagram.bytes};
  const bool is_bundle = packet->bytes.starts_with(bundle_marker);
  const std::size_t conversion_bytes =
      is_bundle ? 0 : sizeof bundle_marker + sizeof(BundleEntryHeader);
  if (!fits_bundle(entry, packet->bytes, max_datagram_bytes - conversion_bytes)) return false;
  if (!is_bundle) {
    const std::string first_bytes = std::exchange(packet->bytes, {});
    append_bundle_entry({datagram.destination, first_bytes}, packet->bytes);
  }
  append_bundle_entry(entry, packet->bytes);
  return true;
}

void UdpSocket::flush_datagrams() {
  if (!bundle_.bytes.empty()) queue_bundle();
  send_packets();
}

void UdpSocket::queue_bundle() {
  queue_packet({bundle_.destination, std::exchange(bundle_.bytes, {})});
}

void UdpSocket::queue_packet(OutgoingDatagram packet) {
  outgoing_.push_back(std::move(packet));
  if (outgoing_.size() == batch_size) send_packets();
}

void UdpSocket::send_packets() {
  for (; !sent_batches_.empty() && sender_thread_->is_complete(sent_batches_.front().sequence);
       sent_batches_.pop_front()) {
    send_error_count_ += sent_batches_.front().error_count;
  }
  if (outgoing_.empty()) return;
  if (!sender_thread_ || (outgoing_.size() < batch_size && sent_batches_.empty())) {
    send_error_count_ += send_batch(socket_.get(), outgoing_);
    return outgoing_.clear();
  }
  SentBatch& batch = sent_batches_.emplace_back(SentBatch{std::exchange(outgoing_, {})});
  outgoing_.reserve(batch_size);
  batch.sequence = sender_thread_->submit_task(
      batch.packets.size() * max_datagram_bytes,
      [this, &batch] { batch.error_count = send_batch(socket_.get(), batch.packets); });
}

std::uint32_t UdpSocket::read_drop_count() const {
  std::array<std::uint32_t, SK_MEMINFO_VARS> values{};
  socklen_t size = sizeof values;
  // Sandboxed kernels lack this option; the count is then 0.
  ::getsockopt(socket_.get(), SOL_SOCKET, SO_MEMINFO, values.data(), &size);
  return values[SK_MEMINFO_DROPS];
}

}  // namespace skylease::runtime
