#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "core/errors.hpp"

namespace skylease {

enum class VerdictFormat { text, json };

/// Checks the run recorded in `directories`, one per machine. Writes `report.json` and
/// `report.html` to the first one and prints the verdict, or the JSON report, to standard output.
/// Throws InputError if a required file is missing, truncated or corrupt.
/// Of state directories, it checks each window in turn, or only the one at the time `at`.
/// Without `at`, any of `incomplete_directories`, whose newest segment is incomplete, prevents a
/// pass.
ExitStatus check_directories(const std::vector<std::filesystem::path>& directories,
                             VerdictFormat format = VerdictFormat::text,
                             const std::optional<std::string>& at = std::nullopt,
                             std::span<const std::filesystem::path> incomplete_directories = {});

}  // namespace skylease
