#include "api/terminal_registry.hpp"

#include <fmt/format.h>

#include "api/http.hpp"
#include "core/errors.hpp"
#include "history/file_io.hpp"
#include "runtime/launcher/cluster_control.hpp"

namespace skylease::api {
namespace {

constexpr const char* directory_name = "api";
constexpr const char* file_name = "issued-users.json";
constexpr int format_version = 1;

std::filesystem::path create_api_directory(const std::filesystem::path& cluster_directory) {
  std::filesystem::create_directory(cluster_directory / directory_name);
  runtime::sync_path(cluster_directory);
  return cluster_directory / directory_name;
}

}  // namespace

IssuedUsers::IssuedUsers(const std::filesystem::path& cluster_directory)
    : writer_(create_api_directory(cluster_directory)) {
  const std::filesystem::path path = cluster_directory / directory_name / file_name;
  if (!std::filesystem::exists(path)) return;
  try {
    const Json contents = Json::parse(history::read_file(path));
    if (contents.at("version") != format_version) {
      throw InputError(fmt::format("{}: expected version {}", path.string(), format_version));
    }
    saved_next_users_ = next_users_ = contents.at("next_users").get<NextUsers>();
  } catch (const Json::exception& error) {
    throw InputError(
        fmt::format("{} is damaged; delete it if the logs of the terminal hosts are intact: {}",
                    path.string(), error.what()));
  }
}

std::uint32_t IssuedUsers::get_next_user(std::uint32_t range) {
  const std::lock_guard lock(mutex_);
  return next_users_.try_emplace(range, range).first->second;
}

void IssuedUsers::sort_ranges(std::vector<std::uint32_t>& ranges) {
  const std::lock_guard lock(mutex_);
  std::ranges::stable_sort(ranges, {}, [this](std::uint32_t range) {
    return next_users_.try_emplace(range, range).first->second - range;
  });
}

void IssuedUsers::record_user(std::uint32_t range, std::uint32_t user) {
  std::unique_lock lock(mutex_);
  next_users_[range] = std::max(next_users_[range], user + 1);
  lock.unlock();

  const std::lock_guard write_lock(write_mutex_);
  if (user < saved_next_users_[range]) return;
  lock.lock();
  NextUsers next_users = next_users_;
  lock.unlock();
  writer_.submit_write(
      {.operation = DiskWrite::Operation::replace,
       .file_name = file_name,
       .data = serialize_json({{"version", format_version}, {"next_users", next_users}})});
  try {
    writer_.wait_until_idle();
  } catch (const std::runtime_error&) {
    throw runtime::UnavailableError(fmt::format("the launcher cannot write {}", file_name));
  }
  saved_next_users_ = std::move(next_users);
}

NameLocks::Guard::Guard(NameLocks& locks, std::vector<std::string> names)
    : locks_(locks), names_(std::move(names)) {
  std::unique_lock lock(locks_.mutex_);
  locks_.released_.wait(lock, [this] {
    return std::ranges::none_of(
        names_, [this](const std::string& name) { return locks_.names_.contains(name); });
  });
  locks_.names_.insert(names_.begin(), names_.end());
}

NameLocks::Guard::~Guard() {
  const std::lock_guard lock(locks_.mutex_);
  for (const std::string& name : names_) locks_.names_.erase(name);
  locks_.released_.notify_all();
}

}  // namespace skylease::api
