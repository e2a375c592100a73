// Floors and their ranks. See journal/floor-table.md.
#pragma once

#include <compare>
#include <cstdint>
#include <tuple>

#include "core/identifiers.hpp"
#include "core/resources.hpp"

namespace skylease {

/// A beam is *contended* while its floors leave fewer units than this.
inline constexpr int contention_threshold_units = units_per_beam / 100;

/// The units that carry one user's minimum, or a part of it, on one beam.
struct Floor {
  BeamIndex beam = 0;
  Cqi cqi = 0;
  std::uint16_t unit_count = 0;

  bool is_empty() const { return unit_count == 0; }
  int get_units_on_beam(BeamIndex index) const { return beam == index ? unit_count : 0; }
  bool operator==(const Floor&) const = default;
};

/// In ascending order of rank.
enum class FloorKind : std::uint8_t {
  none,
  copy,        ///< A dedicated protection copy.
  offered,     ///< A planned floor that its terminal has not claimed.
  confirmed,   ///< Only its terminal, or a preemption, changes it.
  first_unit,  ///< One unit for a user that lost a link.
};

/// Decides which floors a full beam holds. A greater rank preempts a lesser one.
struct Rank {
  FloorKind kind = FloorKind::none;
  std::uint8_t priority = 0;
  std::uint32_t admission_epoch = 0;
  UserId user{};

  bool operator==(const Rank&) const = default;
  std::strong_ordering operator<=>(const Rank& other) const {
    return std::tuple(kind, priority, other.admission_epoch, other.user) <=>
           std::tuple(other.kind, other.priority, admission_epoch, user);
  }
};

/// A customer that stays this close to its last entry of a tile or cell makes no further entry.
inline constexpr double entry_hysteresis_km = 0.1;

/// What a grant map says about the floor of a link.
struct FloorStatus {
  /// The beam, modulation and floor of the link's lease. All 0 if the lease carries no traffic.
  Floor planned;
  std::uint16_t unit_count = 0;
  FloorKind kind = FloorKind::none;
  bool contended : 1 = false;
  /// Higher ranks took units of the floor, and no claim or plan has changed it since.
  bool preempted : 1 = false;

  bool operator==(const FloorStatus&) const = default;
};

}  // namespace skylease
