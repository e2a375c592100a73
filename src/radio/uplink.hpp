// The uplink budget of paired grants. See docs/network-model.md.
#pragma once

#include <span>

#include "core/service.hpp"
#include "radio/link_budget.hpp"

namespace skylease {

/// Rain attenuates the uplink by this many dB for each dB of the downlink.
inline constexpr double uplink_rain_factor = 2;
/// Power control aims this far above the threshold of a modulation.
inline constexpr double uplink_interference_allowance_db = 8;

/// The return carrier of a beam, relative to its forward carrier.
struct ReturnCarrier {
  Bandwidth forward_bandwidth;
  double bandwidth_ratio = default_uplink_ratio;  ///< Forward over return.
  double snr_offset_db = 0;  ///< Return less forward, with a terminal's power over all blocks.

  bool operator==(const ReturnCarrier&) const = default;
};

/// One terminal's uplink to one beam.
struct UplinkChannel {
  ReturnCarrier carrier;
  Cqi downlink_cqi = 0;  ///< The highest that the downlink supports.
  double loss_db = 0;    ///< Beyond that of the downlink; see `get_uplink_loss_db`.

  bool operator==(const UplinkChannel&) const = default;
};

/// `antenna_loss_db` is an `UplinkLoss`, and `rain_loss_db` is that of the downlink.
constexpr double get_uplink_loss_db(double antenna_loss_db, double rain_loss_db) {
  return antenna_loss_db + (uplink_rain_factor - 1) * rain_loss_db;
}

/// Returns the SNR after the interference allowance, with all of the terminal's power in one block.
constexpr double get_block_snr_db(const UplinkChannel& channel) {
  static_assert(blocks_per_beam == 100);
  constexpr double concentration_db = 20;
  return get_cqi_threshold_db(channel.downlink_cqi) + channel.carrier.snr_offset_db +
         concentration_db - channel.loss_db - uplink_interference_allowance_db;
}

/// A minimum, as far as the size of its floors depends on it.
struct PairedMinimum {
  std::uint32_t rate_bps = 0;  ///< The paired rate.
  std::uint32_t uplink_bps = 0;

  static PairedMinimum from_terms(const ServiceTerms& terms) {
    return {terms.min_rate_bps, terms.get_min_uplink_bps()};
  }
  bool operator==(const PairedMinimum&) const = default;
};

/// `get_floor_cqi` holds for floors with up to this many unit ranges on all links together.
inline constexpr int max_sized_range_count = 3;

/// Returns the highest CQI at which the units that carry `minimum.rate_bps` also carry
/// `minimum.uplink_bps` within the terminal's power, or 0 if there is none. It never falls as
/// `channel.downlink_cqi` rises.
Cqi get_floor_cqi(const UplinkChannel& channel, PairedMinimum minimum);

/// One unit range of a working grant.
struct UplinkRange {
  UplinkChannel channel;
  Cqi granted_cqi = 0;
  UnitRange units;
};

/// Returns what one terminal can send on all of `ranges` together. In each slot it gives its power
/// to the blocks and modulations that carry the most. No range carries more than on the downlink.
std::uint64_t compute_uplink_rate_bps(std::span<const UplinkRange> ranges);

}  // namespace skylease
