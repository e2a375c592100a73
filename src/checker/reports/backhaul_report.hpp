#pragma once

#include "checker/reports/report.hpp"

namespace skylease::checker {

/// Returns the use of feeder links and gateways after the warm-up, or null without payloads and
/// gateway limits.
Report make_backhaul_report(const RunContext& context);

}  // namespace skylease::checker
