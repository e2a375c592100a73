#include "runtime/directories/unreadable_files.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <condition_variable>
#include <csignal>

#include "history/file_io.hpp"
#include "raft/log_file.hpp"
#include "runtime/directories/data_directory.hpp"

namespace skylease::runtime {
namespace {

namespace fs = std::filesystem;

constexpr int read_attempt_count = 5;
constexpr Duration read_retry_interval = 500ms;
/// A log without entries has a header and one short record per term.
constexpr std::uintmax_t max_empty_log_bytes = 16 << 10;

/// File systems report wrong checksums as EBADMSG, and damaged metadata as EUCLEAN.
bool is_media_error(std::error_code error) {
  return error.value() == EIO || error.value() == EBADMSG || error.value() == EUCLEAN;
}

bool stays_unreadable(const fs::path& path) {
  for (int attempt = 0; attempt < read_attempt_count; ++attempt) {
    if (attempt > 0) std::this_thread::sleep_for(read_retry_interval);
    if (!is_media_error(find_file_read_error(path))) return false;
  }
  return true;
}

fs::path get_link_path(const fs::path& path) {
  return path.string() + std::string(unreadable_extension);
}

/// Throws if the whole disk has failed, so that the node does not start on it.
void keep_unreadable_file(const fs::path& path) {
  const fs::path link = get_link_path(path);
  // The link of an earlier error can be the only copy of its data.
  if (struct stat status{}; ::lstat(link.c_str(), &status) == 0)
    fs::rename(link, get_link_path(fmt::format("{}.{}", path.string(), status.st_ino)));
  fs::remove(link);  // A rename between two links of one file has no effect.
  fs::create_hard_link(path, link);
  spdlog::warn("cannot read {}; it counts as damaged, and is kept as {}", path.string(),
               link.filename().string());
}

/// Whether the log at `path` has received nothing since it replaced one that is readable again.
bool can_restore_log(const fs::path& path) try {
  if (fs::file_size(path) > max_empty_log_bytes) return false;
  const raft::PersistentState current = raft::decode_file(history::read_file(path)).state;
  if (!current.data_lost || current.log.get_last_index() > 0) return false;
  const raft::DecodedFile kept = raft::decode_file(history::read_file(get_link_path(path)));
  return kept.condition != raft::FileCondition::corrupt && !kept.state.data_lost &&
         kept.state.term >= current.term;
} catch (const std::runtime_error&) {
  return false;
}

}  // namespace

std::error_code find_file_read_error(const fs::path& path) try {
  const FileDescriptor file = open_file(path, O_RDONLY);
  std::string buffer(1 << 16, '\0');
  while (check_system_call(::read(file.get(), buffer.data(), buffer.size()), "read") > 0) {
  }
  return {};
} catch (const std::system_error& error) {
  return error.code();
}

DiskImage load_node_files(const fs::path& directory) {
  if (const fs::path path = directory / raft::log_file_name; can_restore_log(path)) {
    fs::rename(get_link_path(path), path);
    spdlog::warn("restored {}, which is readable again", path.string());
  }
  DiskImage image;
  for (const auto& [name, version] : list_files(directory)) {
    if (!stays_unreadable(directory / name)) continue;
    keep_unreadable_file(directory / name);
    image[name] = "";
  }
  return read_data_directory(directory, std::move(image));
}

std::jthread watch_unreadable_log(const fs::path& directory) {
  const fs::path path = directory / raft::log_file_name;
  if (std::error_code error; !fs::exists(fs::symlink_status(get_link_path(path), error))) return {};
  return std::jthread([path](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any timer;
    while (!can_restore_log(path)) {
      if (timer.wait_for(lock, stop, read_retry_interval, [&] { return stop.stop_requested(); }))
        return;
    }
    spdlog::warn("{} is readable again; exiting to restart with it", get_link_path(path).string());
    ::kill(::getpid(), SIGTERM);
  });
}

}  // namespace skylease::runtime
