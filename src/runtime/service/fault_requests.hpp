#pragma once

#include <nlohmann/json_fwd.hpp>

#include "history/run_summary.hpp"

namespace skylease::runtime {

/// Returns an element of the API's `FaultList`.
nlohmann::json describe_fault(const FaultRecord& fault);

}  // namespace skylease::runtime
