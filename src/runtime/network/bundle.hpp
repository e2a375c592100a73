// Several datagrams in one UDP payload: a marker byte, then a header and the bytes of each.
#pragma once

#include <boost/endian/arithmetic.hpp>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>

#include "runtime/network/udp_socket.hpp"

namespace skylease::runtime {

/// Identifies version 1 of the format. No datagram starts with this byte.
inline constexpr char bundle_marker = '\xb1';
inline constexpr std::size_t max_bundle_bytes = 59'000;

struct BundleEntry {
  Endpoint destination;
  std::string_view bytes;
};

struct BundleEntryHeader {
  boost::endian::little_uint32_t ipv4_address;
  boost::endian::little_uint16_t port;
  boost::endian::little_uint16_t size;
};

inline constexpr std::size_t first_entry_offset = sizeof bundle_marker + sizeof(BundleEntryHeader);

/// A bundle for one node is deferrable if its first datagram is. All others must then be too.
inline bool is_deferrable_packet(std::string_view packet) {
  if (!packet.starts_with(bundle_marker)) return is_deferrable_datagram(packet);
  return packet.size() >= first_entry_offset &&
         is_deferrable_datagram(packet.substr(first_entry_offset));
}

inline bool fits_bundle(const BundleEntry& entry, std::string_view bundle, std::size_t max_bytes) {
  return bundle.size() + sizeof(BundleEntryHeader) + entry.bytes.size() <= max_bytes;
}

inline void append_bundle_entry(const BundleEntry& entry, std::string& bundle) {
  if (bundle.empty()) bundle += bundle_marker;
  const BundleEntryHeader header{entry.destination.ipv4_address, entry.destination.port,
                                 static_cast<std::uint16_t>(entry.bytes.size())};
  bundle.append(reinterpret_cast<const char*>(&header), sizeof header).append(entry.bytes);
}

/// Calls `visit(entry)` for each entry. Returns false if `bundle` is not one, or is truncated.
template <typename Visitor>
bool visit_bundle_entries(std::string_view bundle, Visitor visit) {
  if (!bundle.starts_with(bundle_marker)) return false;
  for (bundle.remove_prefix(1); !bundle.empty();) {
    BundleEntryHeader header{};
    if (bundle.size() < sizeof header) return false;
    std::memcpy(&header, bundle.data(), sizeof header);
    bundle.remove_prefix(sizeof header);
    if (bundle.size() < header.size) return false;
    visit(BundleEntry{{header.ipv4_address, header.port}, bundle.substr(0, header.size)});
    bundle.remove_prefix(header.size);
  }
  return true;
}

/// Calls `visit(bytes)` for each entry of `packet`, or for `packet` itself if it is not a bundle.
template <typename Visitor>
void visit_datagrams(std::string_view packet, Visitor visit) {
  if (!visit_bundle_entries(packet, [&](const BundleEntry& entry) { visit(entry.bytes); }))
    visit(packet);
}

}  // namespace skylease::runtime
