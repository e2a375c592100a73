// A customer can lower a minimum without a test, so admission charges the most that any lower one
// takes. See journal/lowered-minimums.md.
#pragma once

#include "radio/uplink.hpp"

namespace skylease {

/// Returns `terms` with the downlink minimum, at most theirs, whose floor takes the most units on
/// `channel`. That is a lower one only where the terminal's power can lower a floor's CQI.
ServiceTerms find_costliest_terms(const UplinkChannel& channel, ServiceTerms terms);

}  // namespace skylease
