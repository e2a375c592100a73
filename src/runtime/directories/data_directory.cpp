#include "runtime/directories/data_directory.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <map>

#include "history/file_io.hpp"
#include "runtime/system/child_process.hpp"
#include "runtime/system/posix.hpp"
#include "runtime/system/run_clock.hpp"

namespace skylease::runtime {
namespace {

namespace fs = std::filesystem;

using FileVersions = std::map<fs::path, FileVersion>;

/// Returns nothing if a file has been removed or replaced.
std::optional<std::vector<FileDescriptor>> open_versions(const FileVersions& versions) {
  std::vector<FileDescriptor> files;
  for (const auto& [path, version] : versions) {
    const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
    if (descriptor < 0 && errno == ENOENT) return std::nullopt;
    files.emplace_back(check_system_call(descriptor, path.string()));
    if (get_file_version(files.back()).inode != version.inode) return std::nullopt;
  }
  return files;
}

constexpr auto has_same_inode = [](const auto& left, const auto& right) {
  return left.first == right.first && left.second.inode == right.second.inode;
};

void recreate_directory(const fs::path& directory) {
  // `directory` can be a mount point or a symbolic link, so only its entries are removed.
  fs::create_directory(directory);
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (entry.path().filename() != "lost+found") fs::remove_all(entry);
  }
}

bool has_read_error(const fs::path& path) {
  const FileDescriptor file = open_file(path, O_RDONLY);
  std::string buffer(std::size_t{1} << 20, '\0');
  ssize_t size = 1;
  while (size > 0) size = ::read(file.get(), buffer.data(), buffer.size());
  // File systems report a failed checksum with the last two.
  return size < 0 && (errno == EIO || errno == EBADMSG || errno == EUCLEAN);
}

}  // namespace

bool is_replaced_file(const fs::path& path) {
  return path.filename().string().find(replaced_file_infix) != std::string::npos;
}

std::map<std::string, FileVersion> list_files(const fs::path& directory) {
  std::map<std::string, FileVersion> files;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    struct stat status {};
    const std::string name = entry.path().filename();
    if (name != temporary_file_name && !is_replaced_file(name) &&
        ::stat(entry.path().c_str(), &status) == 0 && S_ISREG(status.st_mode)) {
      files[name] = {status.st_ino, status.st_size};
    }
  }
  return files;
}

FileVersion get_file_version(const FileDescriptor& file) {
  struct stat status {};
  check_system_call(::fstat(file.get(), &status), "fstat");
  return {status.st_ino, status.st_size};
}

std::vector<fs::path> set_aside_unreadable_files(const fs::path& directory) {
  std::vector<fs::path> paths;
  for (const auto& [name, version] : list_files(directory)) {
    if (!has_read_error(directory / name)) continue;
    paths.push_back(directory /
                    fmt::format("{}{}unreadable-{}", name, replaced_file_infix, version.inode));
    fs::rename(directory / name, paths.back());
  }
  return paths;
}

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

void archive_data_directory(const fs::path& directory, const fs::path& archive) {
  // A symbolic link or a mount point stays, because it selects the node's disk.
  std::error_code error = std::make_error_code(std::errc::device_or_resource_busy);
  if (!fs::is_symlink(directory)) fs::rename(directory, archive, error);
  if (error == std::errc::device_or_resource_busy) {
    fs::create_directory(archive);
    sync_path(archive.parent_path());
    for (const auto& [name, contents] : read_data_directory(directory))
      store_private_file(archive / name, contents);
    erase_data_directory(directory);
    sync_path(directory);
  } else if (error) {
    throw fs::filesystem_error("cannot rename", directory, archive, error);
  }
  sync_path(archive.parent_path());
}

// An open inode is not reused and only grows, so two equal listings held at every instant between
// them.
std::string FrozenFile::read_bytes(std::size_t offset, std::size_t max_count) const {
  std::string bytes(std::min(max_count, size - std::min(offset, size)), '\0');
  for (std::size_t count = 0; count < bytes.size();) {
    const ssize_t result = ::pread(descriptor.get(), bytes.data() + count, bytes.size() - count,
                                   static_cast<off_t>(offset + count));
    if (result < 0) throw std::system_error(errno, std::generic_category(), "pread");
    if (result == 0) throw std::runtime_error("a file was truncated after it was opened");
    count += result;
  }
  return bytes;
}

std::map<fs::path, FrozenFile> open_consistent_files(
    const std::function<std::vector<fs::path>()>& list_directories,
    const std::function<bool(const fs::path&)>& is_included, Duration timeout) {
  const auto list_versions = [&] {
    FileVersions versions;
    for (const fs::path& directory : list_directories()) {
      try {
        for (const auto& [name, version] : list_files(directory)) {
          if (is_included(directory / name)) versions[directory / name] = version;
        }
      } catch (const fs::filesystem_error& error) {
        // `recover` and the operator remove the directories of stopped replicas.
        if (error.code() != std::errc::no_such_file_or_directory) throw;
      }
    }
    return versions;
  };
  constexpr std::size_t spare_file_count = 64;
  FileVersions versions = list_versions();
  const auto clock = RunClock::from_current_time(Time::zero());
  do {
    require_open_file_limit(versions.size() + spare_file_count);
    auto files = open_versions(versions);
    const FileVersions opened = std::exchange(versions, list_versions());
    if (!files || !std::ranges::equal(opened, versions, has_same_inode) ||
        versions != list_versions())
      continue;
    std::map<fs::path, FrozenFile> frozen_files;
    for (auto file = files->begin(); const auto& [path, version] : versions)
      frozen_files.emplace(path,
                           FrozenFile{std::move(*file++), static_cast<std::size_t>(version.size)});
    return frozen_files;
  } while (clock.get_time() < timeout);
  throw std::runtime_error(
      fmt::format("timeout after {} s: the nodes write without a pause", to_seconds(timeout)));
}

}  // namespace skylease::runtime
