#pragma once

#include <nlohmann/json.hpp>

#include "checker/findings.hpp"

namespace skylease::checker {

/// The contents of `report.json`; see docs/report.md. The text and HTML reports render this.
using Report = nlohmann::ordered_json;

inline constexpr int report_version = 1;

Report make_report(const RunContext& context, const Findings& findings);
/// Returns indented JSON. Invalid UTF-8 in names is replaced.
std::string serialize_report(const Report& report);

}  // namespace skylease::checker
