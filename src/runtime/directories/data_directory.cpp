#include "runtime/directories/data_directory.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <map>

#include "history/file_io.hpp"
#include "runtime/system/posix.hpp"

namespace skylease::runtime {
namespace {

namespace fs = std::filesystem;

struct FileVersion {
  ino_t inode = 0;
  off_t size = 0;

  bool operator==(const FileVersion&) const = default;
};

std::map<std::string, FileVersion> list_files(const fs::path& directory) {
  std::map<std::string, FileVersion> files;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    struct stat status {};
    const std::string name = entry.path().filename();
    if (name != temporary_file_name && ::stat(entry.path().c_str(), &status) == 0) {
      files[name] = {status.st_ino, status.st_size};
    }
  }
  return files;
}

void recreate_directory(const fs::path& directory) {
  fs::remove_all(directory);
  fs::create_directory(directory);
}

}  // namespace

DiskImage read_data_directory(const fs::path& directory) {
  DiskImage image;
  for (const auto& [name, version] : list_files(directory)) {
    sync_path(directory / name);
    image[name] = history::read_file(directory / name);
  }
  sync_path(directory);
  sync_path(directory.parent_path());
  return image;
}

// An inode only ever grows, so a hard link and a length are a copy. The link is named NAME.LENGTH.
void copy_data_directory(const fs::path& directory, const fs::path& copy) {
  fs::create_directory(directory);
  const auto link_file = [&](const auto& file) {
    std::error_code error;
    const fs::path link = copy / fmt::format("{}.{}", file.first, file.second.size);
    fs::create_hard_link(directory / file.first, link, error);
    if (error && error != std::errc::no_such_file_or_directory) {
      throw fs::filesystem_error("cannot create hard link", link, error);
    }
    return !error;
  };
  while (true) {
    recreate_directory(copy);
    const auto files = list_files(directory);
    const bool was_stable = files == list_files(directory);
    if (!was_stable || !std::ranges::all_of(files, link_file)) continue;
    // Appends since the listing do not matter, but a replacement does.
    const auto has_same_inode = [](const auto& left, const auto& right) {
      return left.second.inode == right.second.inode;
    };
    if (std::ranges::equal(files, list_files(directory), has_same_inode)) return;
  }
}

void revert_data_directory(const fs::path& directory, const fs::path& copy) {
  recreate_directory(directory);
  for (const fs::directory_entry& link : fs::directory_iterator(copy)) {
    const fs::path path = directory / link.path().stem();
    fs::copy_file(link.path(), path);
    fs::resize_file(path, std::stoull(link.path().extension().string().substr(1)));
  }
}

void erase_data_directory(const fs::path& directory) { recreate_directory(directory); }

}  // namespace skylease::runtime
