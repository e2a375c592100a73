// Why a terminal lacked its minimum, as far as its host can tell. See docs/service-records.md.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace skylease::customer {

/// The values are stored. If several grants fail in one epoch, the lowest cause names the outage.
enum class OutageCause : std::uint8_t {
  platform_down,
  no_coverage,
  suspended,
  access_node_failure,
  gateway_loss,
  fade,
  signal_loss,
  missed_grant_map,
  grant_withdrawn,
  first_grant,
  coverage_return,
  other,  ///< Stands for the causes of later releases.
};

inline constexpr std::array<std::string_view, 12> outage_cause_names = {
    "platform_down",   "no_coverage", "suspended",       "access_node_failure",
    "gateway_loss",    "fade",        "signal_loss",     "missed_grant_map",
    "grant_withdrawn", "first_grant", "coverage_return", "other"};

}  // namespace skylease::customer
