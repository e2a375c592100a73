#pragma once

#include "core/service.hpp"

namespace skylease {

inline bool has_dedicated_copy(const ServiceTerms& terms) {
  return terms.protection == Protection::dedicated && terms.max_links > 1;
}

/// Whether `requested` has a higher paired or uplink minimum than `current`, which lowers the rank.
inline bool raises_minimum(const ServiceTerms& current, const ServiceTerms& requested) {
  return requested.min_rate_bps > current.min_rate_bps ||
         requested.get_min_uplink_bps() > current.get_min_uplink_bps();
}

/// Whether a change from `current` to `requested` can need more capacity, and so can be refused.
inline bool is_increase(const ServiceTerms& current, const ServiceTerms& requested) {
  return requested.min_rate_bps > 0 &&
         (raises_minimum(current, requested) || requested.max_links < current.max_links ||
          (has_dedicated_copy(requested) && !has_dedicated_copy(current)) ||
          (requested.require_protection && !current.require_protection));
}

}  // namespace skylease
