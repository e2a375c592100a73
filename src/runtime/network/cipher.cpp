#include "runtime/network/cipher.hpp"

#include <nettle/memops.h>
#include <sodium.h>

#include <algorithm>

namespace skylease::runtime {
namespace {

static_assert(key_bytes == AES128_KEY_SIZE && nonce_bytes <= key_bytes);

std::uint8_t* get_bytes(std::string& text) { return reinterpret_cast<std::uint8_t*>(text.data()); }

const std::uint8_t* get_bytes(std::string_view text) {
  return reinterpret_cast<const std::uint8_t*>(text.data());
}

}  // namespace

Cipher::Cipher() { std::copy_n(generate_key().begin(), nonce_bytes, next_nonce_.begin()); }

void Cipher::start_message(const Key& key, const void* nonce, std::string_view clear_part) {
  if (!key_ || !memeql_sec(key_->data(), key.data(), key_bytes))
    gcm_aes128_set_key(&context_, key_.emplace(key).data());
  gcm_aes128_set_iv(&context_, nonce_bytes, static_cast<const std::uint8_t*>(nonce));
  gcm_aes128_update(&context_, clear_part.size(), get_bytes(clear_part));
}

void Cipher::seal_message(const Key& key, std::string& message, std::size_t clear_bytes) {
  const std::size_t text_bytes = message.size() - clear_bytes;
  message.resize(message.size() + trailer_bytes);
  std::uint8_t* const text = get_bytes(message) + clear_bytes;
  std::ranges::copy(next_nonce_, text + text_bytes);
  sodium_increment(next_nonce_.data(), nonce_bytes);
  start_message(key, text + text_bytes, {message.data(), clear_bytes});
  gcm_aes128_encrypt(&context_, text_bytes, text, text);
  gcm_aes128_digest(&context_, tag_bytes, text + text_bytes + nonce_bytes);
}

std::optional<std::string_view> Cipher::open_message(const Key& key, std::string_view sealed,
                                                     std::size_t clear_bytes) {
  if (sealed.size() < clear_bytes + trailer_bytes) return std::nullopt;
  const std::size_t text_bytes = sealed.size() - clear_bytes - trailer_bytes;
  const std::uint8_t* const text = get_bytes(sealed) + clear_bytes;
  start_message(key, text + text_bytes, sealed.substr(0, clear_bytes));
  if (plaintext_.size() < text_bytes) plaintext_.resize(text_bytes);
  gcm_aes128_decrypt(&context_, text_bytes, get_bytes(plaintext_), text);
  std::array<std::uint8_t, tag_bytes> expected_tag{};
  gcm_aes128_digest(&context_, tag_bytes, expected_tag.data());
  if (!memeql_sec(expected_tag.data(), text + text_bytes + nonce_bytes, tag_bytes))
    return std::nullopt;
  return std::string_view(plaintext_.data(), text_bytes);
}

}  // namespace skylease::runtime
