#pragma once

#include "checker/promises/displacement_checks.hpp"

namespace skylease::checker {

/// Returns the exemption that the user's own rows and the faults give `displacement`, if any.
std::optional<Exemption> find_displacement_exemption(const UserTimeline& user,
                                                     const Displacement& displacement);

}  // namespace skylease::checker
