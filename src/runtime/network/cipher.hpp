// Authenticated encryption with AES-128-GCM. See docs/security.md and journal/encryption.md.
#pragma once

#include <nettle/gcm.h>

#include <optional>
#include <string>
#include <string_view>

#include "runtime/network/keys.hpp"

namespace skylease::runtime {

inline constexpr std::size_t nonce_bytes = GCM_IV_SIZE;
inline constexpr std::size_t tag_bytes = GCM_DIGEST_SIZE;
/// What `seal_message` appends: the nonce and the tag.
inline constexpr std::size_t trailer_bytes = nonce_bytes + tag_bytes;

/// Each instance counts its nonces up from a random 96-bit value. Processes, restarts and restored
/// copies can therefore share a key without any stored state or clock. Not thread-safe.
class Cipher {
 public:
  Cipher();
  /// A copy would repeat nonces.
  Cipher(const Cipher&) = delete;
  Cipher& operator=(const Cipher&) = delete;

  /// Encrypts `message` after its first `clear_bytes`, which are only authenticated.
  void seal_message(const Key& key, std::string& message, std::size_t clear_bytes);
  /// Returns the plaintext after `clear_bytes`, which is valid until the next call, or nothing
  /// unless `sealed` is authentic.
  std::optional<std::string_view> open_message(const Key& key, std::string_view sealed,
                                               std::size_t clear_bytes);

 private:
  void start_message(const Key& key, const void* nonce, std::string_view clear_part);

  std::array<unsigned char, nonce_bytes> next_nonce_{};
  /// Of `context_`, which at 4 KiB is too large to keep for each peer.
  std::optional<Key> key_;
  gcm_aes128_ctx context_{};
  std::string plaintext_;
};

}  // namespace skylease::runtime
