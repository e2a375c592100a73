// The row types of claims and their results.
#pragma once

#include <optional>

#include "core/floor.hpp"
#include "protocol/packed_rows.hpp"

namespace skylease {

enum class ClaimKind : std::uint8_t {
  release,     ///< Ends the link's floor and claim.
  share,       ///< Best-effort units up to `cap_units`, or a standby if that is 0.
  minimum,     ///< A floor for the minimum or a part of it.
  first_unit,  ///< A floor of one unit.
  recovery,    ///< A share that ends by itself after `recovery_claim_epochs`.
  /// A floor for the minimum for which the terminal ends working ones, so it asks for a guarantee.
  replacement,
  /// A release that also suspends the link's lease for `revocation_epochs`. If `floor` names a
  /// modulation, it affects only units on that beam with at least that modulation.
  revocation,
};

/// The whole state that a terminal asks one access node for.
struct Claim {
  UserId user{};
  RegionId region{};
  ClaimKind kind = ClaimKind::release;
  Floor floor;  ///< For a share or revocation, only the beam and the modulation.
  std::uint16_t cap_units = 0;
  /// If set, the floor may preempt lower ranks, this many epochs after the last mapped one.
  std::optional<std::uint8_t> preemption_delay_epochs;
  /// Replaces an earlier admission epoch of the token. A lower rank needs no authentication.
  std::uint32_t entry_epoch = 0;
  std::uint8_t weight = 1;

  bool is_release() const { return kind == ClaimKind::release || kind == ClaimKind::revocation; }
  bool is_share() const { return kind == ClaimKind::share || kind == ClaimKind::recovery; }
  bool is_minimum() const { return kind == ClaimKind::minimum || kind == ClaimKind::replacement; }
  bool operator==(const Claim&) const = default;
};

enum class ClaimOutcome : std::uint8_t {
  granted,
  full,
  unauthorized,
  preempted,
  guaranteed,  ///< Granted, and no other claim can keep it out of the next map.
  held,        ///< Granted at once, because the last map has its units. It can be preempted.
};

struct ClaimResult {
  UserId user{};
  ClaimOutcome outcome = ClaimOutcome::granted;
  /// With `preempted`: the floor has `kept_units` from `delay_epochs` after the reply's epoch.
  std::uint16_t kept_units = 0;
  std::uint8_t delay_epochs = 0;

  bool operator==(const ClaimResult&) const = default;
};

/// The floors of a beam up to and including `rank` have `unit_count` units.
struct RankedUnits {
  Rank rank;
  std::uint32_t unit_count = 0;
};

SKYLEASE_DECLARE_ROW_CODEC(Floor, 1);
SKYLEASE_DECLARE_ROW_CODEC(Claim, 7);
SKYLEASE_DECLARE_ROW_CODEC(ClaimResult, 4);
SKYLEASE_DECLARE_ROW_CODEC(RankedUnits, 5);

}  // namespace skylease
