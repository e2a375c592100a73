#pragma once

#include <string_view>

namespace skylease::storage {

/// A runtime stores such a file outside the node's data directory, so that it remains when that
/// directory is erased or replaced by an older copy.
constexpr bool is_backup_file(std::string_view file_name) { return file_name.ends_with(".backup"); }

}  // namespace skylease::storage
