#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <filesystem>
#include <optional>
#include <string>

#include "deployment/event_order.hpp"
#include "deployment/impairments.hpp"
#include "runtime/launcher/control_channel.hpp"
#include "runtime/network/authenticator.hpp"
#include "runtime/network/delay_queue.hpp"
#include "runtime/network/forwarder_monitor.hpp"
#include "runtime/network/udp_socket.hpp"
#include "runtime/system/run_clock.hpp"

namespace skylease::runtime {

struct ReceivedMessage {
  Envelope envelope;
  std::string payload;
  bool is_replayed = false;
  /// When a deferrable message would have been delivered to a node that did not defer it.
  Time due_time{};
};

/// One node's authenticated datagram service, with injected delay, loss and cuts. All times are
/// true times.
///
/// A datagram is normally sent at once and waits for its arrival time at the receiver, so it
/// outlives its sender. Access nodes are the exception: they receive only datagrams that are due,
/// which saves each of them one wake-up per datagram, or deferrable, which wake them not at all.
class Transport {
 public:
  static constexpr std::size_t max_queued_messages = 65'536;
  static constexpr std::size_t max_queued_messages_per_source = max_queued_messages / 2;

  struct Options {
    Authenticator::Options authentication;
    wire::ClusterConfig config;
    std::filesystem::path capture_path;
    /// Receives the datagrams with long delays. Null for a node without a launcher.
    ControlChannel* launcher = nullptr;
  };

  Transport(const Network& network, UdpSocket socket, Options options);
  Transport(const Transport&) = delete;
  Transport& operator=(const Transport&) = delete;

  int get_descriptor() const { return socket_.get_descriptor(); }
  /// Returns -1 unless deferrable datagrams have a socket of their own.
  int get_deferred_descriptor() const { return socket_.get_deferred_descriptor(); }
  /// False for some time after that socket has had a datagram that was not deferrable.
  bool can_defer(Time now) const {
    return get_deferred_descriptor() >= 0 && now >= missteering_end_;
  }
  void update_peers(const wire::ClusterConfig& config, wire::Credential credential);
  void set_conditions(const wire::NodeConditions& conditions) {
    impairments_.set_conditions(conditions);
  }

  void send_message(const Envelope& envelope, std::string_view payload, Time now);
  /// Passes all datagrams whose departure time has come to the kernel.
  void flush_output(Time now);
  Time get_next_departure() const { return departures_.get_next_time(); }

  /// Moves a bounded number of datagrams from the socket to the queue. Returns true if the socket
  /// is empty afterwards.
  bool drain_socket(Time now);
  /// The same for the socket of deferrable datagrams.
  bool drain_deferred_socket(const RunClock& clock);
  /// Returns the next message whose arrival time is at most `now`, by `select_input_class`.
  std::optional<ReceivedMessage> take_message(Time now);
  Time get_next_arrival() const {
    return std::min(get_next_urgent_arrival(), deferrable_arrivals_.get_next_time());
  }
  Time get_next_urgent_arrival() const { return std::ranges::min(list_next_arrivals()); }
  /// Queues again the captured messages that were delivered during `window`.
  void replay_messages(const wire::TimeWindow& window, Time now);

  TransportCounters get_counters() const;

 private:
  /// A gateway only forwards the flag.
  bool is_deferrable(const Envelope& envelope) const {
    return envelope.is_deferrable && defers_messages(address_.role);
  }
  void send_outside_datagram(std::string_view payload);
  void dispatch_datagram(OutgoingDatagram datagram, Role receiver, Time arrival, Time now);
  std::array<Time, input_class_count> list_next_arrivals() const;
  /// Returns true if the datagram is authentic and not deferrable.
  bool receive_datagram(std::string_view bytes, Time receive_time);
  DelayQueue<ReceivedMessage>& get_arrival_queue(const Datagram& datagram);
  /// Requires that a message has arrived by `now`.
  DelayQueue<ReceivedMessage>& select_due_queue(Time now);
  void queue_arrival(const Datagram& datagram, Time arrival, bool is_replayed);
  void flush_captures();

  NodeAddress address_;
  /// By node key. It has only the nodes that share a key with this one.
  boost::unordered_flat_map<std::uint32_t, Endpoint> endpoints_;
  std::filesystem::path capture_path_;
  ControlChannel* launcher_;
  UdpSocket socket_;
  /// Of a replica: sends from the same port to those of its role. Raft's messages so wait neither
  /// behind other output nor in the forwarders, and stay in order, from which Raft infers losses.
  std::optional<UdpSocket> peer_socket_;
  /// Of a replica with a forwarder. Without that its machine is cut off, so the replica must not
  /// keep or win the leadership through `peer_socket_`.
  std::optional<ForwarderMonitor> forwarder_monitor_;
  /// Of a controller, whose event loop would spend a quarter of a burst in `sendmmsg`.
  std::optional<TaskThread> sender_thread_;
  std::optional<TaskThread> peer_sender_thread_;
  std::uint32_t initial_drop_count_;
  TransportCounters counters_;
  Authenticator authenticator_;
  Impairments impairments_;
  DelayQueue<OutgoingDatagram> departures_;
  std::array<DelayQueue<ReceivedMessage>, input_class_count> arrivals_;
  DelayQueue<ReceivedMessage> deferrable_arrivals_;
  Time deferred_socket_empty_time_ = Time::min();
  Time missteering_end_ = Time::min();
  boost::unordered_flat_map<std::uint32_t, std::uint32_t> queued_counts_by_source_;
  std::string unwritten_captures_;
};

}  // namespace skylease::runtime
