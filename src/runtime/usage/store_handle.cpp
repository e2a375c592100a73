#include "runtime/usage/store_handle.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include <mutex>

#include "runtime/launcher/progress_printer.hpp"
#include "runtime/network/keys.hpp"

namespace skylease::runtime {
namespace {

/// Returns 0 if the file does not exist.
ino_t get_inode(const std::filesystem::path& path) {
  struct stat status {};
  return ::stat(path.c_str(), &status) == 0 ? status.st_ino : 0;
}

}  // namespace

bool StoreHandle::has_file() const { return get_inode(path_) != 0; }

void StoreHandle::use_store(const std::function<void(usage::UsageStore&)>& use) try {
  if (const ino_t inode = get_inode(path_); !store_ || inode != inode_) {
    inode_ = inode;
    store_.emplace(path_);
    inode_ = get_inode(path_);
    origin_ = generate_seed();
  }
  use(*store_);
} catch (const usage::DamagedDatabaseError&) {
  set_file_aside();
  throw;
}

void StoreHandle::set_file_aside() {
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  store_.reset();
  if (get_inode(path_) != inode_) return;  // Another thread has replaced it.
  const std::string path = fmt::format("{}.damaged-{}", path_.string(), inode_);
  for (const char* const suffix : {"-wal", "-shm", ""}) {
    std::error_code ignored;  // Only the last file always exists.
    std::filesystem::rename(path_.string() + suffix, path + suffix, ignored);
  }
  print_line(fmt::format("warning: moved the damaged service records to {}", path));
}

}  // namespace skylease::runtime
