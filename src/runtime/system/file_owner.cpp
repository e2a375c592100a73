#include "runtime/system/file_owner.hpp"

#include <fmt/format.h>
#include <linux/securebits.h>
#include <sys/fsuid.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "core/errors.hpp"

namespace skylease::runtime {

void create_files_as_owner_of(const std::filesystem::path& path) {
  struct stat status {};
  if (::geteuid() != 0 || ::stat(path.c_str(), &status) != 0 || status.st_uid == 0) return;
  const bool keeps_capabilities =
      ::prctl(PR_SET_SECUREBITS, ::prctl(PR_GET_SECUREBITS) | SECBIT_NO_SETUID_FIXUP) == 0;
  ::setfsgid(status.st_gid);
  ::setfsuid(status.st_uid);
  // The call reports no error, but returns the previous value.
  if (!keeps_capabilities || static_cast<uid_t>(::setfsuid(status.st_uid)) != status.st_uid) {
    throw InputError(
        fmt::format("cannot create files for user {}, who owns {}; run the command as that user",
                    status.st_uid, path.string()));
  }
}

void check_directory_owner(const std::filesystem::path& directory,
                           const std::filesystem::path& state_path) {
  struct stat status {};
  if (::stat(directory.c_str(), &status) != 0 || status.st_uid == ::geteuid()) return;
  if (::euidaccess(directory.c_str(), W_OK) == 0) {
    if (::stat(state_path.c_str(), &status) != 0 || status.st_uid == ::geteuid()) return;
    throw InputError(fmt::format(
        "the cluster in {0} belongs to user {1}, who could not read the files of user {2}; run the "
        "command as its owner, or run `chown -R {2} {0}` as root",
        directory.string(), status.st_uid, ::geteuid()));
  }
  throw InputError(fmt::format(
      "{0} belongs to user {1}, and user {2} cannot write it; run the command as its owner, or run "
      "`chown -R {2} {0}` as root",
      directory.string(), status.st_uid, ::geteuid()));
}

}  // namespace skylease::runtime
