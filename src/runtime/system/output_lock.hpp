#pragma once

#include <cstdint>
#include <filesystem>

#include "runtime/system/posix.hpp"

namespace skylease::runtime {

/// The processes of a run share its directory. `simulate` replaces it, so it must be alone.
enum class LockMode : std::uint8_t { shared, exclusive };

/// Creates `directory` if needed. The result holds its lock. Throws InputError if another process
/// holds a conflicting lock.
[[nodiscard]] FileDescriptor lock_output_directory(const std::filesystem::path& directory,
                                                   LockMode mode);

}  // namespace skylease::runtime
