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

/// A unit of the default payload carries this many times more on the downlink than on the uplink.
inline constexpr double default_uplink_ratio = 2;

/// A rate in each direction.
struct DuplexRate {
  std::uint32_t downlink_bps = 0;
  std::uint32_t uplink_bps = 0;

  bool operator==(const DuplexRate&) const = default;
};

/// The rates of a contract. A maximum of 0 is no limit.
struct ContractRates {
  std::uint32_t min_downlink_bps = 0;
  std::uint32_t max_downlink_bps = 0;
  std::uint32_t min_uplink_bps = 0;
  std::uint32_t max_uplink_bps = 0;

  bool has_uplink() const { return min_uplink_bps > 0 || max_uplink_bps > 0; }
  /// Returns `rate` between the minimum and the maximum of each direction.
  DuplexRate clamp_rate(DuplexRate rate) const;
  bool operator==(const ContractRates&) const = default;
};

/// What `ServiceTerms` needs beyond its paired rates to restore its `ContractRates`. Each user has
/// several copies, so the rate that a paired rate is derived from is not stored again.
struct UplinkTerms {
  static constexpr int ratio_steps_per_one = 8;

  /// The rates of the directions that do not determine the paired minimum and maximum.
  std::uint32_t other_min_bps = 0;
  std::uint32_t other_max_bps = 0;
  std::uint8_t ratio_steps = 0;  ///< Downlink per uplink rate of a unit. 0 without uplink terms.
  bool determines_minimum = false;
  bool determines_maximum = false;

  /// True if the paired rate of the uplink maximum exceeds 32 bits, so that it limits nothing.
  /// `ServiceTerms::max_rate_bps` is then the downlink's, and does not limit the paired rate.
  bool has_unpaired_maximum() const {
    return !determines_maximum && std::uint64_t{other_max_bps} * ratio_steps >
                                      std::uint64_t{UINT32_MAX} * ratio_steps_per_one;
  }
  bool operator==(const UplinkTerms&) const = default;
};

/// `min_rate_bps` and `max_rate_bps` are *paired rates*: the downlink rates of the units that carry
/// both directions. Without uplink terms they equal the contract's. See journal/uplink.md.
struct ServiceTerms {
  std::uint32_t min_rate_bps = 0;  ///< 0 for best effort.
  std::uint8_t max_links = max_links_per_user;
  Protection protection = Protection::shared;
  bool require_protection = false;
  std::uint8_t priority : 2 = 0;   ///< In a shortage, a higher priority keeps its minimum first.
  std::uint8_t weight : 5 = 1;     ///< Multiplies the user's share of a full beam.
  std::uint32_t max_rate_bps = 0;  ///< 0 for no limit, otherwise at least `min_rate_bps`.
  UplinkTerms uplink{};            ///< Written by `set_rates`.

  /// A unit carries `uplink_ratio` times as much on the downlink as on the uplink. Each maximum of
  /// `rates` is 0, or at least its minimum.
  void set_rates(const ContractRates& rates, double uplink_ratio);
  ContractRates get_rates() const;
  bool has_uplink() const { return uplink.ratio_steps > 0; }
  double get_uplink_ratio() const {
    return 1.0 * uplink.ratio_steps / UplinkTerms::ratio_steps_per_one;
  }
  std::uint32_t get_min_uplink_bps() const { return has_uplink() ? get_rates().min_uplink_bps : 0; }
  std::uint32_t limit_rate(std::uint32_t rate_bps) const {
    return max_rate_bps > 0 && !uplink.has_unpaired_maximum() ? std::min(rate_bps, max_rate_bps)
                                                              : rate_bps;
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
  overloaded,         ///< The terminal host did not send the request. No message carries this.
};

enum class GrantOrigin : std::uint8_t { plan, protection, restore };

}  // namespace skylease
