#pragma once

#include "terminal/floor_searcher.hpp"

namespace skylease::terminal {

/// Keeps the minimum of each admitted terminal on floors, without a leader. It never gives up a
/// working floor that the minimum needs. See journal/floor-table.md.
class FloorKeeper {
 public:
  FloorKeeper(const HostClock& clock, Radio& radio, const NodeTable& nodes, ReviewQueue& reviews,
              ClaimSender& claims, FloorClaimer& claimer, FloorSearcher& searcher)
      : clock_(clock),
        radio_(radio),
        nodes_(nodes),
        reviews_(reviews),
        claims_(claims),
        claimer_(claimer),
        searcher_(searcher) {}

  /// Accepts what plans offer, releases surplus floors, and starts or ends the terminal's search.
  void review_floors(Terminal& terminal);

 private:
  /// Claims every floor again that its access node knows with a higher rank.
  void update_ranks(Terminal& terminal);
  /// Repeats each claim of `update_ranks` until its access node has granted it.
  void repeat_rank_claims(const Terminal& terminal);
  /// Returns true if it sent a claim.
  bool accept_plans(Terminal& terminal, const ClaimState& claims, const FloorSet& floors);
  /// Returns true if it sent a claim.
  bool consolidate_floors(const Terminal& terminal, const ClaimState& claims,
                          const FloorSet& floors);
  /// Returns the rate of `floor` at a higher modulation, if it wastes contended units after a fade.
  std::optional<Floor> find_smaller_floor(const Terminal& terminal, const FloorView& view,
                                          Floor floor) const;
  bool is_acceptable(const Terminal& terminal, const FloorView& view, Floor proposal) const;
  void release_disconnected_floors(const Terminal& terminal, const FloorParts& parts);
  void cancel_overdue_releases(const Terminal& terminal, const FloorSet& floors);
  void release_surplus(const Terminal& terminal, const FloorSet& floors);

  const HostClock& clock_;
  Radio& radio_;
  const NodeTable& nodes_;
  ReviewQueue& reviews_;
  ClaimSender& claims_;
  FloorClaimer& claimer_;
  FloorSearcher& searcher_;
};

}  // namespace skylease::terminal
