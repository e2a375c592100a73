// The proof of an admission, which a terminal presents to access nodes. See docs/security.md.
#pragma once

#include "core/node.hpp"
#include "core/timing.hpp"
#include "protocol/packed_rows.hpp"

namespace skylease {

struct AdmissionToken {
  UserId user{};
  std::uint32_t sequence = 0;  ///< Of the admitted request.
  std::uint32_t min_rate_bps = 0;
  std::uint32_t admission_epoch = 0;
  std::uint32_t expiry_epoch = 0;  ///< The first epoch in which the token is invalid.
  std::uint8_t priority = 0;
  std::uint64_t tag = 0;  ///< Authenticates all other fields.

  bool operator==(const AdmissionToken&) const = default;
};

SKYLEASE_DECLARE_ROW_CODEC(AdmissionToken, 8);

/// Returns `token` with the tag that `key` gives its other fields.
AdmissionToken sign_token(const TokenKey& key, AdmissionToken token);
/// Returns true if `token` was signed with `key`, or with one of `secondary_keys` that has not
/// expired in `epoch`.
bool is_token_authentic(const TokenKey& key, const AdmissionToken& token, Epoch epoch,
                        std::span<const SecondaryTokenKey> secondary_keys = {});
/// Returns true if `token` is authentic and has not expired in `epoch`.
inline bool is_token_valid(const TokenKey& key, const AdmissionToken& token, Epoch epoch,
                           std::span<const SecondaryTokenKey> secondary_keys = {}) {
  return epoch < token.expiry_epoch && is_token_authentic(key, token, epoch, secondary_keys);
}

}  // namespace skylease
