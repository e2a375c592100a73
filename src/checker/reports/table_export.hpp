#pragma once

#include <optional>
#include <ostream>
#include <string>
#include <string_view>
#include <vector>

#include "checker/records/host_records.hpp"
#include "checker/records/recorded_run.hpp"

namespace skylease::checker {

std::vector<std::string> get_table_names();

/// Parses "A-B", which includes both ends, or "A". Throws InputError if it selects no user.
UserSpan parse_user_range(std::string_view text, std::uint32_t user_count);

/// Writes a table of docs/history.md as CSV with a header. Throws InputError for an unknown
/// `table_name`, and if `users` is present for a table without a `user` column.
void export_table(const Recording& recording, std::string_view table_name,
                  std::optional<UserSpan> users, std::ostream& output);

}  // namespace skylease::checker
