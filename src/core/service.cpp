#include "core/service.hpp"

#include <cmath>
#include <limits>
#include <utility>

namespace skylease {
namespace {

constexpr std::uint64_t steps_per_one = UplinkTerms::ratio_steps_per_one;

/// Rounds up. `to_uplink_rate` inverts it exactly, because the ratio is at least 1.
std::uint32_t to_paired_rate(std::uint32_t uplink_bps, const UplinkTerms& uplink) {
  return (std::uint64_t{uplink_bps} * uplink.ratio_steps + steps_per_one - 1) / steps_per_one;
}

std::uint32_t to_uplink_rate(std::uint32_t paired_bps, const UplinkTerms& uplink) {
  return paired_bps * steps_per_one / uplink.ratio_steps;
}

}  // namespace

DuplexRate ContractRates::clamp_rate(DuplexRate rate) const {
  const auto clamp = [](std::uint32_t rate_bps, std::uint32_t min_bps, std::uint32_t max_bps) {
    return std::max(max_bps > 0 ? std::min(rate_bps, max_bps) : rate_bps, min_bps);
  };
  return {clamp(rate.downlink_bps, min_downlink_bps, max_downlink_bps),
          clamp(rate.uplink_bps, min_uplink_bps, max_uplink_bps)};
}

void ServiceTerms::set_rates(const ContractRates& rates, double uplink_ratio) {
  min_rate_bps = rates.min_downlink_bps;
  max_rate_bps = rates.max_downlink_bps;
  uplink = {};
  if (!rates.has_uplink()) return;
  // Too low a ratio is safe: `get_floor_cqi` then lowers the modulation, which adds units. The
  // ratio sizes the floors, so it must not depend on a maximum, whose changes are not tested.
  const std::uint64_t max_steps =
      std::min<std::uint64_t>(std::numeric_limits<std::uint8_t>::max(),
                              std::numeric_limits<std::uint32_t>::max() * steps_per_one /
                                  std::max(rates.min_uplink_bps, 1U));
  uplink.ratio_steps = static_cast<std::uint8_t>(
      std::clamp<std::uint64_t>(static_cast<std::uint64_t>(std::ceil(uplink_ratio * steps_per_one)),
                                steps_per_one, max_steps));

  const std::uint32_t paired_min_bps = to_paired_rate(rates.min_uplink_bps, uplink);
  uplink.determines_minimum = paired_min_bps > min_rate_bps;
  uplink.other_min_bps = uplink.determines_minimum ? min_rate_bps : rates.min_uplink_bps;
  if (uplink.determines_minimum) min_rate_bps = paired_min_bps;

  uplink.other_max_bps = rates.max_uplink_bps;
  if (uplink.has_unpaired_maximum()) return;
  const std::uint32_t paired_max_bps = to_paired_rate(rates.max_uplink_bps, uplink);
  uplink.determines_maximum =
      max_rate_bps > 0 && (paired_max_bps == 0 || paired_max_bps > max_rate_bps);
  if (uplink.determines_maximum) uplink.other_max_bps = std::exchange(max_rate_bps, paired_max_bps);
}

ContractRates ServiceTerms::get_rates() const {
  ContractRates rates{min_rate_bps, max_rate_bps, uplink.other_min_bps, uplink.other_max_bps};
  if (uplink.determines_minimum) {
    rates.min_downlink_bps = uplink.other_min_bps;
    rates.min_uplink_bps = to_uplink_rate(min_rate_bps, uplink);
  }
  if (uplink.determines_maximum) {
    rates.max_downlink_bps = uplink.other_max_bps;
    rates.max_uplink_bps = to_uplink_rate(max_rate_bps, uplink);
  }
  return rates;
}

}  // namespace skylease
