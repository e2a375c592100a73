// The size and priority of a shared protection copy. See journal/five-nines.md.
#pragma once

#include "core/lease.hpp"
#include "radio/link_budget.hpp"

namespace skylease {

/// A wide fade margin multiplies the units of a copy by up to about this factor.
inline constexpr double max_copy_unit_factor = 2.5;

/// True if `lease` asks only for a copy of its minimum, in units that other leases leave.
constexpr bool is_shared_copy(const Lease& lease) {
  return lease.protection && lease.floor_units == 0 && lease.cap_units <= lease.reserve_units;
}

/// A shared copy has no weight, so `Lease::weight` carries its options. An access node of an older
/// version ignores them.
struct CopyOptions {
  /// The copy has a lower modulation and more units than its reservation, so that it outlasts the
  /// onset of a storm.
  bool has_wide_margin = false;
  /// It gets units before the copies without this option.
  bool has_priority = false;

  static constexpr CopyOptions from_lease(const Lease& lease) {
    return {((lease.weight - 1) & 1) != 0, ((lease.weight - 1) & 2) != 0};
  }
  constexpr std::uint8_t to_weight() const {
    return 1 + (has_wide_margin ? 1 : 0) + (has_priority ? 2 : 0);
  }
};

/// Returns the grant that the shared copy `lease` asks for. It carries at least the rate of the
/// reservation.
constexpr Floor get_copy_terms(const Lease& lease, Bandwidth bandwidth) {
  if (!CopyOptions::from_lease(lease).has_wide_margin)
    return {lease.beam, lease.cqi, lease.reserve_units};
  const std::uint32_t unit_rate_bps = get_unit_rate_bps(lease.cqi, bandwidth);
  Cqi cqi = lease.cqi;
  while (cqi > 1 && max_copy_unit_factor * get_unit_rate_bps(cqi - 1, bandwidth) >= unit_rate_bps)
    --cqi;
  const std::uint32_t unit_count =
      get_required_units(lease.reserve_units * unit_rate_bps, cqi, bandwidth);
  return {lease.beam, cqi,
          static_cast<std::uint16_t>(std::min<std::uint32_t>(unit_count, units_per_beam))};
}

}  // namespace skylease
