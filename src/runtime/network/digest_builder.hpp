#pragma once

#include <sodium.h>

#include <string>
#include <string_view>

namespace skylease::runtime {

/// Computes the result of `compute_digest` from consecutive parts of its argument.
class DigestBuilder {
 public:
  DigestBuilder();

  void add_bytes(std::string_view bytes);
  /// Must be the last call.
  std::string finish_digest();

 private:
  crypto_generichash_blake2b_state state_{};
};

}  // namespace skylease::runtime
