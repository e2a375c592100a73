// The reports of several runs side by side.
#pragma once

#include <filesystem>
#include <vector>

#include "checker/reports/report.hpp"

namespace skylease::checker {

/// Returns `{version, runs}`, where each run has its `directory` and the compared part of its
/// report. Throws InputError if a `report.json` is missing, corrupt or of another version.
Report compare_reports(const std::vector<std::filesystem::path>& directories);

/// Renders one column per run.
std::string render_comparison(const Report& comparison);

}  // namespace skylease::checker
