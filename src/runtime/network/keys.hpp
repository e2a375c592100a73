// Key derivation. See docs/security.md.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "core/node.hpp"
#include "runtime/cluster.pb.h"

namespace skylease::runtime {

inline constexpr std::size_t key_bytes = 16;
using Key = std::array<unsigned char, key_bytes>;

Key generate_key();
std::uint64_t generate_seed();
/// Throws InputError, which starts with `description`, unless only its owner can access `path`.
std::string read_secret_file(const std::filesystem::path& path, std::string_view description);
/// Throws InputError unless `path` holds at least 32 bytes and only its owner can access it.
Key read_key_file(const std::filesystem::path& path);
/// Throws InputError, which starts with `description`, unless `bytes` has the size of a key.
Key parse_key(std::string_view bytes, std::string_view description);
/// Keys for different values of `context` are independent, and none reveals `parent`.
Key derive_key(const Key& parent, std::string_view context);
/// Returns a cryptographic hash of `bytes` in hexadecimal.
std::string compute_digest(std::string_view bytes);

/// Returns the keys that `node` shares with those of the sorted `nodes` that can be its next hop.
wire::Credential derive_credential(const Key& run_key, NodeAddress node,
                                   std::span<const NodeAddress> nodes);
std::optional<Key> find_pair_key(const wire::Credential& credential, NodeAddress peer);
std::vector<Key> list_secondary_pair_keys(const wire::Credential& credential, NodeAddress peer);

constexpr bool holds_token_key(Role role) {
  return role == Role::controller || role == Role::access_node;
}

/// Gives `node` the token keys of `credential`, if it has any.
void load_token_keys(const wire::Credential& credential, Node& node);

}  // namespace skylease::runtime
