// The datagram format: header, encrypted payload, nonce, tag. See docs/formats.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "core/node.hpp"
#include "runtime/network/cipher.hpp"

namespace skylease::runtime {

inline constexpr std::size_t header_bytes = 28;
inline constexpr std::size_t max_datagram_bytes = header_bytes + max_payload_bytes + trailer_bytes;
static_assert(max_datagram_bytes <= 1500 - 20 - 8, "a datagram must fit the MTU over IPv4");

/// Set in the sequence number of a deferrable datagram, where older programs ignore it.
inline constexpr std::uint64_t deferrable_sequence_bit = std::uint64_t{1} << 63;
/// Of the header's byte whose highest bit is `deferrable_sequence_bit`.
inline constexpr std::size_t deferrable_byte_offset = 19;

/// Set likewise for a message for which `is_bulk_message` is true.
inline constexpr std::uint64_t bulk_sequence_bit = std::uint64_t{1} << 62;

/// These two read the header, without authenticating it.
inline bool is_deferrable_datagram(std::string_view bytes) {
  return bytes.size() >= header_bytes && (bytes[deferrable_byte_offset] & 0x80) != 0;
}
inline bool is_bulk_datagram(std::string_view bytes) {
  return bytes.size() >= header_bytes && (bytes[deferrable_byte_offset] & 0x40) != 0;
}

struct Datagram {
  Envelope envelope;
  std::uint64_t sequence = 0;  ///< Unique for one hop's sender and receiver.
  Time arrival{};              ///< The receiver delivers the payload no earlier.
  std::string_view payload;
};

/// Returns the header and the payload, with capacity for the trailer.
std::string encode_datagram(const Datagram& datagram);
/// The inverse of `encode_datagram`. The result refers to `bytes`.
std::optional<Datagram> decode_datagram(std::string_view bytes);

/// Returns the only node that may pass `envelope` to `receiver`, or nothing if no node may.
std::optional<NodeAddress> find_previous_hop(const Envelope& envelope, NodeAddress receiver);

}  // namespace skylease::runtime
