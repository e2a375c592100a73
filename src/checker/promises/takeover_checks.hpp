#pragma once

#include "checker/promises/violations.hpp"
#include "checker/records/host_history.hpp"

namespace skylease::checker {

/// Compares one user's grants under different assignments, at each access node.
///
/// | Violation | Case |
/// |---|---|
/// | `double_grant` | Two instances have units in one epoch |
/// | `version_regression` | The version that was sent later is not higher |
/// | `stale_term` | The lower assignment was sent later, and the node did not restart in between |
void check_takeovers(const RunContext& context, std::span<const TenureRecords> tenures,
                     ViolationLog& log);

}  // namespace skylease::checker
