#include "runtime/network/datagram.hpp"

#include <boost/endian/arithmetic.hpp>
#include <cstring>

#include "runtime/node_key.hpp"

namespace skylease::runtime {
namespace {

constexpr std::uint16_t datagram_version = 3;
constexpr std::uint16_t no_gateway = 0xffff;

struct Header {
  boost::endian::little_uint16_t version;
  boost::endian::little_uint16_t gateway;
  boost::endian::little_uint32_t source;
  boost::endian::little_uint32_t destination;
  boost::endian::little_uint64_t sequence;
  boost::endian::little_int64_t arrival_us;
};
static_assert(sizeof(Header) == header_bytes);
static_assert(offsetof(Header, arrival_us) - 1 == deferrable_byte_offset);

}  // namespace

std::string encode_datagram(const Datagram& datagram) {
  const Envelope& envelope = datagram.envelope;
  const Header header{datagram_version,
                      envelope.gateway ? static_cast<std::uint16_t>(*envelope.gateway) : no_gateway,
                      to_filter_key(envelope.source),
                      to_filter_key(envelope.destination),
                      datagram.sequence,
                      datagram.arrival.count()};
  std::string bytes;
  bytes.reserve(header_bytes + datagram.payload.size() + trailer_bytes);
  bytes.append(reinterpret_cast<const char*>(&header), header_bytes).append(datagram.payload);
  return bytes;
}

std::optional<Datagram> decode_datagram(std::string_view bytes) {
  if (bytes.size() < header_bytes || bytes.size() > header_bytes + max_payload_bytes) {
    return std::nullopt;
  }
  Header header{};
  std::memcpy(static_cast<void*>(&header), bytes.data(), header_bytes);
  const std::optional<NodeAddress> source = parse_node_key(header.source);
  const std::optional<NodeAddress> destination = parse_node_key(header.destination);
  if (header.version != datagram_version || !source || !destination) return std::nullopt;
  Datagram datagram{{*source, *destination},
                    header.sequence,
                    Time(header.arrival_us.value()),
                    bytes.substr(header_bytes)};
  if (header.gateway != no_gateway) datagram.envelope.gateway = to_id<GatewayId>(header.gateway);
  datagram.envelope.is_deferrable = (datagram.sequence & deferrable_sequence_bit) != 0;
  return datagram;
}

std::optional<NodeAddress> find_previous_hop(const Envelope& envelope, NodeAddress receiver) {
  const auto [low_role, high_role] = std::minmax(envelope.source.role, envelope.destination.role);
  const bool needs_gateway = low_role == Role::controller && high_role == Role::access_node;
  if (needs_gateway != envelope.gateway.has_value()) return std::nullopt;
  if (receiver == envelope.destination) {
    return envelope.gateway ? to_address(*envelope.gateway) : envelope.source;
  }
  if (envelope.gateway && receiver == to_address(*envelope.gateway)) return envelope.source;
  return std::nullopt;
}

}  // namespace skylease::runtime
