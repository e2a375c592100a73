#pragma once

#include <string>
#include <utility>
#include <vector>

#include "checker/reports/report.hpp"
#include "core/errors.hpp"

namespace skylease::checker {

struct PromiseVerdict {
  std::string title;
  bool kept = true;
  std::string counters;  ///< Such as "double_grant 0, stale_term 0".
  std::vector<std::string> examples;
};

/// A report in words, for the terminal and for `report.html`.
struct ReportDigest {
  ExitStatus exit_status = ExitStatus::promises_kept;
  std::string title;
  std::string conclusion;
  std::vector<std::string> warnings;  ///< `conclusion` ends with them.
  std::vector<std::string> invalid_reasons;
  std::vector<std::string> recording_gaps;  ///< Only in the verdict on all windows.
  std::vector<PromiseVerdict> promises;
  std::vector<std::pair<std::string, std::string>> figures;  ///< Labels and values.
};

ReportDigest make_digest(const Report& report);
std::string render_text(const ReportDigest& digest);

}  // namespace skylease::checker
