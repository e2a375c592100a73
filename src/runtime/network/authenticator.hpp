#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "runtime/network/datagram.hpp"
#include "runtime/network/replay_filter.hpp"
#include "runtime/network/transport_counters.hpp"

namespace skylease::runtime {

/// A datagram whose arrival time is further ahead than this is rejected.
inline constexpr Duration max_arrival_lead = 5s;
/// One sender may pass this many datagrams at once, and then one per `min_datagram_interval`.
inline constexpr std::int64_t max_burst_datagrams = 50'000;
inline constexpr Duration min_datagram_interval = 10us;

/// Encrypts the datagrams of one node and decrypts those that it receives. Performs no I/O.
class Authenticator {
 public:
  struct Options {
    NodeAddress address;
    wire::Credential credential;
    /// Must differ from all sequence numbers that earlier incarnations used.
    std::uint64_t first_sequence = 0;
    /// An earlier incarnation can have delivered a datagram that arrived before this time.
    Time min_arrival = Time::min();
  };

  Authenticator(Options options, TransportCounters& counters)
      : options_(std::move(options)), counters_(counters) {}

  /// Peers that `credential` still has keep their sequence numbers and replay filters.
  void set_credential(wire::Credential credential);

  /// Returns nothing if the node has no key for `next_hop`.
  std::optional<std::string> seal_datagram(NodeAddress next_hop, const Envelope& envelope,
                                           Time arrival, std::string_view payload);
  /// Returns nothing, and counts the reason, unless the datagram is authentic, new and within its
  /// sender's rate. The result is valid until the next call.
  std::optional<Datagram> open_datagram(std::string_view bytes, Time now);

 private:
  struct Peer {
    Key key{};
    std::vector<Key> secondary_keys;
    /// By the two flags of a sequence number. Separate counters leave no gaps for the receiver's
    /// replay filter to store.
    std::array<std::uint64_t, 4> sent_counts{};
    ReplayFilter replay_filter;
    /// When the peer's token bucket is full again.
    Time refill_time = Time::min();
  };

  Peer* find_peer(NodeAddress address);
  std::optional<std::string_view> decrypt_payload(const Peer& peer, std::string_view bytes);

  Options options_;
  TransportCounters& counters_;
  Cipher cipher_;
  boost::unordered_flat_map<std::uint32_t, Peer> peers_;
};

}  // namespace skylease::runtime
