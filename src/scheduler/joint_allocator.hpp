// Plans all links of one best-effort user together, by their effect on the sum of log rates.
// See docs/design.md and journal/joint-planning.md.
#pragma once

#include <optional>
#include <vector>

#include "scheduler/allocator.hpp"
#include "scheduler/link_selection.hpp"

namespace skylease::scheduler {

struct JointAllocation {
  PlannedLinks links;
  /// The rate that each of `links` is expected to carry.
  std::array<double, max_links_per_user> rates_bps{};
  std::array<std::uint32_t, max_links_per_user> unit_rates_bps{};  ///< Likewise.
  LeaseValidity validity;
  /// The user is due for a review of its own links, and of all beams in view, after these times.
  int review_epochs = 0;
  int search_epochs = 0;
  /// A link was released to make room for a better one, which the next search adds.
  bool awaits_new_link = false;
};

class JointAllocator {
 public:
  JointAllocator(const Tunables& tunables, const Policy& policy, std::vector<NodeLoad>& nodes)
      : tunables_(tunables), policy_(policy), nodes_(nodes) {}

  /// True if the policy plans jointly, and `user` is a served best-effort user with demand.
  bool accepts_user(const UserState& user) const;
  /// Replaces at most one link by choice. Returns nothing if `candidates` lack the links that the
  /// user requires, or give it less than one unit.
  std::optional<JointAllocation> allocate_links(const UserState& user,
                                                std::span<const Candidate> candidates);
  /// Tells each beam of `allocation`, whose leases are in force, the user's rate on other beams.
  void record_split(const UserState& user, const JointAllocation& allocation);

 private:
  void collect_options(const UserState& user, std::span<const Candidate> candidates);

  const Tunables& tunables_;
  const Policy& policy_;
  std::vector<NodeLoad>& nodes_;
  /// Those of the last call of `allocate_links`; members only to reuse their memory.
  std::vector<BeamSupply> supplies_;
  std::vector<NodeOption> options_;
};

}  // namespace skylease::scheduler
