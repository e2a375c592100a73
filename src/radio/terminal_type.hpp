#pragma once

#include <string>

namespace skylease {

inline constexpr double default_diameter_wavelengths = 40;
inline constexpr double min_diameter_wavelengths = 10;
inline constexpr double max_diameter_wavelengths = 100;
/// The range of a gain relative to the default terminal.
inline constexpr double min_terminal_gain_db = -20;
inline constexpr double max_terminal_gain_db = 10;
inline constexpr std::size_t max_terminal_type_count = 32;

/// An antenna design. The default values describe the default terminal.
struct TerminalType {
  std::string name;
  double receive_gain_db = 0;  ///< Of G/T, on all links.
  double diameter_wavelengths = default_diameter_wavelengths;
  double transmit_gain_db = 0;  ///< Of the EIRP, on all links.

  /// See `UplinkLoss`.
  float get_uplink_loss_db() const {
    return static_cast<float>(receive_gain_db - transmit_gain_db);
  }
  bool is_valid() const {
    return receive_gain_db >= min_terminal_gain_db && receive_gain_db <= max_terminal_gain_db &&
           transmit_gain_db >= min_terminal_gain_db && transmit_gain_db <= max_terminal_gain_db &&
           diameter_wavelengths >= min_diameter_wavelengths &&
           diameter_wavelengths <= max_diameter_wavelengths;
  }
  bool operator==(const TerminalType&) const = default;
};

}  // namespace skylease
