// These calls can wait for a name server.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <system_error>
#include <vector>

namespace skylease::runtime {

/// The result is empty only if `error` is set.
std::vector<std::uint32_t> resolve_ipv4_addresses(const std::string& name, std::error_code& error);

/// Returns an address of `name` if that resolves, and not to `known_address`.
std::optional<std::uint32_t> find_new_address(const std::string& name, std::uint32_t known_address);

}  // namespace skylease::runtime
