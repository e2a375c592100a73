#pragma once

#include <filesystem>

namespace skylease::runtime {

/// For root, makes the files that this thread creates from now on belong to the user and group that
/// own `path`, and keeps root's access rights. Does nothing for other users, or if `path` is
/// absent. Throws InputError if root lacks a capability for it.
void create_files_as_owner_of(const std::filesystem::path& path);

/// Throws InputError if this user may not write `directory`, which another user owns, or if another
/// user owns `state_path`. That user could not read the keys that this one writes.
void check_directory_owner(const std::filesystem::path& directory,
                           const std::filesystem::path& state_path);

}  // namespace skylease::runtime
