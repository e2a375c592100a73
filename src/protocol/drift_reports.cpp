#include "protocol/drift_reports.hpp"

#include <algorithm>
#include <vector>

#include "core/timing.hpp"

namespace skylease {

std::optional<Duration> DriftReports::find_median(Role role, Time now) const {
  std::vector<Duration> drifts;
  for (const auto& [peer, report] : reports_) {
    if (peer.role == role && now - report.received <= drift_report_lifetime)
      drifts.push_back(report.drift);
  }
  if (drifts.empty()) return std::nullopt;
  std::ranges::sort(drifts);
  return std::clamp(Duration{}, drifts[(drifts.size() - 1) / 2], drifts[drifts.size() / 2]);
}

}  // namespace skylease
