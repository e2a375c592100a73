#pragma once

#include <string>

#include "checker/findings.hpp"
#include "checker/reports/report_digest.hpp"

namespace skylease::checker {

/// Returns a page without scripts or external resources.
std::string render_html(const RunContext& context, const Findings& findings,
                        const ReportDigest& digest);

/// One window of a state directory.
struct WindowSection {
  TimeSpan times;
  ExitStatus exit_status = ExitStatus::promises_kept;
  std::string conclusion;
  std::string html;  ///< The result of `render_findings`; empty if the window was skipped.
};

/// Returns what `render_html` puts below the page's heading.
std::string render_findings(const RunContext& context, const Findings& findings,
                            const ReportDigest& digest);
/// Returns a page with the verdict on all `sections`, which `digest` has, and one part for each.
std::string render_windows_html(std::string_view scenario_name, const ReportDigest& digest,
                                std::span<const WindowSection> sections);

}  // namespace skylease::checker
