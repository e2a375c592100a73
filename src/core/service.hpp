// What a user asks for, and why it can be refused.
#pragma once

#include <cstdint>

#include "core/resources.hpp"

namespace skylease {

enum class Protection : std::uint8_t { shared, dedicated };

struct ServiceTerms {
  std::uint32_t min_rate_bps = 0;  ///< 0 for best effort.
  std::uint8_t max_links = max_links_per_user;
  Protection protection = Protection::shared;
  bool require_protection = false;

  bool operator==(const ServiceTerms&) const = default;
};

/// Qualifies an admission event.
enum class AdmissionReason : std::uint8_t {
  none,
  unprotected,        ///< Admitted where geometry offers fewer than two access nodes.
  no_coverage,        ///< No access node covers the user.
  no_capacity,        ///< The minimum does not fit, or would not after one failure.
  no_protection,      ///< The request requires protection and geometry offers none.
  best_effort_floor,  ///< Best-effort users would fall below `best_effort_floor_kbps`.
  commit_timeout,     ///< The region cannot commit an answer in time.
};

enum class GrantOrigin : std::uint8_t { plan, protection, restore };

}  // namespace skylease
