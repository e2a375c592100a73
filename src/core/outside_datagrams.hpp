// How a terminal host exchanges datagrams with an enrolled program outside the cluster. The node
// encrypts and authenticates them itself. See journal/outside-hosts.md.
#pragma once

#include <boost/endian/arithmetic.hpp>

#include "core/identifiers.hpp"

namespace skylease {

/// The source of each received datagram that starts with `inbound_marker`, and the destination of
/// a message that consists of an `OutsideEndpoint` and the datagram for it.
inline constexpr NodeAddress outside_address{Role::api_agent, 0xffff};
inline constexpr char inbound_marker = '\xd1';
inline constexpr char outbound_marker = '\xd2';

struct OutsideEndpoint {
  boost::endian::little_uint32_t ipv4_address;
  boost::endian::little_uint16_t port;
};

}  // namespace skylease
