#include "runtime/launcher/node_programs.hpp"

#include <fcntl.h>

#include <cstdlib>

namespace skylease::runtime {
namespace {

constexpr const char* own_program_path = "/proc/self/exe";

FileDescriptor open_static_program() {
  if (const char* const preload = std::getenv("LD_PRELOAD"); preload && *preload != '\0') return {};
  const std::filesystem::path directory =
      std::filesystem::read_symlink(own_program_path).parent_path();
  // The paths in a build tree and in an installation.
  for (const char* const path : {"skylease-node", "../lib/skylease/skylease-node"}) {
    if (::access((directory / path).c_str(), X_OK) == 0) return open_file(directory / path, O_PATH);
  }
  return {};
}

}  // namespace

NodePrograms::NodePrograms()
    : own_program_(open_file(own_program_path, O_PATH)), static_program_(open_static_program()) {}

const FileDescriptor& NodePrograms::get_program(Role role) const {
  const bool is_supported = role == Role::access_node || role == Role::gateway;
  return is_supported && static_program_.get() >= 0 ? static_program_ : own_program_;
}

}  // namespace skylease::runtime
