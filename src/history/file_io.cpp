#include "history/file_io.hpp"

#include <fmt/format.h>

#include <cerrno>
#include <fstream>
#include <system_error>

#include "core/errors.hpp"
#include "history/file_error.hpp"

namespace skylease::history {

std::string read_file(const std::filesystem::path& path) {
  std::error_code error;
  const std::uintmax_t size = std::filesystem::file_size(path, error);
  if (!error) {
    std::string contents(size, '\0');
    std::ifstream file(path, std::ios::binary);
    if (file.read(contents.data(), std::ssize(contents))) return contents;
    error.assign(errno, std::generic_category());
  }
  throw InputError(fmt::format("cannot read {}: {}", path.string(), error.message()));
}

void write_file(const std::filesystem::path& path, std::string_view contents) {
  std::ofstream file(path, std::ios::binary);
  if (!file.write(contents.data(), std::ssize(contents)).flush()) {
    const std::error_code code(errno, std::generic_category());
    throw FileError("cannot write " + path.string(), code);
  }
}

void replace_file(const std::filesystem::path& path, std::string_view contents) {
  const std::filesystem::path temporary_path = path.string() + ".new";
  write_file(temporary_path, contents);
  std::filesystem::rename(temporary_path, path);
}

}  // namespace skylease::history
