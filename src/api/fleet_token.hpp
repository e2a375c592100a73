// Tokens that read one fleet. They are signed and not stored, so every server with the same
// read-only token accepts them, and its rotation revokes them.
#pragma once

#include <chrono>
#include <optional>

#include "api/token.hpp"

namespace skylease::api {

std::string make_fleet_token(const Token& signer, std::string_view fleet,
                             std::chrono::sys_seconds expiry);
/// Returns the fleet of the token in the value of an Authorization header, if `signer` has signed
/// it and it has not expired.
std::optional<std::string> find_token_fleet(const Token& signer, std::string_view authorization);

}  // namespace skylease::api
