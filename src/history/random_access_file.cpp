#include "history/random_access_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <system_error>

#include "core/errors.hpp"

namespace skylease::history {

RandomAccessFile::RandomAccessFile(std::filesystem::path path)
    : path_(std::move(path)), descriptor_(open(path_.c_str(), O_RDONLY | O_CLOEXEC)) {
  if (descriptor_ < 0) throw_system_error("read");
}

RandomAccessFile::RandomAccessFile() {
  const char* directory = std::getenv("TMPDIR");
  const bool is_set = directory != nullptr && *directory != '\0';
  std::string name = fmt::format("{}/skylease-XXXXXX", is_set ? directory : "/tmp");
  path_ = name;
  descriptor_ = mkostemp(name.data(), O_CLOEXEC);
  if (descriptor_ < 0) throw_system_error("create the temporary file (see TMPDIR)");
  unlink(name.c_str());
}

RandomAccessFile::~RandomAccessFile() { close(descriptor_); }

std::size_t RandomAccessFile::read_at(std::uint64_t offset, std::span<char> buffer) const {
  std::size_t total = 0;
  while (total < buffer.size()) {
    const ssize_t count = pread(descriptor_, buffer.data() + total, buffer.size() - total,
                                static_cast<off_t>(offset + total));
    if (count == 0) break;
    if (count < 0) throw_system_error("read");
    total += count;
  }
  return total;
}

void RandomAccessFile::write_at(std::uint64_t offset, std::string_view bytes) const {
  while (!bytes.empty()) {
    const ssize_t count =
        pwrite(descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (count < 0) throw_system_error("write the temporary file (see TMPDIR)");
    bytes.remove_prefix(count);
    offset += count;
  }
}

void RandomAccessFile::throw_system_error(std::string_view action) const {
  const std::string reason = std::generic_category().message(errno);
  throw InputError(fmt::format("cannot {} {}: {}", action, path_.string(), reason));
}

}  // namespace skylease::history
