#include "api/fleet_token.hpp"

#include <fmt/format.h>

#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string.hpp>
#include <charconv>

#include "runtime/network/keys.hpp"

namespace skylease::api {

// The format is `fleet.FLEET.EXPIRY.TAG`, with the fleet in hexadecimal and the expiry in Unix
// time.
std::string make_fleet_token(const Token& signer, std::string_view fleet,
                             std::chrono::sys_seconds expiry) {
  const std::string claims = fmt::format("fleet.{}.{}", boost::algorithm::hex(std::string(fleet)),
                                         expiry.time_since_epoch().count());
  const runtime::Key key = runtime::derive_key({}, "fleet tokens " + signer.get_text());
  return fmt::format("{}.{:02x}", claims, fmt::join(runtime::derive_key(key, claims), ""));
}

std::optional<std::string> find_token_fleet(const Token& signer,
                                            std::string_view authorization) try {
  std::vector<std::string> parts;
  boost::split(parts, authorization, boost::is_any_of("."));
  if (parts.size() != 4) return std::nullopt;
  std::int64_t expiry_s = 0;
  std::from_chars(parts[2].data(), parts[2].data() + parts[2].size(), expiry_s);
  const std::chrono::sys_seconds expiry{std::chrono::seconds(expiry_s)};
  std::string fleet = boost::algorithm::unhex(parts[1]);
  if (!matches_bearer_header(make_fleet_token(signer, fleet, expiry), authorization) ||
      std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now()) >= expiry) {
    return std::nullopt;
  }
  return fleet;
} catch (const boost::algorithm::hex_decode_error&) {
  return std::nullopt;
}

}  // namespace skylease::api
