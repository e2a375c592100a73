#include "runtime/service/pending_start.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include "history/file_error.hpp"

namespace skylease::runtime {
namespace {

/// Its lock belongs to a process, unlike that of `try_lock_file`, so the kernel names the owner.
constexpr const char* lock_name = "start.lock";

}  // namespace

bool is_disk_full_error(const std::exception& error) {
  std::error_code code;
  if (const auto* const system_error = dynamic_cast<const std::system_error*>(&error))
    code = system_error->code();
  if (const auto* const file_error = dynamic_cast<const history::FileError*>(&error))
    code = file_error->get_code();
  return code == std::errc::no_space_on_device || code == std::errc::file_too_large ||
         code == std::error_condition(EDQUOT, std::generic_category());
}

FileDescriptor lock_pending_start(const std::filesystem::path& root) {
  FileDescriptor file = open_file(root / lock_name, O_RDWR | O_CREAT);
  struct flock lock = {.l_type = F_WRLCK};
  if (::fcntl(file.get(), F_SETLK, &lock) < 0)
    throw InputError(fmt::format("--state {}: the cluster is already starting", root.string()));
  return file;
}

std::optional<pid_t> find_pending_start(const std::filesystem::path& root) {
  if (std::error_code error; !std::filesystem::exists(root / lock_name, error)) return std::nullopt;
  struct flock lock = {.l_type = F_RDLCK};
  check_system_call(::fcntl(open_file(root / lock_name, O_RDONLY).get(), F_GETLK, &lock),
                    lock_name);
  return lock.l_type == F_UNLCK ? std::nullopt : std::optional(lock.l_pid);
}

}  // namespace skylease::runtime
