// The radio resource grid. A resource unit is one block for one 1 ms slot of an epoch:
// unit = block * slots_per_epoch + slot.
#pragma once

#include <compare>
#include <cstdint>

namespace skylease {

inline constexpr int blocks_per_beam = 100;
inline constexpr int slots_per_epoch = 100;
inline constexpr int units_per_beam = blocks_per_beam * slots_per_epoch;
/// Of the default payload. Storage by beam follows `Network::get_beam_count`.
inline constexpr int default_beam_count = 16;
inline constexpr int max_beams_per_node = 64;
inline constexpr int max_links_per_user = 3;

/// Index of a beam on its access node. A ground cell has beam 0 only.
using BeamIndex = std::uint8_t;
/// Bit b is set for beam b.
using BeamMask = std::uint64_t;

constexpr BeamMask to_beam_mask(BeamIndex beam) { return BeamMask{1} << beam; }

/// The width of one beam, which always has `blocks_per_beam` blocks. The default is that of the
/// default payload and of all cells.
struct Bandwidth {
  static constexpr int steps_per_mhz = 10;

  /// Rounds to the nearest step.
  static constexpr Bandwidth from_mhz(double bandwidth_mhz) {
    return {
        static_cast<std::uint16_t>((static_cast<int>(2 * steps_per_mhz * bandwidth_mhz) + 1) / 2)};
  }
  constexpr double get_mhz() const { return 1.0 * step_count / steps_per_mhz; }
  /// Returns the width as a multiple of the default.
  constexpr double get_scale() const { return 1.0 * step_count / Bandwidth{}.step_count; }
  auto operator<=>(const Bandwidth&) const = default;

  std::uint16_t step_count = 144 * steps_per_mhz;
};

/// The rate of a whole beam then fits 32 bits.
inline constexpr double max_bandwidth_mhz = 800;
inline constexpr double min_bandwidth_mhz = 0.5;

/// 3GPP channel quality indicator, 1 to 15, which selects the modulation. 0 means no signal.
using Cqi = std::uint8_t;
inline constexpr Cqi max_cqi = 15;

struct UnitRange {
  std::uint16_t first_unit = 0;
  std::uint16_t unit_count = 0;

  bool operator==(const UnitRange&) const = default;
};

}  // namespace skylease
