// The terms that a generated user requests.
#pragma once

#include "core/random.hpp"
#include "world/specs.hpp"

namespace skylease {

struct ScheduledTerms {
  ServiceTerms terms;
  bool has_changed = false;  ///< A service change has selected the user.
  Time next_change = infinite_time;
};

/// Returns the terms of a user of `spec` before any service change. `listed_user` can be null.
ServiceTerms make_initial_terms(const PopulationSpec& spec, const ListedUser* listed_user,
                                bool has_default_minimum);

/// Also applies the user's service changes up to `time`. `random` is the user's own stream.
ScheduledTerms make_scheduled_terms(const PopulationSpec& spec, const ListedUser* listed_user,
                                    bool has_default_minimum, Random random, Time time);

}  // namespace skylease
