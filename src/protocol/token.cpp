#include "protocol/token.hpp"

#include <sodium/crypto_shorthash_siphash24.h>

#include <algorithm>
#include <bit>
#include <limits>

namespace skylease {

auto RowCodec<AdmissionToken>::encode_row(const AdmissionToken& row) -> Values {
  return {to_index(row.user),
          row.sequence,
          row.min_rate_bps,
          row.admission_epoch,
          row.expiry_epoch,
          row.priority,
          static_cast<std::uint32_t>(row.tag),
          static_cast<std::uint32_t>(row.tag >> 32)};
}

std::optional<AdmissionToken> RowCodec<AdmissionToken>::decode_row(const Values& values) {
  const auto [user, sequence, min_rate_bps, admission_epoch, expiry_epoch, priority, tag_low,
              tag_high] = values;
  if (priority > std::numeric_limits<std::uint8_t>::max()) return std::nullopt;
  return AdmissionToken{to_id<UserId>(user),
                        sequence,
                        min_rate_bps,
                        admission_epoch,
                        expiry_epoch,
                        static_cast<std::uint8_t>(priority),
                        tag_low | std::uint64_t{tag_high} << 32};
}

AdmissionToken sign_token(const TokenKey& key, AdmissionToken token) {
  static_assert(sizeof key == crypto_shorthash_siphash24_KEYBYTES &&
                sizeof token.tag == crypto_shorthash_siphash24_BYTES &&
                std::endian::native == std::endian::little);
  const auto fields = split_values<2>(RowCodec<AdmissionToken>::encode_row(token)).first;
  crypto_shorthash_siphash24(reinterpret_cast<unsigned char*>(&token.tag),
                             reinterpret_cast<const unsigned char*>(fields.data()), sizeof fields,
                             key.data());
  return token;
}

bool is_token_authentic(const TokenKey& key, const AdmissionToken& token, Epoch epoch,
                        std::span<const SecondaryTokenKey> secondary_keys) {
  const auto has_signed = [&](const SecondaryTokenKey& secondary) {
    return epoch < secondary.end_epoch && sign_token(secondary.key, token).tag == token.tag;
  };
  return sign_token(key, token).tag == token.tag || std::ranges::any_of(secondary_keys, has_signed);
}

}  // namespace skylease
