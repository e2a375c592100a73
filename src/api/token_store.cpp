#include "api/token_store.hpp"

#include <fmt/format.h>

#include "api/fleet_token.hpp"
#include "core/errors.hpp"
#include "core/identifiers.hpp"

namespace skylease::api {

namespace fs = std::filesystem;

TokenStore::TokenStore(const fs::path& directory, const fs::path& token_path,
                       const fs::path& read_token_path) {
  const auto add_source = [&](Access access, const fs::path& path, const char* default_name) {
    Source& source = sources_[to_index(access)];
    source = {access, path.empty(), path.empty() ? directory / default_name : fs::absolute(path)};
    source.entries.push_back({make_next_token(source)});
  };
  add_source(Access::full, token_path, "api.token");
  add_source(Access::read_only, read_token_path, "api.read-token");
}

Token TokenStore::make_next_token(const Source& source) const {
  if (source.is_generated) return Token::generate_token();
  Token token = Token::read_file(source.path);
  for (const Source& other : sources_) {
    for (const Entry& entry : other.entries) {
      if (entry.token.get_text() != token.get_text()) continue;
      throw InputError(
          fmt::format("token file {} holds a token that is already in use; write a new one to it",
                      source.path.string()));
    }
  }
  return token;
}

std::vector<fs::path> TokenStore::write_generated_files() const {
  std::vector<fs::path> paths;
  for (const Source& source : sources_) {
    if (source.is_generated) get_token(source.access).write_file(paths.emplace_back(source.path));
  }
  return paths;
}

const fs::path& TokenStore::get_path(Access access) const {
  return sources_[to_index(access)].path;
}

Token TokenStore::get_token(Access access) const {
  const std::scoped_lock lock(mutex_);
  return sources_[to_index(access)].entries.back().token;
}

std::optional<Permission> TokenStore::find_permission(std::string_view authorization) const {
  const std::scoped_lock lock(mutex_);
  for (const Source& source : sources_) {
    for (const auto& [token, expiry] : source.entries) {
      if (Clock::now() >= expiry) continue;
      if (matches_bearer_header(token.get_text(), authorization)) return Permission{source.access};
      if (source.access != Access::read_only) continue;
      if (auto fleet = find_token_fleet(token, authorization))
        return Permission{Access::fleet, std::move(*fleet)};
    }
  }
  return std::nullopt;
}

void TokenStore::rotate_token(Access access, Duration grace_period) {
  const std::scoped_lock lock(mutex_);
  Source& source = sources_[to_index(access)];
  Token token = make_next_token(source);
  if (source.is_generated) token.write_file(source.path);
  const Clock::time_point now = Clock::now();
  std::erase_if(source.entries, [&](const Entry& entry) { return entry.expiry <= now; });
  for (Entry& entry : source.entries) entry.expiry = std::min(entry.expiry, now + grace_period);
  source.entries.push_back({std::move(token)});
}

}  // namespace skylease::api
