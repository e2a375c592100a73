// The terms that a generated user requests over a whole scenario.
#pragma once

#include <vector>

#include "world/world.hpp"

namespace skylease {

struct TimedTerms {
  Time time{};
  ServiceTerms terms;
};

/// Returns the terms of `user` at its arrival, and then each change before its departure.
std::vector<TimedTerms> list_requested_terms(const World& world, UserId user);

}  // namespace skylease
