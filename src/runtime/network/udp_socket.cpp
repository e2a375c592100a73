#include "runtime/network/udp_socket.hpp"

#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/filter.h>
#include <linux/sock_diag.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <array>
#include <cstring>
#include <ranges>

#include "core/errors.hpp"
#include "runtime/network/bundle.hpp"

namespace skylease::runtime {
namespace {

/// A limit, not an allocation. The kernel caps it at `net.core.rmem_max` and `wmem_max`.
constexpr int socket_buffer_bytes = 16 << 20;

template <typename Value>
int set_option(const FileDescriptor& socket, int option, const Value& value) {
  return ::setsockopt(socket.get(), SOL_SOCKET, option, &value, sizeof value);
}

sockaddr_in to_socket_address(Endpoint endpoint) {
  return {AF_INET, htons(endpoint.port), {htonl(endpoint.ipv4_address)}};
}

FileDescriptor create_socket() {
  FileDescriptor socket(
      check_system_call(::socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket"));
  for (const int option : {SO_RCVBUF, SO_SNDBUF})
    check_system_call(set_option(socket, option, socket_buffer_bytes), "setsockopt");
  return socket;
}

int bind_socket(const FileDescriptor& socket, Endpoint endpoint) {
  const sockaddr_in address = to_socket_address(endpoint);
  return ::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address);
}

/// Makes the kernel pass deferrable packets to the second socket of the port, and others to the
/// first. The program computes `is_deferrable_packet`.
int attach_steering_program(const FileDescriptor& socket) {
  std::array<sock_filter, 7> instructions{{
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, static_cast<unsigned char>(bundle_marker), 2, 0),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, deferrable_byte_offset),
      BPF_STMT(BPF_JMP | BPF_JA, 1),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, first_entry_offset + deferrable_byte_offset),
      BPF_STMT(BPF_ALU | BPF_RSH | BPF_K, 7),
      BPF_STMT(BPF_RET | BPF_A, 0),
  }};
  return set_option(socket, SO_ATTACH_REUSEPORT_CBPF,
                    sock_fprog{instructions.size(), instructions.data()});
}

/// A timestamp is from the kernel's wall clock, which a preloaded library does not shift.
Duration read_kernel_wall_clock() {
  timeval time{};
  ::syscall(SYS_gettimeofday, &time, nullptr);
  return to_duration(time);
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
  FileDescriptor socket = create_socket();
  if (bind_socket(socket, endpoint) < 0) {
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

struct UdpSocket::TimestampBuffer {
  struct {
    std::size_t cmsg_len;
    int cmsg_level;
    int cmsg_type;
  } header;  ///< A `cmsghdr`, without its flexible array.
  timeval time;
};

// The buffer is not initialised, so a node without bursts never touches most of its pages.
UdpSocket::UdpSocket(FileDescriptor socket, std::size_t max_received_bytes)
    : socket_(std::move(socket)),
      slot_bytes_(max_received_bytes + 1),
      own_ipv4_address_(get_local_endpoint(socket_).ipv4_address),
      receive_buffer_(std::make_unique_for_overwrite<char[]>(batch_size * slot_bytes_)) {}

UdpSocket UdpSocket::duplicate_socket() const {
  UdpSocket duplicate(
      FileDescriptor(check_system_call(::fcntl(socket_.get(), F_DUPFD_CLOEXEC, 0), "fcntl")));
  duplicate.has_local_bundles_ = has_local_bundles_;
  return duplicate;
}

// The first socket was bound without SO_REUSEPORT, so no other cluster can have the port too.
void UdpSocket::open_deferred_socket() {
  FileDescriptor socket = create_socket();
  if (set_option(socket_, SO_REUSEPORT, 1) == 0 && set_option(socket, SO_REUSEPORT, 1) == 0 &&
      set_option(socket, SO_TIMESTAMP, 1) == 0 &&
      bind_socket(socket, get_local_endpoint(socket_)) == 0 &&
      attach_steering_program(socket) == 0) {
    deferred_socket_ = std::move(socket);
  }
}

UdpSocket::Batch UdpSocket::receive_packets(const FileDescriptor& socket,
                                            std::span<TimestampBuffer> timestamps) {
  std::array<iovec, batch_size> slots;
  std::array<mmsghdr, batch_size> headers;
  for (std::size_t index = 0; index < batch_size; ++index) {
    slots[index] = {&receive_buffer_[index * slot_bytes_], slot_bytes_};
    headers[index] = {.msg_hdr = {.msg_iov = &slots[index], .msg_iovlen = 1}};
    if (timestamps.empty()) continue;
    timestamps[index].header.cmsg_type = 0;
    headers[index].msg_hdr.msg_control = &timestamps[index];
    headers[index].msg_hdr.msg_controllen = sizeof(TimestampBuffer);
  }
  const int count = ::recvmmsg(socket.get(), headers.data(), batch_size, MSG_DONTWAIT, nullptr);
  if (count < 0 && errno != EAGAIN) check_system_call(count, "recvmmsg");
  Batch batch;
  for (int index = 0; index < count; ++index) {
    batch.emplace_back(&receive_buffer_[index * slot_bytes_], headers[index].msg_len);
  }
  return batch;
}

UdpSocket::Batch UdpSocket::receive_batch() { return receive_packets(socket_, {}); }

void UdpSocket::enable_timestamps() { set_option(socket_, SO_TIMESTAMP, 1); }

UdpSocket::DeferredBatch UdpSocket::receive_timed_packets(const FileDescriptor& socket) {
  static_assert(sizeof(TimestampBuffer) == CMSG_SPACE(sizeof(timeval)));
  std::array<TimestampBuffer, batch_size> timestamps;
  const Batch packets = receive_packets(socket, timestamps);
  const Duration now = packets.empty() ? 0us : read_kernel_wall_clock();
  DeferredBatch batch;
  for (std::size_t index = 0; index < packets.size(); ++index) {
    const bool has_timestamp = timestamps[index].header.cmsg_type == SCM_TIMESTAMP;
    batch.push_back(
        {packets[index], has_timestamp ? now - to_duration(timestamps[index].time) : 0us});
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
  if (is_deferrable_packet(packet->bytes) && !is_deferrable_datagram(datagram.bytes)) return false;
  const BundleEntry entry{datagram.destination, datagram.bytes};
  const bool is_bundle = packet->bytes.starts_with(bundle_marker);
  const std::size_t conversion_bytes = is_bundle ? 0 : first_entry_offset;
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
  std::uint32_t drop_count = 0;
  for (const int descriptor : {socket_.get(), deferred_socket_.get()}) {
    std::array<std::uint32_t, SK_MEMINFO_VARS> values{};
    socklen_t size = sizeof values;
    // Sandboxed kernels lack this option; the count is then 0.
    ::getsockopt(descriptor, SOL_SOCKET, SO_MEMINFO, values.data(), &size);
    drop_count += values[SK_MEMINFO_DROPS];
  }
  return drop_count;
}

}  // namespace skylease::runtime
