#include "runtime/network/sealed_key_ring.hpp"

#include <sodium.h>

#include <set>

namespace skylease::runtime {
namespace {

constexpr std::size_t nonce_bytes = crypto_secretbox_NONCEBYTES;
constexpr std::size_t overhead_bytes = nonce_bytes + crypto_secretbox_MACBYTES;

unsigned char* get_buffer(std::string& text) {
  return reinterpret_cast<unsigned char*>(text.data());
}

std::array<unsigned char, crypto_secretbox_KEYBYTES> derive_sealing_key(const Key& run_key) {
  std::array<unsigned char, crypto_secretbox_KEYBYTES> key{};
  const Key parent = derive_key(run_key, "sealed key ring");
  crypto_generichash(key.data(), key.size(), parent.data(), parent.size(), nullptr, 0);
  return key;
}

/// A directory that was restored, and not started since, has a sealed ring.
bool is_sealed(const wire::PreviousKeys& keys) { return keys.version() >= sealed_key_ring_version; }

void seal_key_ring(const std::set<Key>& opening_keys, wire::PreviousKeys& keys) {
  keys.set_version(sealed_key_ring_version);
  std::string run_keys;
  for (wire::KeyRingEntry& entry : *keys.mutable_entries())
    run_keys += std::exchange(*entry.mutable_run_key(), {});
  for (const Key& key : opening_keys) {
    std::string box(overhead_bytes + run_keys.size(), '\0');
    randombytes_buf(box.data(), nonce_bytes);
    crypto_secretbox_easy(get_buffer(box) + nonce_bytes, get_buffer(run_keys), run_keys.size(),
                          get_buffer(box), derive_sealing_key(key).data());
    keys.add_sealed_run_keys(std::move(box));
  }
}

}  // namespace

std::vector<wire::PreviousKeys> seal_key_rings(std::vector<wire::PreviousKeys> rings) {
  std::set<Key> run_keys;
  for (wire::PreviousKeys& keys : rings) {
    if (is_sealed(keys)) continue;
    if (!keys.run_key().empty()) {
      wire::KeyRingEntry& entry = *keys.add_entries();
      entry.mutable_run_key()->swap(*keys.mutable_run_key());
      entry.mutable_token_key()->swap(*keys.mutable_token_key());
    }
    for (const wire::KeyRingEntry& entry : keys.entries())
      run_keys.insert(parse_key(entry.run_key(), "a key in previous.keys"));
  }
  for (wire::PreviousKeys& keys : rings) {
    if (!is_sealed(keys)) seal_key_ring(run_keys, keys);
  }
  return rings;
}

wire::PreviousKeys unseal_key_ring(wire::PreviousKeys keys, const Key& run_key) {
  if (keys.sealed_run_keys().empty()) return keys;
  std::string run_keys(keys.entries_size() * key_bytes, '\0');
  const bool is_known = std::ranges::any_of(*keys.mutable_sealed_run_keys(), [&](std::string& box) {
    return box.size() == overhead_bytes + run_keys.size() &&
           crypto_secretbox_open_easy(get_buffer(run_keys), get_buffer(box) + nonce_bytes,
                                      box.size() - nonce_bytes, get_buffer(box),
                                      derive_sealing_key(run_key).data()) == 0;
  });
  for (std::size_t offset = 0; wire::KeyRingEntry & entry : *keys.mutable_entries()) {
    entry.set_run_key(is_known ? get_buffer(run_keys) + offset : run_key.data(), key_bytes);
    offset += key_bytes;
  }
  keys.clear_sealed_run_keys();
  return keys;
}

}  // namespace skylease::runtime
