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

const unsigned char* get_bytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

unsigned char* get_mutable_bytes(std::string& text) {
  return reinterpret_cast<unsigned char*>(text.data());
}

}  // namespace

std::string seal_datagram(const EnrolmentKey& key, char marker, const OutsideDatagram& datagram) {
  const Header header{marker, datagram.channel, datagram.sender_id, datagram.receiver_id,
                      datagram.sequence};
  std::string bytes(overhead_bytes + datagram.payload.size(), '\0');
  std::memcpy(bytes.data(), &header, sizeof header);
  crypto_aead_xchacha20poly1305_ietf_encrypt(get_mutable_bytes(bytes) + sizeof header, nullptr,
                                             get_bytes(datagram.payload), datagram.payload.size(),
                                             get_bytes(bytes), sizeof header, nullptr,
                                             get_bytes(bytes) + nonce_offset, key.data());
  return bytes;
}

std::optional<OutsideDatagram> open_datagram(const EnrolmentKey& key, char marker,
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
          get_bytes(bytes) + nonce_offset, key.data()) != 0) {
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
