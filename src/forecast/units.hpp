// Converts rates into resource units as a function of the clear-sky SNR.
#pragma once

#include <algorithm>
#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <span>
#include <vector>

#include "forecast/capacity_forecast.hpp"
#include "radio/uplink.hpp"

namespace skylease::forecast {

/// Bin k holds planned SNRs from `get_bin_snr_db(k) + get_bin_offset_db(network)` up to the next
/// bin.
using SnrBin = std::uint8_t;
/// The bins span the links of the strongest payload and of the weakest.
inline constexpr int lowest_bin_snr_db = -23;
/// No terminal can use a link whose planned SNR is lower.
inline constexpr int lowest_link_snr_db = -5;
/// A user's loss is rounded up to a whole number of bins.
inline constexpr int bins_per_db = 2;
inline constexpr int snr_bin_count = (19 - lowest_bin_snr_db) * bins_per_db;

constexpr SnrBin get_snr_bin(double snr_db) {
  return static_cast<SnrBin>(
      std::clamp((snr_db - lowest_bin_snr_db) * bins_per_db, 0.0, snr_bin_count - 1.0));
}

constexpr double get_bin_snr_db(int bin) { return lowest_bin_snr_db + 1.0 * bin / bins_per_db; }

/// Returns the shift by which the bins reach the highest planned SNR of `network`. No update
/// changes it.
int get_bin_offset_db(const Network& network);
/// Returns the lowest SNR of a link after that shift.
constexpr double get_lowest_shifted_snr_db(int bin_offset_db) {
  return std::max(lowest_bin_snr_db, lowest_link_snr_db - bin_offset_db);
}

/// The size of a load is the number of units that it takes at this SNR, the footprint's median.
inline constexpr double reference_snr_db = 13;
inline constexpr SnrBin reference_bin = get_snr_bin(reference_snr_db);
inline constexpr double reference_unit_rate_kbps =
    get_unit_rate_bps(get_cqi(reference_snr_db)) / 1000.0;

/// The units that a load takes if all of it is served in one SNR bin.
using UnitProfile = std::array<double, snr_bin_count>;

/// The number of links in each SNR bin.
using SnrHistogram = std::array<float, snr_bin_count>;

/// Returns the profile of `rate_kbps` without loss, margin or rounding.
UnitProfile make_clear_sky_profile(double rate_kbps);

/// Minimums leave this fraction of each beam, feeder and gateway free, for the error of sampling.
inline constexpr float sampling_margin = 0.005F;
/// Floors may take this fraction of a feeder or gateway. The rest is for handovers, which hold a
/// floor twice, and for first units.
inline constexpr double usable_backhaul_fraction = 0.9;

/// What limits the placement of a minimum's floors, beyond their size.
struct PlacementLimit {
  /// True if the minimum is restricted in a tile whose weakest link is in `lowest_link_bin`.
  bool restricts(SnrBin lowest_link_bin) const {
    return leaves_feeder_remainder || min_bin > lowest_link_bin;
  }
  auto operator<=>(const PlacementLimit&) const = default;

  /// It cannot use the links below this bin, whatever `UserCost::satellite_units` has for them.
  SnrBin min_bin = 0;
  /// `max_links` keeps such minimums from filling a feeder link.
  bool leaves_feeder_remainder = false;
};

struct UserCost {
  std::span<const double, snr_bin_count> satellite_units;
  double cell_units = 0;
  double backhaul_kbps = 0;  ///< A minimum's floor carries its rate in whole units.
  /// The same, with the remainder of a feeder link that `max_links` keeps such minimums from using.
  double feeder_kbps = 0;
  PlacementLimit limit;
};

/// True if a cell whose planned SNR is `cell_snr_db` can carry a floor of the minimum `load`.
bool can_use_cell(const AdmissionLoad& load, double cell_snr_db);
/// Returns `load` without the cells that cannot carry its minimum.
AdmissionLoad remove_unusable_cells(AdmissionLoad load);

inline bool has_dedicated_copy(const ServiceTerms& terms) {
  return terms.min_rate_bps > 0 && terms.protection == Protection::dedicated && terms.max_links > 1;
}

/// Memoises units by service terms. A user's loss only shifts the window into a table.
class UnitCosts {
 public:
  UnitCosts(const Network& network, const Tunables& tunables);

  /// A minimum takes whole units at its charged loss; best effort takes the floor's exact fraction.
  /// The result is valid until the next call.
  UserCost get_user_cost(const AdmissionLoad& load);
  /// Returns the satellite loss at which a minimum must fit.
  double get_charged_satellite_loss_db(const AdmissionLoad& load) const {
    return load.loss_db + std::max<double>(fade_margin_db_, load.rain_loss_db);
  }

  /// Returns the least that a whole beam carries for the minimum of `load` at the SNR of a bin.
  double get_beam_rate_bps(const AdmissionLoad& load, double bin_snr_db) const;
  /// True if the uplink of `load` determines the size of its floors on a typical satellite.
  bool is_sized_for_uplink(const AdmissionLoad& load) const;

 private:
  static constexpr int max_loss_db = 24;
  static constexpr int lowest_table_snr_db = lowest_bin_snr_db - max_loss_db;
  static constexpr int highest_table_snr_db = get_cqi_threshold_db(max_cqi);
  /// Units of the default bandwidth by SNR after loss, in steps of one bin.
  struct Table {
    std::vector<double> satellite_units;
    std::vector<double> cell_units;  ///< Empty if they are the same.
    double backhaul_kbps = 0;
    double feeder_kbps = 0;
    int first_usable_index = 0;  ///< Of `satellite_units`; its size if there is none.
  };

  static constexpr double get_table_snr_db(int index) {
    return get_bin_snr_db(index) - max_loss_db;
  }

  /// Returns the CQI of a floor of `load` on a satellite whose downlink supports `cqi`.
  Cqi size_floor(const AdmissionLoad& load, const ReturnCarrier& carrier, Cqi cqi) const;
  /// Returns the loss of the uplink to satellites beyond the downlink's, with the margin as rain.
  double get_charged_uplink_loss_db(const AdmissionLoad& load) const;
  const Table& get_min_rate_table(const AdmissionLoad& load);
  /// Returns the most that the minimum takes on any of `carriers`, without cells and feeders.
  Table compute_min_rate_table(const ServiceTerms& terms, std::span<const ReturnCarrier> carriers,
                               double uplink_loss_db) const;

  double fade_margin_db_;
  int bin_offset_db_;
  int table_size_;
  std::vector<ReturnCarrier> carriers_;    ///< Of the satellites.
  std::vector<double> feeder_rates_kbps_;  ///< Of the payloads that limit it.
  Table best_effort_table_{};
  /// The second part of a key is 0 without an uplink minimum.
  boost::unordered_flat_map<std::pair<std::uint64_t, std::uint64_t>, Table> min_rate_tables_;
};

}  // namespace skylease::forecast
