#pragma once

#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <list>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/network/datagram.hpp"
#include "runtime/system/posix.hpp"
#include "runtime/system/task_thread.hpp"

namespace skylease::runtime {

/// Both members are in host byte order.
struct Endpoint {
  std::uint32_t ipv4_address = 0;
  std::uint16_t port = 0;

  bool operator==(const Endpoint&) const = default;
};

std::string to_string(Endpoint endpoint);
/// Port 0 selects a free port. Throws InputError if `endpoint` cannot be bound.
FileDescriptor bind_udp_socket(Endpoint endpoint);
Endpoint get_local_endpoint(const FileDescriptor& socket);

struct OutgoingDatagram {
  Endpoint destination;
  std::string bytes;
};

/// Non-blocking batched I/O, which Asio does not offer. The socket is never connected, so the
/// kernel reports no ICMP errors on it and a dead peer looks like a silent one.
class UdpSocket {
 public:
  static constexpr std::size_t batch_size = 32;
  using Batch = boost::container::static_vector<std::string_view, batch_size>;
  struct DeferredPacket {
    std::string_view bytes;
    Duration age{};  ///< Since the kernel received it. A step of the wall clock distorts this.
  };
  using DeferredBatch = boost::container::static_vector<DeferredPacket, batch_size>;

  explicit UdpSocket(FileDescriptor socket, std::size_t max_received_bytes = max_datagram_bytes);

  /// Returns a socket with the same port and its own output queue, which uses no forwarder.
  UdpSocket duplicate_socket() const;

  /// From now on, queued datagrams to one socket of this machine share packets, as bundles.
  void enable_local_bundles() { has_local_bundles_ = true; }
  /// From now on, datagrams to other machines go in bundles to `forwarder`.
  void set_forwarder(Endpoint forwarder);

  /// From now on, `thread` sends full batches, and those that follow while it has any. It must
  /// finish its tasks before this socket is destroyed or moved.
  void set_sender_thread(TaskThread& thread) { sender_thread_ = &thread; }

  /// From now on, deferrable packets go to a second socket with the same port, if the kernel can
  /// steer them. They then do not wake a process that waits for the first.
  void open_deferred_socket();

  int get_descriptor() const { return socket_.get(); }
  std::uint32_t get_ipv4_address() const { return own_ipv4_address_; }
  /// Returns -1 without a second socket.
  int get_deferred_descriptor() const { return deferred_socket_.get(); }

  /// The result is valid until the next call. Fewer than `batch_size` datagrams mean that the
  /// socket is empty. An oversized datagram is truncated to `max_datagram_bytes + 1`.
  Batch receive_batch();
  /// The same for the second socket, with the same buffer.
  DeferredBatch receive_deferred_batch() { return receive_timed_packets(deferred_socket_); }
  /// From now on, the kernel records the times that `receive_timed_batch` needs.
  void enable_timestamps();
  /// As `receive_batch`. Ages are 0 if the kernel has no timestamps.
  DeferredBatch receive_timed_batch() { return receive_timed_packets(socket_); }
  /// Sends when a batch is full.
  void queue_datagram(OutgoingDatagram datagram);
  /// The same, but never in a bundle.
  void queue_packet(OutgoingDatagram packet);
  void flush_datagrams();

  std::uint64_t get_send_error_count() const { return send_error_count_; }
  /// Returns how many datagrams the kernel dropped since the socket was created.
  std::uint32_t read_drop_count() const;

 private:
  struct SentBatch {
    std::vector<OutgoingDatagram> packets;
    TaskThread::Sequence sequence = 0;
    std::size_t error_count = 0;
  };

  struct TimestampBuffer;

  Batch receive_packets(const FileDescriptor& socket, std::span<TimestampBuffer> timestamps);
  DeferredBatch receive_timed_packets(const FileDescriptor& socket);
  void queue_bundle();
  /// Adds `datagram` to the last queued packet for its destination, if there is one with room.
  bool try_extend_packet(const OutgoingDatagram& datagram);
  void send_packets();

  FileDescriptor socket_;
  FileDescriptor deferred_socket_;
  std::size_t slot_bytes_;
  std::uint32_t own_ipv4_address_;
  bool has_local_bundles_ = false;
  OutgoingDatagram bundle_;  ///< Its port is 0 without a forwarder.
  std::unique_ptr<char[]> receive_buffer_;
  std::vector<OutgoingDatagram> outgoing_;
  TaskThread* sender_thread_ = nullptr;
  /// Those given to `sender_thread_`. The thread that allocated the packets frees them.
  std::list<SentBatch> sent_batches_;
  std::uint64_t send_error_count_ = 0;
};

}  // namespace skylease::runtime
