#pragma once

#include <sys/time.h>
#include <sys/types.h>
#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <filesystem>
#include <functional>
#include <string>
#include <string_view>
#include <system_error>
#include <utility>

namespace skylease::runtime {

/// Returns `result`, or throws `std::system_error` with `errno` if it is negative.
template <typename Result>
Result check_system_call(Result result, std::string_view description) {
  if (result < 0) {
    const int error = errno;
    throw std::system_error(error, std::generic_category(), std::string(description));
  }
  return result;
}

inline std::chrono::microseconds to_duration(const timeval& time) {
  return std::chrono::seconds(time.tv_sec) + std::chrono::microseconds(time.tv_usec);
}

class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int value) : value_(value) {}
  FileDescriptor(FileDescriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~FileDescriptor() {
    if (value_ >= 0) ::close(value_);
  }

  /// Returns -1 if nothing is open.
  int get() const { return value_; }

 private:
  int value_ = -1;
};

// These throw `std::system_error`.
FileDescriptor open_file(const std::filesystem::path& path, int flags, mode_t mode = 0644);
void write_all(const FileDescriptor& file, std::string_view bytes);
void sync_path(const std::filesystem::path& path);
/// Replaces `path` atomically and durably with a file of mode 0600.
void store_private_file(const std::filesystem::path& path, std::string_view bytes);
/// As `store_private_file`, with what `write_contents` writes.
void stream_private_file(const std::filesystem::path& path,
                         const std::function<void(const FileDescriptor&)>& write_contents);
/// Creates `path` if needed. The result holds its lock, or is empty if another descriptor does.
FileDescriptor try_lock_file(const std::filesystem::path& path);
bool is_file_locked(const std::filesystem::path& path);

}  // namespace skylease::runtime
