#include "runtime/system/output_lock.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include "core/errors.hpp"

namespace skylease::runtime {

FileDescriptor lock_output_directory(const std::filesystem::path& directory, LockMode mode) {
  try {
    std::filesystem::create_directories(directory);
    FileDescriptor file = open_file(directory, O_RDONLY | O_DIRECTORY);
    // Other errors mean that the file system cannot lock a directory, as NFS cannot.
    if (::flock(file.get(), (mode == LockMode::shared ? LOCK_SH : LOCK_EX) | LOCK_NB) < 0 &&
        errno == EWOULDBLOCK) {
      throw InputError(fmt::format(
          "output directory {} is in use by a running command; choose another directory",
          directory.string()));
    }
    return file;
  } catch (const std::system_error& error) {
    throw InputError(fmt::format("cannot create output directory {}: {}", directory.string(),
                                 error.code().message()));
  }
}

}  // namespace skylease::runtime
