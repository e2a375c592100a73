#include "runtime/network/transport.hpp"

#include <fcntl.h>
#include <netinet/in.h>

#include <cstring>

#include "core/errors.hpp"
#include "core/outside_datagrams.hpp"
#include "deployment/time_window.hpp"
#include "history/file_io.hpp"
#include "runtime/directories/cluster_directory.hpp"
#include "runtime/directories/record_framing.hpp"
#include "runtime/launcher.pb.h"
#include "runtime/network/bundle.hpp"
#include "runtime/node_key.hpp"

namespace skylease::runtime {
namespace {

/// The launcher keeps a datagram with a longer delay, so that it outlives its receiver too.
constexpr Duration max_receiver_delay = 500ms;
constexpr Duration max_gateway_delay = 100ms;
/// Sending this much takes about 10 ms, for which a plan can wait.
constexpr std::size_t max_unsent_bytes = 2 << 20;

constexpr int max_batch_count = 32;
/// A sandbox can accept the steering program and ignore it.
constexpr Duration missteering_duration = 10s;

/// Moves the delay of the hop after a gateway to the hop before it. The total is unchanged.
Duration get_relay_adjustment(const Envelope& envelope, NodeAddress sender) {
  if (!envelope.gateway) return Duration::zero();
  return sender == envelope.source ? min_hop_delay : -min_hop_delay;
}

/// A receiver wakes twice for a datagram that it gets early. Terminal hosts are never killed, and a
/// killed gateway loses only time responses this way.
bool waits_at_sender(Role sender, Duration delay) {
  return sender == Role::terminal_host ||
         (sender == Role::gateway && delay > 0us && delay <= max_gateway_delay);
}

auto select_peer_endpoints(const wire::ClusterConfig& config, const wire::Credential& credential) {
  boost::unordered_flat_map<std::uint32_t, Endpoint> endpoints(credential.peer_node_keys_size());
  for (const std::uint32_t node_key : credential.peer_node_keys()) {
    const std::optional<NodeAddress> peer = parse_node_key(node_key);
    if (const auto endpoint = peer ? find_endpoint(config, *peer) : std::nullopt)
      endpoints[node_key] = *endpoint;
  }
  return endpoints;
}

}  // namespace

Transport::Transport(const Network& network, UdpSocket socket, Options options)
    : address_(options.authentication.address),
      endpoints_(select_peer_endpoints(options.config, options.authentication.credential)),
      capture_path_(std::move(options.capture_path)),
      launcher_(options.launcher),
      socket_(std::move(socket)),
      initial_drop_count_(socket_.read_drop_count()),
      authenticator_(std::move(options.authentication), counters_),
      impairments_(network, address_, generate_seed()) {
  if (is_replica(address_.role)) peer_socket_.emplace(socket_.duplicate_socket());
  if (address_.role == Role::controller) {
    socket_.set_sender_thread(sender_thread_.emplace(max_unsent_bytes));
    peer_socket_->set_sender_thread(peer_sender_thread_.emplace(max_unsent_bytes));
  }
  if (defers_messages(address_.role)) socket_.open_deferred_socket();
  if (options.config.forwarder_port() != 0) {
    const Endpoint forwarder{INADDR_LOOPBACK,
                             static_cast<std::uint16_t>(options.config.forwarder_port())};
    socket_.set_forwarder(forwarder);
    if (peer_socket_) forwarder_monitor_.emplace(forwarder, socket_.get_ipv4_address());
  }
}

void Transport::update_peers(const wire::ClusterConfig& config, wire::Credential credential) {
  endpoints_ = select_peer_endpoints(config, credential);
  authenticator_.set_credential(std::move(credential));
}

void Transport::send_message(const Envelope& envelope, std::string_view payload, Time now) {
  if (envelope.destination == outside_address) return send_outside_datagram(payload);
  SKYLEASE_ASSERT(payload.size() <= max_payload_bytes);
  const NodeAddress next_hop = get_next_hop(envelope, address_);
  const auto endpoint = endpoints_.find(to_filter_key(next_hop));
  if (endpoint == endpoints_.end()) {
    ++counters_.unroutable;
    return;
  }
  const Impairments::ArrivalTimes arrivals = impairments_.draw_arrival_times(envelope, now);
  if (arrivals.empty()) ++counters_.injected_drops;
  for (Time arrival : arrivals) {
    arrival += get_relay_adjustment(envelope, address_);
    if (auto bytes = authenticator_.seal_datagram(next_hop, envelope, arrival, payload)) {
      dispatch_datagram({endpoint->second, std::move(*bytes)}, next_hop.role, arrival, now);
    } else {
      ++counters_.unroutable;
    }
  }
}

void Transport::send_outside_datagram(std::string_view payload) {
  OutsideEndpoint endpoint;
  std::memcpy(static_cast<void*>(&endpoint), payload.data(), sizeof endpoint);
  ++counters_.sent;
  socket_.queue_packet(
      {{endpoint.ipv4_address, endpoint.port}, std::string(payload.substr(sizeof endpoint))});
}

void Transport::dispatch_datagram(OutgoingDatagram datagram, Role receiver, Time arrival,
                                  Time now) {
  ++counters_.sent;
  counters_.sent_bytes += datagram.bytes.size();
  const bool is_held = launcher_ && arrival - now > max_receiver_delay;
  if ((is_held ? launcher_->get_unsent_count() : departures_.size()) >= max_queued_messages) {
    ++counters_.queue_drops;
  } else if (is_held) {
    ++counters_.held;
    wire::NodeEvent event;
    wire::HeldDatagram& held = *event.mutable_held_datagram();
    held.set_arrival_us(arrival.count());
    held.set_ipv4_address(datagram.destination.ipv4_address);
    held.set_port(datagram.destination.port);
    held.set_datagram(std::move(datagram.bytes));
    launcher_->send_message(event);
  } else if (waits_at_sender(address_.role, arrival - now) &&
             !is_deferrable_datagram(datagram.bytes)) {
    departures_.push_item(arrival, std::move(datagram));
  } else if (peer_socket_ && receiver == address_.role) {
    if (forwarder_monitor_ && datagram.destination.ipv4_address != socket_.get_ipv4_address() &&
        !forwarder_monitor_->probe_forwarder(now)) {
      ++counters_.unroutable;
      return;
    }
    peer_socket_->queue_datagram(std::move(datagram));
  } else {
    socket_.queue_datagram(std::move(datagram));
  }
}

void Transport::flush_output(Time now) {
  if (peer_socket_) peer_socket_->flush_datagrams();
  while (departures_.get_next_time() <= now) socket_.queue_datagram(departures_.pop_item());
  socket_.flush_datagrams();
  flush_captures();
}

bool Transport::drain_socket(Time now) {
  for (int batch_index = 0; batch_index < max_batch_count; ++batch_index) {
    const UdpSocket::Batch batch = socket_.receive_batch();
    for (const std::string_view packet : batch) {
      visit_datagrams(packet, [&](std::string_view bytes) { receive_datagram(bytes, now); });
    }
    if (batch.size() < UdpSocket::batch_size) return true;
  }
  return false;
}

bool Transport::drain_deferred_socket(const RunClock& clock) {
  if (get_deferred_descriptor() < 0) return true;
  for (int batch_index = 0; batch_index < max_batch_count; ++batch_index) {
    const Time start = clock.get_time();
    const UdpSocket::DeferredBatch batch = socket_.receive_deferred_batch();
    const Time now = clock.get_time();
    for (const UdpSocket::DeferredPacket& packet : batch) {
      // A time that is too early would make a clock sample wrong, and a late one only imprecise.
      const Time stamp = now - packet.age;
      const Time receive_time = stamp < deferred_socket_empty_time_ ? now : std::min(stamp, now);
      visit_datagrams(packet.bytes, [&](std::string_view bytes) {
        if (receive_datagram(bytes, receive_time)) missteering_end_ = now + missteering_duration;
      });
    }
    if (batch.size() < UdpSocket::batch_size) {
      deferred_socket_empty_time_ = start;
      return true;
    }
  }
  return false;
}

bool Transport::receive_datagram(std::string_view bytes, Time receive_time) {
  ++counters_.received;
  const bool is_outside = address_.role == Role::terminal_host && bytes.starts_with(inbound_marker);
  const std::optional<Datagram> datagram =
      is_outside ? Datagram{{outside_address, address_}, 0, receive_time, bytes}
                 : authenticator_.open_datagram(bytes, receive_time);
  if (!datagram) return false;
  const std::uint32_t source = to_filter_key(datagram->envelope.source);
  if (get_arrival_queue(*datagram).size() < max_queued_messages &&
      queued_counts_by_source_[source] < max_queued_messages_per_source) {
    const Time min_arrival = is_deferrable(datagram->envelope) ? receive_time : Time::min();
    queue_arrival(*datagram, std::max(datagram->arrival, min_arrival), /*is_replayed=*/false);
  } else {
    ++counters_.queue_drops;
  }
  return !datagram->envelope.is_deferrable;
}

DelayQueue<ReceivedMessage>& Transport::get_arrival_queue(const Datagram& datagram) {
  if (is_deferrable(datagram.envelope)) return deferrable_arrivals_;
  return arrivals_[to_index(get_input_class(address_.role, datagram.envelope, datagram.payload))];
}

std::array<Time, input_class_count> Transport::list_next_arrivals() const {
  std::array<Time, input_class_count> times;
  std::ranges::transform(arrivals_, times.begin(), &DelayQueue<ReceivedMessage>::get_next_time);
  return times;
}

// Deferrable messages belong to the first class that their receiver has.
DelayQueue<ReceivedMessage>& Transport::select_due_queue(Time now) {
  const InputClass first_class =
      address_.role == Role::controller ? InputClass::peer : InputClass::regular;
  if (const Time arrival = deferrable_arrivals_.get_next_time();
      arrival <= now && arrival < arrivals_[to_index(first_class)].get_next_time())
    return deferrable_arrivals_;
  return arrivals_[to_index(select_input_class(address_.role, list_next_arrivals(), now))];
}

void Transport::queue_arrival(const Datagram& datagram, Time arrival, bool is_replayed) {
  ++queued_counts_by_source_[to_filter_key(datagram.envelope.source)];
  get_arrival_queue(datagram).push_item(
      arrival, {datagram.envelope, std::string(datagram.payload), is_replayed, arrival});
}

std::optional<ReceivedMessage> Transport::take_message(Time now) {
  while (get_next_arrival() <= now) {
    ReceivedMessage message = select_due_queue(now).pop_item();
    --queued_counts_by_source_[to_filter_key(message.envelope.source)];
    if (message.is_replayed) return message;
    if (impairments_.is_cut_on_arrival(message.envelope)) {
      ++counters_.injected_drops;
      continue;
    }
    if (impairments_.is_capturing(now) && message.envelope.source != outside_address) {
      append_record(encode_datagram({message.envelope, 0, now, message.payload}),
                    unwritten_captures_);
    }
    ++counters_.delivered;
    return message;
  }
  return std::nullopt;
}

void Transport::flush_captures() {
  if (unwritten_captures_.empty()) return;
  write_all(open_file(capture_path_, O_WRONLY | O_APPEND | O_CREAT), unwritten_captures_);
  unwritten_captures_.clear();
}

// A replay fault tests the protocol, so it enters above the replay filter and the queue limits.
void Transport::replay_messages(const wire::TimeWindow& window, Time now) {
  flush_captures();
  if (!std::filesystem::exists(capture_path_)) return;
  const std::string contents = history::read_file(capture_path_);
  std::string_view input = contents;
  while (const std::optional<std::string_view> record = consume_record(input)) {
    const std::optional<Datagram> datagram = decode_datagram(*record);
    if (datagram && contains_time(window, datagram->arrival)) {
      queue_arrival(*datagram, now, /*is_replayed=*/true);
    }
  }
}

TransportCounters Transport::get_counters() const {
  TransportCounters counters = counters_;
  counters.send_errors =
      socket_.get_send_error_count() + (peer_socket_ ? peer_socket_->get_send_error_count() : 0);
  counters.socket_drops = socket_.read_drop_count() - initial_drop_count_;
  return counters;
}

}  // namespace skylease::runtime
