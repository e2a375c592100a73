#pragma once

#include "terminal/admission_client.hpp"
#include "terminal/floor_search.hpp"
#include "terminal/floor_set.hpp"

namespace skylease::terminal {

/// Returns the largest floor of the terminal that the units of `grant` cover.
Floor get_covered_floor(const Terminal& terminal, const Grant& grant);

/// Reads, claims, retains and releases the floors of a minimum.
class FloorClaimer {
 public:
  FloorClaimer(const HostClock& clock, Radio& radio, const NodeTable& nodes,
               AdmissionClient& admissions, ClaimSender& claims)
      : clock_(clock), radio_(radio), nodes_(nodes), admissions_(admissions), claims_(claims) {}

  FloorSet read_floors(const Terminal& terminal, const ClaimState& claims) const;
  void claim_floor(const Terminal& terminal, AccessNodeId node, Floor floor,
                   std::optional<Epoch> preemption_delay_epochs = std::nullopt,
                   ClaimKind kind = ClaimKind::minimum);
  /// Reads the floors, after claiming the units of the last maps that the minimum depends on.
  FloorSet update_floors(const Terminal& terminal);
  /// Returns true if no preemption can take `parts` in the next map. Otherwise it asks their access
  /// nodes for that guarantee, at most once per map.
  bool require_guarantees(const Terminal& terminal, const FloorSet& floors,
                          const FloorParts& parts);
  /// A planned floor is the leader's to remove, unless other minimums may need its units.
  static bool is_releasable(const Terminal& terminal, const FloorView& view);
  /// Does nothing unless the floor is releasable.
  void release_floor(const Terminal& terminal, const FloorView& view);
  void set_suspended(Terminal& terminal, bool is_suspended);

  std::uint64_t get_suspension_count() const { return suspension_count_; }
  /// Returns the users that were suspended since the last call.
  std::vector<UserId> take_suspended_users() { return std::exchange(suspended_users_, {}); }

 private:
  /// What can keep the floors from carrying the minimum in the next map.
  enum class Threat : std::uint8_t { channel, preemption, node_failure };

  /// Returns the floor of `part`, at the best modulation if it has uncontended best-effort units
  /// or a shared copy.
  Floor raise_modulation(const Terminal& terminal, const FloorPart& part) const;
  /// Returns true if it sent a claim.
  bool retain_units(const Terminal& terminal, const FloorSet& floors, Threat threat);

  const HostClock& clock_;
  Radio& radio_;
  const NodeTable& nodes_;
  AdmissionClient& admissions_;
  ClaimSender& claims_;
  std::uint64_t suspension_count_ = 0;
  std::vector<UserId> suspended_users_;
};

}  // namespace skylease::terminal
