#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <string_view>

namespace skylease::history {

/// An open file without a position, so that threads can share it. Every failure is an InputError.
class RandomAccessFile {
 public:
  /// Opens `path` for reading.
  explicit RandomAccessFile(std::filesystem::path path);
  /// Creates an empty file in `$TMPDIR`, or else `/tmp`, that disappears with this object.
  RandomAccessFile();
  RandomAccessFile(const RandomAccessFile&) = delete;
  RandomAccessFile& operator=(const RandomAccessFile&) = delete;
  ~RandomAccessFile();

  /// Returns the number of bytes read, which is less than requested only at the end of the file.
  std::size_t read_at(std::uint64_t offset, std::span<char> buffer) const;
  void write_at(std::uint64_t offset, std::string_view bytes) const;

 private:
  [[noreturn]] void throw_system_error(std::string_view action) const;

  std::filesystem::path path_;
  int descriptor_ = -1;
};

}  // namespace skylease::history
