#pragma once

#include <filesystem>

namespace skylease::runtime {

/// For root, makes the files that this thread creates from now on belong to the user and group that
/// own `path`, and keeps root's access rights. Does nothing for other users, or if `path` is
/// absent. Throws InputError if root lacks a capability for it.
void create_files_as_owner_of(const std::filesystem::path& path);

/// Throws InputError if this user may not write `directory`, which another user owns.
void check_directory_owner(const std::filesystem::path& directory);

}  // namespace skylease::runtime
