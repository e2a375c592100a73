#include "runtime/launcher/disk_replacement.hpp"

#include <fmt/format.h>

#include "runtime/directories/data_directory.hpp"

namespace skylease::runtime {

namespace fs = std::filesystem;

void DiskReplacement::rename_files() {
  if (state_ != State::pending) return;
  fs::create_directory(directory_);
  // A rename within the directory reads no file, and works on a mount point.
  std::map<fs::path, fs::path> new_paths;
  for (const fs::path& path : fs::directory_iterator(directory_)) {
    if (path.filename() != "lost+found" && !is_replaced_file(path))
      new_paths[path] = fmt::format("{}{}{}", path.string(), replaced_file_infix, epoch_);
  }
  for (const auto& [path, new_path] : new_paths) fs::rename(path, new_path);
  if (State expected = State::pending; state_.compare_exchange_strong(expected, State::completed))
    return;
  for (const auto& [path, new_path] : new_paths) fs::rename(new_path, path);
}

bool DiskReplacement::try_cancel() {
  State expected = State::pending;
  return state_.compare_exchange_strong(expected, State::cancelled);
}

void delete_replaced_files(const fs::path& directory) {
  for (const fs::path& path : fs::directory_iterator(directory)) {
    if (is_replaced_file(path)) fs::remove_all(path);
  }
}

}  // namespace skylease::runtime
