#include "runtime/system/posix.hpp"

#include <fcntl.h>

namespace skylease::runtime {

FileDescriptor open_file(const std::filesystem::path& path, int flags, mode_t mode) {
  return FileDescriptor(
      check_system_call(::open(path.c_str(), flags | O_CLOEXEC, mode), path.native()));
}

void write_all(const FileDescriptor& file, std::string_view bytes) {
  while (!bytes.empty()) {
    bytes.remove_prefix(
        check_system_call(::write(file.get(), bytes.data(), bytes.size()), "write"));
  }
}

void sync_path(const std::filesystem::path& path) {
  const FileDescriptor file = open_file(path, O_RDONLY);
  check_system_call(::fsync(file.get()), path.native());
}

void store_private_file(const std::filesystem::path& path, std::string_view bytes) {
  stream_private_file(path, [&](const FileDescriptor& file) { write_all(file, bytes); });
}

void stream_private_file(const std::filesystem::path& path,
                         const std::function<void(const FileDescriptor&)>& write_contents) {
  const std::filesystem::path temporary_path = path.string() + ".new";
  std::filesystem::remove(temporary_path);
  const FileDescriptor file = open_file(temporary_path, O_WRONLY | O_CREAT | O_EXCL, 0600);
  write_contents(file);
  check_system_call(::fdatasync(file.get()), temporary_path.string());
  std::filesystem::rename(temporary_path, path);
  sync_path(path.parent_path());
}

FileDescriptor try_lock_file(const std::filesystem::path& path) {
  // O_CREAT waits for a frozen file system even if the file exists.
  FileDescriptor file = open_file(path, std::filesystem::exists(path) ? O_RDWR : O_RDWR | O_CREAT);
  struct flock lock = {.l_type = F_WRLCK};
  const int result = ::fcntl(file.get(), F_OFD_SETLK, &lock);
  if (result < 0 && errno == EAGAIN) return {};
  check_system_call(result, path.native());
  return file;
}

bool is_file_locked(const std::filesystem::path& path) {
  std::error_code error;
  if (!std::filesystem::exists(path, error)) return false;
  struct flock lock = {.l_type = F_RDLCK};
  check_system_call(::fcntl(open_file(path, O_RDONLY).get(), F_OFD_GETLK, &lock), path.native());
  return lock.l_type != F_UNLCK;
}

}  // namespace skylease::runtime
