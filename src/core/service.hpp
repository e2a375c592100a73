// What a user asks for, and why it can be refused.
#pragma once

#include <algorithm>
#include <cstdint>

#include "core/resources.hpp"
#include "core/time.hpp"

namespace skylease {

enum class Protection : std::uint8_t { shared, dedicated };

inline constexpr int max_priority = 3;
inline constexpr int max_weight = 16;
/// A higher minimum or a lower link limit applies this many epochs after its acknowledgement.
inline constexpr Epoch change_delay_epochs = 5;

struct ServiceTerms {
  std::uint32_t min_rate_bps = 0;  ///< 0 for best effort.
  std::uint8_t max_links = max_links_per_user;
  Protection protection = Protection::shared;
  bool require_protection = false;
  std::uint8_t priority : 2 = 0;   ///< In a shortage, a higher priority keeps its minimum first.
  std::uint8_t weight : 5 = 1;     ///< Multiplies the user's share of a full beam.
  std::uint32_t max_rate_bps = 0;  ///< 0 for no limit, otherwise at least `min_rate_bps`.

  std::uint32_t limit_rate(std::uint32_t rate_bps) const {
    return max_rate_bps > 0 ? std::min(rate_bps, max_rate_bps) : rate_bps;
  }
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
