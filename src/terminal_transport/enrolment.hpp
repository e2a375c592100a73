#pragma once

#include <filesystem>
#include <vector>

#include "terminal_transport/outside_channel.hpp"

namespace skylease::terminal {

/// Both members are in host byte order.
struct UdpEndpoint {
  std::uint32_t ipv4_address = 0;
  std::uint16_t port = 0;
};

/// What an outside terminal host needs to reach its cluster.
struct Enrolment {
  TerminalHostId host{};
  EnrolmentKey key{};               ///< A private key, unless `is_key_shared`.
  UdpEndpoint address;              ///< Its own, as the cluster reaches it.
  std::vector<UdpEndpoint> relays;  ///< One for each instance of the host.
  bool is_key_shared = false;  ///< The enrolment is of version 1, and the cluster stores `key`.
};

/// Throws InputError, which starts with `description`, unless `text` is `IPV4:PORT`.
UdpEndpoint parse_endpoint(const std::string& text, std::string_view description);
/// Returns the `Enrolment` of openapi.yaml.
std::string serialize_enrolment(const Enrolment& enrolment);
/// Reads that from a file. Throws InputError if it is invalid.
Enrolment read_enrolment(const std::filesystem::path& path);

}  // namespace skylease::terminal
