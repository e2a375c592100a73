#include "runtime/network/keys.hpp"

#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>

#include "core/errors.hpp"
#include "history/file_io.hpp"
#include "runtime/network/digest_builder.hpp"
#include "runtime/node_key.hpp"

namespace skylease::runtime {
namespace {

constexpr std::size_t min_key_file_bytes = 32;

/// Selects the implementations for this processor, once.
void initialize_sodium() {
  static const int result = sodium_init();
  SKYLEASE_ASSERT(result >= 0);
}

const unsigned char* get_bytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

template <typename Value>
Value generate_random_value() {
  initialize_sodium();
  Value value{};
  randombytes_buf(&value, sizeof value);
  return value;
}

bool are_adjacent_roles(Role role, Role peer) {
  switch (role) {
    case Role::controller:
      return is_replica(peer) || peer == Role::gateway;
    case Role::access_node:
      return peer == Role::gateway || peer == Role::terminal_host;
    case Role::gateway:
      return peer == Role::controller || peer == Role::access_node || peer == Role::gateway;
    case Role::terminal_host:
      return peer == Role::access_node || peer == Role::registry || peer == Role::api_agent;
    case Role::registry:
      return peer != Role::access_node && peer != Role::gateway;
    case Role::api_agent:
      return peer == Role::registry || peer == Role::terminal_host;
  }
  return false;
}

std::optional<Key> find_peer_key(const wire::Credential& credential, const std::string& keys,
                                 NodeAddress peer) {
  const auto& peers = credential.peer_node_keys();
  const auto found = std::lower_bound(peers.begin(), peers.end(), to_filter_key(peer));
  if (keys.empty() || found == peers.end() || *found != to_filter_key(peer)) return std::nullopt;
  Key key{};
  std::copy_n(keys.data() + (found - peers.begin()) * key_bytes, key_bytes, key.begin());
  return key;
}

}  // namespace

Key generate_key() { return generate_random_value<Key>(); }

std::uint64_t generate_seed() { return generate_random_value<std::uint64_t>(); }

std::string read_secret_file(const std::filesystem::path& path, std::string_view description) {
  using std::filesystem::perms;
  std::string contents = history::read_file(path);
  const perms mode = std::filesystem::status(path).permissions();
  if ((mode & (perms::group_all | perms::others_all)) != perms::none) {
    throw InputError(fmt::format("{} {} has mode {:04o}, expected 0600", description, path.string(),
                                 static_cast<unsigned>(mode)));
  }
  return contents;
}

Key read_key_file(const std::filesystem::path& path) {
  const std::string contents = read_secret_file(path, "key file");
  if (contents.size() < min_key_file_bytes) {
    throw InputError(fmt::format("key file {} has {} bytes, expected at least {}", path.string(),
                                 contents.size(), min_key_file_bytes));
  }
  return derive_key({}, contents);
}

Key parse_key(std::string_view bytes, std::string_view description) {
  if (bytes.size() != key_bytes) {
    throw InputError(
        fmt::format("{} has {} bytes, expected {}", description, bytes.size(), key_bytes));
  }
  Key key{};
  std::ranges::copy(bytes, key.begin());
  return key;
}

Key derive_key(const Key& parent, std::string_view context) {
  initialize_sodium();
  Key key{};
  crypto_generichash_blake2b(key.data(), key.size(), get_bytes(context), context.size(),
                             parent.data(), parent.size());
  return key;
}

DigestBuilder::DigestBuilder() {
  initialize_sodium();
  const Key key{};
  crypto_generichash_blake2b_init(&state_, key.data(), key.size(), key.size());
}

void DigestBuilder::add_bytes(std::string_view bytes) {
  crypto_generichash_blake2b_update(&state_, get_bytes(bytes), bytes.size());
}

std::string DigestBuilder::finish_digest() {
  Key digest{};
  crypto_generichash_blake2b_final(&state_, digest.data(), digest.size());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

std::string compute_digest(std::string_view bytes) {
  DigestBuilder builder;
  builder.add_bytes(bytes);
  return builder.finish_digest();
}

wire::Credential derive_credential(const Key& run_key, NodeAddress node,
                                   std::span<const NodeAddress> nodes) {
  wire::Credential credential;
  for (const NodeAddress peer : nodes) {
    if (!are_adjacent_roles(node.role, peer.role)) continue;
    const auto [low, high] = std::minmax(node, peer);
    const Key key =
        derive_key(run_key, fmt::format("pair {} {}", to_filter_key(low), to_filter_key(high)));
    credential.add_peer_node_keys(to_filter_key(peer));
    credential.mutable_pair_keys()->append(reinterpret_cast<const char*>(key.data()), key.size());
  }
  return credential;
}

std::optional<Key> find_pair_key(const wire::Credential& credential, NodeAddress peer) {
  return find_peer_key(credential, credential.pair_keys(), peer);
}

std::vector<Key> list_secondary_pair_keys(const wire::Credential& credential, NodeAddress peer) {
  std::vector<Key> keys;
  for (const std::string& pair_keys : credential.secondary_pair_keys()) {
    if (const auto key = find_peer_key(credential, pair_keys, peer)) keys.push_back(*key);
  }
  return keys;
}

void load_token_keys(const wire::Credential& credential, Node& node) {
  if (credential.token_key().empty()) return;
  constexpr const char* description = "a token key that the launcher wrote";
  std::vector<SecondaryTokenKey> secondary_keys;
  for (const wire::SecondaryTokenKey& entry : credential.secondary_token_keys()) {
    secondary_keys.push_back({parse_key(entry.key(), description), entry.end_epoch()});
  }
  node.set_token_keys(parse_key(credential.token_key(), description), secondary_keys);
}

}  // namespace skylease::runtime
