#include "radio/uplink.hpp"

#include <bitset>
#include <boost/container/small_vector.hpp>
#include <cmath>
#include <numbers>

#include "radio/lowered_minimums.hpp"

namespace skylease {
namespace {

/// Makes a tie independent of the precision of a loss.
constexpr double tolerance_db = 1e-3;
constexpr double tolerance = 1e-9;

/// The SNR that each CQI needs, as a ratio of powers.
const std::array<double, max_cqi + 1> threshold_ratios = [] {
  std::array<double, max_cqi + 1> ratios{};
  for (Cqi cqi = 1; cqi <= max_cqi; ++cqi)
    ratios[cqi] = std::pow(10, get_cqi_threshold_db(cqi) / 10);
  return ratios;
}();

double get_block_snr_ratio(const UplinkChannel& channel) {
  return std::exp((get_block_snr_db(channel) + tolerance_db) * (std::numbers::ln10 / 10));
}

double get_uplink_unit_rate_bps(const ReturnCarrier& carrier, Cqi cqi) {
  return get_unit_rate_bps(cqi, carrier.forward_bandwidth) / carrier.bandwidth_ratio;
}

/// Returns the blocks for which a floor with `mean_block_count` per slot must have the power. A
/// range of it has up to one block more than its mean. Those blocks then take at most half of the
/// power, and the extra blocks of the two other ranges a quarter each.
double count_reserved_blocks(double mean_block_count) {
  static_assert(max_sized_range_count == 3);
  return std::max(2 * (mean_block_count + 1), 4.0);
}

/// The blocks that one range has in one slot.
class SlotBlocks {
 public:
  explicit SlotBlocks(const UplinkRange& range)
      : range_(&range), block_snr_ratio_(get_block_snr_ratio(range.channel)) {}

  void reset_to_slot(int slot) {
    const auto count_blocks_below = [&](int end_unit) {
      return (end_unit + slots_per_epoch - 1 - slot) / slots_per_epoch;
    };
    const auto [first_unit, unit_count] = range_->units;
    block_count_ = count_blocks_below(first_unit + unit_count) - count_blocks_below(first_unit);
    cqi_ = 0;
    select_next_cqi();
  }

  /// The rate per power of the next step, or 0 if there is none.
  double get_efficiency() const { return efficiency_; }

  /// Takes that step on as many blocks as `spare_power` allows, and returns the added rate.
  double raise_modulation(double& spare_power) {
    const double power = get_power(next_cqi_) - get_power(cqi_);
    block_count_ = static_cast<int>(std::min<double>(block_count_, spare_power / power));
    spare_power -= block_count_ * power;
    const double rate_bps = block_count_ * (get_rate_bps(next_cqi_) - get_rate_bps(cqi_));
    cqi_ = next_cqi_;
    select_next_cqi();
    return rate_bps;
  }

  /// Of one block, as a fraction of the terminal's power.
  double get_power(Cqi cqi) const { return threshold_ratios[cqi] / block_snr_ratio_; }
  double get_rate_bps(Cqi cqi) const {
    const ReturnCarrier& carrier = range_->channel.carrier;
    return std::min<double>(get_uplink_unit_rate_bps(carrier, cqi),
                            get_unit_rate_bps(range_->granted_cqi, carrier.forward_bandwidth));
  }

 private:
  void select_next_cqi() {
    efficiency_ = 0;
    for (Cqi cqi = cqi_ + 1; block_count_ > 0 && cqi <= range_->channel.downlink_cqi; ++cqi) {
      const double efficiency =
          (get_rate_bps(cqi) - get_rate_bps(cqi_)) / (get_power(cqi) - get_power(cqi_));
      if (efficiency <= efficiency_) continue;
      efficiency_ = efficiency;
      next_cqi_ = cqi;
    }
  }

  const UplinkRange* range_;
  double block_snr_ratio_;
  double efficiency_ = 0;
  int block_count_ = 0;  ///< Of the blocks at `cqi_`. The others stay below it.
  Cqi cqi_ = 0;
  Cqi next_cqi_ = 0;
};

double compute_slot_rate_bps(std::span<SlotBlocks> all_blocks, int slot) {
  for (SlotBlocks& blocks : all_blocks) blocks.reset_to_slot(slot);
  double rate_bps = 0;
  for (double spare_power = 1;;) {
    SlotBlocks& best = *std::ranges::max_element(all_blocks, {}, &SlotBlocks::get_efficiency);
    if (best.get_efficiency() == 0) return rate_bps;
    rate_bps += best.raise_modulation(spare_power);
  }
}

/// Returns what a unit carries on the uplink, at the highest CQI that has the power for
/// `uplink_bps`.
double get_powered_unit_rate_bps(const UplinkChannel& channel, std::uint32_t uplink_bps) {
  const double block_snr_ratio = get_block_snr_ratio(channel);
  const auto has_power = [&](Cqi cqi) {
    const double block_rate_bps = slots_per_epoch * get_uplink_unit_rate_bps(channel.carrier, cqi);
    const double block_count = count_reserved_blocks(uplink_bps / block_rate_bps);
    return block_count * threshold_ratios[cqi] <= block_snr_ratio;
  };
  Cqi uplink_cqi = channel.downlink_cqi;
  while (uplink_cqi > 0 && !has_power(uplink_cqi)) --uplink_cqi;
  return get_uplink_unit_rate_bps(channel.carrier, uplink_cqi);
}

}  // namespace

Cqi get_floor_cqi(const UplinkChannel& channel, PairedMinimum minimum) {
  if (minimum.uplink_bps == 0 || channel.downlink_cqi == 0) return channel.downlink_cqi;
  const double max_unit_rate_bps = get_powered_unit_rate_bps(channel, minimum.uplink_bps) *
                                   minimum.rate_bps / minimum.uplink_bps * (1 + tolerance);
  Cqi cqi = channel.downlink_cqi;
  while (get_unit_rate_bps(cqi, channel.carrier.forward_bandwidth) > max_unit_rate_bps) --cqi;
  return cqi;
}

ServiceTerms find_costliest_terms(const UplinkChannel& channel, ServiceTerms terms) {
  const PairedMinimum minimum = PairedMinimum::from_terms(terms);
  Cqi cqi = get_floor_cqi(channel, minimum);
  if (minimum.uplink_bps == 0 || terms.uplink.determines_minimum || cqi == 0) return terms;
  const auto get_rate_bps = [&](Cqi floor_cqi) -> double {
    return get_unit_rate_bps(floor_cqi, channel.carrier.forward_bandwidth);
  };
  const double uplink_units =
      minimum.uplink_bps / get_powered_unit_rate_bps(channel, minimum.uplink_bps);
  const double lowest_rate_bps = minimum.uplink_bps * terms.get_uplink_ratio();
  // A lower uplink minimum never takes more. A lower paired rate takes the most just below a rate
  // at which the units of a CQI become too few for the uplink.
  for (double max_units = minimum.rate_bps / get_rate_bps(cqi); cqi > 1; --cqi) {
    const double rate_bps = std::ceil(uplink_units * get_rate_bps(cqi) / (1 + tolerance)) - 1;
    if (rate_bps < lowest_rate_bps) break;
    if (rate_bps / get_rate_bps(cqi - 1) <= max_units) continue;
    max_units = rate_bps / get_rate_bps(cqi - 1);
    terms.min_rate_bps = static_cast<std::uint32_t>(rate_bps);
  }
  return terms;
}

std::uint64_t compute_uplink_rate_bps(std::span<const UplinkRange> ranges) {
  boost::container::small_vector<SlotBlocks, 8> all_blocks;
  std::bitset<slots_per_epoch> has_new_blocks(1);
  double peak_power = 0;
  double peak_rate_bps = 0;
  for (const UplinkRange& range : ranges) {
    const Cqi cqi = range.channel.downlink_cqi;
    if (cqi == 0) continue;
    const auto [first_unit, unit_count] = range.units;
    const SlotBlocks& blocks = all_blocks.emplace_back(range);
    const int max_block_count = (unit_count + slots_per_epoch - 1) / slots_per_epoch;
    peak_power += max_block_count * blocks.get_power(cqi);
    peak_rate_bps += unit_count * blocks.get_rate_bps(cqi);
    has_new_blocks.set(first_unit % slots_per_epoch);
    has_new_blocks.set((first_unit + unit_count) % slots_per_epoch);
  }
  if (peak_power <= 1) return std::llround(peak_rate_bps);

  double rate_bps = 0;
  double slot_rate_bps = 0;
  for (int slot = 0; slot < slots_per_epoch; ++slot) {
    if (has_new_blocks[slot])
      slot_rate_bps = compute_slot_rate_bps({all_blocks.data(), all_blocks.size()}, slot);
    rate_bps += slot_rate_bps;
  }
  return std::llround(rate_bps);
}

}  // namespace skylease
