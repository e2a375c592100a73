#include "runtime/network/authenticator.hpp"

#include "protocol/input_limits.hpp"
#include "runtime/node_key.hpp"

namespace skylease::runtime {
namespace {

std::nullopt_t count_rejection(std::uint64_t& counter) {
  ++counter;
  return std::nullopt;
}

}  // namespace

void Authenticator::set_credential(wire::Credential credential) {
  options_.credential = std::move(credential);
  for (auto& [node_key, old_peer] : std::exchange(peers_, {})) {
    if (Peer* const peer = find_peer(parse_node_key(node_key).value())) {
      old_peer.key = peer->key;
      old_peer.secondary_keys = peer->secondary_keys;
      *peer = std::move(old_peer);
    }
  }
}

std::optional<std::string> Authenticator::seal_datagram(NodeAddress next_hop,
                                                        const Envelope& envelope, Time arrival,
                                                        std::string_view payload) {
  Peer* const peer = find_peer(next_hop);
  if (!peer) return std::nullopt;
  const std::uint64_t flags = (envelope.is_deferrable ? deferrable_sequence_bit : 0) |
                              (is_bulk_message(envelope, payload) ? bulk_sequence_bit : 0);
  const std::uint64_t number =
      options_.first_sequence + peer->sent_counts[flags / bulk_sequence_bit]++;
  std::string bytes = encode_datagram({envelope, number | flags, arrival, payload});
  cipher_.seal_message(peer->key, bytes, header_bytes);
  return bytes;
}

std::optional<Datagram> Authenticator::open_datagram(std::string_view bytes, Time now) {
  if (bytes.size() < trailer_bytes) return count_rejection(counters_.malformed);
  auto datagram = decode_datagram(bytes.substr(0, bytes.size() - trailer_bytes));
  if (!datagram) return count_rejection(counters_.malformed);

  const std::optional<NodeAddress> sender = find_previous_hop(datagram->envelope, options_.address);
  Peer* const peer = sender ? find_peer(*sender) : nullptr;
  const auto payload = peer ? decrypt_payload(*peer, bytes) : std::nullopt;
  if (!payload) return count_rejection(counters_.forged);
  datagram->payload = *payload;

  if (datagram->arrival < options_.min_arrival || datagram->arrival > now + max_arrival_lead) {
    return count_rejection(counters_.out_of_window);
  }
  // This test precedes the rate limit so that replays cannot consume the sender's tokens.
  if (!peer->replay_filter.insert_sequence(datagram->sequence)) {
    return count_rejection(counters_.replayed);
  }
  if (peer->refill_time >= now + max_burst_datagrams * min_datagram_interval) {
    return count_rejection(counters_.rate_limited);
  }
  peer->refill_time = std::max(peer->refill_time, now) + min_datagram_interval;
  return datagram;
}

std::optional<std::string_view> Authenticator::decrypt_payload(const Peer& peer,
                                                               std::string_view bytes) {
  if (const auto payload = cipher_.open_message(peer.key, bytes, header_bytes)) return payload;
  for (const Key& key : peer.secondary_keys) {
    if (const auto payload = cipher_.open_message(key, bytes, header_bytes)) return payload;
  }
  return std::nullopt;
}

Authenticator::Peer* Authenticator::find_peer(NodeAddress address) {
  const std::uint32_t node_key = to_filter_key(address);
  if (const auto found = peers_.find(node_key); found != peers_.end()) return &found->second;
  const std::optional<Key> key = find_pair_key(options_.credential, address);
  if (!key) return nullptr;
  Peer peer{*key, list_secondary_pair_keys(options_.credential, address)};
  return &peers_.emplace(node_key, std::move(peer)).first->second;
}

}  // namespace skylease::runtime
