#include "runtime/directories/unreadable_files.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "runtime/directories/data_directory.hpp"

namespace skylease::runtime {
namespace {

namespace fs = std::filesystem;

constexpr int read_attempt_count = 5;
constexpr Duration read_retry_interval = 500ms;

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

/// Throws if the whole disk has failed, so that the node does not start on it.
void keep_unreadable_file(const fs::path& path) {
  const fs::path link = path.string() + std::string(unreadable_extension);
  fs::remove(link);
  fs::create_hard_link(path, link);
  spdlog::warn("cannot read {}; it counts as damaged, and is kept as {}", path.string(),
               link.filename().string());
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
  DiskImage image;
  for (const auto& [name, version] : list_files(directory)) {
    if (!stays_unreadable(directory / name)) continue;
    keep_unreadable_file(directory / name);
    image[name] = "";
  }
  return read_data_directory(directory, std::move(image));
}

}  // namespace skylease::runtime
