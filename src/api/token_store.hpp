#pragma once

#include <array>
#include <chrono>
#include <mutex>
#include <optional>
#include <vector>

#include "api/token.hpp"
#include "core/time.hpp"

namespace skylease::api {

enum class Access : std::uint8_t { full, read_only, fleet };

/// What a token permits.
struct Permission {
  Access access = Access::fleet;
  std::string fleet;  ///< With `Access::fleet`: the only one that it can read.

  bool is_fleet() const { return access == Access::fleet; }
  bool can_read_fleet(std::string_view name) const { return !is_fleet() || name == fleet; }
};

/// The valid tokens of one server. Thread-safe.
class TokenStore {
 public:
  /// A token whose path is empty is generated, and belongs in a file in `directory`. Throws
  /// InputError for a bad file, or if both tokens are equal.
  TokenStore(const std::filesystem::path& directory, const std::filesystem::path& token_path,
             const std::filesystem::path& read_token_path);

  /// Writes the generated tokens, and returns their paths.
  std::vector<std::filesystem::path> write_generated_files() const;
  const std::filesystem::path& get_path(Access access) const;
  Token get_token(Access access) const;
  /// Returns what the value of an Authorization header permits, if anything.
  std::optional<Permission> find_permission(std::string_view authorization) const;
  /// Generates the token or reads its file again. Its predecessors expire within `grace_period`.
  void rotate_token(Access access, Duration grace_period);

 private:
  using Clock = std::chrono::steady_clock;

  struct Entry {
    Token token;
    Clock::time_point expiry = Clock::time_point::max();
  };

  struct Source {
    Access access = Access::full;
    bool is_generated = false;
    std::filesystem::path path;
    std::vector<Entry> entries;  ///< The current token is the last.
  };

  Token make_next_token(const Source& source) const;

  mutable std::mutex mutex_;
  std::array<Source, 2> sources_;  ///< By `Access`. The second signs the tokens of fleets.
};

}  // namespace skylease::api
