#pragma once

#include <map>
#include <optional>

#include "core/identifiers.hpp"
#include "core/time.hpp"

namespace skylease {

/// The latest *drift* that each peer has reported: cluster time minus the terminal hosts' time.
class DriftReports {
 public:
  void add_report(NodeAddress peer, Duration drift, Time now) { reports_[peer] = {drift, now}; }
  /// Returns the median of the reports that peers of `role` sent within `drift_report_lifetime`.
  /// Between two medians, it returns the value nearest to 0.
  std::optional<Duration> find_median(Role role, Time now) const;

 private:
  struct Report {
    Duration drift{};
    Time received{};
  };

  std::map<NodeAddress, Report> reports_;
};

}  // namespace skylease
