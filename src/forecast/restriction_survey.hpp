// The part of a survey that concerns restricted minimums. See restrictions.hpp.
#pragma once

#include "forecast/surveyor.hpp"

namespace skylease::forecast {

/// Finds the restrictions of the surveyed tile and their capacities. It follows the update of the
/// tile's efficiency, and reads no ledger.
void survey_restrictions(Survey& survey);
/// Sets the limits of the restrictions from the ledgers. Returns true if they need local samples:
/// much of their capacity is taken, or few links are usable.
bool update_restriction_limits(const Survey& survey);
/// Raises the reservation to the restricted load. A verified quota grows only within its limits.
void grow_restricted_quota(const Survey& survey);

}  // namespace skylease::forecast
