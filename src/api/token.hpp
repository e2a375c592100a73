#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace skylease::api {

/// Compares `token` with the value of an Authorization header in constant time.
bool matches_bearer_header(std::string_view token, std::string_view authorization);

/// The bearer token of the HTTP API.
class Token {
 public:
  static Token generate_token();
  /// Throws InputError unless only its owner can access `path`, and it holds one URL-safe word of
  /// at least 32 characters.
  static Token read_file(const std::filesystem::path& path);

  /// Replaces `path` with a file of mode 0600.
  void write_file(const std::filesystem::path& path) const;
  const std::string& get_text() const { return text_; }

 private:
  explicit Token(std::string text) : text_(std::move(text)) {}

  std::string text_;
};

}  // namespace skylease::api
