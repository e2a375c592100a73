#pragma once

#include "checker/promises/displacement_checks.hpp"

namespace skylease::checker {

/// Returns the exemption that the user's own rows and the faults give `displacement`, if any.
std::optional<Exemption> find_displacement_exemption(const UserTimeline& user,
                                                     const Displacement& displacement);

/// The crash of a node without history is dated by the normal timeout of its links, so it can have
/// been earlier by the rest of the extended one, unless any user's grant shows that it still ran.
bool precedes_undated_crash(const RunContext& context, const HeldUnitStore& held_units,
                            AccessNodeId node, Epoch epoch);

}  // namespace skylease::checker
