#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "core/resources.hpp"

namespace skylease {

inline constexpr double default_zenith_snr_db = 18.8;
inline constexpr double min_uplink_zenith_snr_db = -10;
inline constexpr double min_zenith_snr_db = 5;
inline constexpr double max_zenith_snr_db = 35;

/// What the satellites of one design carry. The default values describe the default payload.
struct Payload {
  std::string name;
  std::optional<std::uint64_t> feeder_bps;  ///< Absent: unlimited. See topology/backhaul.hpp.
  bool has_inter_satellite_links = true;    ///< Otherwise the satellite is a bent pipe.
  std::uint8_t beam_columns = 4;            ///< See `BeamGrid`, like the next.
  std::uint8_t beam_rows = 4;
  Bandwidth bandwidth;
  /// Of the default terminal at the nadir and a beam's centre, in free space. Transmit power is
  /// sized for the altitude, so it is the same in every shell.
  double zenith_snr_db = default_zenith_snr_db;
  Bandwidth uplink_bandwidth = Bandwidth::from_mhz(72);
  /// As `zenith_snr_db`, when the terminal spreads its power over all of `uplink_bandwidth`.
  double uplink_zenith_snr_db = 20;

  int get_beam_count() const { return beam_columns * beam_rows; }
  /// False if a program that knows only the backhaul members would misread it.
  bool has_default_radio() const {
    return *this == Payload{name, feeder_bps, has_inter_satellite_links};
  }
  /// True if the radio members are within the ranges that a scenario allows.
  bool is_valid() const {
    return get_beam_count() > 0 && get_beam_count() <= max_beams_per_node &&
           bandwidth.get_mhz() >= min_bandwidth_mhz && bandwidth.get_mhz() <= max_bandwidth_mhz &&
           zenith_snr_db >= min_zenith_snr_db && zenith_snr_db <= max_zenith_snr_db &&
           uplink_bandwidth.get_mhz() >= min_bandwidth_mhz &&
           uplink_bandwidth.get_mhz() <= max_bandwidth_mhz &&
           uplink_zenith_snr_db >= min_uplink_zenith_snr_db &&
           uplink_zenith_snr_db <= max_zenith_snr_db;
  }
  bool operator==(const Payload&) const = default;
};

}  // namespace skylease
