#include "api/token.hpp"

#include <fmt/format.h>
#include <sodium/utils.h>

#include <boost/algorithm/string.hpp>

#include "core/errors.hpp"
#include "runtime/network/keys.hpp"
#include "runtime/system/posix.hpp"

namespace skylease::api {
namespace {

constexpr std::size_t min_token_length = 32;
constexpr std::size_t max_token_length = 1024;
constexpr const char* token_punctuation = "-._~+/=";

}  // namespace

Token Token::generate_token() {
  return Token(fmt::format("{:02x}", fmt::join(runtime::generate_key(), "")));
}

Token Token::read_file(const std::filesystem::path& path) {
  std::string text = boost::trim_copy(runtime::read_secret_file(path, "token file"));
  if (text.size() < min_token_length || text.size() > max_token_length ||
      !boost::all(text, boost::is_alnum() || boost::is_any_of(token_punctuation))) {
    throw InputError(fmt::format("token file {}: expected {} to {} letters, digits or any of {}",
                                 path.string(), min_token_length, max_token_length,
                                 token_punctuation));
  }
  return Token(std::move(text));
}

void Token::write_file(const std::filesystem::path& path) const {
  runtime::store_private_file(path, text_ + "\n");
}

bool matches_bearer_header(std::string_view token, std::string_view authorization) {
  constexpr std::string_view scheme = "Bearer ";
  return authorization.size() == scheme.size() + token.size() &&
         boost::istarts_with(authorization, scheme) &&
         sodium_memcmp(&authorization[scheme.size()], token.data(), token.size()) == 0;
}

}  // namespace skylease::api
