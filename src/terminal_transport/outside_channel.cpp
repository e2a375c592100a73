#include "terminal_transport/outside_channel.hpp"

#include <sodium.h>

#include <boost/endian/arithmetic.hpp>
#include <cstring>

#include "core/errors.hpp"

namespace skylease::terminal {
namespace {

/// It is the associated data, and its last three fields are the nonce.
struct Header {
  char marker = 0;
  boost::endian::little_uint16_t channel;
  boost::endian::little_uint64_t sender_id;
  boost::endian::little_uint64_t receiver_id;
  boost::endian::little_uint64_t sequence;
};

constexpr std::size_t nonce_offset = sizeof(Header) - crypto_aead_xchacha20poly1305_ietf_NPUBBYTES;
constexpr std::size_t overhead_bytes = sizeof(Header) + crypto_aead_xchacha20poly1305_ietf_ABYTES;
static_assert(nonce_offset == 3);
static_assert(sizeof(EnrolmentKey) == crypto_aead_xchacha20poly1305_ietf_KEYBYTES);
static_assert(sizeof(EnrolmentKey) == crypto_box_BEFORENMBYTES);
constexpr char public_key_tag = 2;

const unsigned char* get_bytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

unsigned char* get_mutable_bytes(std::string& text) {
  return reinterpret_cast<unsigned char*>(text.data());
}

const EnrolmentKey& get_key(const ChannelKeys& keys, std::uint16_t channel) {
  return channel == hello_channel ? keys.hello_key : keys.session_key;
}

}  // namespace

EnrolmentKey draw_private_key() {
  SKYLEASE_ASSERT(sodium_init() >= 0);
  EnrolmentKey key{};
  randombytes_buf(key.data(), key.size());
  return key;
}

EnrolmentKey compute_public_key(const EnrolmentKey& private_key) {
  EnrolmentKey public_key{};
  crypto_scalarmult_base(public_key.data(), private_key.data());
  return public_key;
}

std::optional<EnrolmentKey> compute_session_key(const EnrolmentKey& private_key,
                                                std::string_view peer_public_key) {
  EnrolmentKey key{};
  if (peer_public_key.size() != crypto_box_PUBLICKEYBYTES ||
      crypto_box_beforenm(key.data(), get_bytes(peer_public_key), private_key.data()) != 0) {
    return std::nullopt;
  }
  return key;
}

std::string encode_stored_key(const EnrolmentKey& public_key) {
  return std::string(public_key.begin(), public_key.end()) + public_key_tag;
}

ChannelKeys compute_relay_keys(std::string_view stored_key, const EnrolmentKey& private_key) {
  EnrolmentKey key{};
  std::copy_n(stored_key.begin(), std::min(stored_key.size(), key.size()), key.begin());
  if (stored_key.size() == key.size()) return {key, key};
  // No program can open a session for an invalid public key.
  return {key, compute_session_key(private_key, stored_key.substr(0, key.size()))
                   .value_or(draw_private_key())};
}

std::string seal_datagram(const ChannelKeys& keys, char marker, const OutsideDatagram& datagram) {
  const Header header{marker, datagram.channel, datagram.sender_id, datagram.receiver_id,
                      datagram.sequence};
  std::string bytes(overhead_bytes + datagram.payload.size(), '\0');
  std::memcpy(bytes.data(), &header, sizeof header);
  crypto_aead_xchacha20poly1305_ietf_encrypt(
      get_mutable_bytes(bytes) + sizeof header, nullptr, get_bytes(datagram.payload),
      datagram.payload.size(), get_bytes(bytes), sizeof header, nullptr,
      get_bytes(bytes) + nonce_offset, get_key(keys, datagram.channel).data());
  return bytes;
}

std::optional<OutsideDatagram> open_datagram(const ChannelKeys& keys, char marker,
                                             std::string_view bytes) {
  if (bytes.size() < overhead_bytes || bytes.size() > overhead_bytes + max_payload_bytes ||
      bytes.front() != marker) {
    return std::nullopt;
  }
  Header header;
  std::memcpy(static_cast<void*>(&header), bytes.data(), sizeof header);
  OutsideDatagram datagram{header.sender_id, header.receiver_id, header.sequence, header.channel,
                           std::string(bytes.size() - overhead_bytes, '\0')};
  if (crypto_aead_xchacha20poly1305_ietf_decrypt(
          get_mutable_bytes(datagram.payload), nullptr, nullptr, get_bytes(bytes) + sizeof header,
          bytes.size() - sizeof header, get_bytes(bytes), sizeof header,
          get_bytes(bytes) + nonce_offset, get_key(keys, datagram.channel).data()) != 0) {
    return std::nullopt;
  }
  return datagram;
}

std::uint64_t draw_identifier() {
  SKYLEASE_ASSERT(sodium_init() >= 0);
  std::uint64_t identifier = 0;
  while (identifier == 0) randombytes_buf(&identifier, sizeof identifier);
  return identifier;
}

}  // namespace skylease::terminal
